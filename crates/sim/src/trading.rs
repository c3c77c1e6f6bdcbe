//! The trades that the exchange signs.

use std::sync::Arc;

use tickproof_core::{Epoch, Feed, Price, Qty, Side, Submission};
use tickproof_forest::Batch;
use tickproof_market::{Market, Random};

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
