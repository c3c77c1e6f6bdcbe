//! The trades that the exchange signs, and the queries that a crowd asks about them.

use std::sync::Arc;

use tickproof_core::{Epoch, Feed, Price, Qty, Side, Submission};
use tickproof_forest::Batch;
use tickproof_market::{Market, Random, Zipf};

/// Where trades come from.
#[derive(Clone)]
pub enum Trading {
    /// Up to this many in an epoch, of `COPPER`, `GOLD`, `TIN` and `ZINC`, at prices around 9,100.
    Few(u64),
    /// The synthetic market.
    Market(Arc<Market>),
}

impl Trading {
    pub(crate) fn fill(&self, batch: &mut Batch, feed: &Feed, epoch: Epoch, random: &mut Random) {
        match self {
            Self::Few(most) => {
                for offset in 0..random.below(most + 1) {
                    let trade = Submission {
                        symbol: ["COPPER", "GOLD", "TIN", "ZINC"][random.below(4) as usize],
                        price: Price(random.between(9090, 9109) as i64 * 1_000_000_000),
                        qty: Qty(random.below(9) * 500_000_000),
                        side: Side::ALL[random.below(Side::ALL.len() as u64) as usize],
                        reference: "",
                    };
                    batch.push(feed.start_ns(epoch) + offset, &trade);
                }
            }
            Self::Market(market) => {
                let (span_ms, mut fills) = (feed.epoch_ns / 1_000_000, Vec::new());
                for ms in epoch.0 * span_ms..(epoch.0 + 1) * span_ms {
                    market.slice(ms as i64, &mut fills);
                    let time_ns = feed.genesis_ns + ms * 1_000_000;
                    fills.drain(..).for_each(|fill| batch.push(time_ns, &market.submission(&fill)));
                }
            }
        }
    }
}

/// Draws from the classes of `workloads/kestrel.toml` in their shares, with windows that suit a short history.
pub struct Mix {
    market: Arc<Market>,
    popular: Zipf,
    quiet: Zipf,
}

impl Mix {
    /// For a market of at least 20 symbols.
    pub fn new(market: Arc<Market>) -> Self {
        let symbols = market.spec().symbols;
        Self { market, popular: Zipf::new(0..symbols, 1.0), quiet: Zipf::new(19..symbols, 1.0) }
    }

    /// A small query with a result each second, as a desk has thousands of.
    pub fn draw_one_symbol(&self, random: &mut Random) -> String {
        let (name, window) = (self.market.name(self.popular.draw(random)), random.between(2, 10));
        format!("SELECT vwap, volume FROM trades WHERE symbol = '{name}' WINDOW {window}s EVERY 1s")
    }

    /// One subscriber's query.
    pub fn draw(&self, random: &mut Random) -> String {
        let (market, rank, window) =
            (&self.market, self.popular.draw(random), [3, 5, 10][random.below(3) as usize]);
        let one = |rank: u32| format!("FROM trades WHERE symbol = '{}'", market.name(rank));
        match random.below(100) {
            0..33 => format!("SELECT vwap, volume {} WINDOW {window}s EVERY 1s", one(rank)),
            33..48 => {
                let name = |_| format!("'{}'", market.name(self.popular.draw(random)));
                let names = (0..2 + rank % 19).map(name).collect::<Vec<_>>().join(", ");
                format!(
                    "SELECT symbol, vwap FROM trades WHERE symbol IN ({names}) GROUP BY symbol WINDOW 5s EVERY 1s"
                )
            }
            48..51 => "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 5s EVERY 1s".into(),
            51..63 => format!(
                "SELECT open, high, low, close, volume {} WINDOW {window}s EVERY 1s ALIGNED",
                one(rank)
            ),
            63..78 => {
                let rank = self.quiet.draw(random);
                let price = market.price(rank, 0, random.below(10) as f64 / 1000.0);
                format!("SELECT * {} AND price > {price} WINDOW 10s", one(rank))
            }
            78..88 => {
                format!(
                    "SELECT * {} AND qty >= {} WINDOW {window}s EVERY 1s",
                    one(rank),
                    Market::qty_quantile(0.995)
                )
            }
            88..95 => {
                let price = market.price(rank, 0, 0.0);
                format!(
                    "SELECT count, vwap {} AND side = 'buy' AND price > {price} WINDOW {window}s EVERY 1s",
                    one(rank)
                )
            }
            _ => format!("SELECT vwap, high, low {} WINDOW {window}s", one(rank)),
        }
    }
}
