//! The pace of history on one connection, which gives way when a queue forms anywhere on its path (as in RFC 6817).
//!
//! Live epochs share that queue. Left to itself, TCP would keep it a round trip long or more.

use tickproof_core::{MS, NEVER, Nanos};
use tickproof_protocol::TokenBucket;

use crate::sender::even;

/// The queue that history may keep.
const TARGET: Nanos = 8 * MS;
/// The pace is judged once a round trip, and no more often than this.
const SHORTEST_ROUND: Nanos = 5 * MS;
/// The slowest and the first pace, in bytes a second.
const PACES: [f64; 2] = [3e5, 4e6];
/// What a round multiplies the pace by, with too long a queue and without.
const STEPS: [f64; 2] = [0.8, 1.15];

pub(super) struct Yielding {
    bytes_per_s: f64,
    bucket: TokenBucket,
    shortest_trip: Nanos,
    /// When this round began, and what it has sent.
    round: (Nanos, usize),
}

impl Yielding {
    pub fn new() -> Self {
        Self { bytes_per_s: PACES[1], bucket: TokenBucket::default(), shortest_trip: NEVER, round: (0, 0) }
    }

    /// Notes the start of a reply, so that the pause before it does not pass for a slow path.
    pub fn resume(&mut self, now: Nanos) {
        self.round = (now, 0);
    }

    /// Counts bytes that have been written, and returns when more may be.
    pub fn sent(&mut self, bytes: usize, round_trip: Nanos, now: Nanos) -> Nanos {
        self.shortest_trip = self.shortest_trip.min(round_trip);
        self.round.1 += bytes;
        let (began, sent) = self.round;
        if now - began >= self.shortest_trip.max(SHORTEST_ROUND) {
            // A pace far above what the path takes would need many rounds to come down.
            let pace = self.bytes_per_s.min(2e9 * sent as f64 / (now - began) as f64);
            self.bytes_per_s =
                (pace * STEPS[usize::from(round_trip < self.shortest_trip + TARGET)]).max(PACES[0]);
            self.resume(now);
        }
        self.bucket.spend(even(self.bytes_per_s), bytes as f64, now);
        self.bucket.ready_at(even(self.bytes_per_s), 0.0)
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::SECOND;

    use super::*;

    #[test]
    fn it_fills_most_of_a_line_and_keeps_the_queue_short() {
        for line_bytes_per_s in [2e6, 12e6, 100e6] {
            let (mut pace, mut now, mut free_at, mut sent, mut longest) = (Yielding::new(), 0, 0, 0.0, 0);
            while now < 20 * SECOND {
                let queue = (free_at - now).max(0);
                free_at = now + queue + (8192e9 / line_bytes_per_s) as Nanos;
                (sent, longest) = (sent + 8192.0, if now > 5 * SECOND { longest.max(queue) } else { 0 });
                now = now.max(pace.sent(8192, 40 * MS + queue, now));
            }
            assert!(sent > 0.85 * 20.0 * line_bytes_per_s && longest < 30 * MS, "{sent} {longest}");
        }
    }
}
