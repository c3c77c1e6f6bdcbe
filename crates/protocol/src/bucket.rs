//! A limit on a rate.

use tickproof_core::{NEVER, Nanos, SECOND};

/// How fast a [`TokenBucket`] fills, and how much it holds. It may change from call to call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    /// Tokens that come in a second.
    pub per_second: f64,
    /// The most that are saved up.
    pub burst: f64,
}

impl Allowance {
    fn time_for(self, tokens: f64) -> Nanos {
        ((tokens * SECOND as f64 / self.per_second) as Nanos).clamp(-NEVER, NEVER)
    }
}

/// A token bucket, kept as the time at which it will be full. It starts full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenBucket {
    full_at: Nanos,
}

impl Default for TokenBucket {
    fn default() -> Self {
        Self { full_at: -NEVER }
    }
}

impl TokenBucket {
    /// From when it holds `tokens`. With 0, from when it is out of debt.
    #[inline]
    pub fn ready_at(self, allowance: Allowance, tokens: f64) -> Nanos {
        self.full_at - allowance.time_for(allowance.burst - tokens)
    }

    /// Takes `tokens`, going into debt if it holds fewer.
    #[inline]
    pub fn spend(&mut self, allowance: Allowance, tokens: f64, now: Nanos) {
        self.full_at = (self.full_at.max(now) + allowance.time_for(tokens)).min(NEVER);
    }

    /// Takes `tokens` if it holds them, and says whether it did.
    pub fn try_spend(&mut self, allowance: Allowance, tokens: f64, now: Nanos) -> bool {
        let ready = self.ready_at(allowance, tokens) <= now;
        if ready {
            self.spend(allowance, tokens, now);
        }
        ready
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tickproof_core::MS;

    const FOUR_A_SECOND: Allowance = Allowance { per_second: 4.0, burst: 8.0 };

    #[test]
    fn a_burst_passes_and_then_the_rate() {
        let mut bucket = TokenBucket::default();
        let mut passed = |times: std::ops::Range<Nanos>| {
            times.filter(|ms| bucket.try_spend(FOUR_A_SECOND, 1.0, ms * MS)).count()
        };
        assert_eq!([passed(0..100), passed(100..10_100), passed(60_000..60_100)], [8, 40, 8]);
    }

    #[test]
    fn a_debt_is_paid_first() {
        let mut bucket = TokenBucket::default();
        bucket.spend(FOUR_A_SECOND, 12.0, 0);
        assert_eq!([0.0, 1.0].map(|tokens| bucket.ready_at(FOUR_A_SECOND, tokens)), [SECOND, 1250 * MS]);
    }
}
