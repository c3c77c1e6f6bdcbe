//! Exchange time: what a majority of the members' clocks agree on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::member::{Members, NodeId};
use crate::peer::{Dialer, Peer, Service};

/// Clocks agree if they are this close. It is far more than time synchronisation leaves, and small
/// beside the 2 s that a result stays fresh.
const TOLERANCE: Duration = Duration::from_millis(250);

/// How often each member's clock is read.
const READ_EVERY: Duration = Duration::from_millis(100);

/// How long a reading is carried forward on the monotonic clock. It outlasts a stall of a busy machine.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A reading that took longer is dropped. It leaves a margin above the longest round trip between members.
const SLOWEST_READING: Duration = Duration::from_millis(300);

/// How long a reading is preferred to later ones that took longer.
const RECENT: Duration = Duration::from_secs(1);

/// A reading that took longer, with no other beside it, may have met a passing delay. It vouches for no clock.
const SHARP: Duration = Duration::from_millis(50);

/// This node's wall clock has stepped if it parts from the monotonic one by this much between two readings.
const STEP_NS: u64 = 5_000_000;

/// What is known of one clock, or of true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Time {
    /// What it has reached. Of true time, that is exchange time.
    pub(crate) reached_ns: u64,
    /// What it has not passed.
    pub(crate) latest_ns: u64,
}

impl Time {
    fn exactly(ns: u64) -> Self {
        Self { reached_ns: ns, latest_ns: ns }
    }
}

/// A member's clock showed `wall_ns` at some moment between `asked` and `answered`.
#[derive(Clone, Copy)]
struct Reading {
    wall_ns: u64,
    asked: Instant,
    answered: Instant,
    /// This node's wall clock, just before it asked.
    own_ns: u64,
}

impl Reading {
    fn took(&self) -> Duration {
        self.answered - self.asked
    }

    /// What the member's clock shows at `now`, going by the monotonic clock.
    fn at(&self, now: Instant) -> RangeInclusive<u64> {
        let since = |then| self.wall_ns.saturating_add(now.duration_since(then).as_nanos() as u64);
        since(self.answered)..=since(self.asked)
    }
}

/// A member's recent readings that agree with the newest, which comes last.
#[derive(Default)]
struct Readings(Vec<Reading>);

impl Readings {
    fn add(&mut self, newest: Reading) {
        let shown = newest.at(newest.answered);
        self.0.retain(|earlier| {
            let expected = earlier.at(newest.answered);
            let agrees = expected.start() <= shown.end() && shown.start() <= expected.end();
            let is_steady = (newest.own_ns as i64 - earlier.own_ns as i64)
                .abs_diff((newest.asked - earlier.asked).as_nanos() as i64)
                <= STEP_NS;
            agrees && is_steady && newest.answered - earlier.answered < RECENT
        });
        self.0.push(newest);
    }

    /// What the member's clock shows at `now`. If that may well be `own_ns`, it counts as having reached that, so
    /// that network delay does not hold back the end of an epoch.
    fn at(&self, now: Instant, own_ns: u64) -> Option<Time> {
        self.0.last().filter(|newest| now - newest.answered < READING_LIFE)?;
        let best = self.0.iter().rev().min_by_key(|reading| reading.took())?;
        let shown = best.at(now);
        let vouches = shown.contains(&own_ns) && (self.0.len() > 1 || best.took() <= SHARP);
        // The monotonic clock stands still while a machine is paused, and only the wall clock then shows how long.
        let by_wall_ns = best.wall_ns.saturating_add(own_ns.saturating_sub(best.own_ns));
        let reached_ns = if vouches { own_ns } else { *shown.start() };
        Some(Time { reached_ns, latest_ns: by_wall_ns.max(*shown.end()) })
    }
}

/// This node's knowledge of the members' clocks.
pub(crate) struct Clock {
    dialer: Dialer,
    members: watch::Receiver<Members>,
    readings: Mutex<BTreeMap<NodeId, Readings>>,
}

impl Clock {
    pub(crate) fn new(dialer: Dialer, members: watch::Receiver<Members>) -> Self {
        Self { dialer, members, readings: Mutex::default() }
    }

    /// `None` while no majority of clocks is known to agree.
    pub(crate) fn now(&self) -> Option<Time> {
        let members = self.members.borrow();
        let readings = self.readings.lock();
        let (own_ns, now) = (self.dialer.host.wall_ns(), Instant::now());
        let clock = |id: &NodeId| match *id == self.dialer.id {
            true => Some(Time::exactly(own_ns)),
            false => readings.get(id)?.at(now, own_ns),
        };
        agreed(members.voters.iter().filter_map(clock).collect(), members.beyond_faults())
    }

    /// Reads the other members' clocks for ever. Followers do too, so a new leader has the time at once.
    pub(crate) async fn keep_reading(&self) {
        self.dialer.with_each(self.members.clone(), Service::Clock, |peer| self.read(peer)).await;
    }

    async fn read(&self, mut peer: Peer) {
        loop {
            let (own_ns, asked) = (self.dialer.host.wall_ns(), Instant::now());
            let answer = peer.call(&(), READING_LIFE).await;
            let answered = Instant::now();
            if let Ok(wall_ns) = answer {
                self.dialer.round_trips.note(peer.id, asked, answered);
                let reading = Reading { wall_ns, asked, answered, own_ns };
                if reading.took() <= SLOWEST_READING {
                    self.readings.lock().entry(peer.id).or_default().add(reading);
                }
            }
            tokio::time::sleep(READ_EVERY.saturating_sub(answered - asked)).await;
        }
    }
}

