//! Exchange time: what a majority of the members' clocks agree on.

use std::collections::BTreeMap;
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

/// A reading that took this much longer than its path needs is too vague to vouch for this node's clock.
const SHARP: Duration = Duration::from_millis(50);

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
    /// The shortest round trip of the member's earlier readings, or zero.
    path: Duration,
}

impl Reading {
    fn is_sharp(&self) -> bool {
        self.answered - self.asked <= self.path + SHARP
    }

    /// What the member's clock shows at `now`. If that may well be `own_ns`, it counts as having reached that, so
    /// that network delay adds nothing to good clocks.
    fn at(&self, now: Instant, own_ns: u64) -> Time {
        let since = |then| self.wall_ns.saturating_add(now.duration_since(then).as_nanos() as u64);
        let (reached_ns, latest_ns) = (since(self.answered), since(self.asked));
        if self.is_sharp() && (reached_ns..=latest_ns).contains(&own_ns) {
            Time { reached_ns: own_ns, latest_ns }
        } else {
            Time { reached_ns, latest_ns }
        }
    }

    /// One slow answer does not displace a recent sharp one.
    fn outranks(&self, next: &Self) -> bool {
        self.is_sharp() && !next.is_sharp() && next.answered - self.answered < READING_LIFE / 2
    }
}

/// This node's knowledge of the members' clocks.
pub(crate) struct Clock {
    dialer: Dialer,
    members: watch::Receiver<Members>,
    readings: Mutex<BTreeMap<NodeId, Reading>>,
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
        let clock = |id: &NodeId| match readings.get(id) {
            _ if *id == self.dialer.id => Some(Time::exactly(own_ns)),
            Some(reading) if now - reading.answered < READING_LIFE => Some(reading.at(now, own_ns)),
            _ => None,
        };
        agreed(members.voters.iter().filter_map(clock).collect(), members.beyond_faults())
    }

    /// Reads the other members' clocks for ever. Followers do too, so a new leader has the time at once.
    pub(crate) async fn keep_reading(&self) {
        self.dialer.with_each(self.members.clone(), Service::Clock, |peer| self.read(peer)).await;
    }

    async fn read(&self, mut peer: Peer) {
        let mut path = None;
        loop {
            let asked = Instant::now();
            let answer = peer.call(&(), READING_LIFE).await;
            let answered = Instant::now();
            if let Ok(wall_ns) = answer
                && answered - asked <= TOLERANCE
            {
                let next = Reading { wall_ns, asked, answered, path: path.unwrap_or_default() };
                path = Some(path.unwrap_or(TOLERANCE).min(answered - asked));
                let mut readings = self.readings.lock();
                if !readings.get(&peer.id).is_some_and(|last| last.outranks(&next)) {
                    readings.insert(peer.id, next);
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

    #[test]
    fn a_reading_follows_the_local_clock_only_within_its_round_trip() {
        let asked = Instant::now();
        let reading = Reading {
            wall_ns: NOW,
            asked,
            answered: asked + Duration::from_nanos(100),
            path: Duration::ZERO,
        };
        let now = asked + Duration::from_nanos(1000);
        assert_eq!(reading.at(now, NOW + 950), Time { reached_ns: NOW + 950, latest_ns: NOW + 1000 });
        for own_ns in [NOW + HOUR, NOW - HOUR] {
            assert_eq!(reading.at(now, own_ns), Time { reached_ns: NOW + 900, latest_ns: NOW + 1000 });
        }
    }

    #[test]
    fn a_slow_reading_vouches_for_no_fast_clock_and_displaces_no_sharp_one() {
        let (asked, ms) = (Instant::now(), Duration::from_millis);
        let slow = Reading { wall_ns: NOW, asked, answered: asked + ms(240), path: ms(1) };
        assert_eq!(slow.at(slow.answered, NOW + 200 * MS).reached_ns, NOW);
        let sharp = Reading { answered: asked, ..slow };
        assert!(sharp.outranks(&slow) && !slow.outranks(&sharp));
        assert!(!sharp.outranks(&Reading { answered: asked + ms(1100), ..slow }));
    }
}
