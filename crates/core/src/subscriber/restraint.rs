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

    /// For a refusal as congested. A subscriber that has results to lose may try one more relay at once.
    pub fn refused(&mut self, joining: bool, now: Nanos, random: &mut Random) {
        self.saw_congestion(now);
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
