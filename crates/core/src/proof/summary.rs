//! The label of a node that stands for all the trades beneath it.

use super::leaf::read_leaf;
use super::stats::{Mark, Scale, Stats};
use crate::Side;
use crate::codec::{Malformed, Reader};
use crate::query::{Filter, Overlap};

/// Stats for each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Divides every price and quantity beneath.
    pub scale: Scale,
    /// In the order of [`Side::ALL`].
    pub sides: [Stats; 3],
}

impl Summary {
    /// No trades.
    pub const EMPTY: Self = Self { scale: Scale::COARSEST, sides: [Stats::EMPTY; 3] };

    /// Adds a disjoint set.
    pub fn merge(&mut self, other: &Self) {
        self.scale = self.scale.common(other.scale);
        self.sides.iter_mut().zip(&other.sides).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    /// That of the trades in a leaf's label.
    pub fn of_leaf(label: &[u8]) -> Result<Self, Malformed> {
        let mut sides = [Stats::EMPTY; 3];
        let scale = read_leaf(label, |entry| sides[entry.side as usize].merge(&entry.stats()))?;
        Ok(Self { scale, sides })
    }

    /// Appends its label.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let present = self.sides.iter().rev().fold(0, |mask, stats| mask << 1 | u8::from(!stats.is_empty()));
        out.extend([self.scale.0, present]);
        let mut base = Mark::default();
        for stats in self.sides.iter().filter(|stats| !stats.is_empty()) {
            stats.encode(self.scale, std::mem::replace(&mut base, stats.base()), out);
        }
    }

    /// Reads a whole label.
    pub fn from_bytes(label: &[u8]) -> Result<Self, Malformed> {
        let (reader, mut sides) = (&mut Reader::new(label), [Stats::EMPTY; 3]);
        let scale = read_sides(reader, |side, stats| sides[side] = *stats)?;
        reader.finish().map(|()| Self { scale, sides })
    }

    /// All sides together.
    pub fn total(&self) -> Stats {
        let mut total = Stats::EMPTY;
        self.sides.iter().for_each(|stats| total.merge(stats));
        total
    }

    /// Judges an encoded summary, and passes `matching` the stats of each side whose trades all match.
    /// It is inside if the bounds settle every side and some trades match.
    #[inline(always)]
    pub fn overlap(
        label: &[u8],
        filter: &Filter,
        mut matching: impl FnMut(&Stats),
    ) -> Result<Overlap, Malformed> {
        let (mut reader, mut overlap) = (Reader::new(label), Overlap::Outside);
        read_sides(&mut reader, |side, stats| match filter.overlap(&stats.bounds()) {
            _ if !filter.sides[side] => {}
            Overlap::Outside => {}
            Overlap::Cut => overlap = Overlap::Cut,
            Overlap::Inside => {
                matching(stats);
                if overlap == Overlap::Outside {
                    overlap = Overlap::Inside;
                }
            }
        })?;
        reader.finish().map(|()| overlap)
    }
}

/// Passes `each` the index and stats of each side that has trades.
#[inline(always)]
fn read_sides(reader: &mut Reader<'_>, mut each: impl FnMut(usize, &Stats)) -> Result<Scale, Malformed> {
    let ([scale, present], mut base) = (reader.array()?, Mark::default());
    for side in (0..Side::ALL.len()).filter(|side| present >> side & 1 == 1) {
        let stats = Stats::decode(Scale(scale), base, reader)?;
        base = stats.base();
        each(side, &stats);
    }
    Ok(Scale(scale))
}
