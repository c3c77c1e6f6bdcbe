//! Exchange time: what a majority of the members' clocks agree on.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tickproof_publisher::link::Link;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::member::{Members, NodeId};
use crate::peer::{Dialer, Peer, Service};

/// Clocks agree if they are this close. It is far more than time synchronisation leaves, and small
/// beside the 2 s that a result stays fresh.
const TOLERANCE: Duration = Duration::from_millis(250);

/// How often each member's clock is read.
const READ_EVERY: Duration = Duration::from_millis(100);

/// How often it is read while something waits to be dated, and for a far member how often in a round trip.
const SHORTEST_GAP: Duration = Duration::from_millis(5);
const READINGS_A_TRIP: u32 = 8;

/// How long a reading is carried forward on the monotonic clock. It outlasts a stall of a busy machine.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A reading that took longer is dropped. It leaves a margin above the longest round trip between members.
const SLOWEST_READING: Duration = Duration::from_millis(300);

/// How long a reading is preferred to later ones that took longer.
const RECENT: Duration = Duration::from_secs(1);

/// A reading that took longer, with no other beside it, may have met a passing delay. It vouches for no clock.
const SHARP: Duration = Duration::from_millis(50);

pub(crate) const NO_TIME: &str = "no majority of the members is in touch with clocks that agree";

/// What is known of one clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Time {
    /// What it has reached.
    reached_ns: u64,
    /// What it has not passed.
    latest_ns: u64,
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

/// A member's recent readings that agree with the newest and took less time than any later one. The newest is last.
#[derive(Default)]
struct Readings {
    narrowing: Vec<Reading>,
    /// Whether the newest agreed with an earlier one.
    is_confirmed: bool,
}

impl Readings {
    fn add(&mut self, newest: Reading) {
        let shown = newest.at(newest.answered);
        self.narrowing.retain(|earlier| {
            let expected = earlier.at(newest.answered);
            let agrees = expected.start() <= shown.end() && shown.start() <= expected.end();
            agrees && newest.answered - earlier.answered < RECENT
        });
        self.is_confirmed = !self.narrowing.is_empty();
        self.narrowing.retain(|earlier| earlier.took() < newest.took());
        self.narrowing.push(newest);
    }

    /// What the member's clock shows at `now`. If that may well be `own_ns`, it counts as having reached that, so
    /// that network delay does not hold back the end of an epoch.
    fn at(&self, now: Instant, own_ns: u64) -> Option<Time> {
        self.narrowing.last().filter(|newest| now - newest.answered < READING_LIFE)?;
        let best = self.narrowing.first()?;
        let shown = best.at(now);
        let vouches = shown.contains(&own_ns) && (self.is_confirmed || best.took() <= SHARP);
        Some(Time { reached_ns: if vouches { own_ns } else { *shown.start() }, latest_ns: *shown.end() })
    }

    /// What the member's clock had not passed `then`. Only a later question can tell, since this machine may have been
    /// paused in between with none of its own clocks counting that.
    fn not_passed(&self, then: Instant) -> Option<u64> {
        let newest = self.narrowing.last()?;
        Some(newest.wall_ns.saturating_sub(newest.asked.checked_duration_since(then)?.as_nanos() as u64))
    }
}

/// This node's knowledge of the members' clocks.
pub(crate) struct Clock {
    dialer: Dialer,
    members: watch::Receiver<Members>,
    readings: Mutex<BTreeMap<NodeId, Readings>>,
    /// These change when a reading is wanted, and when one has come.
    wanted: watch::Sender<()>,
    read: watch::Sender<()>,
}

impl Clock {
    pub(crate) fn new(dialer: Dialer, members: watch::Receiver<Members>) -> Self {
        let (readings, wanted, read) = Default::default();
        Self { dialer, members, readings, wanted, read }
    }

    /// Waits for exchange time, on a node that does not yet follow the log's members.
    pub(crate) async fn ask(dialer: Dialer, members: Members) -> u64 {
        let members = watch::Sender::new(members);
        let clock = Self::new(dialer, members.subscribe());
        tokio::select! {
            now_ns = clock.agreed() => now_ns,
            () = clock.keep_reading() => clock.agreed().await,
        }
    }

