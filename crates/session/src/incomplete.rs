//! Keeps a fixed interval from passing for settled if the feed's publishers did not keep up through it.

use std::fmt;

use jiff::Timestamp;
use tickproof_core::Answer;

/// A publisher was silent or lagging during a fixed interval, or one of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a publisher was silent or lagging between {} and {}, so the result may be incomplete{lags}",
    timestamp(self.start_ns),
    timestamp(self.end_ns)
)]
pub struct Incomplete {
    /// The start of the first part in which one was.
    pub start_ns: u64,
    /// The end of the last.
    pub end_ns: u64,
    lags: EdgeLags,
}

impl Incomplete {
    /// Fails if any of an interval's `parts` [may be incomplete](Answer::may_be_incomplete).
    pub fn check<'a>(parts: impl DoubleEndedIterator<Item = &'a Answer> + Clone) -> Result<(), Self> {
        let doubtful = || parts.clone().filter(|part| part.may_be_incomplete());
        let Some((first, last)) = doubtful().next().zip(doubtful().next_back()) else { return Ok(()) };
        let lags = parts.fold(EdgeLags::default(), EdgeLags::with);
        Err(Self { start_ns: first.start_ns(), end_ns: last.end_ns(), lags })
    }
}

/// By how much the slowest publisher lagged at an interval's start and end. It reads as the end of a sentence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EdgeLags([Option<u32>; 2]);

impl EdgeLags {
    /// With what one of the interval's results tells.
    pub fn with(self, answer: &Answer) -> Self {
        Self([self.0[0].or(answer.start_lag_ms()), self.0[1].or(answer.end_lag_ms())])
    }
}

impl fmt::Display for EdgeLags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lag =
            |lag_ms: u32| if lag_ms == u32::MAX { "an unknown time".into() } else { format!("{lag_ms} ms") };
        match self.0.map(|lag_ms| lag_ms.map(lag)) {
            [None, None] => Ok(()),
            [Some(start), None] => write!(f, "; the slowest lagged by {start} at the interval's start"),
            [None, Some(end)] => write!(f, "; the slowest lagged by {end} at the interval's end"),
            [Some(start), Some(end)] => {
                write!(f, "; the slowest lagged by {start} at the interval's start and by {end} at its end")
            }
        }
    }
}

fn timestamp(time_ns: u64) -> Timestamp {
    Timestamp::from_nanosecond(time_ns.into()).expect("64 bits of nanoseconds end in 2554")
}
