//! How long live updates have lately waited for a worker, whatever held it up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::admission::JOIN_DELAY;

/// How many epochs are averaged.
const EPOCHS: u32 = 5;
/// How many in a row make a long wait more than a pause of the machine, or the cost of taking in a crowd.
const LASTING_EPOCHS: u8 = 15;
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
    /// Epochs in a row after which that was long.
    long_epochs: u8,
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

    pub fn has_lasted(&self) -> bool {
        self.long_epochs >= LASTING_EPOCHS
    }

    fn add(&mut self, wait: Duration) {
        self.usual = (self.usual * (EPOCHS - 1) + wait.min(LONGEST)) / EPOCHS;
        self.long_epochs = if self.usual >= JOIN_DELAY { self.long_epochs.saturating_add(1) } else { 0 };
    }
}
