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
    /// Prints as the mark's key and stint: six hexadecimal numbers, joined by `-`. One with two stints is packed, since readers
    /// have only 100 characters for it and an epoch.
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
/// How many numbers a mark with a stint has.
const NUMBERS: usize = 7;
/// A packed mark has its key, and then ten numbers of this many digits in this radix.
const PACKED_DIGITS: usize = 8;
const PACKED_RADIX: u32 = 36;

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
                if numbers.len() < NUMBERS {
                    let numbers = Vec::from_iter(numbers.iter().map(|number| format!("{number:x}")));
                    return f.write_str(&numbers.join("-"));
                }
                let digit = |number: u64, place: usize| {
                    let radix = u64::from(PACKED_RADIX);
                    char::from_digit((number / radix.pow(place as u32) % radix) as u32, PACKED_RADIX)
                };
                write!(f, "{:x}-", numbers[0])?;
                let digits = |number: &u64| {
                    let number = *number;
                    (0..PACKED_DIGITS).rev().flat_map(move |place| digit(number, place))
                };
                f.write_str(&String::from_iter(numbers[1..].iter().flat_map(digits)))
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
        let number = |digits: &str, radix| u64::from_str_radix(digits, radix).ok();
        let numbers: Option<Vec<_>> = match Vec::from_iter(text.split('-'))[..] {
            [key, packed] if packed.len() == 10 * PACKED_DIGITS => {
                let starts = (0..packed.len()).step_by(PACKED_DIGITS);
                let stints = starts.map(|at| number(packed.get(at..at + PACKED_DIGITS)?, PACKED_RADIX));
                [number(key, 16)].into_iter().chain(stints).collect()
            }
            ref parts if parts.len() + 1 == NUMBERS => parts.iter().map(|part| number(part, 16)).collect(),
            _ => None,
        };
        let mut numbers = numbers.ok_or(HistoryError)?;
        numbers.insert(EDGE, 0);
        let mark = HistoryMark::try_from(numbers).ok();
        mark.map(|mark| Self::Stint(mark.at(Epoch(0)))).ok_or(HistoryError)
    }
}

/// `docs/serve.md` promises ids of at most 100 characters, and an id is an epoch, `@` and a history.
#[test]
fn the_longest_history_is_read_back_and_fits_in_an_id() {
    let (epoch, most) = ((1 << 40) - 2, (1 << 40) - 1);
    let stints = [[epoch, most, most, most, u32::MAX.into()], [1, 2, 0, 36, 1]];
    for stints in [&stints[..1], &stints, &[stints[0]; 2]] {
        let mark = HistoryMark::try_from([&[1000 * 1024, 0], stints.as_flattened()].concat()).unwrap();
        let history = History::of_mark(mark, Epoch(epoch));
        let text = history.to_string();
        assert_eq!(text.parse::<History>().unwrap(), history);
        assert!(format!("{epoch}@{text}").len() <= 100, "{text}");
        assert!(stints.len() == 1 || text[..text.len() - 1].parse::<History>().is_err());
    }
}
