//! Busts trades of the history, at the times that the workload gives.

use std::path::Path;

use anyhow::{Result, ensure};
use tickproof_core::{Feed, Trade, TradeKind};
use tickproof_exchange::Operator;
use tickproof_publisher::{Amendment, PublisherFile, amend};

use super::ledger::Ledger;
use super::run::{Clock, Run};
use crate::market::Market;
use crate::oracle::Oracle;
use crate::workload::Bust;

/// The trades of each request. No two requests have the same one.
pub fn choose(busts: &[Bust], market: &Market, feed: &Feed, history: &Ledger) -> Result<Vec<Vec<Trade>>> {
    let chosen = |(place, bust): (u64, &Bust)| {
        let epochs = (bust.over.as_nanos() as u64).div_ceil(feed.epoch_ns).max(1) as usize;
        let name = bust.symbol_rank.map(|rank| market.name(rank - 1));
        let by_epoch = history.replay(market, feed, |_, trades| {
            let own = trades.iter().filter(|(seq, _, trade)| {
                seq.0 % busts.len() as u64 == place && name.is_none_or(|name| name == trade.symbol)
            });
            // Some epochs have fewer than their share.
            Vec::from_iter(own.take(2 * bust.count.div_ceil(epochs)).map(|&(seq, time_ns, trade)| Trade {
                seq,
                time_ns,
                symbol: trade.symbol.into(),
                price: trade.price,
                qty: trade.qty,
                side: trade.side,
                reference: trade.reference.into(),
                kind: TradeKind::REGULAR,
            }))
        });
        let found = by_epoch[by_epoch.len().saturating_sub(epochs)..].concat();
        ensure!(found.len() >= bust.count, "[[bust]] number {} finds only {} trades", place + 1, found.len());
        Ok((0..bust.count).map(|index| found[index * found.len() / bust.count].clone()).collect())
    };
    (0..).zip(busts).map(chosen).collect()
}

/// Makes the requests of the cluster in `dir`, each once the one before is acknowledged. Returns an oracle that knows of them.
#[tokio::main(flavor = "current_thread")]
pub async fn make(run: &Run, dir: &Path, chosen: &[Vec<Trade>]) -> Result<Oracle> {
    let (oracle, clock, path) = (Oracle::new(&run.feed.feed), Clock::start(), dir.join("busts.toml"));
    if chosen.is_empty() {
        return Ok(oracle);
    }
    Operator::load(dir.join("operator.toml"))?.add_amender("busts", &path).await?;
    for (bust, trades) in run.workload.bust.iter().zip(chosen) {
        let rows = Vec::from_iter(trades.iter().map(Amendment::bust));
        tokio::time::sleep(clock.until(run.at(bust.at))).await;
        for (trade, ack) in trades.iter().zip(amend(&PublisherFile::load(&path)?, &rows).await?) {
            oracle.record_amendment(ack.epoch + 1, trade, None);
        }
    }
    Ok(oracle)
}
