//! The synthetic market.
//!
//! Each millisecond's trades are a pure function of the seed and that millisecond, which counts from the
//! start of a run and is negative in its history. So any thread or machine can make any part of the market.

mod arrivals;
mod listing;
mod random;
mod spec;

use tickproof_core::{Price, Qty, Side, Submission};

use listing::Listing;
pub use random::{Random, Zipf};
pub use spec::{Burst, MarketSpec};

/// One order in this many sweeps the book: about one a second at 400,000 trades a second.
const ORDERS_PER_SWEEP: u64 = 150_000;
/// The fewest and most price levels that a sweep crosses.
const SWEEP_LEVELS: (u64, u64) = (100, 400);
/// The largest trade, in lots.
const MAX_LOTS: f64 = 1e6;

/// A generated trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fill {
    /// The symbol's rank by volume, from 0 for the busiest.
    pub symbol: u32,
    /// At what price.
    pub price: Price,
    /// How much.
    pub qty: Qty,
    /// Who took the price.
    pub side: Side,
}

/// A market that is the same on every machine.
#[derive(Clone, Debug)]
pub struct Market {
    spec: MarketSpec,
    seed: u64,
    listings: Vec<Listing>,
    /// The symbols in the order of the opening, if there is one.
    opening: Vec<u32>,
    activity: Zipf,
}

impl Market {
    /// The market that `spec` and `seed` describe.
    pub fn new(spec: &MarketSpec, seed: u64) -> anyhow::Result<Self> {
        spec.check()?;
        let mut opening = Vec::from_iter(0..spec.listed.unwrap_or(0));
        opening.sort_by_cached_key(|symbol| Random::keyed(seed ^ 1 << 63, (*symbol).into()).word());
        Ok(Self {
            opening,
            spec: spec.clone(),
            seed,
            listings: (0..spec.listed.unwrap_or(spec.symbols))
                .map(|rank| Listing::new(seed, rank, spec.symbols))
                .collect(),
            activity: Zipf::new(0..spec.symbols, spec.zipf),
        })
    }

    /// What it was made from.
    pub fn spec(&self) -> &MarketSpec {
        &self.spec
    }

    /// The name of the symbol with this rank.
    pub fn name(&self, symbol: u32) -> &str {
        &self.listings[symbol as usize].name
    }

