//! Slides one query's window by verified updates.
//!
//! Each kind of window first checks a whole update and only then changes, so a rejection leaves no trace.

mod aggregate;
mod answer;
mod pieces;
mod table;
mod trades;

use std::sync::Arc;

pub use answer::{Answer, Change, Content, Row, Rows, Value};

use self::answer::Groups;
use crate::codec::Reader;
use crate::evidence::{Method, Update};
use crate::proof::pass::Pass;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::{Column, Cursor, Epoch, Feed, Head, Query, QueryError, Rejection, VerifiedHead};

/// One query's verified state.
#[derive(Clone, Debug)]
pub struct Subscription {
    feed: Feed,
    plan: Plan,
    columns: Arc<[Column]>,
    schedule: Schedule,
    /// Everything before this edge has been verified.
    known: u64,
    window: Window,
}

#[derive(Clone, Debug)]
enum Window {
    Trades(trades::TradeWindow),
    Aggregate(aggregate::AggregateWindow),
    Table(Box<table::TableWindow>),
}

/// An update whose place has been checked, and whose proof has not.
struct Advance<'a> {
    feed: &'a Feed,
    plan: &'a Plan,
    schedule: Schedule,
    head: &'a Head,
    method: Method,
    from: u64,
    to: u64,
    proof: &'a [u8],
}

impl<'a> Advance<'a> {
    fn reader(&self) -> Reader<'a> {
        Reader::new(self.proof)
    }

    fn entering(&self) -> Pass<'a> {
        Pass::entering(self.plan, self.schedule, self.from, self.to)
    }

    /// The ends of the windows that this update completes.
    fn ends(&self) -> impl Iterator<Item = u64> + use<> {
        self.schedule.ends(self.from, self.to)
    }
}

impl Subscription {
    /// A subscription whose first result is for `first`, or for the next epoch that `ALIGNED` allows.
    pub fn new(feed: &Feed, query: &Query, first: Epoch) -> Result<Self, QueryError> {
        let plan = Plan::new(feed, query)?;
        let schedule = plan.schedule(plan.align(first.min(Epoch::MAX)));
        let window = if plan.lists_trades {
            Window::Trades(Default::default())
        } else if plan.uses_table() {
            Window::Table(Default::default())
        } else {
            Window::Aggregate(Default::default())
        };
        let (columns, known) = (query.columns.as_slice().into(), schedule.start_of(schedule.first));
        Ok(Self { feed: *feed, plan, columns, schedule, known, window })
    }

    /// The query on the feed's grid.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// What a relay needs to carry on from here.
    pub fn cursor(&self) -> Cursor {
        self.schedule.cursor(self.known)
    }

    /// The epoch of the next result.
    pub fn due(&self) -> Epoch {
        self.schedule.due(self.known)
    }

    /// Verifies the next update against `head`, and returns the results that it completes, in order.
    pub fn apply(&mut self, head: &VerifiedHead, update: &Update<'_>) -> Result<Vec<Answer>, Rejection> {
        self.check_place(head, update)?;
        let Update { method, proof, from: Epoch(from), to: Epoch(to), .. } = *update;
        let Self { feed, plan, schedule, columns, .. } = self;
        let advance = Advance { feed, plan, schedule: *schedule, head: head.head(), method, from, to, proof };
        let rows = |groups| Content::Rows(Rows::new(columns.clone(), groups));
        let contents: Vec<Content> = match (&mut self.window, method) {
            (Window::Trades(window), Method::Trees) => {
                window.apply(&advance)?.into_iter().map(Content::Trades).collect()
            }
            (Window::Aggregate(window), Method::Trees | Method::Totals) => {
                window.apply(&advance)?.into_iter().map(Groups::Listed).map(rows).collect()
            }
            (Window::Table(window), Method::Table) => vec![rows(window.apply(&advance)?)],
            _ => return Err(Rejection::Shape("the method is another query's")),
        };
        self.known = to;
        Ok(advance
            .ends()
            .zip(contents)
            .map(|(end, content)| Answer::new(feed, Epoch(end - 1), content))
            .collect())
    }

    fn check_place(&self, head: &VerifiedHead, update: &Update<'_>) -> Result<(), Rejection> {
        let (from, to, Schedule { first, step, .. }) = (update.from.0, update.to.0, self.schedule);
        if *head.feed() != self.feed {
            Err(Rejection::BadSignature)
        } else if from != self.known {
            Err(Rejection::OutOfPlace { expected: Epoch(self.known), got: update.from })
        } else if to <= from {
            Err(Rejection::Shape("it covers no epoch"))
        } else if to.max(first) > head.epoch().0 + 1 {
            // Also for a piece of the first window: a head from before its end may lack nodes that are to be held.
            Err(Rejection::Shape("its head is too old"))
        } else if to
            > if from < first { first } else { from + step * self.plan.max_results(head.head().lanes) }
        {
            Err(Rejection::Shape("it covers too many epochs"))
        } else {
            Ok(())
        }
    }
}
