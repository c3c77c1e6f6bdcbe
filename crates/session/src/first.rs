//! A first result, as a person names it.

use std::ops::Range;
use std::str::FromStr;

use jiff::Timestamp;
use tickproof_core::{Epoch, Feed, Start};

const SECOND_NS: u64 = 1_000_000_000;
const DAY_NS: u64 = 86_400 * SECOND_NS;
/// From 2010 to 2200, in Unix seconds: the times that someone may have meant.
const LIKELY_SECONDS: Range<u64> = 1_262_304_000..7_258_118_400;
/// A date in 1970 is what a library makes of a number in the wrong unit.
const MISREAD_NS: Range<u64> = 1..365 * DAY_NS;
const UNITS: [(&str, u64); 3] = [("seconds", SECOND_NS), ("milliseconds", 1_000_000), ("microseconds", 1000)];

/// Parses from an epoch (`42`), an RFC 3339 time (`2027-01-05T13:00:00Z`), Unix nanoseconds or `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum First {
    /// By its epoch.
    Epoch(Epoch),
    /// By when its window ends, in nanoseconds since 1970.
    Time(u64),
    /// The last that has ended.
    Newest,
}

/// Why a first result is not understood.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FirstError {
    /// It is neither a whole number nor a time.
    #[error(
        "expected a time with its offset, such as 2027-01-05T13:00:00Z, or whole Unix nanoseconds (not seconds or \
         milliseconds); a first result may also be an epoch such as 42, or newest"
    )]
    Unreadable,
    /// It is a Unix time in another unit.
    #[error("{0} looks like Unix {1}; give that time as {2}, or in nanoseconds")]
    Unit(u64, &'static str, Timestamp),
    /// It is what a number in the wrong unit gives.
    #[error("{0} is in 1970: were Unix seconds or milliseconds taken for a smaller unit?")]
    Misread(Timestamp),
    /// It would end centuries from now.
    #[error("{0} is too high for an epoch; is it a time?")]
    TooHigh(u64),
}

impl First {
    /// For a time, the first epoch that ends then or later. So a result's `end_ns` names that result.
    ///
    /// The wall clock, as `now_ns`, only tells a high epoch of an old feed from a Unix time in the wrong unit.
    pub fn start(self, feed: &Feed, now_ns: u64) -> Result<Start, FirstError> {
        match self {
            Self::Epoch(epoch) if feed.start_ns(epoch) <= now_ns + DAY_NS => Ok(Start::At(epoch)),
            Self::Epoch(epoch) => {
                check_unit(epoch.0).and(check_epoch(feed, epoch)).map(|()| Start::At(epoch))
            }
            Self::Time(_) => self.time_ns().map(|time_ns| Start::At(feed.epoch_ending(time_ns))),
            Self::Newest => Ok(Start::Newest),
        }
    }

    /// Where only a time will do.
    pub fn time_ns(self) -> Result<u64, FirstError> {
        match self {
            Self::Time(time_ns) if MISREAD_NS.contains(&time_ns) => {
                check_unit(time_ns).and(Err(FirstError::Misread(timestamp(time_ns))))
            }
            Self::Time(time_ns) => Ok(time_ns),
            Self::Epoch(epoch) => check_unit(epoch.0).and(Err(FirstError::Unreadable)),
            Self::Newest => Err(FirstError::Unreadable),
        }
    }
}

/// Refuses an epoch whose time 63 bits of nanoseconds cannot hold.
pub(crate) fn check_epoch(feed: &Feed, epoch: Epoch) -> Result<(), FirstError> {
    if i64::try_from(feed.end_ns(epoch)).is_ok() { Ok(()) } else { Err(FirstError::TooHigh(epoch.0)) }
}

fn check_unit(number: u64) -> Result<(), FirstError> {
    let fits = |(_, unit_ns): &(_, u64)| LIKELY_SECONDS.contains(&(number / (SECOND_NS / unit_ns)));
    let found = UNITS.into_iter().find(fits);
    found.map_or(Ok(()), |(unit, unit_ns)| Err(FirstError::Unit(number, unit, timestamp(number * unit_ns))))
}

fn timestamp(time_ns: u64) -> Timestamp {
    Timestamp::from_nanosecond(time_ns.into()).expect("64 bits of nanoseconds end in 2554")
}

impl FromStr for First {
    type Err = FirstError;

    fn from_str(text: &str) -> Result<Self, FirstError> {
        match text.parse::<u64>() {
            // As nanoseconds, the highest epoch is 4 January 1970.
            Ok(number) if number <= Epoch::MAX.0 => Ok(Self::Epoch(Epoch(number))),
            Ok(number) => Ok(Self::Time(number)),
            Err(_) if text == "newest" => Ok(Self::Newest),
            Err(_) => text
                .parse::<Timestamp>()
                .map(|time| Self::Time(time.as_nanosecond().clamp(0, u64::MAX.into()) as u64))
                .map_err(|_| FirstError::Unreadable),
        }
    }
}
