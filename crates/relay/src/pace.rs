//! When a worker may send: slowly enough that the network keeps its packets, and within its share of bytes.

use std::time::{Duration, Instant};

use crate::Config;
use crate::load::Load;

/// Live updates that a worker sends back to back. All workers' together fit a usual transmit queue of 1,000.
const BURST: usize = 200;
/// At a slow pace a burst is what this long allows, since a slow link has a short queue.
const BURST_TIME: Duration = Duration::from_millis(4);
/// The pace rises so that a usual epoch's updates take at most this share of an epoch. An epoch with more,
/// as when `ALIGNED` queries are due, may take all of one.
const USUAL_STRETCH: f64 = 0.25;
/// How many epochs the usual number of updates is averaged over.
const USUAL_EPOCHS: f64 = 20.0;
/// How far ahead of the byte limit live updates may run. Other work may not, so it only gets what is left.
const LIVE_CREDIT: Duration = Duration::from_millis(500);
/// The bytes a second that a worker's pieces get: on a link that stays full, and on one that has long been clear.
const PIECE_RATES: (f64, f64) = (250e3, 1e9);
/// What that rate is multiplied by in a second: while the link is full, and while it is not.
const PIECE_RATE_CHANGE: (f64, f64) = (1.0 / 16.0, 2.0);
/// The longest that one huge piece holds up the others.
const MAX_PIECE_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    /// From one update to the next at the configured pace.
    usual_gap: Duration,
    /// The same for the updates now waiting.
    gap: Duration,
    epoch: Duration,
    usual_updates: f64,
    next_burst: Instant,
    seconds_per_byte: f64,
    /// When the bytes sent so far will have left at the permitted rate.
    drained: Instant,
    live_bytes: Load,
    piece_rate: f64,
    /// Bytes of pieces since the rate was last adapted.
    piece_bytes: usize,
    next_piece: Instant,
}

impl Pacer {
    pub fn new(config: &Config, now: Instant) -> Self {
        let share = |rate: u64| if rate == 0 { 0.0 } else { config.threads as f64 / rate as f64 };
        let gap = Duration::from_secs_f64(share(config.pace));
        Self {
            usual_gap: gap,
            gap,
            epoch: config.epoch(),
            usual_updates: 0.0,
            next_burst: now,
            seconds_per_byte: config.limits.bytes_per_second.map_or(0.0, share),
            drained: now,
            live_bytes: Load::new(now),
            piece_rate: PIECE_RATES.1,
            piece_bytes: 0,
            next_piece: now,
        }
    }

    /// Sets the pace for an epoch in which `updates` are due, and the link takes one each `least_gap`.
    pub fn begin_epoch(&mut self, updates: usize, least_gap: Duration) {
        self.usual_updates += (updates as f64 - self.usual_updates) / USUAL_EPOCHS;
        let per_epoch = (self.usual_updates / USUAL_STRETCH).max(updates as f64).max(1.0);
        self.gap = self.usual_gap.min(self.epoch.div_f64(per_epoch)).max(least_gap);
    }

    /// How many live updates may go back to back.
    pub fn burst(&self) -> usize {
        (BURST_TIME.div_duration_f64(self.gap) as usize).clamp(1, BURST)
    }

    /// How long the next burst of live updates must wait.
    pub fn live_wait(&self, now: Instant) -> Duration {
        let for_bytes = self.drained.saturating_duration_since(now).saturating_sub(LIVE_CREDIT);
        self.next_burst.saturating_duration_since(now).max(for_bytes)
    }

    /// How long the next piece of a first window or catch-up must wait.
    pub fn background_wait(&self, now: Instant) -> Duration {
        self.drained.max(self.next_piece).saturating_duration_since(now)
    }

    /// Gives pieces less of a link that was `full` for the time `passed`, and more of one that was not.
    pub fn adapt(&mut self, full: bool, passed: Duration) {
        let (seconds, bytes) = (passed.as_secs_f64(), std::mem::take(&mut self.piece_bytes));
        let (from, change) = match full {
            true => (self.piece_rate.min(bytes as f64 / seconds), PIECE_RATE_CHANGE.0),
            false => (self.piece_rate, PIECE_RATE_CHANGE.1),
        };
        self.piece_rate = (from * change.powf(seconds)).clamp(PIECE_RATES.0, PIECE_RATES.1);
    }

    /// Counts a burst of `updates` that began at `start`.
    pub fn sent_burst(&mut self, updates: usize, start: Instant) {
        // Waking late is made up for, or timers that tick in milliseconds would slow the pace.
        let late = start.saturating_duration_since(self.next_burst).min(Duration::from_millis(1));
        self.next_burst = start - late + self.gap * updates as u32;
    }

    pub fn sent_bytes(&mut self, bytes: usize, live: bool, now: Instant) {
        if !live {
            self.piece_bytes += bytes;
            // What a coarse timer oversleeps is made up for.
            let start = self.next_piece.max(now - Duration::from_millis(2));
            self.next_piece =
                start + Duration::from_secs_f64(bytes as f64 / self.piece_rate).min(MAX_PIECE_WAIT);
        }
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

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, FORMAT_VERSION, Feed, FeedFile, PublicKey};

    use super::*;

    /// How many milliseconds the last of these epochs' updates take.
    fn stretch(epochs: impl IntoIterator<Item = usize>) -> u128 {
        let feed = Feed {
            id: Digest([0; 32]),
            root_key: PublicKey::of(&[0; 32]),
            genesis_ns: 0,
            epoch_ns: 100_000_000,
        };
        let file = FeedFile {
            version: FORMAT_VERSION,
            list_serial: Some(0),
            feed,
            lowest_serial: 0,
            upstreams: vec![],
            relays: vec![],
        };
        let now = Instant::now();
        let mut pacer = Pacer::new(&Config { threads: 1, ..Config::new(file, "".into()) }, now);
        let last =
            epochs.into_iter().inspect(|updates| pacer.begin_epoch(*updates, Duration::ZERO)).last().unwrap();
        pacer.sent_burst(last, now);
        pacer.live_wait(now + Duration::from_micros(500)).as_millis() + 1
    }

    #[test]
    fn a_peak_is_paced_and_a_steady_load_is_not_held_back() {
        let aligned = |updates| (1..=200).map(move |epoch| if epoch % 10 == 0 { updates } else { 0 });
        assert_eq!(stretch([2000; 200]), 10);
        assert_eq!(stretch([18_000; 200]), 25);
        assert_eq!(stretch(aligned(18_000)), 90);
        assert_eq!(stretch(aligned(100_000)), 100);
    }
}
