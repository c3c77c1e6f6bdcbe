//! Whether a worker has itself been late, for want of a core or of the feed.
//!
//! Subscribers then ask again for datagrams that are only just leaving, which looks like loss. To a scout, such a
//! request looks like a late acknowledgement.

use std::time::{Duration, Instant};

use tickproof_core::Epoch;

/// How late a worker may be before requests cross its datagrams: less than the 150 ms after which subscribers ask.
const HARMLESS: Duration = Duration::from_millis(100);
/// How long the requests and retransmissions that it causes take to be counted.
const AFTERMATH: Duration = Duration::from_millis(1500);

pub(crate) struct Lateness {
    epoch: Duration,
    /// The newest view's end, and when it came.
    newest: (Epoch, Instant),
    /// When the newest view came whose updates have all left.
    served: Instant,
    late_until: Instant,
}

impl Lateness {
    pub fn new(epoch: Duration, now: Instant) -> Self {
        Self { epoch, newest: (Epoch(0), now), served: now, late_until: now }
    }

    /// Notes a turn that ended with a view up to `end`, and says whether the worker has lately been late.
    pub fn turn(&mut self, end: Epoch, all_sent: bool, now: Instant) -> bool {
        if now - self.served > self.epoch + HARMLESS {
            self.late_until = now + AFTERMATH;
        }
        if end != self.newest.0 {
            self.newest = (end, now);
        }
        if all_sent {
            self.served = self.newest.1;
        }
        now < self.late_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker counts as late 1 s and 2 s after one view that `comes` late and `takes` long to serve.
    fn after(comes: u64, takes: u64) -> [bool; 2] {
        let start = Instant::now();
        let mut lateness = Lateness::new(Duration::from_millis(100), start);
        let mut turn =
            |end, all_sent, at| lateness.turn(Epoch(end), all_sent, start + Duration::from_millis(at));
        turn(1, false, 100 + comes);
        turn(1, true, 100 + comes + takes);
        let late: Vec<_> =
            (2..=21).map(|end| turn(end, true, (100 * end).max(100 + comes + takes))).collect();
        [late[9], late[19]]
    }

    #[test]
    fn a_late_view_or_a_slow_burst_counts_for_a_while() {
        assert_eq!([after(30, 60), after(150, 0), after(0, 150)], [[false; 2], [true, false], [true, false]]);
    }
}
