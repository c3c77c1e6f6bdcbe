//! Knows a row of totals by its numbers, whatever its label is.

use tickproof_core::Submission;

/// One unit of a price or a quantity.
const ONE: i64 = 1_000_000_000;

/// What a table's rows so far add up to. See [`RowRules::check_sums`](crate::RowRules::check_sums).
#[derive(Clone, Debug, Default)]
pub struct Sums {
    rows: u64,
    prices: i128,
    qty: u128,
    /// A float is exact enough, since it only decides whether to refuse.
    turnover: f64,
    last_symbol: String,
    last_price: i64,
    have_prices_varied: bool,
}

impl Sums {
    pub(crate) fn add(&mut self, trade: &Submission<'_>) {
        self.have_prices_varied |= self.rows > 0 && trade.price.0 != self.last_price;
        (self.rows, self.last_price) = (self.rows + 1, trade.price.0);
        self.prices += i128::from(trade.price.0);
        self.qty += u128::from(trade.qty.0);
        self.turnover += trade.price.0 as f64 * trade.qty.0 as f64;
        trade.symbol.clone_into(&mut self.last_symbol);
    }

    /// Whether a row has the quantity of all those above it, and the sum or an average of their prices. A symbol's next trade
    /// is often near its average, so that counts only beside another symbol.
    pub(crate) fn are_in(&self, row: &Submission<'_>) -> bool {
        if self.rows < 2 || self.qty == 0 || row.price.0 == 0 || u128::from(row.qty.0) != self.qty {
            return false;
        }
        let last_digit = (0..=9).map(|digits| ONE / 10_i64.pow(digits)).find(|unit| row.price.0 % unit == 0);
        let is_rounded =
            |exact: f64| 2.0 * (exact - row.price.0 as f64).abs() <= last_digit.unwrap_or(1) as f64;
        let averages = [self.prices as f64 / self.rows as f64, self.turnover / self.qty as f64];
        i128::from(row.price.0) == self.prices
            || is_rounded(self.turnover / ONE as f64) && !is_rounded(averages[1])
            || self.have_prices_varied
                && row.symbol != self.last_symbol
                && averages.into_iter().any(is_rounded)
    }
}
