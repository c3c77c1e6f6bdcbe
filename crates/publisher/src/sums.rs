//! Knows a row of totals by its numbers, whatever its label is.
//!
//! A total has the quantity of all the rows above it, or as the first row that of all the rest, and the sum or an average of
//! their prices. A trade can have those by chance, so a row passes if its symbol last traded near its price. Later rows prove
//! nothing, since a label may come again.

use std::collections::HashMap;

use tickproof_core::Submission;

/// One unit of a price or a quantity.
const ONE: i64 = 1_000_000_000;

/// No trade has the sum of this many rows by chance, so its symbol's last price is then no excuse.
const TELLING_ROWS: u64 = 3;

/// The rows of one table so far. See [`RowRules::check_sums`](crate::RowRules::check_sums).
#[derive(Clone, Debug, Default)]
pub struct Sums {
    all: Tally,
    /// All but the first row.
    rest: Tally,
    /// The first row's symbol, price and quantity, until that symbol comes again.
    first: Option<(String, i64, u64)>,
    last_prices: HashMap<String, i64>,
}

impl Sums {
    pub(crate) fn add(&mut self, trade: &Submission<'_>) {
        let (symbol, price, qty) = (trade.symbol, trade.price.0, trade.qty.0);
        match self.last_prices.get_mut(symbol) {
            Some(last) => *last = price,
            None => self.last_prices.extend([(symbol.into(), price)]),
        }
        if self.all.rows == 0 {
            self.first = Some((symbol.into(), price, qty));
        } else {
            self.first.take_if(|(first, ..)| first == symbol);
            self.rest.add(price, qty);
        }
        self.all.add(price, qty);
    }

    /// Whether the next row may be their total.
    pub(crate) fn are_in(&self, row: &Submission<'_>) -> bool {
        let is_near = |last: &i64| last.abs_diff(row.price.0) <= last.unsigned_abs() / 2;
        let (all, price, qty) = (&self.all, row.price.0, row.qty.0);
        all.is_sum(price, qty) && all.rows >= TELLING_ROWS
            || all.is_total(price, qty) && !self.last_prices.get(row.symbol).is_some_and(is_near)
    }

    /// Whether the first row may be the total of the rest. Ask once the table has ended.
    pub fn are_in_first_row(&self) -> bool {
        self.first.as_ref().is_some_and(|(_, price, qty)| self.rest.is_total(*price, *qty))
    }
}

/// What some rows add up to.
#[derive(Clone, Debug, Default)]
struct Tally {
    rows: u64,
    prices: i128,
    qty: u128,
    /// A float is exact enough, since it only decides whether to refuse.
    turnover: f64,
    last_price: i64,
    have_prices_varied: bool,
}

impl Tally {
    fn add(&mut self, price: i64, qty: u64) {
        self.have_prices_varied |= self.rows > 0 && price != self.last_price;
        (self.rows, self.last_price) = (self.rows + 1, price);
        self.prices += i128::from(price);
        self.qty += u128::from(qty);
        self.turnover += price as f64 * qty as f64;
    }

    fn is_total(&self, price: i64, qty: u64) -> bool {
        self.is_sum(price, qty) || self.is_average(price, qty)
    }

    fn has_qty(&self, qty: u64) -> bool {
        self.rows >= 2 && qty > 0 && u128::from(qty) == self.qty
    }

    /// Whether a row has their quantity, and the sum of their prices or their turnover.
    fn is_sum(&self, price: i64, qty: u64) -> bool {
        let is_turnover =
            || rounds_to(price, self.turnover / ONE as f64) && !rounds_to(price, self.turnover / qty as f64);
        self.has_qty(qty) && price != 0 && (i128::from(price) == self.prices || is_turnover())
    }

    /// Whether a row has their quantity, and a plain or weighted average of their prices.
    fn is_average(&self, price: i64, qty: u64) -> bool {
        let averages = || [self.prices as f64 / self.rows as f64, self.turnover / qty as f64];
        self.has_qty(qty)
            && price != 0
            && self.have_prices_varied
            && averages().into_iter().any(|exact| rounds_to(price, exact))
    }
}

fn rounds_to(price: i64, exact: f64) -> bool {
    let last_digit = (0..=9).map(|digits| ONE / 10_i64.pow(digits)).find(|unit| price % unit == 0);
    2.0 * (exact - price as f64).abs() <= last_digit.unwrap_or(1) as f64
}
