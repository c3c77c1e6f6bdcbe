//! Keeps a flow to a rate.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// How much may pass at once after a quiet spell, in time at the full rate.
const BURST: Duration = Duration::from_millis(250);

/// A rate that its users share first come, first served.
#[derive(Debug)]
pub(crate) struct Pace {
    per_s: f64,
    /// When all that has passed will be paid for. Its lock is the queue.
    paid_at: Mutex<Instant>,
}

impl Pace {
    pub fn new(per_s: u64) -> Self {
        Self { per_s: per_s.max(1) as f64, paid_at: Mutex::new(Instant::now()) }
    }

    /// Waits until what passed before is paid for, and then lets `amount` pass. Giving up the wait costs nothing.
    pub async fn pass(&self, amount: usize) {
        let mut paid_at = self.paid_at.lock().await;
        if *paid_at > Instant::now() + BURST {
            sleep_until(*paid_at - BURST).await;
        }
        *paid_at = Instant::now().max(*paid_at) + Duration::from_secs_f64(amount as f64 / self.per_s);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn what_passes_is_charged_and_those_who_hang_up_leave_no_debt() {
        let (pace, start) = (Pace::new(100), Instant::now());
        pace.pass(200).await;
        for _ in 0..1000 {
            assert!(tokio::time::timeout(Duration::ZERO, pace.pass(1000)).await.is_err());
        }
        pace.pass(1).await;
        assert_eq!(start.elapsed().as_millis(), 1750);
    }
}
