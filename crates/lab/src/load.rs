//! Publishes the synthetic market on its own schedule.

use std::mem;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tickproof_publisher::{PublishError, Publisher, TradeBatch};
use tokio::time::{Instant, sleep_until};

use crate::market::Market;

/// How often it reports its progress.
const REPORT_MS: i64 = 100;

/// Sends each millisecond of `span` when it is due, the first at `start`. The caller reads the acknowledgements.
///
/// The schedule is fixed: after a delay, what is overdue goes out at once.
pub async fn offer(
    market: &Market,
    mut publisher: Publisher,
    start: Instant,
    span: Range<i64>,
) -> Result<(), PublishError> {
    let due = |ms: i64| start + Duration::from_millis((ms - span.start) as u64);
    let (mut fills, mut batch) = (Vec::new(), TradeBatch::default());
    for ms in span.clone() {
        if ms % REPORT_MS == 0 {
            let through = SystemTime::now() - due(ms).elapsed();
            batch.complete_through(through.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64);
        }
        if due(ms) > Instant::now() {
            publisher.send(mem::take(&mut batch)).await?;
            sleep_until(due(ms)).await;
        }
        market.slice(ms, &mut fills);
        for fill in fills.drain(..) {
            batch.push(&market.submission(&fill));
            if batch.is_full() {
                publisher.send(mem::take(&mut batch)).await?;
            }
        }
    }
    publisher.send(batch).await.map(drop)
}
