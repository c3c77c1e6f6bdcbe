//! Whether lateness comes from a queue on the subscriber's own path. No other relay can help then, and asking them
//! keeps the queue full.

use tickproof_core::{NEVER, Nanos, SECOND};

use super::Subscriber;
use super::query::{AtHome, Tracked};
use crate::tuning::{ANSWER_TIME, LONGEST_ROUND_TRIP, PATIENT};

/// The sign is that another relay's cookie was slow too. A relay can feign that, so it slows a search only while
/// nothing is stale.
#[derive(Debug, Default)]
pub(super) struct OwnPath {
    /// How long the last cookie took, if it was slow and no result has been on time since.
    pub round_trip: Option<Nanos>,
    /// When another relay was last asked, in any search.
    pub stepped_at: Nanos,
}

impl Subscriber {
    /// From when the path allows a step of a search.
    pub(super) fn path_allows_step_at(&self) -> Nanos {
        if self.own_path.round_trip.is_none() {
            return -NEVER;
        }
        let stale_at = |query: &Tracked| match query.at_home {
            AtHome::Asked(_) => self.verifier.progress(query.id).map_or(-NEVER, |progress| progress.stale_at),
            _ => -NEVER,
        };
        self.queries.iter().map(stale_at).fold(self.own_path.stepped_at + PATIENT.longest, Nanos::min)
    }

    /// Takes in how long a candidate's cookie took, and says whether its update could come before home's.
    pub(super) fn note_round_trip(&mut self, round_trip: Nanos, now: Nanos) -> bool {
        let is_slow = round_trip > LONGEST_ROUND_TRIP + ANSWER_TIME;
        self.own_path.round_trip = is_slow.then_some(round_trip.min(2 * SECOND));
        let late_at = |query: &Tracked| query.late_at(self.timetable(now));
        !is_slow
            || now - self.activity().0 > 2 * round_trip + SECOND
            || self.queries.iter().any(|query| now - late_at(query) > 2 * round_trip)
    }
}
