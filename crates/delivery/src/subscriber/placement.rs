//! Which relay to be at while home serves, and which to keep as the standby. See the crate's README.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{MS, NEVER, Nanos, SECOND};
use tickproof_protocol::Backoff;

use super::Subscriber;
use super::options::Choice;
use super::state::{Contact, REST, Role};
use super::transport::Transport;
use crate::tuning::{PATIENT, PREFERRED};

/// Home is slow if another relay's updates come this much sooner. Jitter explains less.
pub(super) const SLOW: Nanos = 60 * MS;
/// Between looks for a better relay. A crowd takes about this long to drift to one.
const LOOK_EVERY: Nanos = 40 * SECOND;
/// A look that may not be worth a packet is taken once in this many, and so is one that may not be worth a connection.
const SELDOM: u32 = 4;
/// How long a subscriber that a relay has misled stays where it is served. Where one relay lies or is full, others may be.
const WARY: Nanos = 5 * 60 * SECOND;
/// A joiner seeks its standby within this.
const FIRST_STANDBY: Nanos = 2 * SECOND;
/// Between the successors that are asked when home is to be left, and how many are asked before that doubles.
const LEAVING: (Backoff, u32) = (Backoff { first: 600 * MS, ..PATIENT }, 8);
/// A subscriber with more queries moves only if it must, since the move would make some of them late.
const MAX_MOVED_QUERIES: usize = 256;

/// Why home should be left although it serves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    Leave,
    Preferred,
    Datagrams,
}

impl Subscriber {
    /// Call after a move. Tries of a successor go on backing off unless the last home was kept for long.
    pub(super) fn plan_placement(&mut self, was_sent_away: bool, now: Nanos) {
        if self.placement.has_settled(now) {
            self.placement.tries = 0;
        }
        (self.placement.moved_at, self.placement.leave_at) = (now, now + self.successor_pause());
        let home = self.home().map(|home| self.contacts[home].relay());
        if let Some(standby) = self.standby().filter(|standby| Some(self.contacts[*standby].relay()) == home)
        {
            self.release(standby, now);
        }
        // A crowd that has failed over is left to catch up, and for longer if each new standby takes a handshake.
        let seek = match self.home().map(|home| self.contacts[home].link.transport()) {
            _ if self.announced.is_none() || self.search.noticed_at().is_none() => 0..FIRST_STANDBY,
            Some(Transport::Datagrams) => 2 * FIRST_STANDBY..REST.first / 2,
            _ => 2 * FIRST_STANDBY..REST.first * 3 / 2,
        };
        self.placement.seek_at = now + self.random.random_range(seek);
        // A relay that has drained is most likely back by the end of its rest, and empty while the others are too full.
        let look =
            if was_sent_away { REST.first * 5 / 4..LOOK_EVERY } else { LOOK_EVERY / 2..LOOK_EVERY * 3 / 2 };
        self.placement.look_at = now + self.random.random_range(look);
        self.placement.wary_until = if was_sent_away { now } else { self.placement.wary_until };
    }

    /// Does the first thing that is due.
    pub(super) fn tend_placement(&mut self, now: Nanos) {
        let Some(home) = self.home() else { return };
        if now >= self.placement.leave_at {
            self.leave_if_unlisted(now);
            self.ask_successor(home, now);
        } else if now >= self.placement.ping_at {
            self.placement.ping_at = NEVER;
            self.standby().inspect(|standby| self.ping_standby(*standby, now));
        } else if self.queries.iter().all(|query| query.is_joining) || self.spares_relays(now) {
            let later = now + self.pause(Backoff::steady(FIRST_STANDBY), 0);
            (self.placement.seek_at, self.placement.look_at) =
                (later.max(self.placement.seek_at), later.max(self.placement.look_at));
        } else if now >= self.placement.seek_at {
            self.seek_standby(home, now);
        } else {
            self.look(home, now);
        }
    }

