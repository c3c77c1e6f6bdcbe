//! One symbol's name, tick and price path.

use tickproof_core::Price;

use super::random::{Random, noise};

/// The busiest symbols. `COPPER` follows them.
const NAMES: [&str; 19] = [
    "CRUDE",
    "GOLD",
    "BRENT",
    "NATGAS",
    "CORN",
    "SOYBEAN",
    "SILVER",
    "WHEAT",
    "SUGAR",
    "GASOIL",
    "IRONORE",
    "COFFEE",
    "COTTON",
    "COCOA",
    "CATTLE",
    "ZINC",
    "NICKEL",
    "PLATINUM",
    "ALUMINIUM",
];
/// A price is a sum of noises, each four times as slow and twice as wide as the last, as in a random walk.
/// The fastest turns every 2^6 ms.
const FASTEST_SHIFT: u32 = 6;
/// The slowest turns every 17 minutes.
const NOISES: u32 = 8;
/// `COPPER` stops at 4 s, so that it keeps crossing 9,100 and the example query always has rows.
const COPPER_NOISES: u32 = 4;
/// The width of the fastest noise for a root-mean-square move of one tick a second.
const WIDTH: f64 = 0.31;

#[derive(Clone, Debug)]
pub(super) struct Listing {
    pub(super) name: String,
    key: u64,
    tick: i64,
    usual_ticks: f64,
    noises: u32,
}

impl Listing {
    /// In a market of fewer than 20 symbols, `COPPER` is the last.
    pub(super) fn new(seed: u64, rank: u32, symbols: u32) -> Self {
        let mut random = Random::keyed(!seed, rank.into());
        let key = random.word();
        if rank == (NAMES.len() as u32).min(symbols - 1) {
            let name = "COPPER".into();
            return Self { name, key, tick: 500_000_000, usual_ticks: 18_200.0, noises: COPPER_NOISES };
        }
        let name = NAMES.get(rank as usize).map_or_else(|| code(rank), |name| (*name).into());
        let tick = [10, 25, 50][random.below(3) as usize] * 10i64.pow(random.between(4, 7) as u32);
        Self { name, key, tick, usual_ticks: random.within(15_000.0, 25_000.0), noises: NOISES }
    }

    #[inline]
    pub(super) fn price(&self, ticks: i64) -> Price {
        Price(ticks.saturating_mul(self.tick))
    }

    /// The price at `ms`, in ticks.
    #[inline]
    pub(super) fn wander(&self, ms: i64, ticks_per_second: f64) -> f64 {
        let part = |level| f64::from(1 << level) * noise(self.key, FASTEST_SHIFT + 2 * level, ms);
        self.usual_ticks + WIDTH * ticks_per_second * (0..self.noises).map(part).sum::<f64>()
    }
}

/// Three letters and two digits, distinct for each rank and scattered over the alphabet.
fn code(rank: u32) -> String {
    let mut rest = u64::from(rank) * 1_046_527 % (26 * 26 * 26 * 100);
    let mut take = |first: u8, choices: u64| {
        let digit = rest % choices;
        rest /= choices;
        char::from(first + digit as u8)
    };
    [take(b'A', 26), take(b'A', 26), take(b'A', 26), take(b'0', 10), take(b'0', 10)].iter().collect()
}
