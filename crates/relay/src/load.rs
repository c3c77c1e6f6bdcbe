//! A fading measure of how busy something is.

use std::time::{Duration, Instant};

/// How long [`Load`] remembers: long enough that a burst of trades or an aligned epoch refuses nobody.
const LOAD_MEMORY: Duration = Duration::from_secs(2);

/// The share of recent time that something was in use.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    share: f64,
    as_of: Instant,
}

impl Load {
    pub fn new(now: Instant) -> Self {
        Self { share: 0.0, as_of: now }
    }

    pub fn share(&self, now: Instant) -> f64 {
        self.share * (-now.saturating_duration_since(self.as_of).div_duration_f64(LOAD_MEMORY)).exp()
    }

    /// Counts time that was just used.
    pub fn spend(&mut self, used: Duration, now: Instant) {
        self.expect(used.div_duration_f64(LOAD_MEMORY), now);
    }

    /// Counts a share that is about to be used. The guess fades just as fast as measurements replace it,
    /// so a crowd that arrives at once is not admitted on the load from before it came.
    pub fn expect(&mut self, share: f64, now: Instant) {
        (self.share, self.as_of) = ((self.share(now) + share).max(0.0), now.max(self.as_of));
    }

    /// Takes back what is left of a guess that was expected, since its cause is gone.
    pub fn retract(&mut self, guess: Self, now: Instant) {
        self.expect(-guess.share(now), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expected_load_hands_over_to_the_measured_one_without_a_dip_or_a_peak() {
        let start = Instant::now();
        let mut load = Load::new(start);
        load.expect(0.4, start);
        for epoch in 1..100 {
            let now = start + Duration::from_millis(100 * epoch);
            load.spend(Duration::from_millis(40), now);
            assert!((load.share(now) - 0.4).abs() < 0.02);
        }
        assert!(load.share(start + Duration::from_secs(20)) < 0.01);
    }
}
