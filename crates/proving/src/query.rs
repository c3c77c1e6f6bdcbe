//! One subscriber's query at a relay.

use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::{Cursor, Epoch};
use tickproof_delivery::relay::{Place, User};
use tickproof_forest::{PAGE_EPOCHS, Quiet, Stream, View};
use tickproof_protocol::TokenBucket;

use crate::budget::Budget;

/// An update of more than this takes about a millisecond to prove, and would hold up too many others.
pub(crate) const QUICK_BYTES: usize = 256 << 10;

/// A filtered board is sent ahead if a step can open this many segments, which take about 100 kB.
const AHEAD_SEGMENTS: u64 = 2048;

/// Where a query stands, and what it has cost.
#[derive(Clone, Debug)]
pub struct OpenQuery {
    /// Its place.
    pub stream: Stream,
    /// Who opened it, and so owes its debt.
    pub(crate) user: Option<User>,
    /// Nothing is proven before this epoch has come, because its budget is spent.
    pub(crate) not_before: Epoch,
    /// The view's end when it was opened.
    pub(crate) opened: Epoch,
    /// The same for its first lease at this relay. What came before is history, which the budget does not count.
    pub(crate) charged_from: Epoch,
    /// [That](View::histories_left) of the view on which it was opened.
    pub(crate) histories_left: usize,
    pub(crate) spent: TokenBucket,
    /// The same without what was sent again, so any subscriber would have spent it. It outlives the lease.
    pub(crate) owed: TokenBucket,
    /// The furthest that it has been proven.
    pub(crate) reached: Epoch,
    /// Whether its next update is proven by itself as a task, where it is also charged for.
    pub(crate) is_costly: bool,
    /// Whether it has had no result, and has yet to be tried against the budget.
    pub(crate) is_unweighed: bool,
    /// Whether it is over a fixed interval, and so has one result.
    pub(crate) is_fixed: bool,
    /// The view's end when its results with `ON CHANGE` were last found unchanged, and what such searches have learnt.
    pub(crate) quiet: (Epoch, Quiet),
}

impl OpenQuery {
    pub(crate) fn new(stream: Stream, opened: Epoch, is_fixed: bool) -> Self {
        let Cursor { first, known, .. } = stream.cursor();
        let stream = if is_fixed { stream.until(first.next()) } else { stream };
        let schedule = stream.plan().schedule(first);
        let is_unweighed =
            if schedule.grows { known <= first } else { known.0 <= schedule.start_of(schedule.first) };
        Self {
            stream,
            user: None,
            not_before: Epoch(0),
            opened,
            charged_from: opened,
            histories_left: 0,
            spent: TokenBucket::default(),
            owed: TokenBucket::default(),
            reached: Epoch(0),
            is_costly: false,
            is_unweighed,
            is_fixed,
            quiet: Default::default(),
        }
    }

    /// Whether what it remembers is of `view`'s history. If not, it must never meet that view.
    #[inline]
    pub(crate) fn is_of(&self, view: &View) -> bool {
        self.histories_left == view.histories_left()
    }

    /// Has its steps sent ahead of their results from now on, if the market makes them large.
    pub(crate) fn consider_sending_ahead(&mut self, view: &View) {
        let Plan { step, stride, .. } = *self.stream.plan();
        let lanes = view.latest().map_or(0, |latest| u64::from(latest.head.head.lanes));
        if stride == step && lanes * step.min(PAGE_EPOCHS) >= AHEAD_SEGMENTS {
            self.stream.send_ahead();
        }
    }

    /// Whether it has `ON CHANGE` and nothing to send. It is then due again with the next view.
    #[inline]
    pub(crate) fn stays_quiet(&mut self, view: &View) -> bool {
        let Plan { step, stride, .. } = *self.stream.plan();
        let is_quiet = stride > step && self.quiet.1.holds(view, &mut self.stream);
        if is_quiet {
            self.quiet.0 = view.end();
        }
        is_quiet
    }

    /// If it is owed a proof of every epoch, whether its due results all equal its last.
    #[inline]
    pub(crate) fn is_unchanged(&mut self, view: &View) -> Option<bool> {
        (self.stream.plan().stride == 1).then(|| self.quiet.1.is_unchanged(view, &mut self.stream))
    }

    /// Notes that it has moved on from `before` in a bundle of `bytes`, of which it may have caused any part.
    #[inline]
    pub(crate) fn note_bundle(&mut self, before: Cursor, bytes: usize, budget: &Budget) {
        let epochs = self.stream.cursor().known.0 - before.known.0;
        self.reached = self.reached.max(self.stream.cursor().known);
        let was_live = before.known > before.first;
        self.is_costly = was_live && (bytes > QUICK_BYTES || !budget.covers(bytes, epochs));
    }
}

impl Place for OpenQuery {
    #[inline]
    fn cursor(&self) -> Cursor {
        self.stream.cursor()
    }

    #[inline]
    fn due(&self) -> Epoch {
        self.stream.due().max(self.not_before).max(self.quiet.0)
    }

    fn schedule(&self) -> Schedule {
        self.stream.plan().schedule(self.stream.cursor().first)
    }

    fn repeats(&self) -> bool {
        !self.is_fixed
    }

    fn most_heap_bytes(&self) -> usize {
        self.stream.most_heap_bytes()
    }
}
