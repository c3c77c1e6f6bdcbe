//! The clauses that end a query which goes on for ever, and choose among its results. They come in any order.

use super::Parser;
use crate::query::QueryError;

#[derive(Default)]
pub(super) struct Ending {
    pub on_change: bool,
    pub latest_only: bool,
    /// Where they start in the text, if any is the subscriber's own affair. Relays are sent only `ON CHANGE`.
    pub sent_until: Option<usize>,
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
            } else {
                return self.end(advice).map(|()| ending);
            }
        }
    }
}
