//! Decides when a leader begins a [stint](tickproof_core::Stint), apart from a cold start.
//!
//! The [register](crate::register) stops members that were rolled back, unless witnesses went back with them. The log then looks as
//! after any stop: its open epoch is an old one, which may have been signed already. A machine that is rolled back with its
//! memory never starts. It only finds that time has passed without it.
//!
//! An election counts as a stop too. The former leader may have closed the open epoch in its own log, with other trades, and a
//! rollback could bring that log back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_core::{Epoch, Feed};
use tokio::time::sleep;

use crate::host::Host;

/// A node that has missed more time than this takes that for a stop.
const LONGEST_ABSENCE: Duration = Duration::from_secs(1);

/// The same if the wall clock has gained this much on the other. No stall of a busy machine does that, so it can be short.
const LONGEST_LEAP: Duration = Duration::from_millis(10);

/// A longer delay of the feed also counts as a stop, whatever its cause.
const LONGEST_DELAY: Duration = Duration::from_secs(5);

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What one process knows of the exchange's stops.
pub(crate) struct Stops {
    feed: Feed,
    host: Arc<dyn Host>,
    seen: Mutex<Seen>,
}

struct Seen {
    /// The last look at both clocks. Only the wall clock is sure to count a time in which the machine did not run.
    look: (Instant, u64),
    /// Since when the process has run under one leader, without an absence.
    present_since: Instant,
    /// The first epoch that had not begun when it last noticed a stop since then.
    resumed: Epoch,
}

impl Seen {
    fn starting_at(look: (Instant, u64)) -> Self {
        Self { look, present_since: Instant::now(), resumed: Epoch(0) }
    }
}

/// The wall clock comes second.
fn read_clocks(host: &dyn Host) -> (Instant, u64) {
    (Instant::now(), host.wall_ns())
}

impl Stops {
    pub(crate) fn new(feed: Feed, host: Arc<dyn Host>) -> Self {
        Self { feed, seen: Mutex::new(Seen::starting_at(read_clocks(&*host))), host }
    }

    /// Never returns.
    pub(crate) async fn keep_watch(&self) {
        loop {
            self.look();
            sleep(LOOK_EVERY).await;
        }
    }

    /// Call when the lead has changed hands.
    pub(crate) fn note_election(&self) {
        *self.seen.lock() = Seen::starting_at(read_clocks(&*self.host));
    }

    fn look(&self) {
        let mut seen = self.seen.lock();
        let (then, then_ns) = std::mem::replace(&mut seen.look, read_clocks(&*self.host));
        // This spans both readings of the wall clock, however long the process has stood still beside either.
        let (passed, by_wall) = (then.elapsed(), Duration::from_nanos(seen.look.1.saturating_sub(then_ns)));
        if passed > LONGEST_ABSENCE || by_wall > passed + LONGEST_LEAP {
            *seen = Seen::starting_at(seen.look);
        }
    }

    /// The epoch at which the exchange resumed, if it may have been stopped since `open` began. Every epoch of one
    /// outage gets the same answer, so that the outage makes one stint even if a proposal is lost. The log's newest stint has
    /// resumed at `logged`, and serves if a cold start has just begun it.
    pub(crate) fn resumed(&self, open: Epoch, logged: Epoch, now_ns: u64) -> Option<Epoch> {
        self.look();
        let mut seen = self.seen.lock();
        let age = |epoch| Duration::from_nanos(now_ns.saturating_sub(self.feed.start_ns(epoch)));
        let longest =
            seen.present_since.elapsed().min(LONGEST_DELAY + Duration::from_nanos(self.feed.epoch_ns));
        if open >= seen.resumed && age(open) > longest {
            seen.resumed = if age(logged) <= longest { logged } else { self.feed.epoch_at(now_ns)?.next() };
        }
        Some(seen.resumed).filter(|resumed| open < *resumed)
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, RootKey};

    use super::*;
    use crate::host::RealHost;

    /// What a process of this age says as it closes each epoch during another.
    fn answers<const N: usize>(age: Duration, logged: u64, closings: [(u64, u64); N]) -> [Option<u64>; N] {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 3_000_000_000 };
        let stops = Stops::new(feed, Arc::new(RealHost));
        stops.seen.lock().present_since -= age;
        closings
            .map(|(open, now)| Some(stops.resumed(Epoch(open), Epoch(logged), feed.start_ns(Epoch(now)))?.0))
    }

    #[test]
    fn an_epoch_from_before_the_process_follows_a_stop_however_short() {
        assert_eq!(answers(Duration::ZERO, 0, [(10, 11)]), [Some(12)]);
    }

    #[test]
    fn a_running_node_notices_each_long_delay_once_and_no_short_one() {
        let closings = [(10, 11), (11, 13), (13, 100), (32, 101), (101, 102), (102, 200)];
        let expected = [None, None, Some(101), Some(101), None, Some(201)];
        assert_eq!(answers(Duration::from_secs(10), 0, closings), expected);
    }

    #[test]
    fn the_stint_of_a_cold_start_serves_unless_it_is_from_before_the_process() {
        let answer = |age_s| answers(Duration::from_secs(age_s), 99, [(10, 100)]);
        assert_eq!([4, 0].map(answer), [[Some(99)], [Some(101)]]);
    }

    /// A machine whose memory is restored counts none of the lost time, until its wall clock is set.
    #[test]
    fn a_node_whose_memory_is_rolled_back_by_under_a_second_notices_that_by_its_wall_clock() {
        let (root_key, epoch_ns) = (RootKey::new(&[1; 32]).public(), 100_000_000);
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns };
        for lost_epochs in [1, 5] {
            let (stops, (now, wall_ns)) = (Stops::new(feed, Arc::new(RealHost)), read_clocks(&RealHost));
            let look = (now, wall_ns - lost_epochs * epoch_ns);
            *stops.seen.lock() =
                Seen { present_since: now - Duration::from_secs(10), ..Seen::starting_at(look) };
            assert!(
                stops.resumed(Epoch(10), Epoch(0), (10 + lost_epochs) * epoch_ns).is_some(),
                "no stint begins"
            );
        }
    }
}
