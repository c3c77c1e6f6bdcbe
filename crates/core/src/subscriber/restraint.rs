//! Few new connections while relays say that their links are full.
//!
//! A connection that is refused or goes unanswered takes as many packets as four seconds of results, so a crowd
//! that kept trying would keep the links full by itself.

use super::random::Random;
use super::timing::{CALM, CONGESTED_BACKOFF, CONGESTION_LASTS, Nanos};

#[derive(Debug, Default)]
pub(super) struct Restraint {
    /// Until when the last sign of a full link counts.
    congested_until: Nanos,
    /// The same for the last relay that turned the subscriber away for it.
    refused_until: Nanos,
    /// The same for the last refusal.
    refusal_until: Nanos,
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

    /// For a result on time. One alone shows little, since a new relay has yet to find the path full.
    pub fn saw_calm(&mut self, now: Nanos) {
        self.congested_until = self.congested_until.min(now + CALM);
        self.refusal_until = self.refusal_until.min(now + CALM);
        self.until = self.until.min(self.congested_until);
    }

    /// For a refusal as congested. The first may be of one relay alone. After the second, a subscriber that has
    /// no results to lose starts with a longer wait.
    pub fn refused(&mut self, joining: bool, now: Nanos, random: &mut Random) {
        let again = now < std::mem::replace(&mut self.refusal_until, now + CONGESTION_LASTS);
        if again {
            self.saw_congestion(now);
            if self.waits == 0 {
                self.waits = joining.into();
                self.opened(now, random);
            }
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
