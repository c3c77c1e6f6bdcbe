//! How far the feed runs behind its usual time at this relay.

use std::time::{Duration, Instant};

/// A lag that lasts becomes the usual time, by this share of it in each epoch.
const FORGETTING: f64 = 0.01;
/// Subscribers wait out this much in any case.
const HARMLESS: Duration = Duration::from_millis(100);
/// They are told of no more than this, since a longer lag is a reason to look elsewhere.
const LONGEST: Duration = Duration::from_millis(300);

pub(crate) struct Lag {
    epoch: Duration,
    /// The newest view's end, and when it would usually have come.
    usual: Option<(u64, Instant)>,
    /// That of the newest view.
    last: Duration,
}

impl Lag {
    pub fn new(epoch: Duration) -> Self {
        Self { epoch, usual: None, last: Duration::ZERO }
    }

    /// Notes a view up to `end`.
    pub fn note(&mut self, end: u64, came: Instant) {
        let due = |(before, at): (u64, Instant)| {
            at.checked_add(self.epoch.checked_mul(end.checked_sub(before)?.try_into().ok()?)?)
        };
        let usual = self.usual.and_then(due).map_or(came, |due| due.min(came));
        self.last = came - usual;
        self.usual = Some((end, usual + self.last.mul_f64(FORGETTING)));
    }

    /// When the next view will be late enough to tell of.
    pub fn overdue_at(&self) -> Option<Instant> {
        self.usual.map(|(_, at)| at + self.epoch + HARMLESS)
    }

    /// What to tell subscribers of the newest view.
    #[inline]
    pub fn announced(&self) -> Duration {
        if self.last > HARMLESS { self.last.min(LONGEST) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_that_creeps_up_is_told_and_one_that_lasts_is_forgotten() {
        let (start, mut lag) = (Instant::now(), Lag::new(Duration::from_millis(100)));
        let mut told = |end: u64, late: u64| {
            lag.note(end, start + Duration::from_millis(100 * end + late));
            lag.announced().as_millis() / 10
        };
        assert_eq!([0, 40, 80, 120, 160].map(|late| told(late / 40, late)), [0, 0, 0, 11, 15]);
        assert_eq!((5..100).map(|end| told(end, 160)).last(), Some(0));
    }
}
