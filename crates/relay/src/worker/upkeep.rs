//! A worker's chores: knocks, retries, time limits and metrics.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tickproof_core::wire::{self, Ticket};

use super::Worker;
use crate::datagram::addressee;
use crate::mail::Mail;

/// The longest time between chores. They are done early if the worker is awake, so they rarely wake it.
const TICK: Duration = Duration::from_millis(120);
/// How long it takes to review every connection, a share at each tick.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Datagrams that one tick reads, so that a flood of them costs live updates a millisecond at most.
const KNOCKS_PER_TICK: usize = 1000;
/// The gauge of the link samples this many slots, and one in so many of the others, at a system call each.
const ALWAYS_SAMPLED: u32 = 128;
const SAMPLE_ONE_IN: u32 = 16;

pub(super) struct Upkeep {
    last_tick: Instant,
    /// The slots that this round has yet to review, and when it began.
    unreviewed: (Vec<u32>, Instant),
}

impl Upkeep {
    pub fn new(now: Instant) -> Self {
        Self { last_tick: now, unreviewed: (Vec::new(), now) }
    }

    pub fn wait(&self, now: Instant) -> Duration {
        (self.last_tick + TICK).saturating_duration_since(now)
    }
}

impl Worker<'_> {
    pub(super) fn keep_up(&mut self) {
        let (now, shared) = (self.cx.now, self.cx.shared);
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
            self.upkeep.unreviewed.0.pop().map(|slot| {
                self.visit(slot, |connection, cx| {
                    connection.watch_link(slot < ALWAYS_SAMPLED || slot % SAMPLE_ONE_IN == 0, cx)?;
                    connection.review(cx)
                })
            });
        }
        self.cx.link.read(shared.admission.seats.used(), self.cx.now);
        self.cx.pacer.adapt(self.cx.link.is_full(), passed);
        self.cx.backlog_load = shared.backlog.load(now);
        shared.metrics.report(self.index.into(), std::mem::take(&mut self.cx.tally), self.cx.load());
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
