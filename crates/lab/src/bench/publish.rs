//! The load generator's part in a run.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, FeedFile};
use tickproof_publisher::{Publisher, PublisherFile, Start};
use tokio::time::{Instant, timeout};

use super::audit::{Audit, Findings};
use super::ledger::{Entry, Ledger};
use super::run::{Clock, Run, SECOND};
use super::waits::Waits;
use crate::load::offer;

/// How long after the end an exchange that has fallen behind is still offered what is overdue.
const OVERTIME_NS: u64 = 5 * SECOND;
/// How long the last acknowledgement may then take. Without it, nobody knows what the feed should hold.
const LAST_ACK: Duration = Duration::from_secs(60);

/// What the publisher saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Published {
    /// Trades acknowledged within the measured span.
    pub acknowledged: u64,
    /// For each trade scheduled within it, from that time to its acknowledgement.
    pub ack_waits: Waits,
    /// The longest time between two acknowledgements, the later of them within it.
    pub ack_gap_ns: u64,
    /// What the exchange's own feeds showed.
    pub findings: Findings,
}

/// Publishes the market from `from_ns`, or from now, to the end of the run. Meanwhile it audits the exchange
/// at `nodes`, which are their addresses for the feed.
#[tokio::main(worker_threads = 4)]
pub async fn publish(
    run: &Run,
    file: &PublisherFile,
    nodes: &[String],
    from_ns: u64,
) -> Result<(Published, Ledger)> {
    let (clock, market, span) = (Clock::start(), run.market()?, run.span());
    let (publisher, mut acks) = Publisher::open(file, &format!("bench-{}", run.start_ns), Start::New).await?;
    let first_ms = run.market_ms(from_ns.max(clock.now_ns())) + 1;
    let first_epoch = run.feed.feed.epoch_at(run.market_time_ns(first_ms) - SECOND).unwrap_or_default();
    let credentials = run.operator()?.map(|operator| operator.visitor().credentials);
    let audit =
        Audit::start(&FeedFile { upstreams: nodes.to_vec(), ..run.feed.clone() }, credentials, first_epoch);
    let first_index = market.count_before(first_ms) as u64;
    let offering = tokio::spawn({
        let (market, slices) = (market.clone(), first_ms..run.market_ms(span.end));
        let (start, limit) = (clock.until(run.market_time_ns(first_ms)), clock.until(span.end + OVERTIME_NS));
        async move { timeout(limit, offer(&market, publisher, Instant::now() + start, slices)).await }
    });

    let (mut published, mut ledger, mut acked) = (Published::default(), Ledger::default(), Vec::new());
    let patience = || clock.until(span.end + OVERTIME_NS) + LAST_ACK;
    while let Some(ack) =
        timeout(patience(), acks.next()).await.context("trades were never acknowledged")??
    {
        let (now_ns, index, count) = (clock.now_ns(), first_index + ack.first_row - 1, ack.count);
        ledger.push(Entry { index, count, first_seq: ack.first_seq, time_ns: ack.time_ns });
        if span.contains(&now_ns) {
            let before_ns = acked.last().map_or(span.start, |(_, _, before_ns)| *before_ns);
            published.ack_gap_ns = published.ack_gap_ns.max(now_ns - before_ns);
            published.acknowledged += count;
        }
        acked.push((Epoch(ack.epoch), count, now_ns));
        let (mut next, end) = (index as i64, (index + count) as i64);
        for ms in market.ms_of(next)..=market.ms_of(end - 1) {
            let (due_ns, upto) = (run.market_time_ns(ms), market.count_before(ms + 1).min(end));
            if span.contains(&due_ns) {
                published.ack_waits.record(now_ns.saturating_sub(due_ns), (upto - next) as u64);
            }
            next = upto;
        }
    }
    offering.await?.unwrap_or(Ok(()))?;
    published.findings = audit.finish(run, &market, &ledger, &acked).await;
    Ok((published, ledger))
}