    /// A fill as a publisher submits it.
    #[inline]
    pub fn submission(&self, fill: &Fill) -> Submission<'_> {
        let Fill { symbol, price, qty, side } = *fill;
        Submission { symbol: self.name(symbol), price, qty, side, reference: "" }
    }

    /// How many trades come from millisecond 0 up to `ms`; negative in the history.
    pub fn count_before(&self, ms: i64) -> i64 {
        let extra: i64 = self.spec.burst.iter().map(|burst| self.extra_before(burst, ms)).sum();
        arrivals::count_before(self.seed, self.spec.rate as f64, ms) + extra
    }

    /// The millisecond of trade number `index`, which counts from 0 at millisecond 0.
    pub fn ms_of(&self, index: i64) -> i64 {
        let (mut low, mut high) = (0, (index / self.spec.rate as i64 + 1) * 1000);
        while high - low > 1 {
            let middle = low.midpoint(high);
            *if self.count_before(middle) <= index { &mut low } else { &mut high } = middle;
        }
        low
    }

    /// Appends the trades of one millisecond, in order.
    pub fn slice(&self, ms: i64, out: &mut Vec<Fill>) {
        let mut random = Random::keyed(self.seed, ms as u64);
        let first = out.len();
        let usual = |ms| arrivals::count_before(self.seed, self.spec.rate as f64, ms);
        self.trade(ms, usual(ms + 1) - usual(ms), None, &mut random, out);
        for burst in &self.spec.burst {
            let count = self.extra_before(burst, ms + 1) - self.extra_before(burst, ms);
            self.trade(ms, count, burst.symbol_rank.map(|rank| rank - 1), &mut random, out);
        }
        if !self.opening.is_empty() {
            self.open(ms, &mut out[first..]);
        }
    }

    /// Gives the feed's first trades to each listed symbol in turn. That takes at least a second and two trades a
    /// symbol, so that no one epoch lists them all.
    fn open(&self, ms: i64, fills: &mut [Fill]) {
        let trades = (2 * self.opening.len() as i64).max(self.spec.rate as i64);
        for (index, fill) in (self.count_before(ms)..trades).zip(fills).filter(|(index, _)| *index >= 0) {
            fill.symbol = self.opening[(index * self.opening.len() as i64 / trades) as usize];
            fill.price = self.price(fill.symbol, ms, 0.0);
        }
    }

    /// The symbol that has a rank's share of the trading at `ms`.
    fn holder(&self, rank: u32, ms: i64) -> u32 {
        let Some(drift) = self.spec.drift else { return rank };
        let spell = ms.div_euclid(drift.as_millis() as i64).cast_unsigned();
        let mut random = Random::keyed(self.seed ^ spell.rotate_left(32) ^ 1 << 62, rank.into());
        if random.below(4) == 0 { random.below(self.spec.symbols.into()) as u32 } else { rank }
    }

    /// A symbol's bid at `ms`, moved by a fraction and put on a tick.
    pub fn price(&self, symbol: u32, ms: i64, moved_by: f64) -> Price {
        self.listings[symbol as usize].price((self.bid(symbol, ms) * (1.0 + moved_by)) as i64)
    }

    /// The size that this fraction of all trades does not exceed: whole lots, in a Pareto tail of index 4/3.
    #[inline]
    pub fn qty_quantile(fraction: f64) -> Qty {
        Qty(lots(fraction) as u64 * 1_000_000_000)
    }

    #[inline]
    fn qty(&self, fraction: f64) -> Qty {
        if self.spec.fractional {
            Qty((lots(fraction) * 1e6) as u64 * 1000)
        } else {
            Self::qty_quantile(fraction)
        }
    }

    fn extra_before(&self, burst: &Burst, ms: i64) -> i64 {
        (self.spec.rate as f64 * (burst.factor - 1.0) * burst.elapsed_ms(ms) / 1e3) as i64
    }

    /// In ticks.
    fn bid(&self, symbol: u32, ms: i64) -> f64 {
        let wandered = self.listings[symbol as usize].wander(ms, self.spec.ticks_per_second);
        self.spec.burst.iter().fold(wandered, |bid, burst| bid * burst.price_factor(symbol, ms))
    }

    /// Appends `count` fills, which come in runs: one order takes several resting ones.
    fn trade(&self, ms: i64, count: i64, only: Option<u32>, random: &mut Random, out: &mut Vec<Fill>) {
        let mut left = count as u64;
        while left > 0 {
            let symbol = only.unwrap_or_else(|| self.holder(self.activity.draw(random), ms));
            let (side, direction) = [(Side::Buy, 1), (Side::Sell, -1)][random.below(2) as usize];
            let touch = self.bid(symbol, ms) as i64 + i64::from(side == Side::Buy);
            let (fills, levels) = if random.below(ORDERS_PER_SWEEP) == 0 {
                let levels = random.between(SWEEP_LEVELS.0, SWEEP_LEVELS.1);
                (levels.min(left), levels)
            } else {
                let fills = (1 + u64::from(random.word().trailing_zeros()).pow(2) / 2).min(left);
                (fills, fills / 3)
            };
            let listing = &self.listings[symbol as usize];
            out.extend((1..=fills).map(|fill| Fill {
                symbol,
                price: listing.price(touch + direction * (fill * levels / fills) as i64),
                qty: self.qty(random.fraction()),
                side,
            }));
            left -= fills;
        }
    }
}

#[inline]
fn lots(fraction: f64) -> f64 {
    let rarity = 1.0 / (1.0 - fraction);
    (rarity * rarity.sqrt()).sqrt().min(MAX_LOTS)
}

#[cfg(test)]
mod tests;
