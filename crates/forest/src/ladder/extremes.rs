//! The *extremes* beside a ladder by quantity: each trade that is the first, the last, the highest or the lowest of
//! its side among those on its rung or above. They give the prices of all trades from any rung up, and are few: a
//! smaller trade counts only if it beats every larger one.

use tickproof_core::codec::Malformed;
use tickproof_core::proof::leaf::{Entry, read_leaf};
use tickproof_core::proof::stats::{Mark, Scale};
use tickproof_core::{Price, Qty, Seq, Side};

use crate::write::put_leaf;

/// The first, the last, the highest and the lowest of some trades. Of equal prices the earlier is taken.
///
/// Each is packed into a number of which the least wins, so that merging has no branch to mispredict.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(8))]
pub(crate) struct Marks([u128; 4]);

/// Enough for most ladders.
const USUAL_EXTREMES: usize = 48;
/// Flipping it puts prices in the order of unsigned numbers.
pub(super) const SIGN: u64 = 1 << 63;

impl Marks {
    pub const NONE: Self = Self([u128::MAX; 4]);

    #[inline(always)]
    pub fn of(Mark { seq, price }: Mark) -> Self {
        Self::between(seq, seq, price)
    }

    /// Those of trades at one price.
    #[inline(always)]
    pub fn between(Seq(first): Seq, Seq(last): Seq, price: Price) -> Self {
        let (price, pack) =
            (price.0.cast_unsigned() ^ SIGN, |high, low| u128::from(high) << 64 | u128::from(low));
        Self([pack(first, price), pack(!last, price), pack(!price, first), pack(price, first)])
    }

    /// One of the four.
    #[inline]
    fn get(&self, index: usize) -> Mark {
        let (high, low) = ((self.0[index] >> 64) as u64, self.0[index] as u64);
        let (seq, price) = [(high, low), (!high, low), (low, !high), (low, high)][index];
        Mark { seq: Seq(seq), price: Price((price ^ SIGN).cast_signed()) }
    }

    /// Takes in those of other trades, and gives a bit for each that is its own now.
    #[inline(always)]
    pub fn merge(&mut self, other: &Self) -> u8 {
        (0..4).fold(0, |beats, index| {
            let (ours, theirs) = (self.0[index], other.0[index]);
            self.0[index] = std::hint::select_unpredictable(theirs < ours, theirs, ours);
            beats | u8::from(theirs < ours) << index
        })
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

/// Picks the marks that beat all before them. They must come from the largest quantity down.
pub(super) struct Extremes {
    sides: [Marks; 3],
    trades: Vec<Fill>,
}

impl Extremes {
    pub fn new() -> Self {
        Self { sides: [Marks::NONE; 3], trades: Vec::new() }
    }

    #[inline]
    pub fn offer(&mut self, qty: Qty, side: Side, marks: &Marks) {
        let (mut beats, start) = (self.sides[side as usize].merge(marks), self.trades.len());
        if start == 0 {
            self.trades.reserve(USUAL_EXTREMES);
        }
        while beats != 0 {
            let mark = marks.get(beats.trailing_zeros() as usize);
            if !self.trades[start..].iter().any(|trade| trade.mark.seq == mark.seq) {
                self.trades.push(Fill { qty, side, mark });
            }
            beats &= beats - 1;
        }
    }

    /// Them as trades, in sequence order.
    pub fn finish(mut self) -> Vec<Fill> {
        self.trades.sort_unstable_by_key(|trade| trade.mark.seq);
        self.trades
    }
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
