//! Who gets in. Those already served come first, then those who resume, then new subscribers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tickproof_core::Cursor;
use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::Refusal;

use crate::Limits;
use crate::quota::{Claim, Quota};

/// Open files kept for history, upstreams, downstream relays and metrics.
const MAX_OWN_FILES: usize =
    tickproof_forest::MAX_OPEN_FILES + tickproof_feed::Limits::RELAY.connections + 64;
/// One socket in this many is kept for connections that have no query yet, so that a full relay can say so.
const SOCKETS_PER_SPARE: usize = 100;
/// One seat in this many of those that open files allow is kept for subscribers who resume.
const SEATS_PER_RESERVED: usize = 25;
/// How much more load admits a resume than a join.
const RESUME_HEADROOM: f64 = 1.5;
/// A query counts once more for each this many symbols that it names.
const SYMBOLS_PER_QUERY: usize = 16;
/// How long [`Load`] remembers: long enough that a burst of trades or an aligned epoch refuses nobody.
const LOAD_MEMORY: Duration = Duration::from_secs(2);

/// Why work is wanted, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Live,
    Resume,
    Join,
}

impl Class {
    /// Of a new query: it resumes if the subscriber has verified any of it.
    pub fn of_arrival(plan: &Plan, cursor: Cursor) -> Self {
        let schedule = plan.schedule(cursor.first);
        if cursor.known.0 > schedule.start_of(schedule.first) { Self::Resume } else { Self::Join }
    }
}

/// A refusal, and its reason for people.
#[derive(Debug)]
pub(crate) struct Declined(pub Refusal, pub String);

impl Declined {
    pub fn busy(reason: &str) -> Self {
        Self(Refusal::Busy, reason.to_owned())
    }

    pub fn invalid(reason: impl ToString) -> Self {
        Self(Refusal::Invalid, reason.to_string())
    }
}

pub(crate) struct Admission {
    pub limits: Limits,
    pub sockets: Quota,
    pub seats: Quota,
    pub queries: Quota,
    pub buffered: Quota,
    pub draining: AtomicBool,
    pub max_sockets: usize,
    pub max_seats: usize,
    max_joined_seats: usize,
}

impl Admission {
    /// For a process that may open `files`.
    pub fn new(limits: Limits, files: usize) -> Self {
        let files = files.min(limits.files);
        let max_sockets = files - MAX_OWN_FILES.min(files / 4);
        let seats = max_sockets - max_sockets.div_ceil(SOCKETS_PER_SPARE);
        Self {
            limits,
            sockets: Quota::default(),
            seats: Quota::default(),
            queries: Quota::default(),
            buffered: Quota::default(),
            draining: AtomicBool::new(false),
            max_sockets,
            max_seats: limits.subscribers.min(seats),
            max_joined_seats: limits.subscribers.min(seats - seats / SEATS_PER_RESERVED),
        }
    }

    /// Whether connections without a query should make room.
    pub fn is_crowded(&self) -> bool {
        let free = self.max_sockets.saturating_sub(self.sockets.used());
        free <= self.max_sockets / SOCKETS_PER_SPARE
    }

    /// Whether unsent proofs fill their share of memory, `times` over.
    pub fn is_congested(&self, times: usize) -> bool {
        self.buffered.used() / times > self.limits.buffered_bytes
    }

    /// Declines a new connection at once if no query of its could be admitted.
    pub fn greet(&self, load: f64) -> Result<(), Declined> {
        self.bear(Class::Resume, load)?;
        if self.seats.used() < self.max_seats { Ok(()) } else { Err(self.full(self.max_seats)) }
    }

    /// A seat, for a connection's first query.
    pub fn seat(&self, class: Class) -> Result<Claim, Declined> {
        let limit = if class == Class::Join { self.max_joined_seats } else { self.max_seats };
        self.seats.try_claim(1, limit).ok_or_else(|| self.full(limit))
    }

