//! Pings, which measure distances and keep the standby ready, and what follows from their answers.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Epoch, Nanos, SECOND};
use tickproof_protocol::{Backoff, Pong, Request};

use super::Subscriber;
use super::placement::SLOW;
use super::state::{AtHome, Role, Tracked, Turn};
use super::transport::Transport;
use crate::tuning::{OPENING, RENEWAL};

/// How soon a relay may be pinged again, and how many pings in a row the standby may miss.
const PING_AGAIN: Nanos = 2 * SECOND;
const MAX_MISSES: u8 = 3;

impl Subscriber {
    /// Pings another relay, by the transport that works for `home`.
    pub(super) fn scout(&mut self, relay: Arc<str>, home: usize, now: Nanos) {
        let transport = self.contacts[home].link.transport().towards(&relay);
        let contact = self.add_contact(relay, Role::Scout, transport, now);
        self.ping(contact, now);
    }

    pub(super) fn ping(&mut self, index: usize, now: Nanos) {
        self.ping_after(index, Vec::new(), now);
    }

    /// On a stream, the ping shares a packet with the `frames` before it.
    pub(super) fn ping_after(&mut self, index: usize, mut frames: Vec<u8>, now: Nanos) {
        let (number, contact) = (self.random.random_range(1..=u16::MAX), &mut self.contacts[index]);
        let is_closed = contact.link.transport() == Transport::Stream && !contact.link.has_stream();
        contact.pings.awaited = Some((number, (!is_closed).then_some(now)));
        if contact.link.transport() == Transport::Datagrams {
            return self.tell(index, Transport::Datagrams, &Request::Ping(number));
        } else if is_closed {
            frames = self.contacts[index].link.open(&mut self.outbox, now);
        }
        Request::Ping(number).encode_frame(&mut frames);
        self.write(index, frames);
    }

    /// Call when something is first overdue. If home's stream has lost its last packet, only a later one shows that to TCP
    /// before its timeout of 200 ms. By then the standby would have taken over, so home is pinged to draw a packet.
    pub(super) fn nudge_home(&mut self, is_urgent: bool, now: Nanos) {
        let is_late_on_stream = |query: &Tracked| {
            query.at_home == AtHome::Asked(Transport::Stream) && query.late_at(self.timetable(now)) <= now
        };
        if let Some(home) = self.home()
            && (self.contacts[home].link.transport() == Transport::Stream
                || self.queries.iter().any(is_late_on_stream))
            && is_urgent
            && !self.home.deadline.is_known_late()
            && now >= self.placement.nudge_at.max(self.search.retry_at())
        {
            self.placement.nudge_at = now + PING_AGAIN;
            self.tell(home, Transport::Stream, &Request::Ping(0));
        }
    }

    pub(super) fn ping_standby(&mut self, standby: usize, now: Nanos) {
        self.contacts[standby].pings.misses += 1;
        self.placement.ping_at = now + PING_AGAIN;
        if self.contacts[standby].pings.misses > MAX_MISSES {
            self.dismiss(standby, now);
        } else {
            self.ping(standby, now);
        }
    }

