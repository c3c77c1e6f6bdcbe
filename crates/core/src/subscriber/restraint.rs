//! Few new connections while relays say that their links are full.
//!
//! A connection that is refused or goes unanswered takes as many packets as four seconds of results, so a crowd
//! that kept trying would keep the links full by itself.

use super::random::Random;
use super::timing::{CONGESTED_BACKOFF, CONGESTION_LASTS, Nanos};

#[derive(Debug, Default)]
pub(super) struct Restraint {
    /// Until when the last sign of a full link counts.
    congested_until: Nanos,
    /// The same for the last relay that turned the subscriber away for it.
    refused_until: Nanos,
    /// The number of the next wait.
    waits: u8,
    /// No connection is opened before this.
    pub until: Nanos,
}

impl Restraint {
    pub fn saw_congestion(&mut self, now: Nanos) {
        if now >= self.congested_until {
            self.waits = 0;
        }
        self.congested_until = now + CONGESTION_LASTS;
    }

    /// When a probe may start. The relay in use gains by feigning a full link, so its word alone keeps nobody `stale`.
    pub fn probes_at(&self, stale: bool, now: Nanos) -> Nanos {
        if stale && now >= self.refused_until { 0 } else { self.until }
    }

    /// For a refusal as congested that ends a link. A subscriber that has results to lose may try one more relay at once.
    pub fn refused(&mut self, joining: bool, now: Nanos, random: &mut Random) {
        self.saw_congestion(now);
        if now >= std::mem::replace(&mut self.refused_until, self.congested_until) {
            // The waits so far grew on one relay's word.
            (self.waits, self.until) = (self.waits.min(1), self.until.min(now + CONGESTED_BACKOFF.first));
        }
        if joining && self.waits == 0 {
            self.opened(now, random);
        }
    }

    /// Puts off the next connection, if links are full. The waits grow fourfold.
    pub fn opened(&mut self, now: Nanos, random: &mut Random) {
        if now < self.congested_until {
            self.until = now + random.wait(CONGESTED_BACKOFF, self.waits.saturating_mul(2));
            self.waits = self.waits.saturating_add(1);
        }
    }
}