    /// Whether the next look or the search for a standby waits. If home is busy then so are the others, most likely. Only a
    /// standby or a return to the first choice is worth their time then, and not while a crowd that has just moved catches up.
    fn spares_relays(&self, now: Nanos) -> bool {
        let is_placed =
            |home: &Contact| self.relays.first_choice(home.relay(), now).is_none_or(|it| it == home.relay());
        let only_looks = || {
            now < self.placement.seek_at
                && (!self.may_drift(now) || self.contacts.home().is_some_and(is_placed))
        };
        self.home.deadline.is_full && (!self.placement.has_settled(now) || only_looks())
    }

    /// Call before a contact is dismissed. Unless it was [released](Self::release), it has failed at what it was asked.
    pub(super) fn note_dismissal(&mut self, contact: usize, now: Nanos) {
        let contact = &self.contacts[contact];
        // A candidate may only have been slower than home.
        if !matches!(contact.role, Role::Candidate | Role::Dismissed) && !self.queries.is_empty() {
            let has_lured = contact.pings.was_chosen && !self.placement.has_settled(now);
            let has_misled = contact.role == Role::Home
                && !self.home.is_leaving
                && (has_lured || self.home.deadline.is_known_late());
            if has_misled {
                self.placement.wary_until = now + WARY;
            }
            self.relays.note_failure(
                contact.relay(),
                has_misled,
                self.random.random(),
                now.max(contact.active_at),
            );
        }
    }

    pub(super) fn has_just_moved(&self, now: Nanos) -> bool {
        self.counts.moves > 0 && now - self.placement.moved_at < PATIENT.longest
    }

    /// Whether another relay is wanted for more than speed.
    pub(super) fn must_move(&self) -> bool {
        matches!(self.wish(), Some(Wish::Leave | Wish::Preferred))
    }

