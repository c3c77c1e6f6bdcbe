//! The one budget for a subscriber's retries.

use tickproof_core::{NEVER, Nanos};
use tickproof_protocol::Backoff;

use crate::tuning::{DEBT_PARTS, FREE_RETRIES};

/// Each retry adds its cost to a debt, which passing time and results that are on time pay off. The pause before the
/// next retry is a share of the debt. So the first retries are quick, and later ones come one cost apart.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// When time alone will have paid the debt.
    paid_at: Nanos,
    ready_at: Nanos,
}

impl Default for Budget {
    fn default() -> Self {
        Self { paid_at: -NEVER, ready_at: -NEVER }
    }
}

impl Budget {
    /// From when the next retry may go.
    pub fn ready_at(&self) -> Nanos {
        self.ready_at
    }

    /// `random` varies the pause, so that a crowd does not stay in step.
    pub fn spend(&mut self, cost: Nanos, random: u32, now: Nanos) {
        self.paid_at = self.paid_at.max(now) + cost;
        self.ready_at = now
            + Backoff::steady((self.paid_at - now - FREE_RETRIES * cost).max(0) / DEBT_PARTS)
                .pause(0, random);
    }

    #[inline]
    pub fn earn(&mut self, amount: Nanos) {
        self.paid_at -= amount;
        self.ready_at -= amount / DEBT_PARTS;
    }

    /// Takes back the last retry, with its pause.
    pub fn refund(&mut self, cost: Nanos) {
        (self.paid_at, self.ready_at) = (self.paid_at - cost, -NEVER);
    }
}
