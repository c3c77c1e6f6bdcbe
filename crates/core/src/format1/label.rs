//! The label of a leaf of the directory.

use crate::Price;
use crate::codec::{Malformed, Reader};
use crate::proof::stats::{Scale, Sums};
use crate::proof::totals::Totals;

/// The label of a [`crate::Tag::Lane`].
#[derive(Clone, Copy, Debug)]
pub struct LaneLabel<'a> {
    /// The symbol, or empty for the whole market.
    pub name: &'a str,
    /// The symbol that sorts next, or empty if none does. It proves that nothing lies between.
    pub next: &'a str,
    /// The running totals, without the last price.
    pub totals: Totals,
}

impl<'a> LaneLabel<'a> {
    /// Reads a label.
    pub fn read(label: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(label);
        let (name, next, scale) = (reader.text()?, reader.text()?, Scale(reader.byte()?));
        let sums = Sums::read_amounts(reader.varint()?, scale, Price(0), reader)?;
        reader.finish().map(|()| Self { name, next, totals: Totals { sums, scale, ..Totals::ZERO } })
    }
}
