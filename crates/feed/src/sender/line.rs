//! The rate that all of a machine's sending shares.

use tickproof_core::{MS, Nanos};
use tickproof_protocol::{Allowance, TokenBucket};

/// Timers are about this late, so a rate saves up for this long.
const GRAIN: Nanos = 2 * MS;

/// A rate that is kept as evenly as timers allow.
pub fn even(bytes_per_s: f64) -> Allowance {
    Allowance { per_second: bytes_per_s, burst: bytes_per_s * GRAIN as f64 / 1e9 }
}

/// A machine's line. Live epochs may run it into a little debt and history may not, so history gets what is left.
#[derive(Debug)]
pub struct Line {
    pub(super) allowance: Allowance,
    bucket: TokenBucket,
}

impl Line {
    /// One that carries this much.
    pub fn new(bytes_per_s: u64) -> Self {
        Self { allowance: even(bytes_per_s.max(1) as f64), bucket: TokenBucket::default() }
    }

    pub(super) fn live_at(&self) -> Nanos {
        self.history_at() - GRAIN
    }

    /// From when history may be sent.
    pub fn history_at(&self) -> Nanos {
        self.bucket.ready_at(self.allowance, 0.0)
    }

    /// Counts what is sent.
    pub fn spend(&mut self, bytes: usize, now: Nanos) {
        self.bucket.spend(self.allowance, bytes as f64, now);
    }
}
