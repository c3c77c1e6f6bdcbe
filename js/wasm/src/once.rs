//! The queries that the calls for one result ask.

use std::io::Write;

use tickproof_core::query::SYMBOLS;
use tickproof_session::{IntervalError, query_over};

use crate::memory::{attempt, throw};

/// The input is a JSON list of a query, a start, an end and whether it may have parts.
/// The output is a JSON list of the text to subscribe to, the end of its interval or else 0, and how long each part is.
#[unsafe(no_mangle)]
pub extern "C" fn over() -> bool {
    attempt(|input, output| {
        let (text, start, end, parts): (String, Option<String>, Option<String>, bool) =
            serde_json::from_slice(input).map_err(|error| throw("TypeError", error))?;
        let query = query_over(&text, start.as_deref(), end.as_deref()).map_err(|error| match error {
            IntervalError::Query(_) => throw("QueryError", error),
            IntervalError::Time(..) => throw("RangeError", error),
            IntervalError::OneEnd => throw("TypeError", error),
        })?;
        if !parts {
            query.check_whole("queryParts").map_err(|error| throw("QueryError", error))?;
        }
        let (end_ns, part_ns) = (query.interval.map_or(0, |it| it.end), query.window.duration.as_nanos());
        Ok(serde_json::to_writer(output, &[query.text, end_ns.to_string(), part_ns.to_string()])?)
    })
}

/// The output is [`SYMBOLS`].
#[unsafe(no_mangle)]
pub extern "C" fn symbols() -> bool {
    attempt(|_, output| Ok(output.write_all(SYMBOLS.as_bytes())?))
}
