//! The rate that all of a machine's sending shares.

use tickproof_core::{MS, Nanos};
use tickproof_protocol::{Allowance, TokenBucket};

/// Timers are about this late, so a rate saves up for this long.
const GRAIN: Nanos = 2 * MS;

/// A rate that is kept as evenly as timers allow.
pub fn even(bytes_per_s: f64) -> Allowance {
    Allowance { per_second: bytes_per_s, burst: bytes_per_s * GRAIN as f64 / 1e9 }
}

/// The most that a machine sends if it is not told what its line carries.
const FASTEST: f64 = 250e6;
/// Such a line is presumed to carry this many times what its own sites take, as it must in a burst.
const BURST: f64 = 3.0;
/// It is also presumed to carry this many copies, so that sites that are behind soon catch up, within these bytes a
/// second: enough to refill a wiped site, and what a small machine can send.
const LEAST: (f64, [f64; 2]) = (25.0, [24e6, 48e6]);
/// Of what those sites leave, the share that other live epochs may take. History gets the rest.
const LESSER_SHARE: f64 = 0.75;
/// What a presumed line counts for any sending of those, at least. A system call costs as much as four pieces in it, and
/// any follower can claim a slow path, which gets them one by one.
const CALL_BYTES: f64 = 5500.0;

/// What bytes are sent for, from most urgent to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// The first copy for each of the machine's own sites.
    First,
    /// What else each of those is owed.
    Owed,
    /// Any other live epochs.
    Lesser,
    /// History for the machine's own side, which can be trusted to ask only for what it needs.
    OwnHistory,
    /// History for anyone else.
    History,
}

/// A machine's line.
///
/// Priorities hold only while the queue is here and not in the network. So unless the line's rate is stated, all
/// that others can ask for at will waits for a line that is presumed to be no wider than it has to be.
#[derive(Debug)]
pub struct Line {
    stated: Option<f64>,
    /// What one copy takes in a second, and one for each of its own sites.
    copy: f64,
    owed: f64,
    real: TokenBucket,
    presumed: TokenBucket,
    lesser: TokenBucket,
}

impl Line {
    /// One that carries this much, if that is known.
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        let (copy, owed, real, presumed, lesser) = Default::default();
        Self { stated: bytes_per_s.map(|rate| rate.max(1) as f64), copy, owed, real, presumed, lesser }
    }

    /// What one copy of the feed takes, by the newest epoch.
    pub fn copy_bytes_per_s(&self) -> f64 {
        self.copy
    }

    pub(super) fn owe(&mut self, sites: usize, bytes_per_s: f64) {
        (self.copy, self.owed) = (bytes_per_s, sites as f64 * bytes_per_s);
    }

    fn is_presumed(&self) -> bool {
        self.stated.is_none() && self.owed > 0.0
    }

    /// The real line's, the presumed one's, and that of the lesser class.
    fn allowances(&self) -> [Allowance; 3] {
        let real = self.stated.unwrap_or(FASTEST);
        let least = (LEAST.0 * self.copy).clamp(LEAST.1[0], LEAST.1[1]);
        let needed = (BURST * self.owed).clamp(least, FASTEST);
        let presumed = if self.is_presumed() { needed } else { real };
        [real, presumed, LESSER_SHARE * (presumed - self.owed).max(presumed / 2.0)].map(even)
    }

    /// From when a class may be sent. Live epochs may run up a little debt and history may not, so they go first.
    pub fn free_at(&self, class: Class) -> Nanos {
        let (buckets, allowances) = ([self.real, self.presumed, self.lesser], self.allowances());
        let [real, presumed, lesser] =
            std::array::from_fn(|index| buckets[index].ready_at(allowances[index], 0.0));
        match class {
            Class::First => real - GRAIN,
            Class::Owed => real.max(presumed) - GRAIN,
            Class::Lesser => lesser.max(real.max(presumed) - GRAIN),
            Class::OwnHistory => real,
            Class::History => real.max(presumed),
        }
    }

    /// Counts what is sent.
    pub fn spend(&mut self, class: Class, bytes: usize, now: Nanos) {
        let ([real, presumed, lesser], bytes) = (self.allowances(), bytes as f64);
        self.real.spend(real, bytes, now);
        let bytes = if class == Class::Lesser && self.is_presumed() { bytes.max(CALL_BYTES) } else { bytes };
        // A debt that outlasted its epoch would shut out the others for as long as the first class is busy.
        if class != Class::OwnHistory && self.presumed.ready_at(presumed, 0.0) < now + 100 * MS {
            self.presumed.spend(presumed, bytes, now);
        }
        if class == Class::Lesser {
            self.lesser.spend(lesser, bytes, now);
        }
    }
}
