//! Slides one query's window by verified updates.
//!
//! Each kind of window first checks a whole update and only then changes, so a rejection leaves no trace.

mod aggregate;
mod pieces;
mod table;
mod trades;

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::advance::Advance;
use crate::answer::{Answer, Content, Groups, Rows};
use crate::evidence::{Anchor, Method, Update};
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::verify::{Lanes, Root, Walk, open_lanes};
use crate::{
    Column, Cursor, Epoch, Feed, Format, Keyring, Query, QueryError, Rejection, Symbol, VerifiedHead, format1,
};

/// One query's verified state.
#[derive(Clone, Debug)]
pub struct Subscription {
    feed: Feed,
    plan: Plan,
    columns: Arc<[Column]>,
    schedule: Schedule,
    /// Everything before this edge has been verified.
    known: u64,
    /// That of the first update, which all later ones must have.
    format: Option<Format>,
    /// The lanes as they were at `known`, if the last update was signed for just that edge.
    held: Option<Lanes>,
    never_traded: Box<[Symbol]>,
    window: Window,
}

#[derive(Clone, Debug)]
enum Window {
    Trades(trades::TradeWindow),
    Aggregate(aggregate::AggregateWindow),
    Table(Box<table::TableWindow>),
    Format1Table(Box<format1::TableWindow>),
}

impl Subscription {
    /// A subscription whose first result is for `first`, or for the next epoch that `ALIGNED` allows.
    pub fn new(feed: &Feed, query: &Query, first: Epoch) -> Result<Self, QueryError> {
        let plan = Plan::new(feed, query)?;
        let schedule = plan.schedule(plan.align(first.min(Epoch::MAX)));
        let window = if plan.lists_trades {
            Window::Trades(Default::default())
        } else {
            Window::Aggregate(Default::default())
        };
        let (columns, known) = (query.columns.as_slice().into(), schedule.start_of(schedule.first));
        Ok(Self {
            feed: *feed,
            plan,
            columns,
            schedule,
            known,
            format: None,
            held: None,
            never_traded: [].into(),
            window,
        })
    }

    /// The query on the feed's grid.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// What a relay needs to carry on from here.
    pub fn cursor(&self) -> Cursor {
        if matches!(self.window, Window::Table(_)) {
            return Cursor { siblings: Cursor::RENEWABLE, ..self.schedule.cursor(self.known, true) };
        }
        let siblings = self.held.as_ref().map_or(0, |held| held.siblings.len() as u32);
        Cursor { siblings, ..self.schedule.cursor(self.known, self.held.is_some()) }
    }

    /// The epoch of the next result.
    pub fn due(&self) -> Epoch {
        self.schedule.due(self.known)
    }

    /// Once, after the first result: the query's symbols that its proof showed never to have traded.
    pub(crate) fn take_never_traded(&mut self) -> Vec<Symbol> {
        std::mem::take(&mut self.never_traded).into()
    }

    /// Begins anew if [that is due](Plan::begins_anew), under a head with so many `lanes`.
    pub(crate) fn avoid_long_renewal(&mut self, lanes: u32) {
        let is_on_lanes = self.format == Some(Format::Two) && matches!(self.window, Window::Aggregate(_));
        if is_on_lanes && self.plan.begins_anew(&self.schedule, self.known, lanes) {
            self.schedule.first = self.schedule.next_end(self.known);
            self.known = self.schedule.start_of(self.schedule.first);
            self.window = Window::Aggregate(Default::default());
        }
    }

    /// Verifies the next update against `head`, and returns the results that it completes, in order.
    pub fn apply(&mut self, head: &VerifiedHead, update: &Update<'_>) -> Result<Vec<Answer>, Rejection> {
        self.advance(*head.feed(), &mut Root::Head(head.head()), update)
    }

    /// The same against any anchor, whose signature `keyring` checks.
    pub fn accept(
        &mut self,
        keyring: &mut Keyring,
        anchor: &Anchor,
        update: &Update<'_>,
    ) -> Result<Vec<Answer>, Rejection> {
        match anchor {
            Anchor::Head(signed) => self.apply(&keyring.verify(signed)?, update),
            Anchor::Shared(shared) => {
                self.advance(*keyring.verify(shared.signed())?.feed(), &mut Root::Shared(shared), update)
            }
            Anchor::Node(node) => self.advance(*keyring.feed(), &mut Root::Node(node, keyring), update),
        }
    }

