//! Knows a row of totals by its numbers, whatever its label is.
//!
//! A total has the quantity of all the rows above it, or as the first row that of all the rest, and the sum or an average of
//! their prices. A trade can have those by chance, but its symbol then shows on other trades too, and a label does not.

use std::collections::{HashMap, HashSet};

use tickproof_core::Submission;

/// One unit of a price or a quantity.
const ONE: i64 = 1_000_000_000;

/// No trade has the sum of this many prices by chance, so its symbol is then no excuse. The label may be in another field.
const TELLING_ROWS: u64 = 3;

/// The rows of one table so far. See [`RowRules::add_to_sums`](crate::RowRules::add_to_sums).
#[derive(Clone, Debug, Default)]
pub struct Sums {
    all: Tally,
    /// All but the first row.
    rest: Tally,
    /// The first row, until its symbol comes again.
    first: Option<First>,
    traded: HashSet<String>,
    /// By symbol, the rows that may be totals.
    doubts: HashMap<String, Doubt>,
    /// The place of the first row that no symbol excuses.
    certain: Option<u64>,
}

#[derive(Clone, Debug)]
struct First {
    place: u64,
    symbol: String,
    price: i64,
    qty: u64,
}

#[derive(Clone, Debug)]
struct Doubt {
    place: u64,
    /// Of all the rows up to the last that had this symbol.
    qty: u128,
}

impl Sums {
    pub(crate) fn add(&mut self, place: u64, trade: &Submission<'_>) {
        let (symbol, price, qty) = (trade.symbol, trade.price.0, trade.qty.0);
        let is_sum = self.all.is_sum(price, qty);
        if is_sum && self.all.rows >= TELLING_ROWS {
            self.certain.get_or_insert(place);
        }
        if !self.traded.contains(symbol) {
            let (own, above) = (u128::from(qty), self.all.qty);
            match self.doubts.get_mut(symbol) {
                // The next subtotal, or the total of them all, may have the same label.
                Some(doubt) if own == above - doubt.qty || 2 * own == above => doubt.qty = above + own,
                None if is_sum || self.all.is_average(price, qty) => {
                    self.doubts.insert(symbol.into(), Doubt { place, qty: above + own });
                }
                _ => {
                    self.doubts.remove(symbol);
                    self.traded.insert(symbol.into());
                }
            }
        }
        if self.all.rows == 0 {
            self.first = Some(First { place, symbol: symbol.into(), price, qty });
        } else {
            self.first.take_if(|first| first.symbol == symbol);
            self.rest.add(price, qty);
        }
        self.all.add(price, qty);
    }

    /// The place of the first row that may be the total of those above it, unless its symbol is known to have `traded`.
    pub fn total_so_far(&self, traded: impl Fn(&str) -> bool) -> Option<u64> {
        let doubts = self.doubts.iter().filter(|(symbol, _)| !traded(symbol));
        doubts.map(|(_, doubt)| doubt.place).chain(self.certain).min()
    }

    /// The same once the table has ended, when its first row can be judged too.
    pub fn total(&self, traded: impl Fn(&str) -> bool) -> Option<u64> {
        let is_total = |First { symbol, price, qty, .. }: &&First| {
            (self.rest.is_sum(*price, *qty) || self.rest.is_average(*price, *qty)) && !traded(symbol)
        };
        self.first.as_ref().filter(is_total).map(|first| first.place).or_else(|| self.total_so_far(&traded))
    }

    /// The symbols of the rows that are not in doubt.
    pub fn into_traded(self) -> HashSet<String> {
        self.traded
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
