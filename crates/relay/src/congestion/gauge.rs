//! Notices that the relay's own link is full, which its threads cannot feel.
//!
//! A link with a short queue drops packets, and one with a long queue delays them. A bad path does either for a
//! few connections, and a full link for all.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::mail::Key;

/// Updates in each epoch that go by TCP as scouts, since nothing acknowledges a datagram.
const SCOUTS_PER_EPOCH: usize = 8;
/// At most one update in this many is a scout, and an epoch with fewer than twice as many has none.
const MIN_SCOUT_STRIDE: usize = 32;
/// How long after it left a scout is asked how it fared.
const SCOUT_TIME: Duration = Duration::from_millis(150);
/// Queueing that counts as trouble: above the 40 ms for which a receiver may hold back an acknowledgement.
const MAX_QUEUEING: Duration = Duration::from_millis(50);
/// A reading covers this long.
const WINDOW: Duration = Duration::from_millis(300);
/// The share of scouts in trouble at which the link is full, and the fewest that decide it.
const LATE_SCOUTS: (f64, u32) = (0.4, 5);
/// The same for packets that were lost. A working network loses fewer.
const LOST_PACKETS: (f64, u32) = (0.03, 12);

/// Counts of trouble, and of what could have met it.
#[derive(Clone, Copy, Default)]
struct Share {
    troubled: u32,
    all: u32,
}

impl Share {
    fn reaches(self, (share, fewest): (f64, u32)) -> bool {
        self.troubled >= fewest && f64::from(self.troubled) >= share * f64::from(self.all)
    }
}

pub(super) struct Reading {
    pub full: bool,
    /// The share of packets lost.
    pub loss: f64,
    pub passed: Duration,
}

/// One worker's evidence since its last reading.
pub(crate) struct Gauge {
    since: Instant,
    /// The scouts that are out, oldest first.
    scouts: VecDeque<(Key, Instant)>,
    /// Updates from one scout to the next, and until the next.
    stride: (usize, usize),
    late: Share,
    lost: Share,
}

impl Gauge {
    pub fn new(now: Instant) -> Self {
        let (late, lost) = Default::default();
        Self { since: now, scouts: VecDeque::new(), stride: (usize::MAX, 0), late, lost }
    }

    pub fn begin_epoch(&mut self, updates: usize) {
        let stride = (updates / SCOUTS_PER_EPOCH).max(MIN_SCOUT_STRIDE);
        self.stride = if updates < 2 * MIN_SCOUT_STRIDE {
            (usize::MAX, usize::MAX)
        } else {
            // Updates leave in much the same order each epoch, and a scout must not be the same one each time.
            (stride, rand::random_range(0..stride))
        };
    }

    /// Says whether the update about to be sent is a scout, and so must take the connection.
    #[inline]
    pub fn picks_scout(&mut self, key: Key, now: Instant) -> bool {
        let picked = self.stride.1 == 0;
        self.stride.1 = if picked { self.stride.0 } else { self.stride.1 } - 1;
        if picked {
            self.scouts.push_back((key, now));
        }
        picked
    }

    /// The next scout whose [`Self::add_queueing`] is due.
    pub fn returned_scout(&mut self, now: Instant) -> Option<Key> {
        self.scouts.pop_front_if(|(_, left)| now - *left >= SCOUT_TIME).map(|(key, _)| key)
    }

    pub fn add_queueing(&mut self, queueing: Duration) {
        self.late.all += 1;
        self.late.troubled += u32::from(queueing > MAX_QUEUEING);
    }

    #[inline]
    pub fn add_packets(&mut self, sent: u32, lost: u32) {
        self.lost.all = self.lost.all.saturating_add(sent);
        self.lost.troubled = self.lost.troubled.saturating_add(lost);
    }

    /// Drops the evidence so far, which was not the link's doing.
    pub fn forget(&mut self) {
        (self.late, self.lost) = Default::default();
        self.scouts.clear();
    }

    /// How the link has fared since the last reading. `None` if it is too soon.
    pub(super) fn read(&mut self, now: Instant) -> Option<Reading> {
        let passed = Some(now - self.since).filter(|passed| *passed >= WINDOW)?;
        self.since = now;
        let (late, lost) = (std::mem::take(&mut self.late), std::mem::take(&mut self.lost));
        let full = late.reaches(LATE_SCOUTS) || lost.reaches(LOST_PACKETS);
        Some(Reading { full, loss: f64::from(lost.troubled) / f64::from(lost.all.max(1)), passed })
    }
}
