//! Which amendments matter to one update. Prover and verifier both ask here.
//!
//! The crate's README defines *told*, *netted* and *disturbing* amendments, and *holes*.

use std::ops::Range;

use super::log::Parts;
use super::plan::Plan;
use super::schedule::Schedule;
use crate::Amendment;

/// The amendments that matter to the update from edge `from` to edge `to`.
#[derive(Clone, Copy, Debug)]
pub struct Amending<'a> {
    pub(super) plan: &'a Plan,
    pub(super) schedule: Schedule,
    pub(super) from: u64,
    pub(super) to: u64,
    /// See [`Pass`](super::pass::Pass).
    pub(super) is_market: bool,
    pub(super) reads_trades: bool,
    /// See [`Self::recalling`].
    pub(super) is_recalled: bool,
    /// The edge that it [looks back to](super::pass::Pass::recalling_from), or `u64::MAX`.
    pub(super) oldest: u64,
    /// Whether it is a [piece](super::stretch), which shows the notices after `from` for the results up to `to`.
    pub is_piece: bool,
}

impl Amending<'_> {
    /// The update shows every notice after this edge.
    pub fn since(&self) -> u64 {
        if self.is_piece {
            self.from
        } else if self.plan.nets {
            self.told().start.min(self.netted().start)
        } else {
            self.told().start
        }
    }

    /// Which parts it opens of a notice at `edge` that amends these `epochs`.
    pub fn opens(&self, edge: u64, epochs: &Range<u64>) -> Parts<bool> {
        if self.is_piece {
            // These are all the parts that the cases below can open.
            let Plan { lists_trades, uses_bars, nets, .. } = *self.plan;
            let parts =
                [self.is_market && !lists_trades, uses_bars && nets, lists_trades || !uses_bars && nets];
            return parts.map(|part| part && self.keeps(edge, epochs));
        }
        let (plan, tells, nets) = (self.plan, self.tells(edge), self.may_net(edge, epochs));
        if plan.lists_trades {
            return [false, false, tells || nets];
        }
        [
            self.is_market && (tells || nets && !self.reads_trades),
            plan.uses_bars && nets && self.reads_trades,
            !plan.uses_bars && (nets || self.may_disturb(edge, epochs)),
        ]
    }

    /// Whether its subscriber keeps the notice at `edge` that amends these `epochs`. Of a piece it keeps only those that
    /// some result up to its end may tell of or net.
    pub fn keeps(&self, edge: u64, epochs: &Range<u64>) -> bool {
        !self.is_piece || edge <= self.to || edge <= self.plan.as_of && epochs.start < self.to
    }

    /// Whether a result may tell of the notice at `edge` because of this update.
    pub fn tells(&self, edge: u64) -> bool {
        self.told().contains(&(edge - 1))
    }

    /// Those of the `amendments` at `edge` that are netted.
    pub fn nets<'b>(
        self,
        edge: u64,
        amendments: impl IntoIterator<Item = &'b Amendment>,
    ) -> impl Iterator<Item = &'b Amendment> {
        amendments.into_iter().filter(move |it| self.may_net(edge, &it.epochs()) && it.concerns(self.plan))
    }

    /// Whether the notice at `edge` that amends these `epochs` has a disturbing amendment. Without a filter, the last of
    /// the epochs tells that.
    pub fn is_disturbed(&self, edge: u64, epochs: &Range<u64>, amendments: &[Amendment]) -> bool {
        let disturbs = |it: &Amendment| self.may_disturb(edge, &it.epochs()) && it.concerns(self.plan);
        self.may_disturb(edge, epochs) && (self.plan.uses_bars || amendments.iter().any(disturbs))
    }

    /// A board has a symbol proven by its lane if that has a hole at this epoch or later.
    pub fn patched_from(&self) -> u64 {
        if self.schedule.grows {
            self.from
        } else {
            self.schedule.start_of(self.schedule.next_end(self.from))
        }
    }

    /// The same for a relay, which must find again the holes from `epoch` on that earlier updates have shown.
    pub fn recalling(self, epoch: u64) -> Self {
        Self { from: epoch, to: self.to.max(self.schedule.first), is_recalled: true, ..self }
    }

    /// Whether an amendment at `edge` of a matching trade in some of `epochs` is netted.
    pub fn may_net(&self, edge: u64, epochs: &Range<u64>) -> bool {
        let (netted, cutoff) = (self.netted(), self.plan.as_of.max(self.schedule.first));
        self.plan.nets && edge <= cutoff && netted.start < epochs.end && epochs.start < netted.end
    }

    /// Whether an amendment at `edge` of a matching trade in the last of `epochs` is disturbing. With `last` or
    /// `prev_close` each one is, since a relay cannot tell how far back the subscriber's prices lie.
    pub fn may_disturb(&self, edge: u64, epochs: &Range<u64>) -> bool {
        let Self { plan, schedule, .. } = self;
        plan.has_holes()
            && edge > schedule.first
            && self.tells(edge)
            && (plan.looks_back || epochs.end > schedule.start_of(schedule.next_end(edge - 1)))
    }

    /// The epochs at whose ends the notices lie that it may tell of.
    fn told(&self) -> Range<u64> {
        let (first, step) = (self.schedule.first, self.plan.longest_step);
        match () {
            () if self.plan.as_of > 0 || self.to < first => u64::MAX..u64::MAX,
            () if self.from < first => first.saturating_sub(step)..first,
            () => self.from..self.to,
        }
    }

    /// The epochs whose netted amendments it shows. A piece of a first window may hold a span that reaches to that
    /// window's end, or meet one that an earlier piece has held.
    fn netted(&self) -> Range<u64> {
        let Self { plan, schedule, from, to, is_recalled, oldest, .. } = *self;
        match () {
            () if plan.lists_trades || from >= schedule.first || is_recalled => from..to,
            () if schedule.grows => from.min(oldest)..schedule.first,
            () => schedule.start_of(schedule.first).min(oldest)..schedule.first,
        }
    }
}

/// The epochs of one lane that have a netted amendment.
#[derive(Clone, Debug, Default)]
pub struct Holes(Vec<u64>);

impl Holes {
    /// Whether any lies in `epochs`.
    #[inline]
    pub fn any_in(&self, epochs: &Range<u64>) -> bool {
        self.0.get(self.0.partition_point(|hole| *hole < epochs.start)).is_some_and(|hole| *hole < epochs.end)
    }
}

impl From<Vec<u64>> for Holes {
    fn from(mut epochs: Vec<u64>) -> Self {
        epochs.sort_unstable();
        Self(epochs)
    }
}
