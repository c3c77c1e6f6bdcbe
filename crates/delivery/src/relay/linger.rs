//! Lets a result that changes nothing wait for the next epoch's, where its subscriber's path has the time.
//!
//! The update before says that it may, or the subscriber would take the silence for a loss. See `journal/linger.md`.

use tickproof_core::{Epoch, MS, NEVER, Nanos, SECOND};
use tickproof_protocol::Revision;

use super::lease::Lease;
use super::send::Due;
use super::{Relay, Source};

/// A result that lingers must still arrive this soon after its epoch's end: the 250 ms of a punctual one, less the time
/// to verify it.
const ARRIVAL: Nanos = 240 * MS;
/// The memory of a late turn fades by one part in this many of the time that passes, so that it outlasts a page.
const FADING: Nanos = 100;
/// The loss of a change is noticed an epoch later if it could have lingered, so results must have been the same for this long.
const CALM: Nanos = 2 * SECOND;
/// A path that loses packets needs its time for repairs. One that loses 1% seldom goes this long without a loss.
const LOSS_MEMORY: Nanos = 60 * SECOND;

/// How long after their epoch's end the turns of leases that could linger come.
#[derive(Default)]
pub(super) struct Lateness {
    /// When the newest epoch ended, if the driver's clock can be believed.
    ended_at: Option<Nanos>,
    /// The greatest of late, and when that was.
    peak: (Nanos, Nanos),
}

impl Lateness {
    /// Takes in a turn, and returns the greatest lateness of late.
    fn note(&mut self, now: Nanos) -> Option<Nanos> {
        let (peak, at) = self.peak;
        let (late, faded) = (now - self.ended_at?, peak - (now - at) / FADING);
        if late > faded {
            // After an outage nothing is gained by remembering all of it.
            self.peak = (late.min(ARRIVAL), now);
        }
        Some(late.max(faded))
    }
}

/// What one lease knows of that.
pub(super) struct Lingering {
    /// The epoch whose results its subscriber has been told may wait.
    epoch: Option<Epoch>,
    not_before: Nanos,
}

impl Lingering {
    pub fn new(now: Nanos) -> Self {
        Self { epoch: None, not_before: now + CALM }
    }

    /// Notes a request for a repair.
    pub fn note_loss(&mut self, now: Nanos) {
        self.not_before = now + LOSS_MEMORY;
    }
}

impl<S: Source> Relay<S> {
    /// Says how long ago the source's newest epoch ended, by the machine's own clock. Without that nothing lingers.
    pub fn handle_age(&mut self, age: Nanos, now: Nanos) {
        // A clock that puts the end in the future is slow, by an unknown time.
        self.lateness.ended_at = (age >= 0).then_some(now - age);
    }

    /// Whether a lease's due results wait for the next epoch. If not, `due` says whether those of the next may.
    #[inline]
    pub(super) fn lingers(&mut self, due: &mut Due, now: Nanos) -> bool {
        let (lease, end) = (&mut self.leases[due.slot as usize], self.queues.end());
        let Lease { queries, marks, lingering, .. } = lease;
        let was_told = lingering.epoch.take().map(Epoch::next) == Some(end) && self.frames.is_empty();
        let mut owed = queries.iter_mut().filter(|query| query.due < end).peekable();
        if owed.peek().is_none() || lease.revision < Revision::SOURCES {
            return false;
        }
        for query in owed {
            let is_unchanged = self.source.is_unchanged(&mut query.stream).filter(|_| query.job.is_none());
            if is_unchanged == Some(false) {
                lingering.not_before = lingering.not_before.max(now + CALM);
            }
            if is_unchanged != Some(true) {
                return false;
            }
        }
        // Births spread the packets evenly over the epochs, as they do merged ones.
        if !(was_told || (end.0 + lease.birth) % 2 == 1) || now < lingering.not_before {
            return false;
        }
        let spare = self.lateness.note(now).map_or(-NEVER, |late| ARRIVAL - self.epoch - late);
        let Some(round_trip) = marks.baseline else {
            due.wants_mark |= spare > 0 && marks.is_due(1, 0, now);
            return false;
        };
        if round_trip / 2 > spare {
            return false;
        } else if was_told {
            queries.iter_mut().for_each(|query| query.due = query.due.max(end));
        } else {
            (lingering.epoch, due.advice.lingers) = (Some(end), true);
        }
        was_told
    }
}
