//! Asks again for an update whose datagram has not come.
//!
//! It asks by datagram first. On a full network a request over the connection costs twice the packets, and TCP
//! then repeats each that is lost, with pauses that grow to seconds.

use super::Subscriber;
use super::event::Action;
use super::link::{Link, Stream};
use super::timing::{Nanos, REPAIR_AFTER, REPAIR_BACKOFF, REPAIR_TAKES};
use crate::wire::{Repair, Request};

/// Requests by datagram before the one over the connection, on a link that is known to be late. Otherwise one.
const TRIES_WHEN_LATE: u8 = 4;

/// The requests for one update.
#[derive(Debug, Default)]
pub(super) struct Repairs {
    count: u8,
    last_at: Nanos,
    /// The pause after the last, unless that was the first on a link that is not late.
    pause: Nanos,
    /// TCP will get that one through, so it is made once.
    used_connection: bool,
}

impl Repairs {
    pub fn has_asked(&self) -> bool {
        self.count > 0
    }

    fn next_at(&self, leeway: Nanos) -> Nanos {
        self.last_at + if (self.count, leeway) == (1, 0) { REPAIR_TAKES } else { self.pause.max(leeway) }
    }
}

impl Subscriber {
    /// For an update that shows a gap. Later requests for the same place go by the clock.
    pub(super) fn ask_again(&mut self, link: usize, stream: Stream, now: Nanos) {
        if !self.slots[self.slot(stream.query)].repairs.has_asked() {
            self.repair(link, stream, now);
            self.tick_soon();
        }
    }

    pub(super) fn repair_late_updates(&mut self, link: usize, now: Nanos) {
        // Asking would only double an update that is arriving, or trouble a relay that has said it has none.
        let Link { inbox, heard_at, stalled_until, leeway, .. } = &self.links[link];
        let not_before = if inbox.is_empty() { *stalled_until } else { heard_at + REPAIR_AFTER };
        let (not_before, leeway) = (not_before.max(leeway.drained_at), leeway.at(now));
        for stream in 0..self.links[link].streams().len() {
            let stream = self.links[link].streams()[stream];
            let index = self.slot(stream.query);
            let slot = &self.slots[index];
            let at = match slot.repairs.has_asked() {
                true => slot.repairs.next_at(leeway),
                false => slot.repair_at(&self.clock, now) + leeway,
            };
            if self.is_due(at.max(not_before), now) {
                self.repair(link, stream, now);
                self.is_due(self.slots[index].repairs.next_at(leeway), now);
            }
        }
    }

    fn repair(&mut self, link: usize, stream: Stream, now: Nanos) {
        let (slot, known) = self.place(stream);
        let Link { id, datagrams: Some(datagrams), leeway, .. } = &mut self.links[link] else { return };
        let Some(ticket) = datagrams.ticket else { return };
        datagrams.rewound = true;
        let repairs = &mut self.slots[slot].repairs;
        let tries = if leeway.at(now) > 0 { TRIES_WHEN_LATE } else { 1 };
        let by_connection = repairs.count >= tries && !std::mem::replace(&mut repairs.used_connection, true);
        (repairs.last_at, repairs.pause) = (now, self.random.wait(REPAIR_BACKOFF, repairs.count));
        repairs.count = repairs.count.saturating_add(1);
        if by_connection {
            self.send(link, &Request::Resend { id: stream.id, known });
        } else {
            let bytes = Repair { ticket, id: stream.id, known }.encode();
            self.actions.push_back(Action::Knock { link: *id, bytes });
        }
    }
}
