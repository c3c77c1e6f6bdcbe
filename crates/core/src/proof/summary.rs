//! The label of a node that stands for all the trades beneath it.

use super::stats::{Mark, Scale, Stats};
use crate::Side;
use crate::codec::{Encoded, Malformed, Reader};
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

    /// All sides together.
    pub fn total(&self) -> Stats {
        let mut total = Stats::EMPTY;
        self.sides.iter().for_each(|stats| total.merge(stats));
        total
    }

    /// The stats of the trades that match, if the bounds settle which those are.
    pub fn matching(&self, filter: &Filter) -> Option<Stats> {
        let mut matching = Stats::EMPTY;
        for (side, stats) in Side::ALL.into_iter().zip(&self.sides) {
            match filter.overlap(side, stats) {
                Overlap::Outside => {}
                Overlap::Inside => matching.merge(stats),
                Overlap::Cut => return None,
            }
        }
        Some(matching)
    }
}

impl Encoded for Summary {
    fn encode(&self, out: &mut Vec<u8>) {
        let present = self.sides.iter().rev().fold(0, |mask, stats| mask << 1 | u8::from(!stats.is_empty()));
        out.extend([self.scale.0, present]);
        let mut base = Mark::default();
        for stats in self.sides.iter().filter(|stats| !stats.is_empty()) {
            stats.encode(self.scale, base, out);
            base = stats.base();
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let [scale, present] = reader.array()?;
        let mut summary = Self { scale: Scale(scale), ..Self::EMPTY };
        let mut base = Mark::default();
        for (side, stats) in summary.sides.iter_mut().enumerate() {
            if present >> side & 1 == 1 {
                *stats = Stats::decode(Scale(scale), base, reader)?;
                base = stats.base();
            }
        }
        Ok(summary)
    }
}
