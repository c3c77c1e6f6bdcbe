//! One update, as each kind of window reads it.

use crate::codec::Reader;
use crate::proof::pass::Pass;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::{Feed, Format, Rejection};

/// An update whose place has been checked, and whose proof has not.
#[derive(Clone, Copy)]
pub(crate) struct Advance<'a> {
    pub feed: &'a Feed,
    pub plan: &'a Plan,
    pub format: Format,
    pub schedule: Schedule,
    pub from: u64,
    pub to: u64,
    pub proof: &'a [u8],
}

impl<'a> Advance<'a> {
    pub fn reader(&self) -> Reader<'a> {
        Reader::new(self.proof)
    }

    pub fn entering(&self) -> Pass<'a> {
        Pass::entering(self.plan, self.schedule, self.from, self.to)
    }

    /// The ends of the windows that this update completes.
    pub fn ends(&self) -> impl Iterator<Item = u64> + use<> {
        self.schedule.ends(self.from, self.to)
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

    /// The same update as the first of a subscription whose first result is this one's next.
    pub fn anew(self) -> Self {
        let schedule = Schedule { first: self.schedule.next_end(self.from), ..self.schedule };
        Self { schedule, from: schedule.start_of(schedule.first), ..self }
    }
}
