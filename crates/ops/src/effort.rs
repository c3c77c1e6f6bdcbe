//! How long a reader spends on each fresh result.
//!
//! A reader may skip all other lines at once, or need longer for some results than for others, so the pace of its last
//! read says little about the next.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// What is left of a slow pace after each further fresh result. Time alone changes nothing.
const KEPT: f64 = 0.95;
/// A reader that needs this long can have no fresh result queued at all.
const SLOWEST: Duration = Duration::from_secs(2);

/// Only a reader that leaves bytes behind shows its pace. One that takes all there is may just be polling.
#[derive(Debug, Default)]
pub(crate) struct Effort {
    /// Where each unread fresh result ends, in bytes since the line's start.
    unread: VecDeque<u64>,
    in_hand: Option<Taken>,
    /// The longest that it has lately spent on one.
    pace: Duration,
    /// The most that it has taken between two looks.
    most: usize,
}

/// The fresh results that a reader has taken last.
#[derive(Debug)]
struct Taken {
    count: usize,
    seen_at: Instant,
    /// How much had been written by then. The reader is busy until it has read that.
    written_bytes: u64,
}

impl Effort {
    /// Notes a fresh result that will follow the bytes that have been written, and any others that have been noted.
    pub fn note_fresh(&mut self, written_bytes: u64, bytes: u64) {
        self.unread.push_back(written_bytes.max(self.unread.back().copied().unwrap_or(0)) + bytes);
    }

    pub fn look(&mut self, read_bytes: u64, written_bytes: u64, now: Instant) {
        let busy = self.in_hand.as_ref().filter(|taken| read_bytes < taken.written_bytes);
        let spent = busy.map_or(Duration::ZERO, |taken| (now - taken.seen_at).div_f64(taken.count as f64));
        let count = self.unread.partition_point(|end| *end <= read_bytes);
        if count > 0 {
            self.unread.drain(..count);
            (self.pace, self.most) = (self.pace.mul_f64(KEPT.powf(count as f64)), self.most.max(count));
            self.in_hand = Some(Taken { count, seen_at: now, written_bytes });
        }
        self.pace = self.pace.max(spent.min(SLOWEST));
    }

    /// How long one more fresh result would wait behind the unread ones, and the one that the reader may have in hand.
    pub fn queue_time(&self) -> Duration {
        let ahead = self.unread.len();
        if ahead == 0 { Duration::ZERO } else { self.pace.mul_f64(ahead as f64 + 1.0) }
    }

    /// Whether it has twice as many waiting as it has ever taken at once, so that nothing shows how it would deal with more.
    pub fn is_untried(&self) -> bool {
        self.unread.len() >= 2 * self.most.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line whose every result takes one byte.
    struct Line {
        effort: Effort,
        written: u64,
        read: u64,
        now: Instant,
    }

    impl Line {
        fn new() -> Self {
            Self { effort: Effort::default(), written: 0, read: 0, now: Instant::now() }
        }

        fn write_fresh(&mut self, count: u64) {
            for _ in 0..count {
                self.effort.note_fresh(self.written, 1);
                self.written += 1;
            }
        }

        /// The reader takes so many, and then rests.
        fn take(&mut self, count: u64, rest_ms: u64) {
            self.read += count;
            self.effort.look(self.read, self.written, self.now);
            self.now += Duration::from_millis(rest_ms);
            self.effort.look(self.read, self.written, self.now);
        }

        fn queue_ms(&self) -> u128 {
            self.effort.queue_time().as_millis()
        }
    }

    #[test]
    fn skipping_other_lines_or_one_quick_result_does_not_make_a_slow_reader_quick() {
        let mut line = Line::new();
        line.write_fresh(2);
        line.take(1, 700);
        line.written += 50;
        line.take(51, 0);
        assert_eq!(line.queue_ms(), 0);
        line.write_fresh(2);
        assert!(line.queue_ms() > 1800, "{}", line.queue_ms());
    }

    #[test]
    fn a_reader_that_polls_is_not_slow_and_soon_gets_all_that_comes_between_two_polls() {
        let mut line = Line::new();
        for count in [2, 4, 8, 16] {
            line.write_fresh(count - 1);
            assert_eq!((line.queue_ms(), line.effort.is_untried()), (0, false));
            line.write_fresh(1);
            assert!(line.effort.is_untried());
            line.take(count, 1500);
        }
    }

    #[test]
    fn a_quick_readers_long_pause_is_soon_forgotten() {
        let mut line = Line::new();
        line.write_fresh(200);
        line.take(1, 600_000);
        line.take(199, 0);
        line.write_fresh(1000);
        assert!(line.queue_ms() < 100, "{}", line.queue_ms());
    }
}
