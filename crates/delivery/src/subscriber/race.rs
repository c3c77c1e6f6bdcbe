//! Asking another relay now and then, in case it is better than a home that serves.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Epoch, Nanos, QueryId, SECOND};
use tickproof_protocol::Backoff;

use super::contact::{Role, Transport};
use super::search::usable;
use super::send::Room;
use super::{Choice, Subscriber};
use crate::tuning::{CONNECTION_PACKETS, FIRST_STEPS, JOIN_STEP, PATIENT, PREFERRED, RACE_EVERY};

#[derive(Debug, Default)]
pub(super) struct Races {
    next_at: Nanos,
    /// Successors asked since home was last kept for long.
    tries: u32,
    moved_at: Nanos,
    /// When to ask another relay for its list, unless one is raced before.
    list_at: Option<Nanos>,
}

/// Why home should be left although it serves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    Leave,
    Preferred,
    Datagrams,
}

impl Races {
    pub fn hurry(&mut self, at: Nanos) {
        (self.next_at, self.tries) = (at, 0);
    }

    /// Whether home has been kept for long.
    pub fn has_settled(&self, now: Nanos) -> bool {
        now - self.moved_at > PREFERRED.longest
    }
}

impl Subscriber {
    /// Call after a move. Tries of a successor go on backing off unless the last home was kept for long.
    pub(super) fn plan_race(&mut self, now: Nanos) {
        if self.races.has_settled(now) {
            self.races.tries = 0;
        }
        self.races.moved_at = now;
        self.races.next_at = now + self.race_pause();
    }

    /// When to ask a relay that may be better than home.
    pub(super) fn race_at(&self, now: Nanos) -> Nanos {
        if now < self.races.next_at {
            return self.races.next_at;
        }
        let at = match self.wish() {
            Some(_) => now,
            // The rival's lease must be in place when the epoch comes, and its answer soon follows.
            None => self
                .next_due()
                .and_then(|(due, _)| self.verifier.clock().earliest_end(due, now))
                .map_or(now, |end| end - SECOND),
        };
        // A crowd that has just been in trouble must not race as it catches up.
        if self.must_move() { at } else { at.max(self.budget.paid_at()) }
    }

    pub(super) fn race(&mut self, now: Nanos) {
        self.leave_if_unlisted(now);
        let Some(home) = self.home().map(|home| &self.contacts[home]) else { return };
        let (relay, has_link, mut transport) = (home.relay.clone(), home.link.is_some(), home.transport);
        let wish = self.wish();
        // A successor may take no datagrams.
        if wish.is_some() && self.races.tries % 3 == 2 {
            transport = Transport::Stream;
        }
        // A move that takes more than a packet is not worth a race.
        let mut room = Room::default();
        let is_light = self
            .queries
            .iter()
            .all(|query| room.take(query) && !query.is_joining && now >= query.large_until);
        let may_race = self.relays.choice == Choice::Spread
            && self.relays.prefer.as_ref() != Some(&relay)
            && is_light
            && has_link == (transport == Transport::Stream);
        // Behind a load balancer, a draining home's address leads to other machines. It has its turn after the others.
        let is_draining =
            wish == Some(Wish::Leave) && !self.relays.is_unlisted(&relay) && self.may_be_home(&relay);
        let may_stay = is_draining && self.races.tries as usize + 1 >= self.relays.count();
        let other = match wish {
            Some(Wish::Preferred) => self.relays.prefer.clone(),
            Some(Wish::Datagrams) => Some(relay.clone()),
            Some(Wish::Leave) => self.relays.next(transport, (!may_stay).then_some(&relay), 0, now),
            None if may_race => self.relays.next(transport, Some(&relay), 0, now),
            None => None,
        };
        if wish == Some(Wish::Datagrams) {
            transport = Transport::Datagrams;
        }
        self.races.tries = if wish.is_some() { self.races.tries.saturating_add(1) } else { 0 };
        self.races.next_at = now + self.race_pause();

        self.ask_for_list(wish == Some(Wish::Leave) || (wish.is_none() && may_race), now);

        let is_other = |other: &Arc<str>| *other != relay || may_stay || wish == Some(Wish::Datagrams);
        let Some(other) = other.filter(|other| is_other(other) && !self.relays.is_shunned(other, now)) else {
            return;
        };
        let transport = usable(transport, &other);
        let contact = self.add_contact(
            other,
            if wish.is_some() { Role::Successor } else { Role::Rival },
            transport,
            now,
        );
        self.contacts[contact].asked =
            Vec::from_iter(self.next_due().filter(|_| wish.is_none()).map(|(_, query)| query));
        self.ask(contact, now);
    }

