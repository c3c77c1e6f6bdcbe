//! Decides the answer to a ping.
//!
//! A relay with little room says yes to few at a time. Otherwise all who wait would come at once, and fill it
//! with the cost of their coming.

use std::time::{Duration, Instant};

use tickproof_core::wire::{Ping, Refusal, Verdict};

use crate::admission::{Class, Declined};
use crate::connection::MAX_LIVE_EPOCHS;
use crate::relay::Shared;

/// Yeses a second to new subscribers while room is short: this share of those it has, and at least this many.
const JOINS: (f64, f64) = (0.005, 10.0);
/// Those who resume get this many times as many, and are rationed only for the link's sake.
const RESUMES_PER_JOIN: f64 = 10.0;
/// The share of the load limit from which room is short.
const NEARLY_LOADED: f64 = 0.75;
/// How much of the ration may be saved up. Joins may draw on half, so resumes come first.
const SAVINGS: Duration = Duration::from_millis(500);

pub(super) struct Usher {
    /// When the yeses so far will have been earned.
    earned_at: Instant,
}

impl Usher {
    pub fn new() -> Self {
        Self { earned_at: Instant::now() }
    }

    pub fn judge(&mut self, ping: &Ping, shared: &Shared) -> Verdict {
        let (admission, pressure) = (&shared.admission, shared.admission.highest_pressure());
        let Some(end) = shared.backlog.view().map(|view| view.end()) else { return Verdict::No };
        let current = ping.needed.map_or(!shared.is_stalled(), |needed| needed < end);
        let needs_pieces =
            ping.joins || ping.needed.is_some_and(|needed| end.0.saturating_sub(needed.0) > MAX_LIVE_EPOCHS);
        if !current || (needs_pieces && pressure.backed_up) {
            return Verdict::No;
        }
        let (class, times, savings) = if ping.joins {
            (Class::Join, 1.0, SAVINGS / 2)
        } else {
            (Class::Resume, RESUMES_PER_JOIN, SAVINGS)
        };
        let short = pressure.tight || (ping.joins && pressure.load >= NEARLY_LOADED * admission.limits.load);
        let per_second = times * (JOINS.0 * admission.seats.used() as f64).max(JOINS.1);
        match admission.greet(class, pressure) {
            Ok(()) if !short || self.ration(per_second, savings, Instant::now()) => Verdict::Yes,
            Err(Declined(Refusal::Busy, _)) => Verdict::Elsewhere,
            _ => Verdict::No,
        }
    }

    fn ration(&mut self, per_second: f64, savings: Duration, now: Instant) -> bool {
        let granted = self.earned_at < now + savings;
        if granted {
            self.earned_at = self.earned_at.max(now) + Duration::from_secs_f64(1.0 / per_second);
        }
        granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_the_savings_at_once_and_then_the_rate() {
        let mut usher = Usher::new();
        let start = usher.earned_at + Duration::from_secs(60);
        let mut granted = |millis: std::ops::Range<u64>| {
            millis.filter(|at| usher.ration(10.0, SAVINGS, start + Duration::from_millis(*at))).count()
        };
        assert_eq!((granted(0..50), granted(50..10_050)), (6, 100));
    }
}
