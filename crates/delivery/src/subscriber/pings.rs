//! Pings, which measure distances and keep the standby ready, and what follows from their answers.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Epoch, MS, Nanos, SECOND};
use tickproof_protocol::{Backoff, Millis, Pong, Request};

use super::Subscriber;
use super::placement::SLOW;
use super::state::{AtHome, Role, Tracked, Turn};
use super::transport::Transport;
use crate::tuning::{BEHIND, RENEWAL};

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

    /// It first waits until the pong would come [`SLOW`] before home's update, which shows a slow home best.
    pub(super) fn ping_standby(&mut self, standby: usize, now: Nanos) {
        self.placement.is_aimed ^= true;
        if self.placement.is_aimed {
            let (clock, round_trip) = (self.verifier.clock(), self.contacts[standby].link.round_trip());
            let lead = self.home.deadline.lead(clock, Epoch(0), now + round_trip).unwrap_or(0);
            self.placement.ping_at = now + (lead - SLOW).rem_euclid(clock.span(1));
            return;
        }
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
        let is_ready = pong.end > Epoch(0) && -lead < clock.span(1) + 2 * SLOW + (now - sent_at);
        // A queue at home passes, so the standby must be ahead twice.
        let [is_ahead, was_ahead] =
            [lead, std::mem::replace(&mut self.contacts[index].pings.lead, lead)].map(is_ahead);
        if self.relays.serial().is_some_and(|serial| serial < pong.list_serial) {
            self.enlist(index, Role::Rival, now);
        } else if is_ahead && (was_ahead || role == Role::Scout) && self.may_choose(now) {
            self.enlist(index, Role::Successor, now);
        } else if role == Role::Scout && is_ready {
            self.place_scout(index, now);
        } else if role == Role::Scout {
            self.dismiss(index, now);
        } else if is_ready {
            self.plan_ping(index, if is_ahead != was_ahead { PING_AGAIN } else { RENEWAL }, now);
        }
    }

    /// Takes in how much later than its best a relay often is. If home's has grown, the standby may now be quicker.
    pub(super) fn read_spread(&mut self, index: usize, Millis(millis): Millis, now: Nanos) {
        if self.contacts[index].role == Role::Home {
            self.home.deadline.spread = (Nanos::from(millis) * MS).min(BEHIND);
            if self.home.deadline.spread > self.placement.spread + SLOW / 2 {
                let soon = now + self.random.random_range(0..2 * PING_AGAIN);
                (self.placement.ping_at, self.placement.spread) =
                    (self.placement.ping_at.min(soon), self.home.deadline.spread);
            }
        }
    }

    /// Moves to a successor that its pongs have chosen, if the `epoch` that has answered its nonce bears them out. That must come
    /// well before home's would, or not well after it if the relay has not claimed to be quicker.
    pub(super) fn judge_chosen(&mut self, index: usize, epoch: Epoch, now: Nanos) {
        let lead = self.home.deadline.lead(self.verifier.clock(), epoch.next(), now).unwrap_or(0);
        match (is_ahead(self.contacts[index].pings.lead), self.home()) {
            (true, Some(home)) if lead > SLOW / 2 => {
                self.relays.note_failure(self.contacts[home].relay(), true, self.random.random(), now);
                self.move_to(index, "another relay is quicker", now)
            }
            (false, _) if lead > -SLOW => self.move_to(index, self.reason_to_succeed(), now),
            _ => self.dismiss(index, now),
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
        if -self.contacts[index].pings.lead < self.verifier.clock().span(1) + SLOW / 2 {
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

    fn plan_ping(&mut self, standby: usize, pause: Nanos, now: Nanos) {
        self.placement.ping_at = now + self.pause(Backoff::steady(pause), 0);
        (self.placement.spread, self.contacts[standby].pings.misses) = (self.home.deadline.spread, 0);
    }
}

/// Whether a pong with this lead claims that home is slow. It may come a little later than it was aimed to.
fn is_ahead(lead: Nanos) -> bool {
    lead > SLOW * 2 / 3
}