    /// Waits for exchange time.
    pub(crate) async fn agreed(&self) -> u64 {
        let mut readings = self.readings();
        loop {
            if let Some(now_ns) = self.now() {
                return now_ns;
            }
            // A change of members can bring agreement too.
            timeout(READ_EVERY, readings.changed()).await.ok();
        }
    }

    /// Exchange time, which true time has reached. `None` while no majority of clocks is known to agree.
    pub(crate) fn now(&self) -> Option<u64> {
        let members = self.members.borrow();
        let readings = self.readings.lock();
        let (own_ns, now) = (self.dialer.host.wall_ns(), Instant::now());
        let clock = |id: &NodeId| match *id == self.dialer.id {
            true => Some(Time::exactly(own_ns)),
            false => readings.get(id)?.at(now, own_ns),
        };
        agreed(members.voters.iter().filter_map(clock).collect(), members.beyond_faults())
    }

    /// Notes that something has arrived just now, and has the clocks read so that it can be dated.
    pub(crate) fn arrival(&self) -> Instant {
        let now = Instant::now();
        self.wanted.send_replace(());
        now
    }

    /// The latest that true time can have been at an [`arrival`](Self::arrival): the earliest time that a majority had
    /// not passed, since every majority has a right clock. `None` until enough have been read since.
    pub(crate) fn latest_at(&self, arrival: Instant) -> Option<u64> {
        let members = self.members.borrow();
        let readings = self.readings.lock();
        let since_ns = arrival.elapsed().as_nanos() as u64;
        let bound = |id: &NodeId| match *id == self.dialer.id {
            true => Some(self.dialer.host.wall_ns().saturating_sub(since_ns)),
            false => readings.get(id)?.not_passed(arrival),
        };
        let mut bounds = Vec::from_iter(members.voters.iter().filter_map(bound));
        bounds.sort_unstable();
        bounds.get(members.beyond_faults().checked_sub(1)?).copied()
    }

    /// Changes with each reading.
    pub(crate) fn readings(&self) -> watch::Receiver<()> {
        self.read.subscribe()
    }

    /// Reads the other members' clocks for ever. Followers do too, so a new leader has the time at once.
    pub(crate) async fn keep_reading(&self) {
        let read = |mut peer| async move {
            loop {
                self.read(&mut peer).await.ok();
                sleep(READ_EVERY).await;
            }
        };
        self.dialer.with_each(self.members.clone(), Service::Clock, read).await;
    }

    /// Asks without waiting for the answers before, until the connection fails.
    async fn read(&self, peer: &mut Peer) -> Result<Infallible> {
        let Link { mut outgoing, mut incoming } = timeout(READING_LIFE, peer.take_link()).await??;
        let ((questions, mut unanswered), mut wanted) = (mpsc::unbounded_channel(), self.wanted.subscribe());
        let gap = Mutex::new(SHORTEST_GAP);
        let ask = async {
            loop {
                wanted.mark_unchanged();
                questions.send(Instant::now())?;
                outgoing.send(&()).await?;
                let gap = *gap.lock();
                sleep(gap).await;
                timeout(READ_EVERY - gap, wanted.changed()).await.ok();
            }
        };
        let hear = async {
            loop {
                let asked = unanswered.recv().await.context("nothing was asked")?;
                let answer: Result<u64, String> = timeout(READING_LIFE, incoming.receive()).await??;
                let wall_ns = answer.map_err(|refusal| anyhow!(refusal))?;
                let reading = Reading { wall_ns, asked, answered: Instant::now() };
                self.dialer.round_trips.note(peer.id, asked, reading.answered);
                *gap.lock() = (reading.took() / READINGS_A_TRIP).clamp(SHORTEST_GAP, READ_EVERY);
                if reading.took() <= SLOWEST_READING {
                    self.readings.lock().entry(peer.id).or_default().add(reading);
                    self.read.send_replace(());
                }
            }
        };
        tokio::select! {
            ended = ask => ended,
            ended = hear => ended,
        }
    }
}

