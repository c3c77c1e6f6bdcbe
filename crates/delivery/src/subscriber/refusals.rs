//! Takes in that a relay refuses, or has the subscriber wait in its queue. Its word is not proven, so the search goes on.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Event, MS, Nanos, QueryId, Refusal, SECOND};

use super::Subscriber;
use super::receive::{Effect, Origin};
use super::search::No;
use super::state::{AtHome, Offered, Role, Ticket, Tracked};
use super::transport::Transport;
use crate::tuning::{PATIENT, PEAK_MEMORY, RENEWAL};

impl Subscriber {
    /// A relay's word proves nothing, so only that of all relays ends a query.
    pub(super) fn read_refusal(
        &mut self,
        origin: Origin,
        query: Option<QueryId>,
        refusal: Refusal,
        reason: &str,
        now: Nanos,
    ) -> Effect {
        let contact = &self.contacts[origin.contact];
        let (relay, role) = (contact.relay().clone(), contact.role);
        if query.is_none() && refusal == Refusal::Draining && role == Role::Home {
            self.plan_to_leave("it is leaving the network", now);
            return Effect::Useless;
        }
        let was_asked = |index: &usize| match role {
            Role::Home => self.queries[*index].at_home == AtHome::Asked(origin.transport),
            _ => contact.asked.contains(&self.queries[*index].id),
        };
        let refused: Vec<QueryId> = match query {
            Some(query) => self.find(query).filter(was_asked).map(|_| query).into_iter().collect(),
            None => self.queries.iter().map(|query| query.id).collect(),
        };
        if refused.is_empty() {
            return Effect::Useless;
        } else if matches!(role, Role::Rival | Role::Successor) {
            self.dismiss(origin.contact, now);
            return Effect::Useless;
        }
        // That another relay has no room is no news to an application which home still serves, however slowly.
        let is_served = role == Role::Candidate
            && self
                .home
                .updated_at
                .is_some_and(|at| now - at < PEAK_MEMORY && Some(at) > self.search.began_at());
        if refusal != Refusal::Congested || query.is_some() || !is_served {
            self.verifier.notify(Event::Refused {
                relay: relay.clone(),
                query,
                refusal,
                reason: reason.to_owned(),
            });
        }
        self.note_no(origin.contact, if refusal == Refusal::Congested { No::Full } else { No::Itself }, now);
        let said = format!("it refused: {reason}");
        match query.and_then(|query| self.find(query)) {
            Some(index) if role == Role::Home => {
                self.queries[index].at_home = AtHome::Declined(now);
                self.set_aside(index);
            }
            Some(index) => {
                let asked = &mut self.contacts[origin.contact].asked;
                asked.retain(|query| *query != self.queries[index].id);
                if asked.is_empty() {
                    self.dismiss(origin.contact, now);
                }
            }
            None if origin.transport == Transport::Stream => self.end_stream(origin.contact, &said, now),
            None => self.leave(origin.contact, &said, now),
        }
        if let Some(query) = query.filter(|query| self.has_too_many(*query, refusal)) {
            self.end_query(
                query,
                format!("this client has more queries than its token allows; {relay} says: {reason}"),
                now,
            );
            return Effect::Useful;
        }
        let refusal = self.weigh(query, refusal, now);
        refused.into_iter().for_each(|query| self.note_refusal(query, &relay, refusal, reason, now));
        Effect::Useful
    }

