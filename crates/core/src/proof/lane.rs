//! A leaf of the directory, and the chain of prices by which a subscriber follows a lane without opening its tree.

use super::name::SignedName;
use super::stats::Stats;
use super::totals::{Depth, Totals};
use crate::codec::{Malformed, Reader};
use crate::kind::MAX_KIND_BYTES;
use crate::query::Bounds;
use crate::{Digest, HashInput, MAX_SYMBOL_BYTES, Price, Qty, Tag};

/// The longest name of a lane.
pub const MAX_NAME_BYTES: usize = MAX_KIND_BYTES + 2 + MAX_SYMBOL_BYTES;

/// A lane's form has this bit if it states its names, and its totals as a change from none.
pub const NAMED: u8 = 1;
/// It has this bit if its tree is opened.
pub const WALKED: u8 = 2;
/// It is this, with nothing more, if the lane is just as the subscriber holds it.
pub const SAME: u8 = 4;
/// It has this bit if it states its log of amendments. Otherwise that is as it is held, or empty if the lane is named.
pub const AMENDED: u8 = 8;
/// An update by lanes starts with this if it proves a result anew because an amendment has disturbed it.
pub const RESTATES: u8 = 16;
/// Paths that refer to the siblings of the last ones start with this, and then how many those were.
pub const ON_SIBLINGS: u8 = 0;

/// The widest spread, in ticks, that fits one byte together with the open and the close.
pub const NARROW_TICKS: u64 = 5;
/// That byte, if three varints follow in its place.
pub const WIDE: u8 = u8::MAX;

/// The digest of a leaf. The lane covers the names from `name` up to `next`, which is empty for the last.
#[inline]
pub fn leaf_digest(name: SignedName<'_>, next: &str, totals: &Totals, history: &Digest) -> Digest {
    Digest::of_parts(|input| put_hashed_leaf(name, next, totals, history, input))
}

/// What that is the digest of.
#[inline]
pub fn put_hashed_leaf(
    name: SignedName<'_>,
    next: &str,
    totals: &Totals,
    history: &Digest,
    input: &mut impl HashInput,
) {
    name.hash(input.put(&[Tag::Leaf as u8]).put(&(name.bytes() as u32).to_le_bytes()));
    input.put(&(next.len() as u32).to_le_bytes()).put(next.as_bytes());
    Depth::ALL.into_iter().for_each(|column| totals.column(column, |bytes| _ = input.put(bytes)));
    input.put(&history.0);
}

/// What a leaf holds of its lane's chain of prices and its tree over time.
#[inline]
pub fn history_digest(chain: &Digest, tree: &Digest) -> Digest {
    Digest::of_parts(|input| put_history(chain, tree, input))
}

/// What that is the digest of.
#[inline]
pub fn put_history(chain: &Digest, tree: &Digest, input: &mut impl HashInput) {
    input.put(&[Tag::History as u8]).put(&chain.0).put(&tree.0);
}

/// A link of the chain: one epoch in which the lane traded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prices {
    /// The lowest price.
    pub low: Price,
    /// The highest.
    pub high: Price,
    /// The first.
    pub open: Price,
    /// The last.
    pub close: Price,
    /// The largest quantity.
    pub max_qty: Qty,
}

impl Prices {
    /// Those of some trades.
    pub fn of(stats: &Stats) -> Self {
        let Stats { low, high, open, close, max_qty, .. } = *stats;
        Self { low, high, open: open.price, close: close.price, max_qty }
    }

    /// What a filter judges its trades by.
    pub fn bounds(&self) -> Bounds {
        Bounds { price: (self.low, self.high), qty: (Qty(0), self.max_qty) }
    }

    /// The chain that ends with this link.
    #[inline]
    pub fn chained(&self, chain: &Digest) -> Digest {
        Digest::of_parts(|input| self.put_chained(chain, input))
    }

    /// What that is the digest of.
    #[inline]
    pub fn put_chained(&self, chain: &Digest, input: &mut impl HashInput) {
        let prices = [self.low, self.high, self.open, self.close].map(|price| price.0.to_le_bytes());
        input
            .put(&[Tag::Prices as u8])
            .put(&chain.0)
            .put(prices.as_flattened())
            .put(&self.max_qty.0.to_le_bytes());
    }

    /// Reads the link after one that closed at `last`. `tick` divides every price, and `lot` the quantity.
    #[inline]
    pub fn read(last: Price, tick: i64, lot: u64, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (low, radix) = (last.stepped(reader.signed()?, tick), NARROW_TICKS + 1);
        let above = match reader.byte()? {
            WIDE => [reader.varint()?, reader.varint()?, reader.varint()?],
            code => {
                [u64::from(code) / radix / radix, u64::from(code) / radix % radix, u64::from(code) % radix]
            }
        };
        let [high, open, close] = above.map(|ticks| low.stepped(ticks.cast_signed(), tick));
        Ok(Self { low, high, open, close, max_qty: Qty(reader.varint()?.wrapping_mul(lot)) })
    }
}
