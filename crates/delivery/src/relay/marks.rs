//! Marked packets, which subscribers echo.
//!
//! A mark is *missing* once one that was due well after it has been echoed. That shows a loss soon, but the mark may
//! only be waiting on its subscriber's machine. Its loss is *confirmed* once its own lease has echoed a later mark, since
//! a queue keeps the order of one subscriber's packets.

use std::collections::{HashSet, VecDeque};

use tickproof_core::{NEVER, Nanos, SECOND};

use super::tuning::{EMPTY_QUEUE, FEW, MARK_MEMORY, MARKED_REPAIRS, MARKS_PER_SECOND, OVERTAKEN};
use super::{LeaseId, User};
use crate::tuning::MARGIN;

/// What carries a mark.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Carrier {
    Update,
    /// A probe that follows an epoch's updates, so long after the epoch came.
    EarlyProbe(Nanos),
    /// A probe just before the next epoch.
    LateProbe,
}

/// A mark that awaits its echo.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub lease: LeaseId,
    pub user: User,
    pub number: u8,
    pub carrier: Carrier,
    pub sent_at: Nanos,
    /// When its echo would come with no queue, if its absence would show a loss.
    pub due_at: Option<Nanos>,
    pub is_missing: bool,
    pub is_confirmed: bool,
}

impl Mark {
    pub fn new(lease: LeaseId, user: User, number: u8, carrier: Carrier, sent_at: Nanos) -> Self {
        Self { lease, user, number, carrier, sent_at, due_at: None, is_missing: false, is_confirmed: false }
    }

    /// Whether it was due well before `at`, and is not yet known to be missing.
    fn is_overdue(&self, at: Nanos) -> bool {
        !self.is_missing && self.due_at.is_some_and(|due_at| due_at + OVERTAKEN < at)
    }
}

/// The marks that await their echoes, the oldest first.
#[derive(Default)]
pub(super) struct Awaited(VecDeque<Mark>);

impl Awaited {
    pub fn push(&mut self, mark: Mark) {
        // A party could renew its leases until all had won the lot.
        self.0.drain(..self.0.len().saturating_sub(FEW * MARKS_PER_SECOND));
        self.0.push_back(mark);
    }

    pub fn forget_old(&mut self, now: Nanos) {
        while self.0.pop_front_if(|mark| now - mark.sent_at > MARK_MEMORY).is_some() {}
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn forget(&mut self, lease: LeaseId) {
        self.0.retain(|mark| mark.lease != lease);
    }

    /// How many addresses have not echoed a mark that was due after `since`.
    pub fn silent_addresses(&self, since: Nanos, now: Nanos) -> usize {
        let overdue = self.0.iter().filter(|it| it.due_at > Some(since) && it.is_overdue(now));
        overdue.map(|mark| mark.user).collect::<HashSet<_>>().len()
    }

    /// Whether a lease has yet to echo a probe from `before` then.
    pub fn has_probe(&self, lease: LeaseId, before: Nanos) -> bool {
        self.0.iter().any(|it| it.lease == lease && it.carrier != Carrier::Update && it.sent_at < before)
    }

    /// The mark that an echo answers.
    pub fn take(&mut self, lease: LeaseId, number: u8) -> Option<Mark> {
        self.0.remove(self.0.iter().rposition(|mark| (mark.lease, mark.number) == (lease, number))?)
    }

    /// A mark that is missing, now that one which was `due_at` then has been echoed. Its echo may still come.
    pub fn next_missing(&mut self, due_at: Nanos) -> Option<Mark> {
        self.0.iter_mut().filter(|mark| mark.is_overdue(due_at)).find_map(|mark| {
            // A full link still passes something, so a long silence was an outage.
            mark.due_at.take_if(|at| *at <= due_at - SECOND);
            mark.is_missing = mark.due_at.is_some();
            mark.is_missing.then_some(*mark)
        })
    }

    /// How many losses the echo of a mark confirms.
    pub fn confirm_losses(&mut self, echoed: &Mark) -> usize {
        let earlier = self.0.iter_mut().take_while(|mark| mark.sent_at + MARGIN < echoed.sent_at);
        let lost = earlier.filter(|mark| mark.lease == echoed.lease && mark.due_at.is_some());
        // An old mark that no other has overtaken was lost in an outage.
        let lost = lost.filter(|mark| mark.is_missing || echoed.sent_at - mark.sent_at < SECOND);
        lost.map(|mark| usize::from(!std::mem::replace(&mut mark.is_confirmed, true))).sum()
    }
}

/// What one lease's echoes have shown.
pub(super) struct Marks {
    /// The path's round trip without a queue. It falls at once and rises slowly, or it would hide a queue that grows.
    pub baseline: Option<Nanos>,
    /// Its lot among the leases that are marked. Those stay the same for a while, and so have fresh baselines.
    pub lot: u32,
    /// Whether it has sent anything since its last mark. If not, it may have gone.
    pub has_spoken: bool,
    /// When it last echoed. Until it has, a missing echo shows no loss.
    echoed_at: Option<Nanos>,
    /// Its marks since it last echoed.
    unanswered: u8,
    /// When it may be marked again.
    rests_until: Nanos,
}

impl Marks {
    pub fn new(round_trip: Option<Nanos>, lot: u32) -> Self {
        Self {
            baseline: round_trip,
            lot,
            has_spoken: false,
            echoed_at: None,
            unanswered: 0,
            rests_until: -NEVER,
        }
    }

