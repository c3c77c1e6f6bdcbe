//! Sends a filtered board its step as that goes by, so that little is left when the result falls due.
//! See `journal/boards-ahead.md`.

use tickproof_core::proof::ahead::{Form, Leaving};
use tickproof_core::proof::pass::Pass;

use super::Stream;
use crate::PAGE_EPOCHS;

/// Whole pages are proven by every lane, which takes long. So they end at least this many epochs before the result.
const SPARE_EPOCHS: u64 = 8;
/// With a bound on price or quantity, the last update of a step covers this many epochs.
const LAST_EPOCHS: u64 = 2;
/// Each update before that one starts this many times as far from the result.
const GROWTH: u64 = 4;

/// How far a stream is sent ahead of its results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Ahead {
    #[default]
    Never,
    Epochs,
    /// Its subscriber also has the next result's leaving edge. No cursor says so, and another relay sends that again.
    EpochsAndEdge,
}

impl Ahead {
    /// The form of an update of so many `epochs`, which either has a result or ends before one that `owes_edge`.
    #[inline]
    pub fn form(self, epochs: u64, has_result: bool, owes_edge: bool) -> Form {
        let leaving = match self {
            Self::Never => return Form::default(),
            Self::Epochs if owes_edge && !has_result => Leaving::Early,
            Self::EpochsAndEdge if has_result => Leaving::Sent,
            Self::Epochs | Self::EpochsAndEdge => Leaving::Usual,
        };
        Form { by_market: epochs < PAGE_EPOCHS, leaving }
    }

    /// What it is after that update.
    #[inline]
    pub fn after(self, has_result: bool, owes_edge: bool) -> Self {
        match self {
            Self::Epochs if owes_edge && !has_result => Self::EpochsAndEdge,
            Self::EpochsAndEdge if has_result => Self::Epochs,
            same => same,
        }
    }
}

impl Stream {
    /// Has it fall due between results too, if its plan allows that. Clients of 0.3.0 cannot verify such updates.
    pub fn send_ahead(&mut self) {
        if self.ahead == Ahead::Never && self.plan.may_go_ahead() {
            self.ahead = Ahead::Epochs;
        }
    }

    #[inline]
    pub(super) fn goes_ahead(&self) -> bool {
        self.ahead != Ahead::Never && self.known >= self.schedule.first
    }

    /// Whether it goes ahead, and has yet to send a leaving edge for its next result.
    #[inline]
    pub(super) fn owes_edge(&self) -> bool {
        let Self { ref plan, schedule, known, .. } = *self;
        self.ahead == Ahead::Epochs
            && Pass::leaving(plan, schedule, known, schedule.next_end(known)).is_some()
            && self.held.is_cut(schedule.horizon(schedule.next_end(known)))
    }

    /// The edge that the feed must reach before a stream that goes ahead has its next update.
    #[cold]
    pub(super) fn nearest_cut(&self) -> u64 {
        let (known, end) = (self.known, self.schedule.next_end(self.known));
        if self.plan.filter.has_bounds() {
            // Its epochs are small, and not worth a head and a path each.
            let rests = std::iter::successors(Some(LAST_EPOCHS), |rest| Some(rest * GROWTH));
            end - rests.take_while(|rest| known + rest < end).last().unwrap_or(0)
        } else if known.is_multiple_of(PAGE_EPOCHS) {
            self.pages_end().max(known + 1)
        } else {
            known + 1
        }
    }

    /// The edge that this update may not pass, if the feed has reached the edge `now`.
    #[cold]
    pub(super) fn furthest_cut(&self, now: u64) -> u64 {
        let (end, page_end) = (self.schedule.next_end(self.known), self.known.next_multiple_of(PAGE_EPOCHS));
        match () {
            () if now >= end && self.ahead == Ahead::EpochsAndEdge => end,
            () if now >= end => self.schedule.last_end(now).unwrap_or(end),
            () if self.plan.filter.has_bounds() || page_end >= self.pages_end() => now,
            () if page_end > self.known => now.min(page_end),
            () => now.min(self.pages_end()),
        }
    }

    /// Where the whole pages before its next result end.
    fn pages_end(&self) -> u64 {
        self.schedule.next_end(self.known).saturating_sub(SPARE_EPOCHS) / PAGE_EPOCHS * PAGE_EPOCHS
    }
}
