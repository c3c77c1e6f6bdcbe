//! The oracle's own sums and rounding.

use num_bigint::{BigInt, BigUint};
use tickproof_core::{Decimal, I256};

use super::{Cell, TradeMark};

/// What is kept of one trade.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub mark: TradeMark,
    pub price: i64,
    pub qty: u64,
}

/// What aggregates need of some trades. The order in which they are added does not matter.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tally {
    pub count: u64,
    volume: u128,
    /// Each product is split at its 64th bit, and the halves are summed apart so that neither overflows.
    turnover_high: i128,
    turnover_low: u128,
    /// The sequence number and price of the first trade, and of the last.
    open: (u64, i64),
    close: (u64, i64),
    pub high: i64,
    pub low: i64,
}

impl Tally {
    pub const EMPTY: Self = Self {
        count: 0,
        volume: 0,
        turnover_high: 0,
        turnover_low: 0,
        open: (u64::MAX, 0),
        close: (0, 0),
        high: i64::MIN,
        low: i64::MAX,
    };

    pub fn of<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        records.into_iter().fold(Self::EMPTY, |sum, &Record { mark, price, qty }| {
            let product = i128::from(price) * i128::from(qty);
            sum.plus(&Self {
                count: 1,
                volume: qty.into(),
                turnover_high: product >> 64,
                turnover_low: (product as u64).into(),
                open: (mark.seq, price),
                close: (mark.seq, price),
                high: price,
                low: price,
            })
        })
    }

    #[inline]
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            count: self.count + other.count,
            volume: self.volume + other.volume,
            turnover_high: self.turnover_high + other.turnover_high,
            turnover_low: self.turnover_low + other.turnover_low,
            open: self.open.min(other.open),
            close: self.close.max(other.close),
            high: self.high.max(other.high),
            low: self.low.min(other.low),
        }
    }

    /// The price of the last trade.
    pub fn last(&self) -> Option<i64> {
        (self.count > 0).then_some(self.close.1)
    }

    /// The value of a column, in the row of `symbol` and `kind`.
    pub fn cell(&self, column: &str, symbol: &str, kind: &str, [last, prev_close]: [Option<i64>; 2]) -> Cell {
        let turnover = || (BigInt::from(self.turnover_high) << 64) + self.turnover_low;
        match column {
            "symbol" => Cell::Symbol(symbol.into()),
            "kind" => Cell::Symbol(kind.into()),
            "count" => Cell::Count(self.count),
            "volume" => decimal(self.volume, 9),
            "turnover" => decimal(turnover(), 18),
            "vwap" if self.volume > 0 => decimal(divide_half_even(&turnover(), self.volume.into()), 9),
            "open" if self.count > 0 => decimal(self.open.1, 9),
            "close" if self.count > 0 => decimal(self.close.1, 9),
            "high" if self.count > 0 => decimal(self.high, 9),
            "low" if self.count > 0 => decimal(self.low, 9),
            "last" => last.map_or(Cell::Null, |price| decimal(price, 9)),
            "prev_close" => prev_close.map_or(Cell::Null, |price| decimal(price, 9)),
            _ => Cell::Null,
        }
    }
}

/// Rounds the magnitude half up, and takes that back at an exact half that came out odd.
pub(super) fn divide_half_even(dividend: &BigInt, divisor: BigUint) -> BigInt {
    let (above, below) = (dividend.magnitude() * 2u8 + &divisor, divisor * 2u8);
    let mut magnitude = &above / &below;
    if magnitude.bit(0) && &magnitude * below == above {
        magnitude -= 1u8;
    }
    BigInt::from_biguint(dividend.sign(), magnitude)
}

pub(super) fn decimal(units: impl Into<BigInt>, decimals: u8) -> Cell {
    let units = units.into();
    let mut bytes = [if units < BigInt::ZERO { 0xff } else { 0 }; 32];
    let low_bytes = units.to_signed_bytes_le();
    bytes[..low_bytes.len()].copy_from_slice(&low_bytes);
    Cell::Decimal(Decimal { units: I256::from_le_bytes(bytes), decimals })
}

/// Sums any range of a list in logarithmic time: a tree in an array, whose node `n` has `2n` and `2n + 1`.
pub(super) struct RangeSums(Vec<Tally>);

impl RangeSums {
    pub fn new(leaves: &[Tally]) -> Self {
        let mut nodes = leaves.repeat(2);
        for node in (1..leaves.len()).rev() {
            nodes[node] = nodes[2 * node].plus(&nodes[2 * node + 1]);
        }
        Self(nodes)
    }

    /// The leaves from `start` up to, and without, `end`.
    pub fn sum(&self, start: usize, end: usize) -> Tally {
        let (mut start, mut end) = (start + self.0.len() / 2, end + self.0.len() / 2);
        let mut sum = Tally::EMPTY;
        while start < end {
            if start % 2 == 1 {
                sum = sum.plus(&self.0[start]);
            }
            if end % 2 == 1 {
                sum = sum.plus(&self.0[end - 1]);
            }
            (start, end) = (start.div_ceil(2), end / 2);
        }
        sum
    }
}
