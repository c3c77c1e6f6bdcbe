//! One update, as each kind of window reads it.

use std::ops::Range;

use crate::codec::Reader;
use crate::kind::Naming;
use crate::proof::ahead::Form;
use crate::proof::pass::Pass;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::verify::HeldLogs;
use crate::{Feed, Format, Rejection};

/// An update whose place has been checked, and whose proof has not.
#[derive(Clone, Copy)]
pub(crate) struct Advance<'a> {
    pub feed: &'a Feed,
    pub plan: &'a Plan,
    pub format: Format,
    pub schedule: Schedule,
    /// For windows that grow, what [`Periods::between`](crate::periods::Periods::between) gives.
    pub starts: &'a [u64],
    pub from: u64,
    pub to: u64,
    /// The end of the result before its next one, whether or not this subscriber has had that.
    pub told: u64,
    /// If that was skipped, the end of the last one that was not.
    pub told_before_skip: Option<u64>,
    pub proof: &'a [u8],
    /// The notices that it builds on, and does not show.
    pub held_logs: Option<&'a HeldLogs>,
    pub form: Form,
    /// What its lanes show, once they have verified.
    pub naming: Naming,
}

impl<'a> Advance<'a> {
    pub fn reader(&self) -> Reader<'a> {
        Reader::new(self.proof)
    }

    pub fn entering(&self) -> Pass<'a> {
        Pass::entering(self.plan, self.schedule, self.from, self.to).in_form(self.form)
    }

    /// Whether one of its results is to tell of the notice of amendments at `edge`.
    pub fn tells(&self, edge: u64) -> bool {
        edge > self.told && self.entering().amending().tells(edge)
    }

    /// Whether a skipped result would have told of the notice at `edge`, and this update nets what that does to `epochs`.
    pub fn tells_late(&self, edge: u64, epochs: &Range<u64>) -> bool {
        self.told_before_skip.is_some_and(|told| told < edge && edge <= self.told)
            && self.entering().amending().may_net(edge, epochs)
    }

    /// The ends of the windows that this update completes.
    pub fn ends(&self) -> impl Iterator<Item = u64> + use<> {
        self.schedule.ends(self.from, self.to)
    }

    /// Where the window that ends at `end` starts.
    pub fn start_of(&self, end: u64) -> u64 {
        self.starts.iter().copied().rfind(|start| *start < end).unwrap_or(self.schedule.start_of(end))
    }

    /// The first start of a window after `edge`.
    pub fn next_start(&self, edge: u64) -> u64 {
        let later = self.starts.get(self.starts.partition_point(|start| *start <= edge));
        later.copied().unwrap_or_else(|| self.schedule.next_start(edge))
    }

    /// Whether it starts where the window of its first result does.
    pub fn starts_window(&self) -> bool {
        self.from == self.start_of(self.schedule.next_end(self.from))
    }

    pub fn renewal(&self) -> Option<u64> {
        self.plan.renewal(&self.schedule).filter(|_| self.format == Format::Two)
    }

    /// A move of tables and a renewal by lanes make one result, and cannot be cut.
    pub fn check_one_result(&self) -> Result<(), Rejection> {
        let is_one = self.to == self.schedule.next_end(self.from);
        if is_one { Ok(()) } else { Err(Rejection::Shape("it must end at the next result")) }
    }

    /// The same update as the first and whole window of a subscription, if it ends at the next result.
    pub fn renewed(self) -> Result<Self, Rejection> {
        self.check_one_result().map(|()| self.anew())
    }

    /// The same update as the first of a subscription whose first result is this one's next. A window that grows
    /// keeps what it has, since no relay knows where that began.
    pub fn anew(self) -> Self {
        let schedule = Schedule { first: self.schedule.next_end(self.from), ..self.schedule };
        let from = if schedule.grows { self.from } else { schedule.start_of(schedule.first) };
        Self { schedule, from, ..self }
    }
}