/// The latest time that a majority of clocks has reached, if a majority is also near it, and the earliest that
/// a majority has not passed.
///
/// Every majority has a right clock, so true time lies between the two. They part by up to [`TOLERANCE`] when the
/// majority needs a clock that is off, and by as much again if its reading was slow.
fn agreed(mut clocks: Vec<Time>, majority: usize) -> Option<Time> {
    clocks.sort_unstable_by_key(|clock| clock.reached_ns);
    let reached_ns = clocks.get(clocks.len().checked_sub(majority)?)?.reached_ns;
    let distance_ns = |clock: &Time| {
        clock.reached_ns.saturating_sub(reached_ns).max(reached_ns.saturating_sub(clock.latest_ns))
    };
    let near = clocks.iter().filter(|clock| u128::from(distance_ns(clock)) <= TOLERANCE.as_nanos()).count();
    clocks.sort_unstable_by_key(|clock| clock.latest_ns);
    (near >= majority).then(|| Time { reached_ns, latest_ns: clocks[majority - 1].latest_ns })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000_000;
    const HOUR: u64 = 3_600_000_000_000;
    const MS: u64 = 1_000_000;

    fn agreed(clocks_ns: Vec<u64>, majority: usize) -> Option<Time> {
        super::agreed(clocks_ns.into_iter().map(Time::exactly).collect(), majority)
    }

    #[test]
    fn a_bad_clock_is_outvoted() {
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW + HOUR], 2), Some(Time::exactly(NOW + 5)));
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW - HOUR], 2), Some(Time::exactly(NOW)));
        assert_eq!(agreed(vec![NOW, NOW, NOW, NOW + HOUR, NOW + HOUR], 3), Some(Time::exactly(NOW)));
    }

    #[test]
    fn without_a_majority_that_agrees_there_is_no_time() {
        assert_eq!(agreed(vec![], 0), None, "a node with an empty disk knows no members");
        assert_eq!(agreed(vec![NOW], 2), None);
        assert_eq!(agreed(vec![NOW, NOW + HOUR], 2), None);
        assert_eq!(agreed(vec![NOW - HOUR, NOW, NOW], 3), None);
        assert_eq!(agreed(vec![NOW - HOUR, NOW, NOW + HOUR], 2), None);
    }

    #[test]
    fn a_bare_majority_leaves_true_time_between_its_clocks() {
        let between = Some(Time { reached_ns: NOW, latest_ns: NOW + 200 * MS });
        assert_eq!(agreed(vec![NOW + 200 * MS, NOW], 2), between);
        assert_eq!(agreed(vec![NOW, NOW + MS, NOW + 200 * MS], 3), between);
    }

    /// A reading that is asked for `at_ms` after `start`, when this node's clock is right, and answered at its end.
    fn reading(start: Instant, at_ms: u64, took_ms: u64, ahead_ns: u64) -> Reading {
        let [asked, answered] = [at_ms, at_ms + took_ms].map(|ms| start + Duration::from_millis(ms));
        Reading {
            wall_ns: NOW + (at_ms + took_ms) * MS + ahead_ns,
            asked,
            answered,
            own_ns: NOW + at_ms * MS,
        }
    }

    /// What the readings show as the last is answered, in milliseconds ahead of a right clock.
    fn shown(all: &[Reading], own_ahead_ms: i64) -> [i64; 2] {
        let (mut readings, last) = (Readings::default(), all[all.len() - 1]);
        all.iter().for_each(|reading| readings.add(*reading));
        let right_ns = last.own_ns + last.took().as_nanos() as u64;
        let time = readings.at(last.answered, right_ns.strict_add_signed(own_ahead_ms * MS as i64)).unwrap();
        [time.reached_ns, time.latest_ns].map(|ns| (ns as i64 - right_ns as i64) / MS as i64)
    }

    #[test]
    fn a_reading_follows_the_local_clock_only_within_its_round_trip() {
        let one = [reading(Instant::now(), 0, 10, 0)];
        assert_eq!([5, 11, -1].map(|own_ahead_ms| shown(&one, own_ahead_ms)[0]), [5, 0, 0]);
        assert_eq!([0, -5000].map(|own_ahead_ms| shown(&one, own_ahead_ms)), [[0, 10]; 2]);
    }

    #[test]
    fn a_pause_that_only_the_wall_clock_counts_raises_only_what_a_member_has_not_passed() {
        assert_eq!(shown(&[reading(Instant::now(), 0, 10, 0)], 4500), [0, 4510]);
    }

    #[test]
    fn a_slow_reading_vouches_for_no_fast_clock_and_displaces_no_sharp_one() {
        let start = Instant::now();
        let (sharp, slow) = (reading(start, 0, 1, 0), reading(start, 100, 240, 0));
        assert_eq!([shown(&[slow], 200)[0], shown(&[sharp, slow], 200)[0]], [0, 0]);
        assert_eq!(shown(&[sharp, slow], 0), [0, 1]);
        assert_eq!(shown(&[sharp, reading(start, 900, 240, 0)], 0), [0, 240], "it is too old");
        assert_eq!(shown(&[sharp, reading(start, 100, 240, 500 * MS)], 0), [500, 740], "the clock stepped");
    }
}
