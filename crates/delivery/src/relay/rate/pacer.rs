//! One rate, and what is sent under it.

use tickproof_core::Nanos;
use tickproof_protocol::{Allowance, TokenBucket};

/// What may be saved up: two ticks of a driver's timer.
const BURST_SECONDS: f64 = 0.002;

pub(super) struct Pacer {
    pub per_second: f64,
    pub highest: f64,
    /// What the lowest rate counts a packet as.
    pub unit: f64,
    /// The longest that work has waited for it in this round.
    pub wanting: Nanos,
    /// What was sent in this second and in the last.
    pub sent: [f64; 2],
    /// What live updates took in this second.
    pub live: f64,
    /// The most of them that the link has lately passed in a second.
    pub carried: f64,
    bucket: TokenBucket,
}

impl Pacer {
    pub fn new(highest: f64, unit: f64) -> Self {
        let bucket = TokenBucket::default();
        Self {
            per_second: highest,
            highest,
            unit,
            wanting: 0,
            sent: [0.0; 2],
            live: 0.0,
            carried: 0.0,
            bucket,
        }
    }

    #[inline]
    pub fn ready_at(&self) -> Nanos {
        self.bucket.ready_at(self.allowance(), 0.0)
    }

    #[inline]
    pub fn saved(&self, now: Nanos) -> f64 {
        ((now - self.ready_at()) as f64 / 1e9).min(BURST_SECONDS) * self.per_second
    }

    #[inline]
    pub fn spend(&mut self, amount: f64, now: Nanos) {
        self.bucket.spend(self.allowance(), amount, now);
        self.sent[0] += amount;
    }

    #[inline]
    fn allowance(&self) -> Allowance {
        Allowance { per_second: self.per_second, burst: self.per_second * BURST_SECONDS }
    }
}
