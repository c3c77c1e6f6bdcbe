//! The clock that the state machines are given, and waiting for a token bucket by it.

use std::sync::LazyLock;
use std::time::Duration;

use tickproof_core::{Nanos, SECOND, nanos};
use tickproof_protocol::{Allowance, TokenBucket};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn now() -> Nanos {
    nanos(ORIGIN.elapsed())
}

pub(crate) async fn sleep_until(at: Nanos) {
    if let Ok(wait @ 1..) = u64::try_from(at.min(now() + 3600 * SECOND) - now()) {
        sleep(Duration::from_nanos(wait)).await;
    }
}

/// A rate that its users share first come, first served. A quarter of a second's worth may pass at once.
#[derive(Debug)]
pub(crate) struct Pace {
    allowance: Allowance,
    /// Its lock is the queue.
    bucket: Mutex<TokenBucket>,
}

impl Pace {
    pub fn new(per_s: u64) -> Self {
        let per_second = per_s.max(1) as f64;
        Self { allowance: Allowance { per_second, burst: per_second / 4.0 }, bucket: Mutex::default() }
    }

    /// Waits until what passed before is paid for, and then lets `amount` pass. Giving up the wait costs nothing.
    pub async fn pass(&self, amount: usize) {
        let mut bucket = self.bucket.lock().await;
        sleep_until(bucket.ready_at(self.allowance, 0.0)).await;
        bucket.spend(self.allowance, amount as f64, now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn those_who_hang_up_leave_no_debt() {
        let pace = Pace::new(100);
        pace.pass(100_000).await;
        let owed = *pace.bucket.lock().await;
        assert!(tokio::time::timeout(Duration::from_millis(1), pace.pass(1000)).await.is_err());
        assert_eq!(*pace.bucket.lock().await, owed);
    }
}
