//! Whether one connection's updates may go by datagram, and where.
//!
//! A knock must come from the connection's own IP address, which TCP has proven, with a ticket that only the
//! connection was told. That earns one answer, shorter than the knock. Updates follow only after that
//! answer's ticket has come back over the connection.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use tickproof_core::wire::{DatagramTag, KNOCK_EVERY, MAX_DATAGRAM_BYTES, Ticket};

use crate::mail::Key;

/// How long after its last knock an address is used: one knock may be lost.
const LEASE: Duration = Duration::from_secs(KNOCK_EVERY.as_secs() * 5 / 2);
/// Losses in a row with no datagram arriving between them, after which the path counts as dead. A path that is
/// only full keeps its datagrams, since TCP would double its packets with acknowledgements.
const DEAD_AFTER: u8 = 3;
/// Updates that then go by TCP. It doubles each time that the path is still dead.
const FIRST_DETOUR: u32 = 4;
/// The longest detour, after which a path that drops everything makes one result in this many late.
const MAX_DETOUR: u32 = 4096;
/// Updates that follow a large one by TCP, since a datagram would overtake it.
const LARGE_DETOUR: u32 = 2;

pub(crate) struct Route {
    pub tag: DatagramTag,
    /// The longest datagram that its path takes whole.
    pub max_bytes: usize,
    confirmed: Option<SocketAddr>,
    /// Updates left to send by TCP.
    detour: u32,
    /// Datagrams since the last loss.
    run: u32,
    sent: bool,
    next_detour: u32,
    /// Losses since a datagram last arrived.
    silent_losses: u8,
    proof: Box<Proof>,
}

struct Proof {
    peer: IpAddr,
    ticket: Ticket,
    challenge: Option<(SocketAddr, Ticket)>,
    knocked: Instant,
}

/// The worker and slot of the connection that `ticket` claims to be of.
pub(crate) fn addressee(ticket: &Ticket) -> (usize, u32) {
    (ticket[3].into(), u32::from_le_bytes([ticket[0], ticket[1], ticket[2], 0]))
}

impl Route {
    /// A route that is closed until the peer has knocked with the ticket. `segment_bytes` is what the
    /// connection puts in one packet.
    pub fn new(
        tag: DatagramTag,
        key: Key,
        peer: IpAddr,
        segment_bytes: usize,
        now: Instant,
    ) -> (Self, Ticket) {
        let mut ticket: Ticket = rand::random();
        ticket[..4].copy_from_slice(&key.slot.to_le_bytes());
        ticket[3] = key.worker;
        let proof = Box::new(Proof { peer, ticket, challenge: None, knocked: now });
        (
            Self {
                tag,
                max_bytes: segment_bytes.min(MAX_DATAGRAM_BYTES),
                confirmed: None,
                detour: 0,
                run: 0,
                sent: false,
                next_detour: FIRST_DETOUR,
                silent_losses: 0,
                proof,
            },
            ticket,
        )
    }

    /// The ticket to answer a knock with, if it is genuine and from a new address.
    pub fn knock(&mut self, ticket: &Ticket, from: SocketAddr, now: Instant) -> Option<Ticket> {
        if *ticket != self.proof.ticket || from.ip() != self.proof.peer {
            return None;
        }
        self.proof.knocked = now;
        if self.confirmed == Some(from) {
            return None;
        }
        self.proof.challenge.take_if(|(address, _)| *address != from);
        Some(self.proof.challenge.get_or_insert_with(|| (from, rand::random())).1)
    }

    /// Whether a datagram with this ticket is the subscriber's.
    pub fn is_from_peer(&self, ticket: &Ticket, from: SocketAddr) -> bool {
        *ticket == self.proof.ticket && self.confirmed == Some(from)
    }

    pub fn confirm(&mut self, ticket: &Ticket) {
        if let Some((address, _)) = self.proof.challenge.take_if(|(_, expected)| expected == ticket) {
            self.confirmed = Some(address);
        }
    }

    /// Closes the route if the knocks have stopped.
    pub fn expire(&mut self, now: Instant) {
        self.confirmed.take_if(|_| now - self.proof.knocked > LEASE);
    }

    /// Where datagrams go, unless updates take the connection for now.
    pub fn open(&self) -> Option<SocketAddr> {
        self.confirmed.filter(|_| self.detour == 0)
    }

    /// Where the next small update goes, unless it takes the connection.
    #[inline]
    pub fn take(&mut self) -> Option<SocketAddr> {
        if self.detour > 0 {
            self.detour -= 1;
            return None;
        }
        (self.run, self.sent) = (self.run.saturating_add(1), true);
        self.confirmed
    }

    pub fn follow_large_update(&mut self) {
        self.detour = self.detour.max(LARGE_DETOUR);
    }

    /// Whether a datagram has left since this was last asked. One may carry several queries, and is lost only once.
    pub fn is_new_loss(&mut self) -> bool {
        std::mem::take(&mut self.sent)
    }

    /// Notes that the last `updates` are to be sent again as one datagram, which is no sign that any has arrived.
    pub fn retell(&mut self, updates: u64) {
        self.run = u64::from(self.run).saturating_sub(updates) as u32;
    }

    /// Notes that the subscriber has had to ask over the connection for the last `updates`.
    pub fn lost(&mut self, updates: u64) {
        let run = std::mem::take(&mut self.run);
        if run == 0 {
            return;
        }
        if u64::from(run) > updates {
            (self.silent_losses, self.next_detour) = (0, FIRST_DETOUR);
        }
        self.silent_losses = self.silent_losses.saturating_add(1);
        if self.silent_losses >= DEAD_AFTER {
            self.detour = self.next_detour;
            self.next_detour = (self.next_detour * 2).min(MAX_DETOUR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(peer: SocketAddr, now: Instant) -> (Route, Ticket) {
        Route::new([1; 8], Key { worker: 3, slot: 70_000, generation: 0 }, peer.ip(), 1448, now)
    }

    #[test]
    fn opens_only_after_both_tickets_and_closes_without_knocks() {
        let (peer, now) = ("127.0.0.1:5000".parse().unwrap(), Instant::now());
        let (mut route, ticket) = route(peer, now);
        assert_eq!(addressee(&ticket), (3, 70_000));
        assert_eq!(route.knock(&ticket, "127.0.0.2:5000".parse().unwrap(), now), None);
        assert_eq!(route.knock(&[0; 16], peer, now), None);
        let challenge = route.knock(&ticket, peer, now).unwrap();
        route.confirm(&ticket);
        assert_eq!(route.take(), None);
        route.confirm(&challenge);
        assert_eq!(route.knock(&ticket, peer, now + KNOCK_EVERY), None);
        route.expire(now + KNOCK_EVERY * 3);
        assert_eq!(route.take(), Some(peer));
        route.expire(now + KNOCK_EVERY * 4);
        assert_eq!(route.take(), None);
    }

    #[test]
    fn a_path_that_drops_everything_is_tried_ever_more_rarely() {
        let (peer, now) = ("127.0.0.1:5000".parse().unwrap(), Instant::now());
        let (mut route, ticket) = route(peer, now);
        let challenge = route.knock(&ticket, peer, now).unwrap();
        route.confirm(&challenge);
        let lost = (0..10_000).filter(|_| route.take().inspect(|_| route.lost(1)).is_some()).count();
        assert_eq!(lost, 14);
    }
}
