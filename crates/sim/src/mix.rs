//! The queries that a crowd asks.

use std::sync::Arc;
use std::time::Duration;

use tickproof_market::{Market, Random, Zipf};

/// Draws queries from the classes of the benchmark's workloads, in their shares.
pub struct Mix {
    market: Arc<Market>,
    popular: Zipf,
    quiet: Zipf,
    /// Bounds on prices are near the prices of this millisecond.
    priced_at_ms: i64,
}

impl Mix {
    /// For a market of at least 20 symbols, and a crowd that joins at about this time.
    pub fn new(market: Arc<Market>, joins_at: Duration) -> Self {
        let (symbols, priced_at_ms) = (market.spec().symbols, joins_at.as_millis() as i64);
        Self { market, popular: Zipf::new(0..symbols, 1.0), quiet: Zipf::new(19..symbols, 1.0), priced_at_ms }
    }

    /// A small query with a result each second, as a desk has thousands of.
    pub fn one_symbol(&self, random: &mut Random) -> String {
        let (name, window) = (self.names(1, random), random.between(2, 10));
        format!("SELECT vwap, volume FROM trades WHERE symbol = {name} WINDOW {window}s EVERY 1s")
    }

    /// A query of `workloads/kestrel.toml`, whose windows are up to five minutes long.
    pub fn standard(&self, random: &mut Random) -> String {
        let (any, bar) = (random.between(10, 300), [10, 60, 300][random.below(3) as usize]);
        let windows = [any, 60, 60, bar, 300, any.max(30), any, random.between(5, 60)];
        let (listed, rarity) = (random.between(2, 20), random.within(0.999, 0.9999));
        self.of_kestrel(windows, listed, rarity, random)
    }

    /// The same, with windows that suit a short history.
    pub fn short(&self, random: &mut Random) -> String {
        let (any, listed) = ([3, 5, 10][random.below(3) as usize], 2 + self.popular.draw(random) % 19);
        self.of_kestrel([any, 5, 5, any, 10, any, any, any], listed.into(), 0.995, random)
    }

    /// A query of the first two groups of `workloads/heavy.toml`.
    pub fn light(&self, random: &mut Random) -> String {
        if random.below(88) < 60 {
            let (name, window) = (self.names(1, random), random.between(10, 120));
            let step = if random.below(3) == 0 { "100ms" } else { "1s" };
            return format!(
                "SELECT vwap, volume FROM trades WHERE symbol = {name} WINDOW {window}s EVERY {step}"
            );
        }
        let names = self.names(random.between(4, 30), random);
        format!(
            "SELECT symbol, close, volume FROM trades WHERE symbol IN ({names}) GROUP BY symbol WINDOW 2m EVERY 1s"
        )
    }

    /// A query of its other groups. Of twelve turns, six have a large first window, five a long list, and one a board.
    pub fn costly(&self, turn: usize, random: &mut Random) -> String {
        match turn % 12 {
            0..6 => {
                let names = self.names(random.between(2, 10), random);
                let qty = Market::qty_quantile(random.within(0.997, 0.9999));
                format!("SELECT * FROM trades WHERE symbol IN ({names}) AND qty >= {qty} WINDOW 2m EVERY 1s")
            }
            6..11 => {
                let names = self.names(random.between(50, 160), random);
                format!(
                    "SELECT symbol, high, low FROM trades WHERE symbol IN ({names}) GROUP BY symbol WINDOW 2m EVERY 2s"
                )
            }
            _ => {
                let side = ["buy", "sell"][random.below(2) as usize];
                format!(
                    "SELECT symbol, volume FROM trades WHERE side = '{side}' GROUP BY symbol WINDOW 1m EVERY 10s ALIGNED"
                )
            }
        }
    }

    /// Takes each class's window in seconds, the length of a watchlist, and the quantile of a large trade's size.
    fn of_kestrel(&self, windows: [u64; 8], listed: u64, rarity: f64, random: &mut Random) -> String {
        let (rank, windows) =
            (self.popular.draw(random), windows.map(|seconds| format!("WINDOW {seconds}s")));
        let one = |rank: u32| format!("FROM trades WHERE symbol = '{}'", self.market.name(rank));
        let price = |rank, moved_by| self.market.price(rank, self.priced_at_ms, moved_by);
        match random.below(100) {
            0..33 => format!("SELECT vwap, volume {} {} EVERY 1s", one(rank), windows[0]),
            33..48 => {
                let names = self.names(listed, random);
                format!(
                    "SELECT symbol, vwap FROM trades WHERE symbol IN ({names}) GROUP BY symbol {} EVERY 1s",
                    windows[1]
                )
            }
            48..51 => format!("SELECT symbol, vwap FROM trades GROUP BY symbol {} EVERY 1s", windows[2]),
            51..63 => {
                format!("SELECT open, high, low, close, volume {} {} EVERY 1s ALIGNED", one(rank), windows[3])
            }
            63..78 => {
                let rank = self.quiet.draw(random);
                let price = price(rank, random.below(10) as f64 / 1000.0);
                format!("SELECT * {} AND price > {price} {}", one(rank), windows[4])
            }
            78..88 => format!(
                "SELECT * {} AND qty >= {} {} EVERY 1s",
                one(rank),
                Market::qty_quantile(rarity),
                windows[5]
            ),
            88..95 => {
                let price = price(rank, 0.0);
                format!(
                    "SELECT count, vwap {} AND side = 'buy' AND price > {price} {} EVERY 1s",
                    one(rank),
                    windows[6]
                )
            }
            _ => format!("SELECT vwap, high, low {} {}", one(rank), windows[7]),
        }
    }

    /// So many draws of a popular symbol, quoted and with commas.
    fn names(&self, count: u64, random: &mut Random) -> String {
        Vec::from_iter((0..count).map(|_| format!("'{}'", self.market.name(self.popular.draw(random)))))
            .join(", ")
    }
}
