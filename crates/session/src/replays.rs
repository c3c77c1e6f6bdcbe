//! Tells when a query that started in the past has reached the present. It also has results sifted for `ON CHANGE`, and
//! the history of finished queries checked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Event, Feed, Query, QueryError, QueryId, Start, Timetable};
use tickproof_delivery::Subscriber;

use crate::changes::Changes;
use crate::rewrites::{Followed, Rewrites, Stage};
use crate::zone::check_coverage;

/// The queries that have yet to have their [`Event::CaughtUp`].
#[derive(Debug, Default)]
pub struct Replays {
    /// Each with the epoch of the next result that the application will take.
    behind: BTreeMap<QueryId, (Timetable, Epoch)>,
    /// The query of the last event, if that was one of their results.
    moved: Option<QueryId>,
    changes: Changes,
    rewrites: Rewrites,
    /// Whether each result that `ON CHANGE` holds back gives an [`Event::Unchanged`].
    pub reports_every_unchanged: bool,
}

impl Replays {
    /// Has `subscriber` take on a query. It fails only where [`Cursor::add`](crate::Cursor::add) does, so that the two
    /// number alike: a fixed interval that is to start after its last result takes a number, and can only be rewritten.
    pub fn subscribe(
        &mut self,
        subscriber: &mut Subscriber,
        query: Arc<Query>,
        start: Start,
        feed: &Feed,
        now: Duration,
    ) -> Result<QueryId, QueryError> {
        let timetable = Timetable::new(feed, &query)?;
        check_coverage(feed, &query)?;
        let start = timetable.start(start);
        let first = start.epoch().map(|first| match start {
            Start::Resume(..) => timetable.resume_at(first),
            _ => timetable.first_from(first),
        });
        let followed = Followed {
            mark: if let Start::Resume(_, mark) = start { mark } else { None },
            last: timetable.count().and_then(|_| timetable.last_by(Epoch::MAX)),
            as_of: Plan::new(feed, &query)?.as_of.checked_sub(1).map(Epoch),
            stage: Stage::Running,
            check: None,
        };
        if first == Some(None) {
            let id = subscriber.skip_number();
            self.rewrites.add(id, Followed { stage: Stage::Answered, ..followed });
            return Ok(id);
        }
        let first = first.or(query.has_bars().then_some(Some(Epoch(0))));
        let (has_more, on_change) = (timetable.count() != Some(1), query.on_change);
        let id = subscriber.subscribe(query, start, now)?;
        self.rewrites.add(id, followed);
        self.behind.extend(first.flatten().filter(|_| has_more).map(|first| (id, (timetable, first))));
        if on_change {
            self.changes.add(id);
        }
        Ok(id)
    }

    /// Has `subscriber` end a query. No further event is about it.
    pub fn unsubscribe(&mut self, subscriber: &mut Subscriber, id: QueryId, now: Duration) {
        self.remove(id);
        self.rewrites.remove(subscriber, id, now);
        subscriber.unsubscribe(id, now);
    }

    /// Has `subscriber` [resume](Subscriber::resume_query) a query, which is told when it has caught up.
    pub fn resume(&mut self, subscriber: &mut Subscriber, id: QueryId, feed: &Feed, now: Duration) {
        let timetable = subscriber.query(id).and_then(|query| Timetable::new(feed, query).ok());
        if let Some(behind) =
            timetable.filter(|it| it.count() != Some(1)).zip(subscriber.resume_query(id, now))
        {
            self.behind.entry(id).or_insert(behind);
        }
    }

    /// Call when a result that was fresh here has reached the application as not fresh. With `ON CHANGE` it then hears as
    /// soon as the query is fresh again.
    pub fn note_aged(&mut self, id: QueryId) {
        self.changes.note_aged(id);
    }

    /// The queries that may still have an event.
    pub fn queries(&self) -> impl DoubleEndedIterator<Item = QueryId> {
        self.rewrites.queries()
    }

    fn remove(&mut self, id: QueryId) {
        self.behind.remove(&id);
        self.changes.remove(id);
    }

    /// The next event for the application.
    pub fn poll_event(&mut self, subscriber: &mut Subscriber, now: Duration) -> Option<Event> {
        loop {
            let (was_full, event) = (!subscriber.wants_bytes(), self.next_event(subscriber, now)?);
            // A driver that has stopped reading looks again only after an event.
            let must_tell = self.reports_every_unchanged || was_full && subscriber.wants_bytes();
            if let Some(event) = self.changes.sift(event, must_tell) {
                return Some(event);
            }
        }
    }

    /// The subscriber's next event, or news that a query has caught up.
    ///
    /// That is judged by the result to come, and not by the last: the last of a day's hourly bars may be 59 minutes
    /// old with none missing.
    fn next_event(&mut self, subscriber: &mut Subscriber, now: Duration) -> Option<Event> {
        if let Some(query) = self.moved.take()
            && self.behind.get(&query).is_some_and(|(_, next)| subscriber.is_fresh(*next, now))
        {
            return self.finish(query);
        }
        let event = self.rewrites.poll_event(subscriber, now);
        match &event {
            Some(Event::Result { query, answer, .. }) => {
                if let Some((timetable, next)) = self.behind.get_mut(query) {
                    match timetable.after(answer.epoch()) {
                        Some(after) => (*next, self.moved) = (after, Some(*query)),
                        None => _ = self.behind.remove(query),
                    }
                }
            }
            Some(Event::Ended { query, .. }) => self.remove(*query),
            Some(_) => {}
            // A bound may have come since its last result, or it may have had nothing to replay.
            None => {
                let is_ahead = |next| subscriber.age(next, now) == Some(Duration::ZERO);
                let (&query, _) = self.behind.iter().find(|(_, (_, next))| is_ahead(*next))?;
                return self.finish(query);
            }
        }
        event
    }

    fn finish(&mut self, query: QueryId) -> Option<Event> {
        self.behind.remove(&query).map(|_| Event::CaughtUp { query })
    }
}
