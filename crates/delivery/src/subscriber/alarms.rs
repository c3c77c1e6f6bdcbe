//! Keeps false alarms cheap. A late feed or a queue on a shared machine makes a whole crowd overdue at once. No other
//! relay can help then, and a search at full pace would keep everyone late. See `journal/false-alarms.md`.

use rand::Rng;
use tickproof_core::{FRESH_FOR, NEVER, Nanos};
use tickproof_protocol::TokenBucket;

use super::Subscriber;
use super::query::{AtHome, Tracked};
use crate::tuning::{ALARMS, ANSWER_TIME, LONGEST_ROUND_TRIP, NONCE_EVERY, PATIENT, UNPROMPTED};

/// No query turns stale before its next result is this late.
const FULL_PACE_FROM: Nanos = FRESH_FOR / 2;

/// What the searches since the last move have shown.
#[derive(Debug, Default)]
pub(super) struct Alarms {
    /// Steps that have led to no move.
    steps: TokenBucket,
    /// How long another relay's cookie last took, and when it came.
    cookie: Option<(Nanos, Nanos)>,
}

impl Alarms {
    pub fn note_step(&mut self, now: Nanos) {
        self.steps.try_spend(ALARMS, 1.0, now);
    }

    /// The round trip of a recent cookie, which includes any queue on the subscriber's own path.
    pub fn round_trip(&self, now: Nanos) -> Nanos {
        self.cookie.filter(|(_, at)| now - at < PATIENT.longest / 2).map_or(0, |(round_trip, _)| round_trip)
    }
}

impl Subscriber {
    /// From when a step is allowed. Only a query that home serves, and that is not nearly stale, can wait.
    pub(super) fn alarms_allow_step_at(&self, now: Nanos) -> Nanos {
        let waits_until = |query: &Tracked| {
            let is_served = matches!(query.at_home, AtHome::Asked(_)) && !query.is_joining;
            let due = query.due.filter(|_| is_served);
            due.and_then(|due| self.verifier.clock().earliest_end(due, now))
                .map_or(-NEVER, |end| end + FULL_PACE_FROM)
        };
        // A search for an answer to a nonce must have time to go round before the bound runs out.
        let paid_at = self
            .home
            .alarms
            .steps
            .ready_at(ALARMS, 1.0)
            .min(self.verifier.clock().expiry() - 2 * NONCE_EVERY);
        self.queries.iter().map(waits_until).fold(paid_at, Nanos::min)
    }

    /// Takes in how long a candidate's cookie took, and says whether to answer it. A slow one has most likely stood in
    /// a queue that its update would lengthen. Chance decides, so that no relay can keep another from being heard.
    pub(super) fn note_cookie(&mut self, round_trip: Nanos, now: Nanos) -> bool {
        let (alarms, is_slow) = (&mut self.home.alarms, round_trip > LONGEST_ROUND_TRIP + ANSWER_TIME);
        alarms.cookie = Some((round_trip.min(FRESH_FOR), now));
        while is_slow && alarms.steps.try_spend(ALARMS, 1.0, now) {}
        !is_slow || self.random.random_ratio(1, UNPROMPTED.per_second as u32)
    }
}
