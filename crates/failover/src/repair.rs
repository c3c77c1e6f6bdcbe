//! Asks again for an update whose datagram has not come.
//!
//! It asks by datagram first. On a full network a request over the connection costs twice the packets, and TCP
//! then repeats each that is lost, with pauses that grow to seconds.

use super::Subscriber;
use super::action::Action;
use super::leeway::with_margin;
use super::link::{Link, Stream};
use super::timing::{Nanos, REPAIR_AFTER, REPAIR_BACKOFF, REPAIR_TAKES};
use tickproof_core::SignedHead;
use tickproof_core::wire::{Repair, Request};

/// Requests by datagram before the one over the connection, on a link that is known to be late. Otherwise there is
/// one. A late link that loses some datagrams and brings others is full, and gets no request over the connection.
const TRIES_WHEN_LATE: u8 = 3;
/// Each pause between requests is longer by one more of the link's leeway, up to this many.
const MAX_LEEWAYS: u8 = 3;

/// The requests for one update.
#[derive(Debug, Default)]
pub(crate) struct Repairs {
    count: u8,
    last_at: Nanos,
    /// The pause after the last, unless that was the first on a link that is not late.
    pause: Nanos,
    /// TCP will get that one through, so it is made once.
    pub used_connection: bool,
}

impl Repairs {
    fn has_asked(&self) -> bool {
        self.count > 0
    }

    fn next_at(&self, leeway: Nanos) -> Nanos {
        if self.count == 1 && leeway == 0 && !self.used_connection {
            return self.last_at + REPAIR_TAKES;
        }
        self.last_at + self.pause + leeway * Nanos::from(self.count.min(MAX_LEEWAYS))
    }
}

impl Subscriber {
    /// For an update that does not fit, if its `head` shows that a result is missing. Any other request goes by the clock.
    pub(crate) fn ask_again(&mut self, link: usize, stream: Stream, head: &SignedHead, now: Nanos) {
        let slot = &self.slots[self.slot(stream.query)];
        if !slot.repairs.has_asked() && slot.due() <= Some(head.head.epoch) {
            self.repair(link, stream, now);
            self.tick_soon();
        }
    }

    pub(crate) fn repair_late_updates(&mut self, link: usize, now: Nanos) {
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
                false => slot.repair_at(self.verifier.clock(), now) + with_margin(leeway),
            };
            if self.is_due(at.max(not_before), now) {
                self.repair(link, stream, now);
                self.is_due(self.slots[index].repairs.next_at(leeway), now);
            }
        }
    }

    /// If the current link is late or lossy, asks it by datagram for every update that has been asked for before. Says
    /// whether it did.
    pub(crate) fn repair_once_more(&mut self, now: Nanos) -> bool {
        let is_uneven = |link: &Link| link.stalled_until < now && link.is_uneven(now);
        let Some(link) = self.current().filter(|link| is_uneven(&self.links[*link])) else {
            return false;
        };
        let mut streams = self.links[link].streams().to_vec();
        streams.retain(|stream| self.slots[self.slot(stream.query)].repairs.has_asked());
        streams.iter().for_each(|stream| self.send_repair(link, *stream));
        !streams.is_empty()
    }

    fn send_repair(&mut self, link: usize, stream: Stream) {
        let Link { id, datagrams, .. } = &self.links[link];
        if let Some(ticket) = datagrams.as_ref().and_then(|datagrams| datagrams.ticket) {
            let bytes = Repair { ticket, id: stream.id, known: self.place(stream).1 }.encode();
            self.actions.push_back(Action::Knock { link: *id, bytes });
        }
    }

    fn repair(&mut self, link: usize, stream: Stream, now: Nanos) {
        let (slot, known) = self.place(stream);
        let Link { datagrams: Some(datagrams), leeway, .. } = &mut self.links[link] else { return };
        datagrams.rewound = true;
        let repairs = &mut self.slots[slot].repairs;
        let tries = match leeway.at(now) {
            _ if datagrams.silent => 0,
            0 => 1,
            _ if now < datagrams.lossy_until => u8::MAX,
            _ => TRIES_WHEN_LATE,
        };
        let by_connection = repairs.count >= tries && !std::mem::replace(&mut repairs.used_connection, true);
        datagrams.silent |= by_connection;
        (repairs.last_at, repairs.pause) = (now, self.random.wait(REPAIR_BACKOFF, repairs.count));
        repairs.count = repairs.count.saturating_add(1);
        if by_connection {
            self.send(link, &Request::Resend { id: stream.id, known });
        } else {
            self.send_repair(link, stream);
        }
    }
}
