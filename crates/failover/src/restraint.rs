//! Few new connections while relays say that their links are full.
//!
//! A connection that is refused or goes unanswered takes as many packets as four seconds of results, so a crowd
//! that kept trying would keep the links full by itself.

use super::random::Random;
use super::timing::{CALM, CONGESTED_BACKOFF, CONGESTION_LASTS, LONGEST_RESUME_WAIT, Nanos};

#[derive(Debug, Default)]
pub(crate) struct Restraint {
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

    /// For a result on time. One alone shows little, since a new relay has yet to find the path full.
    pub fn saw_calm(&mut self, now: Nanos) {
        for until in [&mut self.congested_until, &mut self.refused_until, &mut self.until] {
            *until = (*until).min(now + CALM);
        }
    }

    /// For a refusal as congested that ends a link. The first may tell of that relay alone, and starts no wait.
    pub fn refused(&mut self, long: bool, now: Nanos, random: &mut Random) {
        if now >= std::mem::replace(&mut self.refused_until, now + CONGESTION_LASTS) {
            // Any waits so far grew on one relay's word.
            (self.waits, self.until) = (self.waits.min(1), self.until.min(now + CONGESTED_BACKOFF.first));
            return;
        }
        self.saw_congestion(now);
        if self.waits == 0 {
            self.waits = long.into();
            self.opened(long, now, random);
        }
    }

    /// Puts off the next connection, if links are full. The waits grow fourfold, and stop short unless
    /// they may be `long`.
    pub fn opened(&mut self, long: bool, now: Nanos, random: &mut Random) {
        if now < self.congested_until {
            let wait = random.wait(CONGESTED_BACKOFF, self.waits.saturating_mul(2));
            self.until = now + if long { wait } else { wait.min(random.about(LONGEST_RESUME_WAIT)) };
            self.waits = self.waits.saturating_add(1);
        }
    }
}