    /// Whether to mark its next update, as one of so many `leases`, of which `marked` are.
    #[inline]
    pub fn is_due(&self, marked: usize, leases: usize, now: Nanos) -> bool {
        now >= self.rests_until && (u64::from(self.lot) * leases as u64) >> u32::BITS < marked as u64
    }

    /// Notes a mark, and says when its echo is due. One a second bounds what a subscriber's echoes cost and can do.
    /// A newcomer's live datagrams are the first to be lost, so it should have echoed before it gets one.
    pub fn mark(&mut self, may_rest: bool, now: Nanos) -> Option<Nanos> {
        self.rests_until = now + if may_rest || self.echoed_at.is_some() { SECOND - MARGIN } else { MARGIN };
        self.unanswered = self.unanswered.saturating_add(1);
        let has_spoken = std::mem::take(&mut self.has_spoken);
        self.baseline.filter(|_| has_spoken && self.echoed_at.is_some()).map(|baseline| now + baseline)
    }

    /// Notes a request for a repair. If the last mark has had no echo, the repair is marked, to confirm that loss soon.
    pub fn note_repair(&mut self, now: Nanos) {
        if (1..=MARKED_REPAIRS).contains(&self.unanswered) {
            self.rests_until = now;
        }
    }

    /// A number for a stream's next mark.
    pub fn number(now: Nanos) -> u8 {
        (now / MARGIN) as u8
    }

    /// Takes in an echo's round trip, and returns how much of it was spent in queues.
    pub fn echo(&mut self, round_trip: Nanos, now: Nanos) -> Option<Nanos> {
        (self.echoed_at, self.has_spoken, self.unanswered) = (Some(now), true, 0);
        let baseline = self.baseline.replace(round_trip)?;
        let delay = (round_trip - baseline).max(0);
        // A delay of over a second counts only once, in case it is the path that has grown.
        if delay < SECOND {
            self.baseline = Some(round_trip.min(baseline + EMPTY_QUEUE.max(delay / 32)));
        }
        Some(delay)
    }

    /// Notes that a mark is missing. Its own path may be to blame, so it is marked ever less often until it echoes.
    pub fn note_missing(&mut self, now: Nanos) {
        self.rests_until = now + (now - self.echoed_at.unwrap_or(now));
    }
}
