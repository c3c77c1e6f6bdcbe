//! How long after a trouble results are on time again.

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::run::{MS, SECOND};

/// The resolution of a recovery.
pub const TICK_NS: u64 = 100 * MS;
/// Ticks in a second.
pub const TICKS: usize = (SECOND / TICK_NS) as usize;
/// Results count as on time again once they have been so for this long.
const CALM_TICKS: usize = 5 * TICKS;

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
    /// Results that came in this span, whenever their windows ended, and were marked stale.
    pub stale: u64,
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

/// The sum of each second's ticks.
pub fn by_second(ticks: &[Punctuality]) -> Vec<Punctuality> {
    ticks.chunks(TICKS).map(Punctuality::sum).collect()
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

/// Like [`recovery_ms`], but late seconds that follow five good ones are put down to something else, and the results
/// of queries that are kept out count as late.
pub fn on_time_after_ms(ticks: &[Punctuality]) -> Option<u64> {
    let wanted =
        |tick: &Punctuality| Punctuality { owed: tick.owed + tick.unanswered, late: tick.missed(), ..*tick };
    let ticks = Vec::from_iter(ticks.iter().map(wanted));
    let calm = ticks.windows(CALM_TICKS).position(|span| recovery_ms(span) == Some(0));
    recovery_ms(&ticks[..calm.map_or(ticks.len(), |first| first + CALM_TICKS)])
}

/// Whether clearly more results were late `during` a fault on this `share` of the subscribers than in the best quarter of
/// the ticks `around` it. A path that loses packets has late results at any time.
pub fn stands_out(during: &[Punctuality], around: &[Punctuality], share: f64) -> bool {
    let mut usual = Vec::from_iter(around.chunks(1).map(on_time));
    usual.sort_by(f64::total_cmp);
    on_time(during) <= usual.get(usual.len() * 3 / 4).unwrap_or(&1.0) * (1.0 - 0.1 * share)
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

    #[test]
    fn a_fault_stands_out_only_beyond_what_is_late_anyway() {
        let ticks = |late| [Punctuality { owed: 100, late, ..Punctuality::default() }; 30];
        assert_eq!([8, 30].map(|late| stands_out(&ticks(late), &ticks(5), 1.0)), [false, true]);
        assert!(stands_out(&ticks(8), &ticks(5), 0.05));
    }

    #[test]
    fn results_are_on_time_again_after_five_good_seconds() {
        assert_eq!(on_time_after_ms(&[Punctuality { unanswered: 1, ..Punctuality::default() }; 99]), None);
        let after = |late: &[usize]| {
            let mut ticks = [Punctuality { owed: 100, ..Punctuality::default() }; 200];
            late.iter().for_each(|tick| ticks[*tick].late = 100);
            on_time_after_ms(&ticks)
        };
        assert_eq!(
            [after(&[9, 60]), after(&[9, 59]), after(&[40, 80, 120, 160, 199])],
            [Some(1000), Some(6000), None]
        );
    }
}
