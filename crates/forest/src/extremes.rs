//! The *extremes* beside a ladder by quantity: each trade that is the first, the last, the highest or the lowest of
//! its side among those on its rung or above. They give the prices of all trades from any rung up, and are few: a
//! smaller trade counts only if it beats every larger one.

use std::cmp::Reverse;

use tickproof_core::codec::Malformed;
use tickproof_core::proof::leaf::{Entry, put_leaf, read_leaf};
use tickproof_core::proof::stats::{Mark, Scale};
use tickproof_core::{Qty, Side};

/// The first, the last, the highest and the lowest of some trades. Of equal prices the earlier is taken.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marks([Mark; 4]);

impl Marks {
    /// Adds a trade to `marks`, and says whether it is one of them now.
    #[inline]
    pub fn add(marks: &mut Option<Self>, trade: Mark) -> bool {
        let Some(Self([first, last, high, low])) = marks else {
            return marks.replace(Self([trade; 4])).is_none();
        };
        let is_earlier = |than: &Mark| trade.price == than.price && trade.seq < than.seq;
        let beats = [
            trade.seq < first.seq,
            trade.seq > last.seq,
            trade.price > high.price || is_earlier(high),
            trade.price < low.price || is_earlier(low),
        ];
        for (mark, beats) in [first, last, high, low].into_iter().zip(beats) {
            *mark = if beats { trade } else { *mark };
        }
        beats.contains(&true)
    }

    /// Them, as trades of this quantity and side.
    pub fn trades(self, qty: Qty, side: Side) -> [Fill; 4] {
        self.0.map(|mark| Fill { qty, side, mark })
    }
}

/// What ladders need of a trade. Among extremes, its quantity is any of its rung.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fill {
    pub qty: Qty,
    pub side: Side,
    pub mark: Mark,
}

impl From<&Entry<'_>> for Fill {
    #[inline]
    fn from(&Entry { seq, price, qty, side, .. }: &Entry<'_>) -> Self {
        Self { qty, side, mark: Mark { seq, price } }
    }
}

/// Those of `trades` that beat all before them, from the largest down.
pub(crate) fn select(mut trades: Vec<Fill>) -> Vec<Fill> {
    trades.sort_by_key(|trade| Reverse(trade.qty));
    let mut sides = [None; 3];
    trades.retain(|trade| Marks::add(&mut sides[trade.side as usize], trade.mark));
    trades.sort_unstable_by_key(|trade| trade.mark.seq);
    trades
}

/// Appends them in the form of a leaf's trades, without times.
pub(crate) fn put(trades: &[Fill], scale: Scale, out: &mut Vec<u8>) {
    let entry =
        |&Fill { qty, side, mark: Mark { seq, price } }| Entry { seq, price, qty, side, ..Entry::default() };
    put_leaf(scale, 0, trades.iter().map(entry), out);
}

/// Reads what [`put`] wrote.
pub(crate) fn read(label: &[u8]) -> Result<Vec<Fill>, Malformed> {
    let mut trades = Vec::with_capacity(label.len() / 4);
    read_leaf(label, |trade| trades.push(trade.into()))?;
    Ok(trades)
}
