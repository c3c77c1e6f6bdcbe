//! Decides when a leader begins a [stint](tickproof_core::Stint).
//!
//! After a rollback the log looks as after any stop: its open epoch is an old one, which may have been signed already.

use std::time::{Duration, Instant};

use tickproof_core::{Epoch, Feed};

/// A running node takes a longer delay for a stop, since its machine may have been rolled back with its memory. An
/// election takes far less.
const LONGEST_DELAY: Duration = Duration::from_secs(5);

/// What one process knows of the exchange's stops.
pub(crate) struct Stops {
    started: Instant,
    /// The first epoch that had not begun when it last noticed one.
    resumed: Epoch,
}

impl Default for Stops {
    fn default() -> Self {
        Self { started: Instant::now(), resumed: Epoch(0) }
    }
}

impl Stops {
    /// The epoch at which the exchange resumed, if it may have been stopped since `open` began. Every epoch of one
    /// outage gets the same answer, so that the outage makes one stint even if a proposal is lost.
    pub(crate) fn resumed(&mut self, feed: &Feed, open: Epoch, now_ns: u64) -> Option<Epoch> {
        let age = Duration::from_nanos(now_ns.saturating_sub(feed.start_ns(open)));
        let longest = LONGEST_DELAY + Duration::from_nanos(feed.epoch_ns);
        if open >= self.resumed && age > self.started.elapsed().min(longest) {
            self.resumed = feed.epoch_at(now_ns)?.next();
        }
        Some(self.resumed).filter(|resumed| open < *resumed)
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, RootKey};

    use super::*;

    /// What a process of this age says as it closes each epoch during another.
    fn answers<const N: usize>(age: Duration, closings: [(u64, u64); N]) -> [Option<u64>; N] {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 3_000_000_000 };
        let mut stops = Stops { started: Instant::now() - age, resumed: Epoch(0) };
        closings.map(|(open, now)| Some(stops.resumed(&feed, Epoch(open), feed.start_ns(Epoch(now)))?.0))
    }

    #[test]
    fn an_epoch_from_before_the_process_follows_a_stop_however_short() {
        assert_eq!(answers(Duration::ZERO, [(10, 11)]), [Some(12)]);
    }

    #[test]
    fn a_running_node_notices_each_long_delay_once_and_no_short_one() {
        let closings = [(10, 11), (11, 13), (13, 100), (32, 101), (101, 102), (102, 200)];
        let expected = [None, None, Some(101), Some(101), None, Some(201)];
        assert_eq!(answers(Duration::from_secs(10), closings), expected);
    }
}