    fn note_refusal(&mut self, query: QueryId, relay: &Arc<str>, refusal: Refusal, reason: &str, now: Nanos) {
        let Some(index) = self.find(query) else { return };
        let Tracked { refusals, refused_by, .. } = &mut self.queries[index];
        *refusals = refusals.saturating_add(1);
        refused_by.retain(|other| other != relay);
        let why = match refusal {
            Refusal::Busy | Refusal::Draining | Refusal::Congested => return,
            Refusal::HistoryGone => "the history that it needs is gone",
            Refusal::OverLimit => "it is over the limit",
            Refusal::Invalid => "the request is invalid",
            Refusal::Unauthorized => "access is denied",
        };
        refused_by.push(relay.clone());
        self.queries[index].needs_old_history |= refusal == Refusal::HistoryGone;
        let tracked = &self.queries[index];
        let has_refused = |relay| tracked.refused_by.contains(relay);
        let is_unanimous = self.is_refused_by_all(tracked);
        // One relay's word must not cost a window, and one that is down must not hold the query up.
        let is_seconded = tracked.refused_by.len() > 1 || self.relays.all().all(has_refused);
        // Nor does an only relay end what has been live. The application is told of each refusal, and that it is stale.
        let is_alone = tracked.refused_by.len() == 1 && self.relays.all().all(has_refused);
        let ends = is_unanimous && !(is_alone && tracked.was_live);
        let may_be_cursors = matches!(refusal, Refusal::HistoryGone | Refusal::OverLimit);
        // A relay may prove each empty window before a deleted page, and refuse each time to go on. The archive can do both.
        let is_looping = self.archive_for(tracked).is_some() && now - tracked.started_over_at < PATIENT.first;
        let starts_over = may_be_cursors
            && match is_unanimous {
                true => self.verifier.start_over(query),
                false => is_seconded && !is_looping && self.verifier.start_over_if_harmless(query),
            };
        if starts_over {
            self.ask_as_new(index, now);
        } else if ends {
            self.end_query(
                query,
                format!("every relay refused the query; {relay} says that {why}: {reason}"),
                now,
            );
        }
    }

    fn end_query(&mut self, query: QueryId, reason: String, now: Nanos) {
        self.verifier.end(query, reason);
        self.regroup(now);
        self.forget(query);
    }

    /// The relay that showed the list may hide a newer one. So those that it removes are asked too, but may be silent.
    fn is_refused_by_all(&self, query: &Tracked) -> bool {
        let is_removed = |relay: &&Arc<str>| self.relays.known().is_dated() && self.relays.is_unlisted(relay);
        let were_asked = self.search.unlisted_steps() >= self.relays.all().filter(is_removed).count();
        let mut all = self.relays.all().chain(self.archive_for(query));
        all.all(|relay| query.refused_by.contains(relay) || (were_asked && is_removed(&relay)))
    }

    /// Offers a query that has dropped its window to every relay again. What they have said was about its old cursor.
    fn ask_as_new(&mut self, index: usize, now: Nanos) {
        self.note_new_cursors(Some(self.queries[index].id), false, now);
        let query = &mut self.queries[index];
        query.forget_refusals();
        query.started_over_at = now;
        if matches!(query.at_home, AtHome::Declined(_)) {
            query.at_home = AtHome::Unasked;
        }
        self.home.is_outdated = true;
        for contact in 0..self.contacts.len() {
            let asked = &self.contacts[contact];
            if asked.role == Role::Candidate && asked.asked.contains(&self.queries[index].id) {
                self.dismiss(contact, now);
            }
        }
    }

    /// Takes in that a relay has no room yet. A place is kept at home and at one other relay, so that a crowd does not
    /// stand in every queue.
    pub(super) fn read_wait(&mut self, index: usize, millis: u32, now: Nanos) {
        self.note_no(index, No::Full, now);
        self.search.note_queued(self.contacts[index].relay(), now);
        let has_other = (self.contacts.iter().enumerate())
            .any(|(other, it)| other != index && it.role == Role::Candidate && it.ticket.is_some());
        let contact = &mut self.contacts[index];
        // It has passed no nonce on.
        if matches!(contact.offered, Offered::With(_)) {
            contact.offered = Offered::Nothing;
        }
        if contact.role == Role::Home || (contact.role == Role::Candidate && !has_other) {
            let ask_at = now + (Nanos::from(millis) * MS).clamp(PATIENT.first, PATIENT.longest);
            contact.ticket =
                Some(Ticket { since: contact.ticket.map_or(now, |ticket| ticket.since), ask_at, tries: 0 });
        } else {
            self.dismiss(index, now);
        }
    }

    pub(super) fn report_wait(&mut self) {
        if let Some(relay) = self.search.take_report() {
            let reason = format!("this relay has had no room for {} s", RENEWAL / SECOND);
            self.verifier.notify(Event::Refused { relay, query: None, refusal: Refusal::Congested, reason });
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
