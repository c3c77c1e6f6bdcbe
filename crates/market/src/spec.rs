//! The `[market]` table of a workload.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tickproof_core::MAX_SYMBOLS;

/// The highest rate, bursts included, which bounds the memory of one millisecond's trades.
const MAX_RATE: f64 = 1e8;

/// What a market is like. The default is the standard one, without its burst.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MarketSpec {
    /// Trades a second.
    pub rate: u64,
    /// How many symbols trade.
    pub symbols: u32,
    /// How uneven trading is across symbols.
    pub zipf: f64,
    /// A symbol's typical price movement in a second.
    pub ticks_per_second: f64,
    /// If set, the feed opens by listing this many symbols in random order. Those past `symbols` never trade again.
    pub listed: Option<u32>,
    /// If set, this often a quarter of the ranks hand their trading to a random symbol, and the last ones take it back.
    #[serde(with = "humantime_serde")]
    pub drift: Option<Duration>,
    /// Whether sizes have six decimals, and are not whole lots.
    pub fractional: bool,
    /// Spells of extra load.
    pub burst: Vec<Burst>,
}

/// A spell of extra load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// When it starts.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// How long it lasts.
    #[serde(with = "humantime_serde")]
    pub lasts: Duration,
    /// Multiplies the rate.
    pub factor: f64,
    /// The symbol, from 1 for the busiest, that takes all of the extra load.
    pub symbol_rank: Option<u32>,
    /// The fraction by which that symbol's prices, or all, move during the burst. They stay moved.
    #[serde(default)]
    pub price_move: f64,
}

impl Default for MarketSpec {
    fn default() -> Self {
        Self {
            rate: 400_000,
            symbols: 1000,
            zipf: 1.1,
            ticks_per_second: 5.0,
            listed: None,
            drift: None,
            fractional: false,
            burst: Vec::new(),
        }
    }
}

impl MarketSpec {
    pub(super) fn check(&self) -> anyhow::Result<()> {
        ensure!((1.0..=MAX_RATE).contains(&(self.rate as f64)), "rate must be from 1 to {MAX_RATE}");
        ensure!(
            (1..=MAX_SYMBOLS).contains(&(self.symbols as usize)),
            "symbols must be from 1 to {MAX_SYMBOLS}"
        );
        ensure!(
            self.listed.is_none_or(|listed| listed >= self.symbols && listed as usize <= MAX_SYMBOLS),
            "listed must be from symbols to {MAX_SYMBOLS}"
        );
        ensure!(self.drift.is_none_or(|drift| drift.as_millis() > 0), "drift must be at least 1ms");
        ensure!((0.0..=10.0).contains(&self.zipf), "zipf must be from 0 to 10");
        ensure!((0.0..=1e4).contains(&self.ticks_per_second), "ticks_per_second must be from 0 to 10000");
        for burst in &self.burst {
            let most = MAX_RATE / self.rate as f64;
            ensure!((1.0..=most).contains(&burst.factor), "a burst's factor must be from 1 to {most}");
            ensure!(burst.lasts.as_millis() > 0, "a burst must last at least 1ms");
            ensure!(
                (-10.0..=10.0).contains(&burst.price_move),
                "a burst's price_move must be from -10 to 10"
            );
            ensure!(
                burst.symbol_rank.is_none_or(|rank| (1..=self.symbols).contains(&rank)),
                "a burst's symbol_rank must be from 1 to {}",
                self.symbols
            );
        }
        Ok(())
    }
}

impl Burst {
    /// How much of it has passed at `ms`.
    pub(super) fn elapsed_ms(&self, ms: i64) -> f64 {
        (ms as f64 - self.at.as_secs_f64() * 1e3).clamp(0.0, self.lasts.as_secs_f64() * 1e3)
    }

    /// What it has multiplied a symbol's price by at `ms`.
    pub(super) fn price_factor(&self, symbol: u32, ms: i64) -> f64 {
        if self.symbol_rank.is_some_and(|rank| rank != symbol + 1) {
            return 1.0;
        }
        1.0 + self.price_move * self.elapsed_ms(ms) / (self.lasts.as_secs_f64() * 1e3)
    }
}
