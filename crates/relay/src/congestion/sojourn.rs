//! How long live updates have lately waited for a worker, whatever held it up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How many epochs are averaged, so that one pause of the machine refuses nobody.
const EPOCHS: u32 = 5;
/// A longer wait counts as this, so that it is soon forgotten.
const LONGEST: Duration = Duration::from_millis(400);
/// Fewer updates than this are not what made a worker late, and refusing more would not help.
const FEWEST_UPDATES: usize = 100;

#[derive(Default)]
pub(super) struct Sojourn {
    /// When each unfinished epoch came, and how many updates will have been sent when it is done.
    epochs: VecDeque<(Instant, u64)>,
    sent: u64,
    /// Of each epoch's last update.
    pub usual: Duration,
}

impl Sojourn {
    /// For an epoch that `came` then, and leaves this many `updates` waiting.
    pub fn begin_epoch(&mut self, updates: usize, came: Instant) {
        if updates < FEWEST_UPDATES {
            self.add(Duration::ZERO);
        } else {
            self.epochs.push_back((came, self.sent + updates as u64));
        }
    }

    pub fn sent(&mut self, updates: usize, now: Instant) {
        self.sent += updates as u64;
        while let Some((came, _)) = self.epochs.pop_front_if(|(_, done)| *done <= self.sent) {
            self.add(now - came);
        }
    }

    fn add(&mut self, wait: Duration) {
        self.usual = (self.usual * (EPOCHS - 1) + wait.min(LONGEST)) / EPOCHS;
    }
}
