//! How far away the other members are, as the readings of their clocks show.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::member::NodeId;

/// A round trip counts as usual once none has been shorter for this long.
const MEMORY: Duration = Duration::from_secs(60);

/// For each member, the round trips that no later one has undercut, so the shortest is first and the newest last.
#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<BTreeMap<NodeId, Trips>>);

type Trips = VecDeque<(Instant, Duration)>;

impl RoundTrips {
    pub(crate) fn note(&self, id: NodeId, asked: Instant, answered: Instant) {
        let (mut all, took) = (self.0.lock(), answered - asked);
        let trips = all.entry(id).or_default();
        while trips.pop_front_if(|(at, _)| answered - *at > MEMORY).is_some() {}
        while trips.pop_back_if(|(_, earlier)| *earlier >= took).is_some() {}
        trips.push_back((answered, took));
    }

    pub(crate) fn last_answer(&self, id: NodeId) -> Option<Instant> {
        Some(self.0.lock().get(&id)?.back()?.0)
    }

    /// To the farthest of `members`, as each last answered.
    pub(crate) fn present(&self, members: &BTreeSet<NodeId>) -> Duration {
        self.farthest(members, Trips::back)
    }

    /// The same without queues, and before any change of the last minute.
    pub(crate) fn usual(&self, members: &BTreeSet<NodeId>) -> Duration {
        self.farthest(members, Trips::front)
    }

    fn farthest(
        &self,
        members: &BTreeSet<NodeId>,
        pick: fn(&Trips) -> Option<&(Instant, Duration)>,
    ) -> Duration {
        let all = self.0.lock();
        members.iter().filter_map(|id| Some(pick(all.get(id)?)?.1)).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_round_trip_counts_at_once_and_is_usual_after_a_minute() {
        let (trips, start, members) = (RoundTrips::default(), Instant::now(), BTreeSet::from([0, 1, 2]));
        let note = |id, at_s, took_ms| {
            let asked = start + Duration::from_secs(at_s);
            trips.note(id, asked, asked + Duration::from_millis(took_ms));
            [trips.present(&members), trips.usual(&members)].map(|trip| trip.as_millis())
        };
        assert_eq!([note(1, 0, 20), note(2, 0, 5), note(7, 0, 90)], [[20, 20]; 3]);
        assert_eq!([note(2, 1, 200), note(2, 62, 210), note(2, 63, 3)], [[200, 20], [210, 210], [20, 20]]);
    }
}
