//! How long after a trouble results are on time again.

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::run::{MS, SECOND};

/// The resolution of a recovery.
pub const TICK_NS: u64 = 100 * MS;
/// Ticks in a second.
pub const TICKS: usize = (SECOND / TICK_NS) as usize;

/// The results whose windows ended in some span, whether or not a fault disturbed them.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Punctuality {
    /// All that were due.
    pub owed: u64,
    /// Those that came late, or never.
    pub late: u64,
    /// The late ones that were held up within the swarm.
    pub queued: u64,
    /// Those that would have been due as well, had their queries been let in and answered.
    pub unanswered: u64,
}

impl Punctuality {
    /// Of several spans together.
    pub fn sum(spans: &[Self]) -> Self {
        let mut sum = Self::default();
        spans.iter().for_each(|span| sum += *span);
        sum
    }

    /// All that were wanted and not on time.
    pub fn missed(&self) -> u64 {
        self.late + self.unanswered
    }

    /// The share of all that were wanted that was on time, rounded down to five decimals.
    pub fn share(&self) -> Option<f64> {
        ((self.owed - self.late) * 100_000)
            .checked_div(self.owed + self.unanswered)
            .map(|share| share as f64 / 1e5)
    }

    /// Whether that share is under 99%.
    pub fn is_late(&self) -> bool {
        self.share().is_some_and(|share| share < 0.99)
    }
}

/// The share of the results that were due that was on time.
pub fn on_time(ticks: &[Punctuality]) -> f64 {
    let Punctuality { owed, late, .. } = Punctuality::sum(ticks);
    1.0 - late as f64 / owed.max(1) as f64
}

/// How many milliseconds into `ticks` every later second has 99% of its results on time. `None` if the last has not.
pub fn recovery_ms(ticks: &[Punctuality]) -> Option<u64> {
    let last_second = ticks.len().checked_sub(TICKS)?;
    let recovered =
        ticks.windows(TICKS).rposition(|second| on_time(second) < 0.99).map_or(0, |last| last + 1);
    (recovered <= last_second).then_some(recovered as u64 * TICK_NS / MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_ends_with_the_last_bad_second() {
        let recovery = |late: &[(usize, u64)]| {
            let mut ticks = [Punctuality { owed: 100, ..Punctuality::default() }; 50];
            late.iter().for_each(|(tick, count)| ticks[*tick].late = *count);
            recovery_ms(&ticks)
        };
        assert_eq!(recovery(&[(0, 10), (30, 10)]), Some(0));
        assert_eq!(recovery(&[(0, 100), (1, 100), (2, 5)]), Some(200));
        assert_eq!(recovery(&[(0, 100), (30, 11)]), Some(3100));
        assert_eq!(recovery(&[(45, 11)]), None);
    }
}
