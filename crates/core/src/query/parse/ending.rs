//! The clauses that end a query which goes on for ever, and choose among its results. They come in any order.

use std::ops::Range;

use super::Parser;
use crate::query::{Last, MAX_LAST, MAX_QUERY_BYTES, QueryError};

/// More than the hidden queries of `LAST` and `LATEST ONLY` add to its text.
const ROOM_BYTES: usize = 160;

#[derive(Default)]
pub(super) struct Ending {
    pub on_change: bool,
    pub latest_only: bool,
    /// With its bytes in the text.
    pub last: Option<(Last, Range<usize>)>,
    /// Where they start in the text, if any is the subscriber's own affair. Relays are sent only `ON CHANGE`.
    pub sent_until: Option<usize>,
}

impl Ending {
    /// Fails unless it suits the rest of the query, which may have `SELECT *` and `SINCE EACH`.
    pub fn check(&self, text: &str, lists_trades: bool, has_periods: bool) -> Result<(), QueryError> {
        if let Some(start) = self.sent_until.filter(|_| text.len() + ROOM_BYTES > MAX_QUERY_BYTES) {
            let message = "with LAST or LATEST ONLY this query is too long; split it into several";
            return Err(QueryError::new(text, &(start..text.len()), message));
        }
        let Some((last, place)) = &self.last else { return Ok(()) };
        let message = match last {
            Last::Trades(_) if !lists_trades => "LAST n TRADES needs SELECT *",
            Last::Bars(_) if lists_trades => {
                "LAST n BARS needs aggregates, as in SELECT open, high, low, close"
            }
            Last::Bars(_) if !has_periods => "LAST n BARS needs SINCE EACH and the length of a bar",
            _ => return Ok(()),
        };
        Err(QueryError::new(text, place, message))
    }
}

impl Parser<'_> {
    /// Reads the end of the query. The `advice` is for anything else in the place of the first clause.
    pub(super) fn ending(&mut self, advice: &str) -> Result<Ending, QueryError> {
        if self.next.is("AS") {
            return Err(
                self.unexpected("AS OF follows a fixed interval, as in DURING '...' TO '...' AS OF '...'")
            );
        }
        let (mut ending, start, mut advice) = (Ending::default(), self.next.start, advice);
        loop {
            if !ending.on_change && self.accept("ON") {
                self.expect("CHANGE", "expected ON CHANGE")?;
                (ending.on_change, advice) =
                    (true, "expected the end of the query, since ON CHANGE comes last");
            } else if !ending.latest_only && self.accept("LATEST") {
                self.expect("ONLY", "expected LATEST ONLY")?;
                (ending.latest_only, ending.sent_until) = (true, Some(start));
                advice = "expected the end of the query, since LATEST ONLY comes last";
            } else if ending.last.is_none() && self.next.is("LAST") {
                (ending.last, ending.sent_until) = (Some(self.last()?), Some(start));
                advice = "expected the end of the query, since LAST comes after the window and its step";
            } else {
                return self.end(advice).map(|()| ending);
            }
        }
    }

    fn last(&mut self) -> Result<(Last, Range<usize>), QueryError> {
        let start = self.take().start;
        let count = self.next.text.parse().ok().filter(|count| (1..=MAX_LAST).contains(count));
        let count = count.ok_or_else(|| {
            self.unexpected(&format!("expected a count from 1 to {MAX_LAST}, as in LAST 50 TRADES"))
        })?;
        self.take();
        let place = start..self.next.place().end;
        match () {
            () if self.accept("TRADES") => Ok((Last::Trades(count), place)),
            () if self.accept("BARS") => Ok((Last::Bars(count), place)),
            () => Err(self.unexpected("expected TRADES or BARS")),
        }
    }
}