    /// Room for one more query on a connection that has `held`, at a thread whose load is `load`.
    pub fn query(&self, plan: &Plan, class: Class, held: usize, load: f64) -> Result<Claim, Declined> {
        if held >= self.limits.queries_per_connection {
            let reason = format!("this relay serves at most {held} queries on one connection");
            return Err(Declined(Refusal::OverLimit, reason));
        }
        self.bear(class, load)?;
        let weight = 1 + plan.symbols.as_ref().map_or(0, |symbols| symbols.len() / SYMBOLS_PER_QUERY);
        let claim = self.queries.try_claim(weight, self.limits.queries);
        claim.ok_or_else(|| Declined::busy("this relay holds as many queries as it may"))
    }

    fn bear(&self, class: Class, load: f64) -> Result<(), Declined> {
        if self.draining.load(Relaxed) {
            Err(Declined::busy("this relay is about to stop"))
        } else if load >= self.limits.load * if class == Class::Join { 1.0 } else { RESUME_HEADROOM } {
            Err(Declined::busy("this relay is fully loaded"))
        } else {
            Ok(())
        }
    }

    fn full(&self, seats: usize) -> Declined {
        Declined(Refusal::Busy, format!("this relay is full, at {seats} subscribers"))
    }
}

/// The share of recent time that something was in use.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    share: f64,
    as_of: Instant,
}

impl Load {
    pub fn new(now: Instant) -> Self {
        Self { share: 0.0, as_of: now }
    }

    pub fn share(&self, now: Instant) -> f64 {
        self.share * (-now.saturating_duration_since(self.as_of).div_duration_f64(LOAD_MEMORY)).exp()
    }

    /// Counts time that was just used.
    pub fn spend(&mut self, used: Duration, now: Instant) {
        self.expect(used.div_duration_f64(LOAD_MEMORY), now);
    }

    /// Counts a share that is about to be used. The guess fades just as fast as measurements replace it,
    /// so a crowd that arrives at once is not admitted on the load from before it came.
    pub fn expect(&mut self, share: f64, now: Instant) {
        (self.share, self.as_of) = ((self.share(now) + share).max(0.0), now.max(self.as_of));
    }

    /// Takes back what is left of a guess that was expected, since its cause is gone.
    pub fn retract(&mut self, guess: Self, now: Instant) {
        self.expect(-guess.share(now), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_limit_on_files_admits_18_000_and_keeps_seats_for_resumes() {
        let admission = Admission::new(Limits::default(), 20_000);
        let take_all = |class| std::iter::from_fn(|| admission.seat(class).ok()).collect::<Vec<_>>();
        let (joined, resumed) = (take_all(Class::Join), take_all(Class::Resume));
        // The manual gives these figures.
        assert_eq!((joined.len(), joined.len() + resumed.len()), (18_460, 19_229));
        assert!(joined.len() + resumed.len() < admission.max_sockets);
        assert!(admission.greet(0.0).is_err());
        drop(resumed);
        assert!(admission.greet(0.0).is_ok() && admission.seat(Class::Join).is_err());
    }

    #[test]
    fn load_refuses_joins_before_resumes() {
        let admission = Admission::new(Limits::default(), 20_000);
        let admits = |load| [Class::Join, Class::Resume].map(|class| admission.bear(class, load).is_ok());
        assert_eq!([0.5, 0.7, 0.95].map(admits), [[true, true], [false, true], [false, false]]);
    }

    #[test]
    fn an_expected_load_hands_over_to_the_measured_one_without_a_dip_or_a_peak() {
        let start = Instant::now();
        let mut load = Load::new(start);
        load.expect(0.4, start);
        for epoch in 1..100 {
            let now = start + Duration::from_millis(100 * epoch);
            load.spend(Duration::from_millis(40), now);
            assert!((load.share(now) - 0.4).abs() < 0.02);
        }
        assert!(load.share(start + Duration::from_secs(20)) < 0.01);
    }
}
