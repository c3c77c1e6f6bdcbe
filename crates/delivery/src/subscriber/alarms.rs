//! Keeps false alarms cheap. A late feed or a queue on a shared machine makes a whole crowd overdue at once. No other
//! relay can help then, and a search at full pace would keep everyone late. See `journal/false-alarms.md`.

use rand::Rng;
use tickproof_core::{FRESH_FOR, NEVER, Nanos};
use tickproof_protocol::TokenBucket;

use super::Subscriber;
use super::nonces::NONCE_EVERY;
use super::query::{AtHome, Tracked};
use crate::tuning::{ALARMS, ANSWER_TIME, BEHIND, LONGEST_ROUND_TRIP, PATIENT, UNPROMPTED};

/// No query turns stale before its next result is this late.
const FULL_PACE_FROM: Nanos = FRESH_FOR / 2;

/// What has been seen since the last move.
#[derive(Debug, Default)]
pub(super) struct Alarms {
    /// Steps that have led to no move.
    steps: TokenBucket,
    /// When home last sent an update, in place or not.
    heard_at: Nanos,
    /// How much later than its quickest home's last two updates came, at the first try. A queue delays both.
    delays: [Nanos; 2],
    /// Since when every update of home's has been past the cap.
    lags_since: Option<Nanos>,
}

impl Alarms {
    pub fn note_step(&mut self, now: Nanos) {
        self.steps.try_spend(ALARMS, 1.0, now);
    }

    pub fn note_update(&mut self, now: Nanos) {
        self.heard_at = now;
    }

    pub fn note_lag(&mut self, lags: bool, now: Nanos) {
        self.lags_since = lags.then(|| self.lags_since.unwrap_or(now));
    }

    pub fn note_delay(&mut self, delay: Nanos) {
        self.delays = [self.delays[1], delay];
    }

    /// What a queue on the subscriber's own path seems to add to a round trip.
    pub fn queue(&self) -> Nanos {
        (2 * self.delays[0].min(self.delays[1])).clamp(0, BEHIND)
    }
}

impl Subscriber {
    /// From when a search may take a step. Only a query that home serves, and that is not stale, can wait.
    pub(super) fn alarms_allow_step_at(
        &self,
        noticed_at: Option<Nanos>,
        stepped_at: Option<Nanos>,
        now: Nanos,
    ) -> Nanos {
        let (alarms, deadline, clock) = (&self.home.alarms, &self.home.deadline, self.verifier.clock());
        let is_heard = noticed_at.is_some_and(|at| at < alarms.heard_at);
        let waits_until = |query: &Tracked| {
            let is_served = matches!(query.at_home, AtHome::Asked(_)) && !query.is_joining;
            let progress = self.verifier.progress(query.id).filter(|_| is_served)?;
            // Behind a home that is on time, it is only losses that hold the query up.
            let is_lossy = is_heard && !deadline.lags;
            Some(if is_lossy {
                progress.stale_at
            } else {
                clock.earliest_end(progress.due, now)?
                    + FULL_PACE_FROM
                    + if deadline.lacks_epoch { BEHIND } else { 0 }
            })
        };
        // There is no hurry to leave a home that is not dead.
        let rested_at =
            stepped_at.filter(|_| is_heard || deadline.lacks_epoch).map_or(-NEVER, |at| at + PATIENT.first);
        // One that waits for its feed most likely does so with all the others.
        let rested_at =
            rested_at.max(noticed_at.filter(|_| deadline.lacks_epoch).map_or(-NEVER, |at| at + BEHIND));
        // A search for an answer to a nonce must have time to go round before the bound runs out.
        let paid_at = alarms.steps.ready_at(ALARMS, 1.0).max(rested_at).min(clock.expiry() - 2 * NONCE_EVERY);
        // A jolt is over sooner, so such an alarm is not false.
        let lags_since = alarms.lags_since.filter(|_| !self.is_long(now));
        let paid_at = paid_at.min(lags_since.map_or(NEVER, |since| since + PATIENT.longest / 2));
        self.queries.iter().map(|query| waits_until(query).unwrap_or(-NEVER)).fold(paid_at, Nanos::min)
    }

    /// Takes in how long a candidate's cookie took, and says whether to answer it. A slow one has most likely stood in
    /// a queue that its update would lengthen. Chance decides, so that no relay can keep another from being heard.
    pub(super) fn note_cookie(&mut self, round_trip: Nanos, now: Nanos) -> bool {
        // Where no cookie was ever quick, that is the distance.
        let usual = LONGEST_ROUND_TRIP.max(self.own_link.quickest);
        let (alarms, is_slow) = (&mut self.home.alarms, round_trip - ANSWER_TIME > usual);
        while is_slow && alarms.steps.try_spend(ALARMS, 1.0, now) {}
        !is_slow || self.random.random_ratio(1, UNPROMPTED.per_second as u32)
    }
}
