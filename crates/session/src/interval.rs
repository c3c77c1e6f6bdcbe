//! A query over a fixed interval, from times as a person gives them.

use tickproof_core::{Query, QueryError};

use crate::{First, FirstError};

/// Why a query and its interval cannot be asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IntervalError {
    /// Its `start` or its `end` is no time.
    #[error("{0}: {1}")]
    Time(&'static str, FirstError),
    /// Only one end was given.
    #[error("give both start and end, or neither")]
    OneEnd,
    /// The query is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
}

/// The query `text` over the trades from `start` until `end`, which are RFC 3339 times or Unix nanoseconds.
/// Without those it is `text` itself, which is asked once.
pub fn query_over(text: &str, start: Option<&str>, end: Option<&str>) -> Result<Query, IntervalError> {
    let time = |name, text: &str| {
        text.parse().and_then(First::time_ns).map_err(|error| IntervalError::Time(name, error))
    };
    match (start, end) {
        (Some(start), Some(end)) => Ok(Query::over(text, time("start", start)?, time("end", end)?)?),
        (None, None) => Ok(text.parse().and_then(|query: Query| query.check_single().map(|()| query))?),
        _ => Err(IntervalError::OneEnd),
    }
}
