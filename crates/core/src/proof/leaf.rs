//! The trades of one leaf, in sequence order, each written as differences from the one before.

use super::stats::{Scale, Stats, ten_to};
use super::summary::Summary;
use crate::codec::{Malformed, Put, Reader};
use crate::{Price, Qty, Seq, Side, Symbol, Trade};

const HAS_REFERENCE: u8 = 1 << 2;
/// Price changes of −15 to 15 steps fit the top five bits of the flags. This value says that a varint follows.
const LARGE_MOVE: i8 = -16;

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
    pub fn trade(&self, symbol: Symbol, start_ns: u64) -> Trade {
        let Self { seq, price, qty, side, .. } = *self;
        let time_ns = start_ns.wrapping_add(self.offset_ns);
        Trade { seq, time_ns, symbol, price, qty, side, reference: self.reference.into() }
    }

    /// The stats of this trade alone.
    #[inline]
    pub fn stats(&self) -> Stats {
        Stats::of(self.seq, self.price, self.qty)
    }
}

/// Appends a leaf's label. `scale` and 10<sup>`time_power`</sup> must divide every entry's values.
pub fn put_leaf<'a>(
    scale: Scale,
    time_power: u8,
    entries: impl Iterator<Item = Entry<'a>>,
    out: &mut Vec<u8>,
) {
    out.extend([scale.0, time_power]);
    let (price_unit, qty_unit, time_unit) = (scale.price_unit(), scale.qty_unit(), ten_to(time_power));
    let mut last = Entry::default();
    let mut last_steps = 0i64;
    for entry in entries {
        let steps = if entry.price == last.price { last_steps } else { entry.price.0 / price_unit };
        let change = steps.wrapping_sub(last_steps);
        let small = if (-15..=15).contains(&change) { change as i8 } else { LARGE_MOVE };
        let has_reference = if entry.reference.is_empty() { 0 } else { HAS_REFERENCE };
        out.push((small << 3).cast_unsigned() | has_reference | entry.side as u8);
        if small == LARGE_MOVE {
            out.put_signed(change);
        }
        out.put_varint(entry.seq.0.wrapping_sub(last.seq.0));
        out.put_varint(entry.offset_ns.wrapping_sub(last.offset_ns) / time_unit);
        out.put_varint(entry.qty.0 / qty_unit);
        if has_reference != 0 {
            out.put_blob(entry.reference.as_bytes());
        }
        (last, last_steps) = (entry, steps);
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
        entry = Entry {
            price: Price(entry.price.0.wrapping_add(change.wrapping_mul(scale.price_unit()))),
            seq: Seq(entry.seq.0.wrapping_add(reader.varint()?)),
            offset_ns: entry.offset_ns.wrapping_add(reader.varint()?.wrapping_mul(time_unit)),
            qty: Qty(reader.varint()?.wrapping_mul(scale.qty_unit())),
            side: *Side::ALL.get(usize::from(flags & 3)).ok_or(Malformed("unknown side"))?,
            reference: if flags & HAS_REFERENCE == 0 { "" } else { reader.text()? },
        };
        each(&entry);
    }
    Ok(scale)
}

/// The summary of a leaf's trades.
pub fn summarise_leaf(label: &[u8]) -> Result<Summary, Malformed> {
    let mut sides = [Stats::EMPTY; 3];
    let scale = read_leaf(label, |entry| sides[entry.side as usize].merge(&entry.stats()))?;
    Ok(Summary { scale, sides })
}
