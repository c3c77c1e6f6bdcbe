//! Keeps from the application those results of `ON CHANGE` queries that say nothing new. All of them have been verified.

use std::collections::BTreeMap;

use tickproof_core::{Answer, Content, Event, QueryId, Rows, Sources};

/// How much of the feed may pass without an event that moves a query's place.
const REMIND_NS: u64 = 10_000_000_000;

/// One query's last change.
#[derive(Debug, Default)]
pub struct LastChange {
    start_ns: Option<u64>,
    rows: Option<Rows>,
    sources: Option<Sources>,
}

impl LastChange {
    /// Call with each result in turn. Says whether it is the first, or differs from the one before.
    pub fn is_new(&mut self, answer: &Answer) -> bool {
        let last_start_ns = self.start_ns.replace(answer.start_ns());
        let differs = match answer.content() {
            Content::Trades(change) => change.reset || change.expired > 0 || !change.added.is_empty(),
            Content::Rows(rows) if self.rows.as_ref() == Some(rows) => false,
            Content::Rows(rows) => {
                self.rows = Some(rows.clone());
                true
            }
        };
        let starts_period = answer.is_since() && last_start_ns != self.start_ns;
        let differs = (std::mem::replace(&mut self.sources, answer.sources()) != self.sources) || differs;
        let follows_break = answer.follows_rewrite().is_some() || answer.follows_skip().is_some();
        differs || answer.tells_of_amendments() || starts_period || follows_break
    }
}

/// What the application has been told of one query.
#[derive(Debug, Default)]
struct Told {
    last: LastChange,
    end_ns: u64,
    is_fresh: bool,
    /// Of the updates since its last result.
    bytes: u32,
}

/// A client's queries that have `ON CHANGE`.
#[derive(Debug, Default)]
pub(crate) struct Changes(BTreeMap<QueryId, Told>);

impl Changes {
    pub fn add(&mut self, query: QueryId) {
        self.0.insert(query, Told::default());
    }

    pub fn remove(&mut self, query: QueryId) {
        self.0.remove(&query);
    }

    /// Has the query's next fresh result give an event.
    pub fn note_aged(&mut self, query: QueryId) {
        self.0.get_mut(&query).into_iter().for_each(|told| told.is_fresh = false);
    }

    /// What the application gets for an event, if anything. With `must_tell` it gets something.
    pub fn sift(&mut self, mut event: Event, must_tell: bool) -> Option<Event> {
        let Some(told) = event.query().and_then(|query| self.0.get_mut(&query)) else { return Some(event) };
        told.is_fresh &= !matches!(event, Event::Stale { .. });
        let Event::Result { query, ref answer, fresh, ref mut bytes, .. } = event else { return Some(event) };
        told.bytes = told.bytes.saturating_add(*bytes);
        let is_new = told.last.is_new(answer);
        if !(is_new || must_tell || fresh != told.is_fresh || answer.end_ns() >= told.end_ns + REMIND_NS) {
            return None;
        }
        (told.end_ns, told.is_fresh) = (answer.end_ns(), fresh);
        if !is_new {
            return Some(Event::Unchanged { query, answer: answer.clone(), fresh });
        }
        *bytes = std::mem::take(&mut told.bytes);
        Some(event)
    }
}
