//! Lets a result that changes nothing wait for the next epoch's, where its subscriber's path has the time.
//!
//! The update before says that it may, or the subscriber would take the silence for a loss. See `journal/linger.md`.

use std::collections::VecDeque;

use tickproof_core::{Epoch, MS, NEVER, Nanos, SECOND};
use tickproof_protocol::Revision;

use super::lease::{Lease, Route};
use super::send::Due;
use super::{Relay, Source};
use crate::tuning::MARGIN;

/// An epoch whose results linger must be followed by the next this soon after its end, even if it is lost once. That
/// leaves 25 ms of a punctual result's 250, in which they go first of all updates and are verified.
const ARRIVAL: Nanos = 225 * MS;
/// The epochs whose ages are remembered, and how many of them may have come too late. Each makes half of one epoch's
/// lingering results late, so that stays under 1% of them.
const AGES: (usize, usize) = (128, 2);
/// The loss of a change is noticed an epoch later if it could have lingered, so results must have been the same for this long.
const CALM: Nanos = 2 * SECOND;
/// A path that loses packets needs its time for repairs. One that loses 1% seldom goes this long between two losses.
const LOSS_MEMORY: Nanos = 60 * SECOND;
/// Losses that follow each other within this time are one outage, which says nothing of the path afterwards.
const OUTAGE: Nanos = 3 * SECOND;

/// How long after their ends the epochs come. The relay's own queue does not count: to stop lingering would lengthen it.
#[derive(Default)]
pub(super) struct Ages {
    /// Of the last epochs that followed a prompt one, so that an outage counts once.
    recent: VecDeque<Nanos>,
    /// How long a path may take, for this epoch's results to linger.
    spare: Option<Nanos>,
    was_prompt: bool,
}

/// What one lease knows of lingering.
pub(super) struct Lingering {
    /// The epoch whose results its subscriber has been told may wait.
    epoch: Option<Epoch>,
    /// Whether results are waiting.
    pub is_waiting: bool,
    not_before: Nanos,
    lost_at: Nanos,
}

impl Lingering {
    pub fn new(now: Nanos) -> Self {
        Self { epoch: None, is_waiting: false, not_before: now + CALM, lost_at: -NEVER }
    }

    /// Notes a request for a repair.
    pub fn note_loss(&mut self, now: Nanos) {
        if (OUTAGE..LOSS_MEMORY).contains(&(now - std::mem::replace(&mut self.lost_at, now))) {
            self.not_before = now + LOSS_MEMORY;
        }
    }
}

impl<S: Source> Relay<S> {
    /// Says how long ago the source's newest epoch ended, by the machine's own clock. Without that nothing lingers.
    pub fn handle_age(&mut self, age: Nanos) {
        let (Ages { recent, spare, was_prompt }, most) = (&mut self.ages, ARRIVAL - self.epoch);
        if std::mem::replace(was_prompt, age <= most) {
            recent.truncate(AGES.0 - 1);
            recent.push_front(age);
        }
        let mut sorted = Vec::from_iter(recent.iter().copied());
        sorted.sort_unstable();
        let usual = sorted.iter().rev().nth(AGES.1).map_or(NEVER, |usual| age.max(*usual));
        // A clock that puts the end in the future is slow, by an unknown time.
        *spare = Some(most - usual).filter(|spare| *spare >= 0 && age >= 0);
    }

    /// Whether a lease's due results wait for the next epoch. If not, `due` says whether those of the next may.
    #[inline]
    pub(super) fn lingers(&mut self, due: &mut Due, now: Nanos) -> bool {
        let (lease, end) = (&mut self.leases[due.slot as usize], self.queues.end());
        let Lease { queries, marks, lingering, route, .. } = lease;
        let was_told = lingering.epoch.take().map(Epoch::next) == Some(end) && self.frames.is_empty();
        lingering.is_waiting = false;
        let mut owed = queries.iter_mut().filter(|query| query.due < end).peekable();
        let may_linger = owed.peek().is_some() && lease.revision >= Revision::SOURCES;
        let Some(spare) = self.ages.spare.filter(|_| may_linger) else { return false };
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
        let Some(round_trip) = marks.baseline else {
            due.wants_mark |= marks.is_due(1, 0, now);
            return false;
        };
        // A lost packet is noticed after a margin, and then takes a round trip to replace, or two by TCP.
        let halves = if matches!(route, Route::Stream(_)) { 5 } else { 3 };
        if MARGIN + halves * round_trip / 2 > spare {
            return false;
        } else if was_told {
            queries.iter_mut().for_each(|query| query.due = query.due.max(end));
            lingering.is_waiting = true;
        } else {
            (lingering.epoch, due.advice.lingers) = (Some(end), true);
        }
        was_told
    }
}