    /// Nothing in a pong is proven, so it only decides whether its own relay is worth asking.
    pub(super) fn read_pong(&mut self, index: usize, pong: Pong, now: Nanos) {
        let contact = &mut self.contacts[index];
        let Some((_, sent_at)) = contact.pings.awaited.take_if(|(number, _)| *number == pong.number) else {
            return;
        };
        if contact.role == Role::Candidate && contact.was_standby && contact.asked.is_empty() {
            self.keep_as_standby(index, now);
        }
        let contact = &mut self.contacts[index];
        let (relay, role) = (contact.relay().clone(), contact.role);
        let Some(sent_at) = sent_at else { return self.ping(index, now) };
        contact.link.measure(now - sent_at);
        // The standby is pinged so often that its word alone would place its region.
        if role != Role::Standby && self.relays.note_round_trip(&relay, now - sent_at) {
            return self.ping(index, now);
        } else if !role.is_only_pinged() {
            return;
        }
        self.contacts[index].link.keep_cookie(pong.cookie);
        self.contacts[index].pings.end = pong.end;
        if role == Role::Standby && self.search.noticed_at().or(self.search.began_at()).is_some() {
            self.note_answer(now - sent_at, now);
            if self.turn != Turn::Aside {
                return;
            }
        }

        let clock = self.verifier.clock();
        let lead = self.home.deadline.lead(clock, pong.end, now).unwrap_or(0);
        let is_ready = pong.end > Epoch(0) && -lead < clock.span(1) + SLOW + (now - sent_at);
        // A queue at home passes, so the standby must be ahead twice.
        let was_ahead = std::mem::replace(&mut self.contacts[index].pings.lead, lead) > SLOW / 2;
        let is_soon = |due: Epoch| clock.earliest_end(due, now).is_some_and(|end| end < now + OPENING / 2);
        let contest =
            self.queries.iter().filter(|query| query.due.is_some_and(is_soon)).min_by_key(|query| query.due);
        if self.relays.serial().is_some_and(|serial| serial < pong.list_serial) {
            self.enlist(index, Role::Rival, now);
        } else if lead > SLOW
            && (was_ahead || role == Role::Scout)
            && self.may_choose(now)
            && let Some(query) = contest
        {
            self.contacts[index].asked = vec![query.id];
            self.enlist(index, Role::Rival, now);
        } else if role == Role::Scout && is_ready {
            self.place_scout(index, now);
        } else if role == Role::Scout {
            self.dismiss(index, now);
        } else if is_ready {
            self.plan_ping(index, if lead > SLOW / 2 && !was_ahead { RENEWAL / 2 } else { RENEWAL }, now);
        }
    }

    /// Asks a contact that has only been pinged to show that it serves.
    fn enlist(&mut self, index: usize, role: Role, now: Nanos) {
        let key_serial = self.lowest_serial();
        self.contacts[index].pings.was_chosen = true;
        self.contacts[index].enlist(role, key_serial, now);
        self.ask(index, now);
    }

    /// Moves to the first choice, if its last pong has shown it to be about as quick as home.
    pub(super) fn drift_to(&mut self, index: usize, now: Nanos) {
        if -self.contacts[index].pings.lead < self.verifier.clock().span(1) + SLOW / 4 {
            self.enlist(index, Role::Successor, now);
        } else {
            self.dismiss(index, now);
        }
    }

    fn place_scout(&mut self, index: usize, now: Nanos) {
        let Some(home) = self.home().map(|home| self.contacts[home].relay()) else {
            return self.release(index, now);
        };
        let relay = Some(self.contacts[index].relay());
        if relay != Some(home) && relay == self.relays.first_choice(home, now) && self.may_drift(now) {
            self.drift_to(index, now);
        } else if relay == self.relays.standby_for(home, now) {
            self.keep_as_standby(index, now);
        } else {
            self.release(index, now);
        }
    }

    fn keep_as_standby(&mut self, index: usize, now: Nanos) {
        self.standby().inspect(|old| self.release(*old, now));
        (self.contacts[index].role, self.placement.seeks) = (Role::Standby, 0);
        self.plan_ping(index, RENEWAL, now);
    }

    /// Times the next pong to come a little more than [`SLOW`] before home's updates do, where it shows a slow home best.
    fn plan_ping(&mut self, standby: usize, pause: Nanos, now: Nanos) {
        let at = now + self.pause(Backoff::steady(pause), 0);
        let (clock, contact) = (self.verifier.clock(), &mut self.contacts[standby]);
        let lead = self.home.deadline.lead(clock, Epoch(0), at + contact.link.round_trip()).unwrap_or(0);
        (self.placement.ping_at, contact.pings.misses) =
            (at + (lead - SLOW * 11 / 10).rem_euclid(clock.span(1)), 0);
    }
}
