//! Waiting in a relay's queue. The relay's word is not proven, so the search goes on beside it.

use rand::Rng;
use tickproof_core::{Event, MS, NEVER, Nanos, Refusal, SECOND};

use super::Subscriber;
use super::contact::Role;
use super::pace::No;
use crate::tuning::{PATIENT, RENEWAL};

/// A place in a relay's queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    pub since: Nanos,
    /// When to repeat the request, which keeps the place.
    pub ask_at: Nanos,
    /// Repeats that it has not answered.
    tries: u32,
}

impl Ticket {
    /// Whether the relay has answered either of the last two repeats.
    pub fn is_kept(self) -> bool {
        self.tries < 2
    }
}

impl Subscriber {
    /// Takes in that a relay has no room yet. A place is kept at home and at one other relay, so that a crowd does not
    /// stand in every queue.
    pub(super) fn read_wait(&mut self, index: usize, millis: u32, now: Nanos) {
        self.note_no(index, No::Full, now);
        let (_, report_at) =
            self.search.queued_at.get_or_insert_with(|| (self.contacts[index].relay.clone(), now + RENEWAL));
        self.search.is_still_queued |= now >= *report_at - RENEWAL / 2;
        let has_other = (self.contacts.iter().enumerate())
            .any(|(other, it)| other != index && it.role == Role::Candidate && it.ticket.is_some());
        let contact = &mut self.contacts[index];
        if contact.role == Role::Home || (contact.role == Role::Candidate && !has_other) {
            let ask_at = now + (Nanos::from(millis) * MS).clamp(PATIENT.first, PATIENT.longest);
            contact.ticket =
                Some(Ticket { since: contact.ticket.map_or(now, |ticket| ticket.since), ask_at, tries: 0 });
        } else {
            self.dismiss(index, now);
        }
    }

    /// When a wait has lasted so long, with no update from anywhere, that the application should hear of it.
    pub(super) fn report_at(&self) -> Nanos {
        let served_until = self.home.updated_at.map_or(-NEVER, |at| at + RENEWAL);
        self.search
            .queued_at
            .as_ref()
            .filter(|_| self.search.is_still_queued)
            .map_or(NEVER, |(_, at)| served_until.max(*at))
    }

    pub(super) fn report_wait(&mut self) {
        if let Some((relay, at)) = &mut self.search.queued_at {
            let reason = format!("this relay has had no room for {} s", RENEWAL / SECOND);
            self.verifier.notify(Event::Refused {
                relay: relay.clone(),
                query: None,
                refusal: Refusal::Congested,
                reason,
            });
            *at = NEVER;
        }
    }

    /// Takes in that the subscriber's turn has come, and the relay needs its request again. That is believed once, since
    /// each request has a new nonce, and many would crowd out those that honest relays are about to answer.
    pub(super) fn read_call(&mut self, contact: usize, now: Nanos) {
        let called = &mut self.contacts[contact];
        if called.ticket.is_some() && !std::mem::replace(&mut called.has_called, true) {
            self.contacts[contact].active_at = now;
            self.ask_again(contact, now);
        }
    }

    pub(super) fn keep_place(&mut self, contact: usize, now: Nanos) {
        if let Some(ticket) = &mut self.contacts[contact].ticket {
            // A relay that has gone silent is asked ever less often.
            ticket.ask_at = now + PATIENT.pause(ticket.tries, self.random.random()) / 2;
            ticket.tries = ticket.tries.saturating_add(1);
        }
        self.ask_again(contact, now);
    }

    fn ask_again(&mut self, contact: usize, now: Nanos) {
        if self.contacts[contact].role == Role::Home {
            self.nonces.hurry(now);
            self.renew(now);
        } else {
            self.ask(contact, now);
        }
    }
}
