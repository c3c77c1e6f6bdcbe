//! Ladders: the sums of a summary's trades for each side, in rungs by quantity or by price.

use std::ops::RangeInclusive;

use super::stats::{Scale, Sums};
use super::summary::Summary;
use crate::codec::{Malformed, Put, Reader};
use crate::query::{Filter, Overlap};
use crate::{Price, Qty};

/// What a ladder divides trades by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    /// Their quantities.
    Qty,
    /// Their prices.
    Price,
}

/// In a proof, in place of [`crate::Tag::Rungs`] by quantity: the label follows in [short](Coding::lengthen).
pub const SHORT_RUNGS: u8 = 62;
/// There, counts below this take two bits.
pub const SHORT_COUNTS: u64 = 3;
/// More than any genuine short label has. A false one could grow tenfold.
const MAX_SHORT_BYTES: usize = 4096;

/// Added to a price, which makes it an unsigned value in the same order.
const PRICE_SHIFT: u64 = 1 << 63;

impl Axis {
    /// In the order of a node's children.
    pub const ALL: [Self; 2] = [Self::Qty, Self::Price];

    /// A trade's place on the axis.
    #[inline]
    pub fn value(self, price: Price, qty: Qty) -> u64 {
        if self == Self::Qty { qty.0 } else { price.0.cast_unsigned() ^ PRICE_SHIFT }
    }

    /// Judges the trades with `values` by the filter's condition on this axis.
    #[inline]
    pub fn overlap(self, filter: &Filter, values: RangeInclusive<u64>) -> Overlap {
        let wanted = self.value(filter.price.0, filter.qty.0)..=self.value(filter.price.1, filter.qty.1);
        if values.end() < wanted.start() || values.start() > wanted.end() {
            Overlap::Outside
        } else if wanted.contains(values.start()) && wanted.contains(values.end()) {
            Overlap::Inside
        } else {
            Overlap::Cut
        }
    }
}

/// All of a ladder's trades with values from `low` to `high`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rung {
    /// The least value of any of them.
    pub low: u64,
    /// No value is greater.
    pub high: u64,
    /// In the order of [`crate::Side::ALL`].
    pub sides: [Sums; 3],
}

impl Rung {
    /// All the trades of a summary.
    pub fn whole(axis: Axis, summary: &Summary) -> Self {
        let all = summary.total();
        let (low, high) = (axis.value(all.low, all.min_qty), axis.value(all.high, all.max_qty));
        Self { low, high, sides: summary.sides.map(|stats| stats.sums) }
    }

    /// What lies beneath its part `upper`.
    pub fn below(&self, upper: &Self) -> Self {
        let sides = [0, 1, 2].map(|side| self.sides[side].minus(&upper.sides[side]));
        Self { low: self.low, high: upper.low.wrapping_sub(1), sides }
    }
}

/// How one ladder's rungs are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coding {
    /// What they are divided by.
    pub axis: Axis,
    /// Divides every price and quantity.
    pub scale: Scale,
    /// What turnovers are written against, unless rungs are by price.
    pub base: Price,
    /// Which sides have trades.
    pub sides: [bool; 3],
}

impl Coding {
    /// That of the ladders under a summary.
    pub fn new(axis: Axis, summary: &Summary) -> Self {
        Self {
            axis,
            scale: summary.scale,
            base: summary.total().low,
            sides: summary.sides.map(|stats| !stats.is_empty()),
        }
    }

    /// Billionths in one step of its values.
    #[inline]
    pub fn unit(&self) -> u64 {
        if self.axis == Axis::Qty { self.scale.qty_unit() } else { self.scale.price_unit().cast_unsigned() }
    }

    /// What the turnover of a rung from the value `low` on is written against.
    #[inline]
    pub fn base(&self, low: u64) -> Price {
        if self.axis == Axis::Qty { self.base } else { Price((low ^ PRICE_SHIFT).cast_signed()) }
    }

    /// The label of rungs by quantity from `floor` on, given its short form. That has each rung's counts in the low
    /// bits of its rise, and divides its turnovers by a tick and, if it has only one, by its quantity.
    pub fn lengthen(&self, floor: u64, short: &[u8]) -> Result<Vec<u8>, Malformed> {
        if short.len() > MAX_SHORT_BYTES {
            return Err(Malformed("too many rungs"));
        }
        let (reader, mut label) = (&mut Reader::new(short), Vec::with_capacity(2 * short.len()));
        let (tick, mut lots) = (reader.signed()?, floor / self.unit());
        let sides = self.sides.iter().filter(|present| **present).count();
        while !reader.is_empty() {
            let counts = reader.varint()?;
            let (rise, is_wide) = (counts >> (2 * sides), counts >> (2 * sides) & 1 == 1);
            let width = is_wide.then(|| reader.varint()).transpose()?;
            [rise].into_iter().chain(width).for_each(|value| label.put_varint(value));
            lots = lots.wrapping_add(rise >> 1).wrapping_add(width.unwrap_or(0));
            for count in (0..sides).map(|side| counts >> (2 * side) & SHORT_COUNTS) {
                label.put_varint(if count < SHORT_COUNTS { count } else { reader.varint()? });
                if count > 0 && is_wide {
                    label.put_varint(reader.varint()?);
                }
                if count > 0 {
                    let steps = reader.varint()?.wrapping_mul(if is_wide { 1 } else { lots });
                    label.put_signed(steps.cast_signed().wrapping_mul(tick));
                }
            }
        }
        Ok(label)
    }

    /// Reads a rung whose values are at least `floor`.
    #[inline]
    pub fn read(&self, floor: u64, reader: &mut Reader<'_>) -> Result<Rung, Malformed> {
        let code = reader.wide()?;
        let (low, wide) =
            (floor.wrapping_add((code >> 1u32).as_u64().wrapping_mul(self.unit())), code & 1 == 1);
        let high = if wide { low.wrapping_add(reader.varint()?.wrapping_mul(self.unit())) } else { low };
        let (mut sides, base) = ([Sums::default(); 3], self.base(low));
        for (sums, _) in sides.iter_mut().zip(self.sides).filter(|(_, present)| *present) {
            let count @ 1.. = reader.varint()? else { continue };
            let volume = match self.axis {
                Axis::Qty if !wide => u128::from(count) * u128::from(low),
                _ => Sums::read_volume(self.scale, reader)?,
            };
            let turnover = match self.axis {
                Axis::Price if !wide => crate::I256::from(volume) * crate::I256::from(base.0),
                _ => Sums::read_turnover(volume, self.scale, base, reader)?,
            };
            *sums = Sums { count, volume, turnover };
        }
        Ok(Rung { low, high, sides })
    }
}
