//! The short name of a result's history, for readers that keep their own place.

use std::fmt;
use std::str::FromStr;

use tickproof_core::{Answer, Epoch, HistoryMark, Timeline};

/// What must be kept beside a result's epoch to tell a later rewrite from a plain restart.
///
/// The timeline is enough for an epoch that was signed as it ended, since such an epoch lies within a stop of the exchange
/// only if it has been lost. An epoch from before the exchange last resumed may lie within a plain stop, so it needs the
/// stint too. See `journal/serve.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum History {
    /// Prints as its number.
    Timeline(Timeline),
    /// Prints as the mark's key and stints: six or eleven hexadecimal numbers, joined by `-`.
    Stint(HistoryMark),
}

/// A text that names no history.
#[derive(Debug, thiserror::Error)]
#[error("expected a result's history, or else its timeline")]
pub struct HistoryError;

/// Where a mark's numbers have the end of its result, and the epochs at which its stint began and resumed.
const EDGE: usize = 1;
const FIRST: usize = 2;
const RESUMED: usize = 3;
/// How many numbers a mark with a stint has at least.
const NUMBERS: usize = 7;

impl History {
    /// That of a result.
    pub fn of(answer: &Answer) -> Self {
        Self::of_mark(answer.mark(), answer.epoch())
    }

    /// That of the result for `epoch` that had this mark.
    pub fn of_mark(mark: HistoryMark, epoch: Epoch) -> Self {
        match Vec::from(mark).get(RESUMED) {
            Some(resumed) if epoch.0 < *resumed => Self::Stint(mark.at(Epoch(0))),
            _ => Self::Timeline(mark.timeline()),
        }
    }

    /// The mark of its result for `epoch`.
    pub fn mark(self, epoch: Epoch) -> HistoryMark {
        match self {
            Self::Timeline(timeline) => HistoryMark::new(epoch, timeline),
            Self::Stint(mark) => mark.at(epoch),
        }
    }

    /// Whether it names a stint other than the one that the feed began with.
    pub fn follows_a_stop(self) -> bool {
        matches!(self, Self::Stint(mark) if Vec::from(mark).get(FIRST).is_some_and(|first| *first > 0))
    }

    /// Itself, if it says more than the timeline, which every result states anyway.
    pub fn beyond_timeline(self) -> Option<Self> {
        matches!(self, Self::Stint(_)).then_some(self)
    }
}

impl Default for History {
    fn default() -> Self {
        Self::Timeline(Timeline(0))
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Timeline(timeline) => write!(f, "{}", timeline.0),
            Self::Stint(mark) => {
                let mut numbers = Vec::from(mark);
                numbers.remove(EDGE);
                f.write_str(&Vec::from_iter(numbers.iter().map(|number| format!("{number:x}"))).join("-"))
            }
        }
    }
}

impl FromStr for History {
    type Err = HistoryError;

    fn from_str(text: &str) -> Result<Self, HistoryError> {
        if let Ok(timeline) = text.parse() {
            return Ok(Self::Timeline(Timeline(timeline)));
        }
        let numbers = text.split('-').map(|number| u64::from_str_radix(number, 16).map_err(|_| HistoryError));
        let mut numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        numbers.insert(EDGE, 0);
        let mark = (numbers.len() >= NUMBERS).then(|| HistoryMark::try_from(numbers).ok()).flatten();
        mark.map(|mark| Self::Stint(mark.at(Epoch(0)))).ok_or(HistoryError)
    }
}