    /// Home could hide a newer list, which any other relay sends with its answer. So as often as others race, one who
    /// does not asks another relay for no query.
    fn ask_for_list(&mut self, is_racing: bool, now: Nanos) {
        let Some(home) = self.home().map(|home| &self.contacts[home]) else { return };
        let (home, transport) = (home.relay.clone(), home.transport);
        let later = now + RACE_EVERY / 2 * cost(usable(Transport::Datagrams, &home)) as Nanos;
        let is_due = now >= *self.races.list_at.get_or_insert(later);
        if is_racing || is_due {
            self.races.list_at = Some(later);
        }
        if is_racing || !is_due || self.relays.choice != Choice::Spread {
            return;
        }
        let other = self.relays.next(transport, Some(&home), 0, now);
        if let Some(other) = other.filter(|other| *other != home && !self.relays.is_shunned(other, now)) {
            let transport = usable(transport, &other);
            let contact = self.add_contact(other, Role::Rival, transport, now);
            self.ask(contact, now);
        }
    }

    /// Whether another relay is wanted for more than speed.
    pub(super) fn must_move(&self) -> bool {
        matches!(self.wish(), Some(Wish::Leave | Wish::Preferred))
    }

    /// Why a successor that has answered is taken.
    pub(super) fn reason_to_succeed(&self) -> &'static str {
        if self.wish() == Some(Wish::Preferred) {
            "the preferred relay serves again"
        } else {
            "it is to be left"
        }
    }

    fn wish(&self) -> Option<Wish> {
        let home = &self.contacts[self.home()?];
        if self.home.is_leaving {
            Some(Wish::Leave)
        } else if self.relays.prefer.as_ref().is_some_and(|preferred| *preferred != home.relay) {
            Some(Wish::Preferred)
        } else {
            let could = self.datagrams && usable(Transport::Datagrams, &home.relay) != home.transport;
            could.then_some(Wish::Datagrams)
        }
    }

    fn race_pause(&mut self) -> Nanos {
        // A handshake for TLS or WebSocket costs a relay more than many seconds of service.
        let handshake = self
            .home()
            .map_or(Transport::Datagrams, |home| usable(Transport::Datagrams, &self.contacts[home].relay));
        let (backoff, tries) = match self.wish() {
            Some(Wish::Leave) => {
                (Backoff { first: JOIN_STEP, ..PATIENT }, self.races.tries.saturating_sub(FIRST_STEPS))
            }
            Some(_) => (PREFERRED, self.races.tries),
            None => (Backoff::steady(RACE_EVERY * cost(handshake) as Nanos), 0),
        };
        let pause = self.pause(backoff, tries);
        // A crowd that has joined together must not race together.
        if self.announced.is_none() && backoff.first >= RACE_EVERY {
            self.random.random_range(0..pause)
        } else {
            pause
        }
    }

    /// The query whose result is due first.
    fn next_due(&self) -> Option<(Epoch, QueryId)> {
        self.queries.iter().filter_map(|query| Some((query.due?, query.id))).min()
    }
}

/// What a first request costs a relay, in packets.
fn cost(transport: Transport) -> f64 {
    if transport == Transport::Stream { CONNECTION_PACKETS } else { 1.0 }
}
