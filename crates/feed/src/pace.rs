//! Keeps a flow to a rate.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How much may pass at once after a quiet spell, in time at the full rate.
const BURST: Duration = Duration::from_millis(250);

/// A rate that its users share first come, first served.
#[derive(Debug)]
pub(crate) struct Pace {
    per_s: f64,
    /// When all that has passed will be paid for.
    paid_at: Mutex<Instant>,
}

impl Pace {
    pub fn new(per_s: u64) -> Self {
        Self { per_s: per_s.max(1) as f64, paid_at: Mutex::new(Instant::now()) }
    }

    /// Waits until what passed before is paid for, and then lets `amount` pass.
    pub async fn pass(&self, amount: usize) {
        let now = Instant::now();
        let turn = {
            let mut paid_at = self.paid_at.lock();
            let turn = now.max(*paid_at);
            *paid_at = turn + Duration::from_secs_f64(amount as f64 / self.per_s);
            turn
        };
        if turn > now + BURST {
            sleep_until(turn - BURST).await;
        }
    }
}
