//! Who gets in. Those already served come first, then those who resume, then new subscribers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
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
/// How much more load admits a resume than a join.
const RESUME_HEADROOM: f64 = 1.5;
/// The delay of live updates at which new subscribers are refused.
pub(crate) const JOIN_DELAY: Duration = Duration::from_millis(110);
/// The same for those who resume.
const RESUME_DELAY: Duration = Duration::from_millis(150);
/// A query counts once more for each this many symbols that it names.
const SYMBOLS_PER_QUERY: usize = 16;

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

    /// Subscribers wait long after this, since each try adds to the load.
    pub fn congested() -> Self {
        Self(Refusal::Congested, "this relay's link or processor is full".into())
    }

    pub fn invalid(reason: impl ToString) -> Self {
        Self(Refusal::Invalid, reason.to_string())
    }
}

/// How hard pressed a worker is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pressure {
    /// The share that it uses of whatever is scarcest.
    pub load: f64,
    /// How long its live updates wait.
    pub delay: Duration,
    /// Whether its link is full, or is known to have little room.
    pub tight: bool,
    /// Whether pieces queue for the link, so that a further first window or catch-up would wait long.
    pub backed_up: bool,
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
    /// By worker.
    pressures: Mutex<Vec<Pressure>>,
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
            max_joined_seats: limits
                .subscribers
                .min(seats - (seats as f64 * limits.reserve.clamp(0.0, 1.0)) as usize),
            pressures: Mutex::default(),
        }
    }

    pub fn report(&self, worker: usize, pressure: Pressure) {
        let mut pressures = self.pressures.lock();
        let workers = pressures.len().max(worker + 1);
        pressures.resize(workers, Pressure::default());
        pressures[worker] = pressure;
    }

    /// The worst that any worker has reported, since a new connection may be dealt to any.
    pub fn highest_pressure(&self) -> Pressure {
        self.pressures.lock().iter().fold(Pressure::default(), |worst, one| Pressure {
            load: worst.load.max(one.load),
            delay: worst.delay.max(one.delay),
            tight: worst.tight || one.tight,
            backed_up: worst.backed_up || one.backed_up,
        })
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

    /// Declines a connection early if no query of this class could be admitted.
    pub fn greet(&self, class: Class, pressure: Pressure) -> Result<(), Declined> {
        self.bear(class, pressure)?;
        let limit = self.seats_for(class);
        if self.seats.used() < limit { Ok(()) } else { Err(self.full(limit)) }
    }

    /// A seat, for a connection's first query.
    pub fn seat(&self, class: Class) -> Result<Claim, Declined> {
        let limit = self.seats_for(class);
        self.seats.try_claim(1, limit).ok_or_else(|| self.full(limit))
    }

    /// Room for one more query on a connection that has `held`, at a worker under `pressure`.
    pub fn query(
        &self,
        plan: &Plan,
        class: Class,
        held: usize,
        pressure: Pressure,
    ) -> Result<Claim, Declined> {
        if held >= self.limits.queries_per_connection {
            let reason = format!("this relay serves at most {held} queries on one connection");
            return Err(Declined(Refusal::OverLimit, reason));
        }
        self.bear(class, pressure)?;
        let weight = 1 + plan.symbols.as_ref().map_or(0, |symbols| symbols.len() / SYMBOLS_PER_QUERY);
        let claim = self.queries.try_claim(weight, self.limits.queries);
        claim.ok_or_else(|| Declined::busy("this relay holds as many queries as it may"))
    }

    /// Declines more work of this class for a worker under `pressure`.
    pub fn bear(&self, class: Class, pressure: Pressure) -> Result<(), Declined> {
        let (load, delay) = match class {
            Class::Join => (self.limits.load, JOIN_DELAY),
            _ => (self.limits.load * RESUME_HEADROOM, RESUME_DELAY),
        };
        if self.draining.load(Relaxed) {
            Err(Declined::busy("this relay is about to stop"))
        } else if pressure.load >= load {
            Err(Declined(Refusal::Congested, "this relay is fully loaded".into()))
        } else if pressure.delay >= delay {
            Err(Declined::congested())
        } else {
            Ok(())
        }
    }

    fn seats_for(&self, class: Class) -> usize {
        if class == Class::Join { self.max_joined_seats } else { self.max_seats }
    }

    fn full(&self, seats: usize) -> Declined {
        Declined(Refusal::Busy, format!("this relay is full, at {seats} subscribers"))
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
        assert!(admission.greet(Class::Resume, Pressure::default()).is_err());
        drop(resumed);
        assert!(
            admission.greet(Class::Resume, Pressure::default()).is_ok()
                && admission.seat(Class::Join).is_err()
        );
    }

    #[test]
    fn load_refuses_joins_before_resumes() {
        let admission = Admission::new(Limits::default(), 20_000);
        let admits = |load| {
            [Class::Join, Class::Resume]
                .map(|class| admission.bear(class, Pressure { load, ..Pressure::default() }).is_ok())
        };
        assert_eq!([0.5, 0.7, 0.95].map(admits), [[true, true], [false, true], [false, false]]);
    }
}
