//! A worker's chores: knocks, retries, time limits and metrics.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tickproof_core::wire::{self, Ticket};

use super::Worker;
use crate::congestion::{Congestion, Lateness};
use crate::connection::Connection;
use crate::datagram::addressee;
use crate::mail::Mail;
use crate::metrics::Count;

/// The longest time between chores. They are done early if the worker is awake, so they rarely wake it.
const TICK: Duration = Duration::from_millis(120);
/// How long it takes to review every connection, a share at each tick.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Datagrams that one tick reads, so that a flood of them costs live updates a millisecond at most.
const KNOCKS_PER_TICK: usize = 1000;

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
        self.read_knocks();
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
        if late && self.cx.link.delay().is_zero() {
            self.cx.link.gauge.forget();
        }
        self.watch_link(passed);
        self.cx.backlog_load = shared.backlog.load(now);
        shared.metrics.report(
            self.index.into(),
            std::mem::take(&mut self.cx.tally),
            self.cx.load(),
            self.cx.link.delay(),
        );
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
                self.visit_key(key, |_, _| Err(Congestion::refusal().into()));
            }
        }
    }

    /// Whichever worker reads a knock leaves it for the one whose connection it names.
    fn read_knocks(&mut self) {
        let shared = self.cx.shared;
        let Some(socket) = self.cx.udp else { return };
        for _ in 0..KNOCKS_PER_TICK {
            let Ok((length, from)) = socket.recv_from(&mut self.cx.scratch[..]) else { return };
            if let Some(ticket) = wire::read_knock(&self.cx.scratch[..length])
                && let Some(mailbox) = shared.mailboxes.get(addressee(&ticket).0)
            {
                mailbox.leave(Mail::Knock(ticket, from));
            }
        }
    }

    pub(super) fn knock(&mut self, ticket: &Ticket, from: SocketAddr) {
        self.visit(addressee(ticket).1, |connection, cx| connection.knock(ticket, from, cx));
    }
}