    fn advance(
        &mut self,
        signed_for: Feed,
        root: &mut Root<'_>,
        update: &Update<'_>,
    ) -> Result<Vec<Answer>, Rejection> {
        let format = root.head().map_or(Format::Two, |head| head.format);
        if signed_for != self.feed {
            return Err(Rejection::BadSignature);
        } else if self.format.is_some_and(|ours| ours != format) {
            return Err(Rejection::Shape("its head has another format"));
        }
        self.check_place(root, update)?;
        if update.method == Method::Held && !self.cursor().held && format == Format::Two {
            // Its relay expected an update of its own to bring the subscriber here, and another's did.
            return Err(Rejection::OutOfPlace { expected: Epoch(self.known), got: update.from });
        }
        let Update { method, proof, from: Epoch(from), to: Epoch(to), .. } = *update;
        let Self { feed, plan, schedule, columns, held, never_traded, window, .. } = self;
        let mut advance = Advance { feed, plan, format, schedule: *schedule, from, to, proof };
        let old_head = root.head().filter(|_| format == Format::One);
        let rows = |groups| Content::Rows(Rows::new(columns.clone(), groups));

        let contents = match (&mut *window, method, old_head) {
            (Window::Aggregate(_) | Window::Format1Table(_), Method::Table, Some(head))
                if plan.uses_table() && plan.columns == 1 =>
            {
                let mut table =
                    if let Window::Format1Table(table) = window { table.clone() } else { Box::default() };
                let groups = table.apply(head, &advance)?;
                *window = Window::Format1Table(table);
                vec![rows(groups)]
            }
            // Tables prove the window anew if it began on lanes, or if its relay no longer has the window before.
            (Window::Aggregate(_) | Window::Table(_), Method::Table, None) if plan.uses_table() => {
                advance = advance.anew();
                let mut table =
                    table::TableWindow::new(advance.from, advance.schedule.first > schedule.first);
                let groups = table.apply(&advance, root)?;
                *window = Window::Table(Box::new(table));
                groups.into_iter().map(rows).collect()
            }
            (Window::Table(table), Method::Held, None) => {
                table.apply(&advance, root)?.into_iter().map(rows).collect()
            }
            (Window::Trades(_) | Window::Aggregate(_), Method::Trees | Method::Held, _)
                if !(plan.uses_table() && plan.columns == 1) =>
            {
                let renews = advance.renewal().is_some_and(|last| to > last);
                if renews {
                    advance = advance.renewed()?;
                }
                let (mut reader, pass, none) = (advance.reader(), advance.entering(), Lanes::default());
                let before = held.as_ref().filter(|_| method == Method::Held && !renews);
                let (lanes, findings) =
                    Walk::proven(pass, root.most_lanes(pass.scope), &mut reader, |walk| match old_head {
                        Some(head) => format1::open_lanes(walk, head, method, before),
                        None => open_lanes(walk, root, before.unwrap_or(&none)),
                    })?;
                let contents = if let Window::Trades(window) = window {
                    reader.finish()?;
                    window.apply(&advance, findings)?.into_iter().map(Content::Trades).collect()
                } else {
                    let mut renewed = aggregate::AggregateWindow::default();
                    let aggregate = match window {
                        Window::Aggregate(aggregate) if !renews => aggregate,
                        _ => &mut renewed,
                    };
                    let results = aggregate.apply(&advance, findings, reader)?;
                    if renews {
                        *window = Window::Aggregate(renewed);
                    }
                    results.into_iter().map(Groups::Listed).map(rows).collect()
                };
                if to == schedule.first {
                    let listed: BTreeSet<&Symbol> = lanes.lanes.iter().map(|lane| &lane.name).collect();
                    let named = plan.symbols.as_deref().unwrap_or_default();
                    *never_traded = named.iter().filter(|name| !listed.contains(name)).cloned().collect();
                }
                *held = Some(lanes).filter(|_| to == root.epoch().0 + 1 && pass.keeps_lanes());
                contents
            }
            _ => return Err(Rejection::Shape("the method is another query's")),
        };
        let answer = |(end, content)| Answer::new(feed, Epoch(end - 1), content);
        let answers = advance.ends().zip(contents).map(answer).collect();
        (self.schedule, self.known, self.format) = (advance.schedule, to, Some(format));
        Ok(answers)
    }

    fn check_place(&self, root: &Root<'_>, update: &Update<'_>) -> Result<(), Rejection> {
        let (from, to, Schedule { first, step, .. }) = (update.from.0, update.to.0, self.schedule);
        let results = self.plan.max_results(root.head().map_or(u32::MAX, |head| head.lanes));
        if from != self.known {
            Err(Rejection::OutOfPlace { expected: Epoch(self.known), got: update.from })
        } else if to <= from {
            Err(Rejection::Shape("it covers no epoch"))
        } else if to.max(first) > root.epoch().0 + 1 {
            // Also for a piece of the first window: a head from before its end may lack nodes that are to be held.
            Err(Rejection::Shape("its head is too old"))
        } else if to > if from < first { first } else { from + step * results } {
            Err(Rejection::Shape("it covers too many epochs"))
        } else {
            Ok(())
        }
    }
}
