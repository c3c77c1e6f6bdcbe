//! Durations that are drawn at random.

use std::time::Duration;

use anyhow::{Result, ensure};
use humantime_serde::Serde;
use serde::{Deserialize, Serialize};

use super::MAX_DURATION;
use crate::market::Random;

/// The bounds of a random duration. A file gives both, or one duration that is both.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Written")]
pub struct Span(
    #[serde(with = "humantime_serde")] pub Duration,
    #[serde(with = "humantime_serde")] pub Duration,
);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a duration such as \"40ms\", or two such as [\"10s\", \"2m\"]")]
enum Written {
    Exactly(Serde<Duration>),
    Between(Serde<Duration>, Serde<Duration>),
}

impl From<Written> for Span {
    fn from(written: Written) -> Self {
        match written {
            Written::Exactly(both) => Self(*both, *both),
            Written::Between(low, high) => Self(*low, *high),
        }
    }
}

impl Span {
    /// A duration within the bounds, in nanoseconds.
    pub fn draw_ns(self, random: &mut Random) -> u64 {
        random.between(self.0.as_nanos() as u64, self.1.as_nanos() as u64)
    }

    /// Where such durations have followed each other for `age_ns`: how much of the present one has passed, and how
    /// much is left.
    pub fn draw_aged_ns(self, age_ns: u64, random: &mut Random) -> (u64, u64) {
        // A random beginning keeps durations of one fixed length from all ending together.
        let longest_ns = self.1.as_nanos() as u64;
        let mut passed_ns = match age_ns.min(SETTLED_AFTER * longest_ns) {
            0 => return (0, self.draw_ns(random)),
            age_ns => age_ns - random.below(longest_ns.min(age_ns)),
        };
        loop {
            let length_ns = self.draw_ns(random);
            match passed_ns.checked_sub(length_ns) {
                Some(rest_ns) => passed_ns = rest_ns,
                None => return (passed_ns, length_ns - passed_ns),
            }
        }
    }

    pub(super) fn check(self, name: &str) -> Result<()> {
        ensure!(self.0 <= self.1 && self.1 <= MAX_DURATION, "{name} must rise, and be within a year");
        Ok(())
    }
}

/// After this many of the longest duration, a greater age changes nothing that a run could show.
const SETTLED_AFTER: u64 = 10;
