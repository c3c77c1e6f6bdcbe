//! The trades of one leaf, in sequence order, each written as differences from the one before.

use super::stats::{Scale, Stats, ten_to};
use crate::codec::{Malformed, Reader};
use crate::{Price, Qty, Seq, Side, Symbol, Trade, TradeKind};

/// The flag of a trade with a `ref`.
pub const HAS_REFERENCE: u8 = 1 << 2;
/// Price changes of −15 to 15 steps fit the top five bits of the flags. This value says that a varint follows.
pub const LARGE_MOVE: i8 = -16;

/// A trade without what the nodes above it say: its symbol and its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Its place in the feed.
    pub seq: Seq,
    /// Nanoseconds since the start of its epoch.
    pub offset_ns: u64,
    /// Its price.
    pub price: Price,
    /// Its quantity.
    pub qty: Qty,
    /// Its side.
    pub side: Side,
    /// Its `ref`.
    pub reference: &'a str,
}

impl Entry<'_> {
    /// The whole trade, in an epoch that starts at `start_ns`.
    pub fn trade(&self, kind: TradeKind, symbol: Symbol, start_ns: u64) -> Trade {
        let Self { seq, price, qty, side, .. } = *self;
        let time_ns = start_ns.wrapping_add(self.offset_ns);
        Trade { seq, time_ns, symbol, price, qty, side, reference: self.reference.into(), kind }
    }

    /// The stats of this trade alone.
    #[inline]
    pub fn stats(&self) -> Stats {
        Stats::of(self.seq, self.price, self.qty)
    }
}

/// Passes each entry of a leaf's label to `each`, and returns the leaf's scale.
#[inline]
pub fn read_leaf<'a>(label: &'a [u8], mut each: impl FnMut(&Entry<'a>)) -> Result<Scale, Malformed> {
    let mut reader = Reader::new(label);
    let (scale, time_unit) = (Scale(reader.byte()?), ten_to(reader.byte()?));
    let mut entry = Entry::default();
    while !reader.is_empty() {
        let flags = reader.byte()?;
        let small = flags.cast_signed() >> 3;
        let change = if small == LARGE_MOVE { reader.signed()? } else { small.into() };
        let [seqs, time, qty] = reader.three_varints()?;
        entry = Entry {
            price: entry.price.stepped(change, scale.price_unit()),
            seq: Seq(entry.seq.0.wrapping_add(seqs)),
            offset_ns: entry.offset_ns.wrapping_add(time.wrapping_mul(time_unit)),
            qty: Qty(qty.wrapping_mul(scale.qty_unit())),
            side: *Side::ALL.get(usize::from(flags & 3)).ok_or(Malformed("unknown side"))?,
            reference: if flags & HAS_REFERENCE == 0 { "" } else { reader.text()? },
        };
        each(&entry);
    }
    Ok(scale)
}
