//! A first result, as a person names it.

use std::str::FromStr;

use tickproof_core::{Epoch, Feed};

/// Parses from an epoch (`42`), an RFC 3339 time (`2027-01-05T13:00:00Z`) or Unix nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum First {
    /// By its epoch.
    Epoch(Epoch),
    /// By when its window ends, in nanoseconds since 1970.
    Time(u64),
}

impl First {
    /// For a time, the first epoch that ends then or later. So a result's `end_ns` names that result.
    pub fn epoch(self, feed: &Feed) -> Epoch {
        match self {
            Self::Epoch(epoch) => epoch,
            Self::Time(time_ns) => feed.epoch_ending(time_ns),
        }
    }
}

impl FromStr for First {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<u64>() {
            // As nanoseconds, the highest epoch is 4 January 1970.
            Ok(number) => Ok(if number <= Epoch::MAX.0 { Self::Epoch(Epoch(number)) } else { Self::Time(number) }),
            Err(_) => text
                .parse::<jiff::Timestamp>()
                .map(|time| Self::Time(time.as_nanosecond().clamp(0, u64::MAX.into()) as u64))
                .map_err(|_| "expected an epoch such as 42, or a time with its offset such as 2027-01-05T13:00:00Z"),
        }
    }
}
