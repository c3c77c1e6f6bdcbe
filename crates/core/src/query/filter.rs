//! Conditions on price, quantity and side.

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

/// The lowest and highest price and quantity of some trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The prices.
    pub price: (Price, Price),
    /// The quantities.
    pub qty: (Qty, Qty),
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

    /// Judges trades by their bounds, whatever their side.
    #[inline]
    pub fn overlap(&self, bounds: &Bounds) -> Overlap {
        let price = (bounds.price.0.max(self.price.0), bounds.price.1.min(self.price.1));
        let qty = (bounds.qty.0.max(self.qty.0), bounds.qty.1.min(self.qty.1));
        if price.0 > price.1 || qty.0 > qty.1 {
            Overlap::Outside
        } else if (Bounds { price, qty }) == *bounds {
            Overlap::Inside
        } else {
            Overlap::Cut
        }
    }
}