/// The latest time that a majority of clocks has reached, if a majority is also near it.
///
/// Every majority has a right clock, so true time has reached it. It trails by up to [`TOLERANCE`] when the majority
/// needs a clock that is off, and by as much again if its reading was slow.
fn agreed(mut clocks: Vec<Time>, majority: usize) -> Option<u64> {
    clocks.sort_unstable_by_key(|clock| clock.reached_ns);
    let reached_ns = clocks.get(clocks.len().checked_sub(majority)?)?.reached_ns;
    let distance_ns = |clock: &Time| {
        clock.reached_ns.saturating_sub(reached_ns).max(reached_ns.saturating_sub(clock.latest_ns))
    };
    let near = clocks.iter().filter(|clock| u128::from(distance_ns(clock)) <= TOLERANCE.as_nanos()).count();
    (near >= majority).then_some(reached_ns)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000_000_000;
    const HOUR: u64 = 3_600_000_000_000;
    const MS: u64 = 1_000_000;

    fn agreed(clocks_ns: Vec<u64>, majority: usize) -> Option<u64> {
        super::agreed(clocks_ns.into_iter().map(Time::exactly).collect(), majority)
    }

    #[test]
    fn a_bad_clock_is_outvoted() {
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW + HOUR], 2), Some(NOW + 5));
        assert_eq!(agreed(vec![NOW, NOW + 5, NOW - HOUR], 2), Some(NOW));
        assert_eq!(agreed(vec![NOW, NOW, NOW, NOW + HOUR, NOW + HOUR], 3), Some(NOW));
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
    fn a_bare_majority_has_reached_only_the_time_of_its_slowest_clock() {
        assert_eq!(agreed(vec![NOW + 200 * MS, NOW], 2), Some(NOW));
        assert_eq!(agreed(vec![NOW, NOW + MS, NOW + 200 * MS], 3), Some(NOW));
    }

    /// A reading that is asked for `at_ms` after `start`, when this node's clock is right, and answered at its end.
    fn reading(start: Instant, at_ms: u64, took_ms: u64, ahead_ns: u64) -> Reading {
        let [asked, answered] = [at_ms, at_ms + took_ms].map(|ms| start + Duration::from_millis(ms));
        Reading { wall_ns: NOW + (at_ms + took_ms) * MS + ahead_ns, asked, answered }
    }

    /// What the readings show as the last is answered, in milliseconds ahead of a right clock.
    fn shown(start: Instant, all: &[Reading], own_ahead_ms: i64) -> [i64; 2] {
        let (mut readings, last) = (Readings::default(), all[all.len() - 1]);
        all.iter().for_each(|reading| readings.add(*reading));
        let right_ns = NOW + (last.answered - start).as_nanos() as u64;
        let time = readings.at(last.answered, right_ns.strict_add_signed(own_ahead_ms * MS as i64)).unwrap();
        [time.reached_ns, time.latest_ns].map(|ns| (ns as i64 - right_ns as i64) / MS as i64)
    }

    #[test]
    fn a_reading_follows_the_local_clock_only_within_its_round_trip() {
        let start = Instant::now();
        let one = [reading(start, 0, 10, 0)];
        assert_eq!([5, 11, -1].map(|own_ahead_ms| shown(start, &one, own_ahead_ms)[0]), [5, 0, 0]);
        assert_eq!([0, -5000].map(|own_ahead_ms| shown(start, &one, own_ahead_ms)), [[0, 10]; 2]);
    }

    #[test]
    fn only_a_question_after_an_arrival_dates_it() {
        let (start, mut readings) = (Instant::now(), Readings::default());
        let arrival = start + Duration::from_millis(5);
        readings.add(reading(start, 0, 10, 0));
        assert_eq!(readings.not_passed(arrival), None);
        readings.add(reading(start, 20, 10, 4500 * MS));
        assert_eq!(readings.not_passed(arrival), Some(NOW + 4515 * MS));
    }

    #[test]
    fn a_slow_reading_vouches_for_no_fast_clock_and_displaces_no_sharp_one() {
        let start = Instant::now();
        let (sharp, slow) = (reading(start, 0, 1, 0), reading(start, 100, 240, 0));
        assert_eq!([shown(start, &[slow], 200)[0], shown(start, &[sharp, slow], 200)[0]], [0, 0]);
        assert_eq!(shown(start, &[sharp, slow], 0), [0, 1]);
        assert_eq!(shown(start, &[sharp, reading(start, 900, 240, 0)], 0), [0, 240], "it is too old");
        assert_eq!(
            shown(start, &[sharp, reading(start, 100, 240, 500 * MS)], 0),
            [500, 740],
            "the clock stepped"
        );
    }
}
