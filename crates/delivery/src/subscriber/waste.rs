//! Bounds what a relay can make a subscriber read and check without moving a query on.

use tickproof_core::Nanos;
use tickproof_core::evidence::Place;

use super::Subscriber;
use crate::tuning::{FREE_FAILURES, WASTE, WASTED_FRAME_BYTES, WASTED_UPDATE_BYTES};

impl Subscriber {
    pub(super) fn count_useless_frame(&mut self, contact: usize, length: usize, now: Nanos) {
        self.waste(contact, (length as f64).min(WASTE.burst / 2.0) + WASTED_FRAME_BYTES as f64, now);
    }

    /// Call for an update that is neither taken nor rejected. One that `was_at_cursor` may have cost as much as a true one,
    /// however short it is.
    pub(super) fn count_failure(&mut self, contact: usize, place: &Place, was_at_cursor: bool, now: Nanos) {
        let query = self.find(place.query).filter(|_| was_at_cursor).map(|index| &mut self.queries[index]);
        let is_repeated = query.is_some_and(|query| {
            query.failures = query.failures.saturating_add(1);
            query.failures > FREE_FAILURES
        });
        self.waste(contact, if is_repeated { WASTE.burst / 4.0 } else { WASTED_UPDATE_BYTES as f64 }, now);
    }

    fn waste(&mut self, contact: usize, bytes: f64, now: Nanos) {
        let waste = &mut self.contacts[contact].waste;
        waste.spend(WASTE, bytes, now);
        if waste.ready_at(WASTE, 0.0) > now {
            self.leave(contact, "it sends far more than the queries need", now);
        }
    }
}
