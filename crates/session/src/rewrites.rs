//! Tells of a rewrite where no update of the query's own can: after its last result, and when no relay will serve it.
//!
//! The mark of its last result is then [checked](Subscriber::check_history) by a query that the application never sees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tickproof_core::{Epoch, Event, HistoryMark, QueryId, Timeline};
use tickproof_delivery::Subscriber;

#[derive(Debug, Default)]
pub(crate) struct Rewrites {
    queries: BTreeMap<QueryId, Followed>,
    /// The queries whose marks wait for a check.
    unchecked: BTreeSet<QueryId>,
    /// Each check that is under way, with its query.
    checks: BTreeMap<QueryId, QueryId>,
    /// The newest [generation](HistoryMark::generation) that anything has shown.
    newest: (Timeline, Epoch),
}

#[derive(Debug)]
pub(crate) struct Followed {
    /// That of its furthest result, if it has had one.
    pub mark: Option<HistoryMark>,
    /// The epoch of its last result, if it is over a fixed interval.
    pub last: Option<Epoch>,
    /// With `AS OF`, the last epoch on which all its results depend.
    pub as_of: Option<Epoch>,
    pub stage: Stage,
    pub check: Option<QueryId>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Running,
    /// It has had its last result.
    Answered,
    /// The application has yet to hear this reason.
    Ended(String),
}

impl Rewrites {
    pub fn add(&mut self, query: QueryId, followed: Followed) {
        self.unchecked.extend((followed.stage == Stage::Answered).then_some(query));
        self.queries.insert(query, followed);
    }

    pub fn remove(&mut self, subscriber: &mut Subscriber, query: QueryId, now: Duration) {
        self.unchecked.remove(&query);
        if let Some(check) = self.queries.remove(&query).and_then(|followed| followed.check) {
            self.checks.remove(&check);
            subscriber.unsubscribe(check, now);
        }
    }

    pub fn queries(&self) -> impl DoubleEndedIterator<Item = QueryId> {
        self.queries.keys().copied()
    }

    /// The subscriber's next event, with those of checks turned into what they mean for their queries.
    pub fn poll_event(&mut self, subscriber: &mut Subscriber, now: Duration) -> Option<Event> {
        loop {
            self.note_generation((Timeline::of(subscriber.lowest_serial()), Epoch(0)));
            if let Some(ended) = self.start_checks(subscriber, now) {
                return Some(ended);
            }
            let event = subscriber.poll_event(now)?;
            let event = match event.query().and_then(|check| self.checks.get(&check)) {
                Some(&query) => self.follow_check(subscriber, query, event, now),
                None => self.follow(event),
            };
            if event.is_some() {
                return event;
            }
        }
    }

    /// Holds back the end of a query until its mark has been checked.
    fn follow(&mut self, event: Event) -> Option<Event> {
        let Some(followed) = event.query().and_then(|query| self.queries.get_mut(&query)) else {
            return Some(event);
        };
        match event {
            Event::Result { query, ref answer, .. } => {
                followed.mark = Some(answer.mark());
                if followed.last == Some(answer.epoch()) {
                    followed.stage = Stage::Answered;
                    self.unchecked.extend((answer.mark().generation() < self.newest).then_some(query));
                }
                self.note_generation(answer.mark().generation());
            }
            Event::Rewritten { .. } => followed.mark = None,
            Event::Ended { query, reason } => {
                followed.stage = Stage::Ended(reason);
                if followed.mark.is_none() {
                    return self.finish(query);
                }
                self.unchecked.insert(query);
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    fn note_generation(&mut self, generation: (Timeline, Epoch)) {
        if generation > self.newest {
            self.newest = generation;
            let is_older = |it: &Followed| it.mark.is_some_and(|mark| mark.generation() < generation);
            let answered = self.queries.iter().filter(|(_, it)| it.stage == Stage::Answered && is_older(it));
            self.unchecked.extend(answered.map(|(query, _)| query));
        }
    }

    /// Starts the checks that wait. Returns the end of a query that gets none.
    fn start_checks(&mut self, subscriber: &mut Subscriber, now: Duration) -> Option<Event> {
        while let Some(query) = self.unchecked.pop_first() {
            let Some(followed) = self.queries.get_mut(&query) else { continue };
            // One that is under way may be answered from the history before.
            if let Some(earlier) = followed.check.take() {
                self.checks.remove(&earlier);
                subscriber.unsubscribe(earlier, now);
            }
            let Followed { mark, as_of, .. } = *followed;
            let reaching =
                |mark: HistoryMark| as_of.filter(|at| mark.is_before(*at)).map_or(mark, |at| mark.at(at));
            followed.check = mark.and_then(|mark| subscriber.check_history(reaching(mark), now));
            match followed.check {
                Some(check) => _ = self.checks.insert(check, query),
                None if followed.stage == Stage::Answered => {}
                None => return self.finish(query),
            }
        }
        None
    }

    fn follow_check(
        &mut self,
        subscriber: &mut Subscriber,
        query: QueryId,
        event: Event,
        now: Duration,
    ) -> Option<Event> {
        let followed = self.queries.get_mut(&query)?;
        match event {
            Event::Rewritten { from, .. } => {
                let from = from.filter(|_| followed.as_of.is_none());
                let kept = from.and_then(|from| from.0.checked_sub(1)).map(Epoch);
                followed.mark = followed.mark.zip(kept).map(|(mark, kept)| mark.at(kept));
                return Some(Event::Rewritten { query, from });
            }
            Event::Stale { .. } if followed.stage != Stage::Answered => return Some(Event::Stale { query }),
            Event::Result { answer, .. } => {
                followed.mark = followed.mark.map(|mark| answer.mark().back_at(Some(mark)))
            }
            Event::Ended { reason, .. } if followed.stage == Stage::Answered => {
                followed.stage =
                    Stage::Ended(format!("it is not known whether its results still hold: {reason}"))
            }
            Event::Ended { .. } => {}
            _ => return None,
        }
        let check = followed.check.take()?;
        self.checks.remove(&check);
        subscriber.unsubscribe(check, now);
        self.finish(query)
    }

    /// The end of a query, if it has ended.
    fn finish(&mut self, query: QueryId) -> Option<Event> {
        let Stage::Ended(reason) = &mut self.queries.get_mut(&query)?.stage else { return None };
        let reason = std::mem::take(reason);
        self.queries.remove(&query);
        Some(Event::Ended { query, reason })
    }
}
