//! Whether this relay has far fewer subscribers than the others. Each subscriber races one relay in every
//! [`RACE_EVERY`], so as many race this one in that time as an even share has. See `journal/after-a-cut.md`.

use tickproof_core::Nanos;
use tickproof_protocol::{Intent, Want};

use crate::relay::tuning::RACE_EVERY;

/// How long a racer is remembered, on average. A small relay meets a dozen in that time.
const MEMORY: Nanos = RACE_EVERY / 4;
/// With no racer for so long, those before were forged or have gone.
const FORGOTTEN: Nanos = 5 * RACE_EVERY;
/// The part of an even share below which a relay asks for more. Chance seldom takes one that low.
const SPARSE: f64 = 0.6;

#[derive(Default)]
pub(super) struct Share {
    /// As the racers up to `raced_at` show it.
    even: f64,
    raced_at: Nanos,
}

impl Share {
    /// Counts a racer's first Want, whether or not there is room for it. Forged ones gain little: a relay that seems
    /// sparse must still be the quicker, and keeps out in silence whom it would have refused.
    pub fn note_stranger(&mut self, want: &Want<'_>, now: Nanos) {
        if want.intent != Intent::Race || want.cookie.is_some() {
            return;
        }
        let kept = (-((now - self.raced_at) as f64) / MEMORY as f64).exp();
        (self.even, self.raced_at) = (self.even * kept + (RACE_EVERY / MEMORY) as f64, now);
    }

    /// Call as time passes.
    #[inline]
    pub fn age(&mut self, now: Nanos) {
        if now - self.raced_at > FORGOTTEN {
            self.even = 0.0;
        }
    }

    /// The leases that an even share has.
    pub fn even(&self) -> f64 {
        self.even
    }

    /// Whether anybody has raced this relay within minutes. Races stop while subscribers are late, so a shorter lack says nothing.
    pub fn was_raced(&self) -> bool {
        self.even > 0.0
    }

    #[inline]
    pub fn is_sparse(&self, leases: usize) -> bool {
        (leases as f64) < SPARSE * self.even
    }
}
