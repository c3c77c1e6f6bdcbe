//! Conditions on price, quantity and side.

use crate::proof::stats::Stats;
use crate::{Price, Qty, Side};

/// The trades that a query wants, whatever their symbol. All bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Filter {
    /// The lowest and highest price.
    pub price: (Price, Price),
    /// The lowest and highest quantity.
    pub qty: (Qty, Qty),
    /// Whether each of [`Side::ALL`] is wanted.
    pub sides: [bool; 3],
}

/// How many of some trades match, as far as their bounds show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// None.
    Outside,
    /// All.
    Inside,
    /// The bounds do not tell.
    Cut,
}

impl Filter {
    /// Matches every trade.
    pub const ALL: Self =
        Self { price: (Price(i64::MIN), Price(i64::MAX)), qty: (Qty(0), Qty(u64::MAX)), sides: [true; 3] };

    /// Whether price or quantity is limited.
    pub fn has_bounds(&self) -> bool {
        (self.price, self.qty) != (Self::ALL.price, Self::ALL.qty)
    }

    /// Whether one trade matches.
    #[inline]
    pub fn matches(&self, price: Price, qty: Qty, side: Side) -> bool {
        self.sides[side as usize]
            && (self.price.0..=self.price.1).contains(&price)
            && (self.qty.0..=self.qty.1).contains(&qty)
    }

    /// Judges the trades of one side by their bounds.
    #[inline]
    pub fn overlap(&self, side: Side, stats: &Stats) -> Overlap {
        let disjoint = stats.high.min(self.price.1) < stats.low.max(self.price.0)
            || stats.max_qty.min(self.qty.1) < stats.min_qty.max(self.qty.0);
        if stats.is_empty() || !self.sides[side as usize] || disjoint {
            Overlap::Outside
        } else if self.matches(stats.low, stats.min_qty, side)
            && self.matches(stats.high, stats.max_qty, side)
        {
            Overlap::Inside
        } else {
            Overlap::Cut
        }
    }
}
