//! A worker's chores: retries, time limits and metrics.

use std::time::{Duration, Instant};

use super::Worker;
use crate::admission::Declined;
use crate::congestion::Lateness;
use crate::connection::Connection;
use crate::metrics::Count;

/// The longest time between chores. They are done early if the worker is awake, so they rarely wake it.
const TICK: Duration = Duration::from_millis(120);
/// How long it takes to review every connection, a share at each tick.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Upkeep {
    last_tick: Instant,
    lateness: Lateness,
    /// The slots that this round has yet to review, and when it began.
    unreviewed: (Vec<u32>, Instant),
}

impl Upkeep {
    pub fn new(epoch: Duration, now: Instant) -> Self {
        Self { last_tick: now, lateness: Lateness::new(epoch, now), unreviewed: (Vec::new(), now) }
    }

    pub fn wait(&self, now: Instant) -> Duration {
        (self.last_tick + TICK).saturating_duration_since(now)
    }
}

impl Worker<'_> {
    pub(super) fn keep_up(&mut self) {
        let (now, shared) = (self.cx.now, self.cx.shared);
        let late = self.upkeep.lateness.turn(self.cx.end(), self.cx.due.is_empty(), now);
        let passed = now - self.upkeep.last_tick;
        if passed < if self.cx.due.is_empty() { TICK / 2 } else { TICK } {
            return;
        }
        self.upkeep.last_tick = now;
        if self.retries.is_empty() {
            self.retries.extend(self.cx.lacking.drain());
        }
        let share =
            (self.connections.capacity() as f64 * passed.div_duration_f64(REVIEW_EVERY)).ceil() as usize;
        if self.upkeep.unreviewed.0.is_empty() && now - self.upkeep.unreviewed.1 >= REVIEW_EVERY {
            self.upkeep.unreviewed = (self.slots(), now);
        }
        for _ in 0..share.min(self.upkeep.unreviewed.0.len()) {
            self.upkeep.unreviewed.0.pop().map(|slot| self.visit(slot, Connection::review));
        }
        // Once the link sets the pace, it is the link that makes the worker late.
        if late && !self.cx.link.is_paced() {
            self.cx.link.gauge.forget();
        }
        self.watch_link(passed);
        self.cx.waiting_pieces = self.pieces.iter().map(|pieces| pieces.len()).sum();
        self.cx.backlog_load = shared.backlog.load(now);
        shared.metrics.report(std::mem::take(&mut self.cx.tally));
        self.cx.report_pressure();
    }

    fn watch_link(&mut self, passed: Duration) {
        while let Some(key) = self.cx.link.gauge.returned_scout(self.cx.now) {
            self.visit_key(key, Connection::report_queueing);
        }
        let excess = self.cx.link.adapt(self.connections.len(), self.cx.now);
        self.cx.pacer.adapt(self.cx.link.is_full(), passed);
        if excess > 0 {
            // The newest go, so that a crowd cannot push out those who were served before it came.
            let seated = self.connections.iter().filter(|(_, connection)| connection.is_seated());
            let mut keys: Vec<_> = seated.map(|(_, connection)| connection.key).collect();
            keys.sort_unstable_by_key(|key| self.generation.wrapping_sub(key.generation));
            for key in keys.into_iter().take(excess) {
                self.cx.tally.add(Count::Evicted, 1);
                self.visit_key(key, |_, _| Err(Declined::congested().into()));
            }
        }
    }
}
