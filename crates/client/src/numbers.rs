//! The numbers by which an application knows its queries.

use crate::{Event, QueryId};

/// They count only what the application has subscribed to, as a [`Cursor`](crate::Cursor)'s do. The subscriber's ids
/// also count [single queries](crate::Client::query).
#[derive(Default)]
pub(crate) struct Numbers {
    given: u32,
    /// Each number, with its id, from which the two are further apart.
    shifts: Vec<(u32, u32)>,
}

impl Numbers {
    /// The next number, for the subscriber's newest id.
    pub fn give(&mut self, id: QueryId) -> QueryId {
        let number = QueryId(self.given);
        self.given += 1;
        if self.id(number) != Some(id) {
            self.shifts.push((number.0, id.0));
        }
        number
    }

    pub fn id(&self, QueryId(number): QueryId) -> Option<QueryId> {
        let (first, id) = self.last_shift(|(first, _)| *first <= number);
        (number < self.given).then(|| QueryId(id + (number - first)))
    }

    /// A single query that is being asked has the next number that is free.
    pub fn number(&self, QueryId(id): QueryId) -> QueryId {
        let (number, first) = self.last_shift(|(_, first)| *first <= id);
        QueryId((number + (id - first)).min(self.given))
    }

    pub fn renumber(&self, mut event: Event) -> Event {
        if let Event::Started { query, .. }
        | Event::Result { query, .. }
        | Event::Unchanged { query, .. }
        | Event::Skipped { query, .. }
        | Event::CaughtUp { query }
        | Event::NeverTraded { query, .. }
        | Event::Stale { query }
        | Event::SourcesBehind { query, .. }
        | Event::SourcesCaughtUp { query }
        | Event::Rewritten { query, .. }
        | Event::Ended { query, .. }
        | Event::Refused { query: Some(query), .. } = &mut event
        {
            *query = self.number(*query);
        }
        event
    }

    fn last_shift(&self, applies: impl FnMut(&(u32, u32)) -> bool) -> (u32, u32) {
        self.shifts[..self.shifts.partition_point(applies)].last().copied().unwrap_or_default()
    }
}
