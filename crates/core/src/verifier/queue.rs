//! The events that the application has not taken.

use std::collections::VecDeque;

use super::event::Event;
use crate::{Content, Epoch, QueryId, Rewrite};

/// The weight at which no further update is accepted: a few megabytes. One update may overshoot it.
const MAX_WEIGHT: usize = 32 * 1024;
/// What an event weighs, where each of its rows or trades weighs 1.
const EVENT_WEIGHT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Queue {
    events: VecDeque<Event>,
    weight: usize,
    /// From when the limit is reached until half of it has drained.
    full: bool,
    /// How many events at the back are results of the last update.
    newest: usize,
}

impl Queue {
    pub fn push(&mut self, event: Event) {
        if event.query().is_some_and(QueryId::is_part) {
            return;
        }
        let newest = std::mem::take(&mut self.newest).min(self.events.len());
        let ahead_of = match (&event, self.events.back()) {
            (Event::Switched { to, .. }, Some(Event::Result { relay, .. })) if to == relay => newest,
            _ => 0,
        };
        self.weight += weight(&event);
        self.full |= self.weight >= MAX_WEIGHT;
        if self.events.capacity() == 0 {
            self.events.reserve_exact(1);
        }
        self.events.insert(self.events.len() - ahead_of, event);
    }

    pub fn push_results(&mut self, results: impl ExactSizeIterator<Item = Event>) {
        let mut count = results.len();
        for result in results {
            if let Event::Result { query, answer, .. } = &result
                && let Some(skipped) = answer.skipped(*query)
            {
                self.push(skipped);
                count += 1;
            }
            self.push(result);
        }
        self.newest = count;
    }

    pub fn first(&self) -> Option<&Event> {
        self.events.front()
    }

    /// The query and the epoch of the result that the first event is, or announces.
    pub fn first_result(&self) -> Option<(QueryId, Epoch)> {
        match self.first()? {
            Event::Result { query, answer, .. } => Some((*query, answer.epoch())),
            Event::Skipped { query, to, .. } => Some((*query, *to)),
            _ => None,
        }
    }

    pub fn pop(&mut self) -> Option<Event> {
        self.events.pop_front().inspect(|event| self.lighten(weight(event)))
    }

    pub fn forget(&mut self, query: QueryId) {
        self.drop_if(|event| event.query() == Some(query));
    }

    /// Drops a query's results, and the news of any skip before them. Returns the rewrite that each result followed.
    pub fn drop_results(&mut self, query: QueryId) -> Vec<Option<Rewrite>> {
        let own = self.events.iter().filter(|event| event.query() == Some(query));
        let rewrite = |event: &Event| match event {
            Event::Result { answer, .. } => Some(answer.follows_rewrite()),
            _ => None,
        };
        let rewrites = own.filter_map(rewrite).collect();
        self.drop_if(|event| {
            event.query() == Some(query) && matches!(event, Event::Result { .. } | Event::Skipped { .. })
        });
        rewrites
    }

    fn drop_if(&mut self, is_dropped: impl Fn(&Event) -> bool) {
        let dropped = self.events.iter().filter(|event| is_dropped(event)).map(weight).sum();
        self.events.retain(|event| !is_dropped(event));
        self.lighten(dropped);
        self.newest = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.full
    }

    fn lighten(&mut self, by: usize) {
        self.weight -= by;
        self.full &= self.weight > MAX_WEIGHT / 2;
    }
}

fn weight(event: &Event) -> usize {
    let Event::Result { answer, .. } = event else { return EVENT_WEIGHT };
    EVENT_WEIGHT
        + match answer.content() {
            Content::Trades(change) => change.added.len() + 2 * change.amended.len(),
            Content::Rows(rows) => rows.iter().len() + rows.restated().len(),
        }
}
