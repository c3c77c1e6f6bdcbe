//! A cluster on one machine has no backups, so this lets its history expire by the retention alone.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tickproof_exchange::Operator;
use tickproof_ops::Background;

/// Releases the older half of the retention again and again, until what it returns is dropped.
pub(super) fn start(operator_file: &Path, retention: Duration) -> Result<Background> {
    let (operator, thread) = (Operator::load(operator_file)?, Background::start("release")?);
    thread.handle().spawn(async move {
        loop {
            tokio::time::sleep((retention / 4).clamp(Duration::from_millis(500), Duration::from_secs(60)))
                .await;
            let before = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(retention / 2);
            // The exchange may be down, and the next time makes up for it.
            operator
                .release(operator.feed().epoch_at(before.as_nanos() as u64).unwrap_or_default())
                .await
                .ok();
        }
    });
    Ok(thread)
}
