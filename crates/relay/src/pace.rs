//! When a worker may send: slowly enough that the network keeps its packets, and within its share of bytes.

use std::time::{Duration, Instant};

use crate::Config;
use crate::admission::Load;

/// Live updates that a worker sends back to back. All workers' together fit a usual transmit queue of 1,000.
pub(crate) const BURST: usize = 200;
/// Pacing stretches an epoch's updates over at most this share of the epoch, however many there are.
const MAX_STRETCH: f64 = 0.25;
/// How far ahead of the byte limit live updates may run. Other work may not, so it only gets what is left.
const LIVE_CREDIT: Duration = Duration::from_millis(500);

pub(crate) struct Pacer {
    /// From one update to the next at the configured pace.
    usual_gap: Duration,
    /// The same for the updates now waiting.
    gap: Duration,
    stretch: Duration,
    next_burst: Instant,
    seconds_per_byte: f64,
    /// When the bytes sent so far will have left at the permitted rate.
    drained: Instant,
    live_bytes: Load,
}

impl Pacer {
    pub fn new(config: &Config, now: Instant) -> Self {
        let share = |rate: u64| if rate == 0 { 0.0 } else { config.threads as f64 / rate as f64 };
        let gap = Duration::from_secs_f64(share(config.pace));
        Self {
            usual_gap: gap,
            gap,
            stretch: Duration::from_nanos(config.feed.feed.epoch_ns).mul_f64(MAX_STRETCH),
            next_burst: now,
            seconds_per_byte: config.limits.bytes_per_second.map_or(0.0, share),
            drained: now,
            live_bytes: Load::new(now),
        }
    }

    /// Sets the pace for an epoch in which `updates` are due.
    pub fn begin_epoch(&mut self, updates: usize) {
        self.gap = self.usual_gap.min(self.stretch / updates.max(1) as u32);
    }

    /// How long the next burst of live updates must wait.
    pub fn live_wait(&self, now: Instant) -> Duration {
        let for_bytes = self.background_wait(now).saturating_sub(LIVE_CREDIT);
        self.next_burst.saturating_duration_since(now).max(for_bytes)
    }

    /// How long the next piece of a first window or catch-up must wait.
    pub fn background_wait(&self, now: Instant) -> Duration {
        self.drained.saturating_duration_since(now)
    }

    /// Counts a burst of `updates` that began at `start`.
    pub fn sent_burst(&mut self, updates: usize, start: Instant) {
        // Waking late is made up for, or timers that tick in milliseconds would slow the pace.
        let late = start.saturating_duration_since(self.next_burst).min(Duration::from_millis(1));
        self.next_burst = start - late + self.gap * updates as u32;
    }

    pub fn sent_bytes(&mut self, bytes: usize, live: bool, now: Instant) {
        if self.seconds_per_byte > 0.0 {
            let time = Duration::from_secs_f64(self.seconds_per_byte * bytes as f64);
            self.drained = self.drained.max(now) + time;
            if live {
                self.live_bytes.spend(time, now);
            }
        }
    }

    /// The share of the byte limit that live updates take.
    pub fn load(&self, now: Instant) -> f64 {
        self.live_bytes.share(now)
    }
}
