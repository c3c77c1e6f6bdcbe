//! The *extremes* beside a ladder by quantity: each trade that is the first, the last, the highest or the lowest of
//! its side among those on its rung or above. They give the prices of all trades from any rung up, and are few: a
//! smaller trade counts only if it beats every larger one.

use tickproof_core::codec::Malformed;
use tickproof_core::proof::leaf::{Entry, read_leaf};
use tickproof_core::proof::stats::{Mark, Scale};
use tickproof_core::{Qty, Side};

use crate::write::put_leaf;

/// The first, the last, the highest and the lowest of some trades. Of equal prices the earlier is taken.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Marks([Mark; 4]);

impl Marks {
    #[inline]
    pub fn of(trade: Mark) -> Self {
        Self([trade; 4])
    }

    /// Takes in those of other trades, and says which of them are its own now.
    #[inline(always)]
    pub fn merge(&mut self, Self(theirs): &Self) -> [bool; 4] {
        let ours = &mut self.0;
        let beats = [
            theirs[0].seq < ours[0].seq,
            theirs[1].seq > ours[1].seq,
            (theirs[2].price, ours[2].seq) > (ours[2].price, theirs[2].seq),
            (theirs[3].price, theirs[3].seq) < (ours[3].price, ours[3].seq),
        ];
        for ((ours, theirs), beats) in ours.iter_mut().zip(theirs).zip(beats) {
            *ours = *std::hint::select_unpredictable(beats, theirs, &*ours);
        }
        beats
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

/// The marks that beat all before them, as trades in sequence order. They come from the largest quantity down.
pub(crate) fn select(marked: impl Iterator<Item = (Qty, Side, Marks)>) -> Vec<Fill> {
    let (mut sides, mut trades) = ([None::<Marks>; 3], Vec::new());
    for (qty, side, marks) in marked {
        let best = &mut sides[side as usize];
        let beats = best.as_mut().map_or([true; 4], |best| best.merge(&marks));
        best.get_or_insert(marks);
        let start = trades.len();
        for (mark, _) in marks.0.into_iter().zip(beats).filter(|(_, beats)| *beats) {
            if !trades[start..].iter().any(|trade: &Fill| trade.mark == mark) {
                trades.push(Fill { qty, side, mark });
            }
        }
    }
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