    /// Why a successor that has answered is taken.
    pub(super) fn reason_to_succeed(&self) -> &'static str {
        match self.wish() {
            Some(Wish::Preferred) => "the preferred relay serves again",
            Some(_) => "it is to be left",
            None => "another relay is nearer, or is this subscriber's usual one",
        }
    }

    /// Dismisses a contact that has done nothing wrong.
    pub(super) fn release(&mut self, contact: usize, now: Nanos) {
        self.contacts[contact].role = Role::Dismissed;
        self.dismiss(contact, now);
    }

    /// Whether the subscriber may move of its own accord.
    pub(super) fn may_choose(&self, now: Nanos) -> bool {
        self.relays.choice == Choice::Spread
            && self.relays.prefer.is_none()
            && self.queries.len() <= MAX_MOVED_QUERIES
            && self.queries.iter().all(|query| !query.is_joining && now >= query.large_until)
    }

    /// Whether it may move to a relay that has not proven to be quicker.
    pub(super) fn may_drift(&self, now: Nanos) -> bool {
        now >= self.placement.wary_until && self.may_choose(now)
    }

    fn seek_standby(&mut self, home: usize, now: Nanos) {
        self.placement.seek_at = now + self.pause(REST, self.placement.seeks / SELDOM);
        let relay = self.contacts[home].relay().clone();
        let held = self.standby().map(|standby| self.contacts[standby].relay());
        let Some(wanted) = self.relays.standby_for(&relay, now).filter(|it| Some(*it) != held).cloned()
        else {
            return;
        };
        self.placement.seeks = self.placement.seeks.saturating_add(1);
        self.ping(home, now);
        self.scout(wanted, home, now);
    }

    /// Goes to the first choice, or else measures another zone, or else now and then pings the next relay of the list.
    /// That last keeps home and the standby from hiding a newer list, or a quicker relay.
    fn look(&mut self, home: usize, now: Nanos) {
        self.placement.look_at = now + self.pause(Backoff::steady(LOOK_EVERY), 0);
        self.placement.idle_looks += 1;
        let (relay, may_choose) = (self.contacts[home].relay().clone(), self.may_drift(now));
        let by_stream = if self.contacts[home].link.transport() == Transport::Stream { SELDOM } else { 1 };
        let is_worth =
            |other: &&Arc<str>| self.placement.idle_looks >= by_stream || self.relays.has_region(other);
        let better = self.relays.first_choice(&relay, now).filter(|first| **first != relay && may_choose);
        if let Some(standby) =
            self.standby().filter(|standby| Some(self.contacts[*standby].relay()) == better)
        {
            return self.drift_to(standby, now);
        }
        let unmeasured = self.relays.unmeasured(&relay, now).filter(|other| may_choose && is_worth(other));
        let tours = self.placement.idle_looks >= SELDOM * by_stream;
        let other =
            better.or(unmeasured).cloned().or_else(|| tours.then(|| self.relays.tour(&relay, now))?);
        if let Some(other) = other {
            self.placement.idle_looks = 0;
            self.ping(home, now);
            self.scout(other, home, now);
        }
    }

    fn ask_successor(&mut self, home: usize, now: Nanos) {
        let (wish, tries, relay) = (self.wish(), self.placement.tries, self.contacts[home].relay().clone());
        self.placement.tries = if wish.is_some() { tries.saturating_add(1) } else { 0 };
        self.placement.leave_at = now + self.successor_pause();
        // The standby needs no handshake.
        if let Some(standby) = self.standby().filter(|_| wish == Some(Wish::Leave)) {
            let key_serial = self.lowest_serial();
            self.contacts[standby].enlist(Role::Successor, key_serial, now);
            return self.ask(standby, now);
        }
        let transport = match wish {
            Some(Wish::Datagrams) => Transport::Datagrams,
            _ => self.contacts[home].link.transport(),
        };
        // Behind a load balancer, a draining home's address leads to other machines. It has its turn after the others.
        let is_listed = !self.relays.is_unlisted(&relay) && self.may_be_home(&relay);
        let avoid = (!is_listed || tries as usize + 1 < self.relays.count()).then_some(&relay);
        let other = match wish {
            Some(Wish::Preferred) => self.relays.prefer.clone(),
            Some(Wish::Datagrams) => Some(relay),
            Some(Wish::Leave) => {
                // In a rolling restart, a crowd that only moved on would pile up at the last relay.
                if tries == 0 {
                    self.relays.rewind();
                }
                self.relays.next_listed(transport, avoid, now).filter(|other| Some(other) != avoid)
            }
            None => None,
        };
        if let Some(other) = other.filter(|other| !self.relays.is_shunned(other, now)) {
            let transport = transport.towards(&other);
            let contact = self.add_contact(other, Role::Successor, transport, now);
            self.ask(contact, now);
        }
    }

    fn wish(&self) -> Option<Wish> {
        let home = &self.contacts[self.home()?];
        if self.home.is_leaving {
            Some(Wish::Leave)
        } else if self.relays.prefer.as_ref().is_some_and(|preferred| preferred != home.relay()) {
            Some(Wish::Preferred)
        } else {
            let could = self.transports.allows_datagrams()
                && Transport::Datagrams.towards(home.relay()) != home.link.transport();
            could.then_some(Wish::Datagrams)
        }
    }

    fn successor_pause(&mut self) -> Nanos {
        match self.wish() {
            Some(Wish::Leave) => self.pause(LEAVING.0, self.placement.tries.saturating_sub(LEAVING.1)),
            Some(_) => self.pause(PREFERRED, self.placement.tries),
            // The archive is left once it is no longer needed.
            None => self.pause(Backoff::steady(PREFERRED.longest), 0),
        }
    }

    pub(super) fn leave_if_unlisted(&mut self, now: Nanos) {
        self.note_caught_up(now);
        let is_unlisted = |relay| self.relays.is_unlisted(relay) || !self.may_be_home(relay);
        if let Some(standby) = self.standby().filter(|standby| is_unlisted(self.contacts[*standby].relay())) {
            self.dismiss(standby, now);
        }
        let Some(home) = self.home().map(|home| self.contacts[home].relay()) else { return };
        if self.relays.is_unlisted(home) || !self.may_be_home(home) {
            self.plan_to_leave("it is no longer on the operator's list", now);
        }
    }
}
