//! The value of a `--seconds` flag.

use std::time::Duration;

/// Over thirty years: for ever, and safe to add to a clock.
const MAX_SECONDS: f64 = 1e9;

pub fn parse(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds, such as 30 or 0.5")
}
