//! What becomes of the relays that a search has asked.

use tickproof_core::{Nanos, SECOND};
use tickproof_protocol::Request;

use super::Subscriber;
use super::state::{Contact, Role};
use super::transport::Transport;
use crate::tuning::{
    ANSWER_TIME, BEHIND, FIRST_STEPS, FRAME_PATIENCE, HEARING, LONGEST_ROUND_TRIP, OPENING, PATIENT,
};

/// The candidates that are kept beyond their time. A frozen relay looks just like a slow one, so one is not enough.
const MAX_KEPT: usize = 2;

impl Subscriber {
    /// When to give up on a contact other than home.
    pub(super) fn forget_at(&self, contact: &Contact) -> Nanos {
        let home = self
            .carrier()
            .or(self.home())
            .map(|home| &self.contacts[home])
            .filter(|home| home.link.unread_bytes() > 0);
        let is_slower = home
            .is_some_and(|home| contact.link.bytes() < home.link.bytes().saturating_sub(contact.home_bytes));
        match (contact.link.opened_at().filter(|_| contact.role == Role::Candidate), contact.ticket) {
            (_, Some(ticket)) => ticket.since + 2 * PATIENT.longest,
            // It shares the subscriber's link with a large frame from home, and gets less of it.
            // That frame may never end, so the time grows while nothing of home's verifies.
            (Some(opened_at), _) if is_slower => {
                let in_vain = opened_at - self.waited_since(contact).unwrap_or(opened_at);
                opened_at + PATIENT.first.max(in_vain / FRAME_PATIENCE)
            }
            // Behind a queue, a connection that is closed early has cost a fifth of the packets. A long search can
            // afford to outlast a lost packet, and cannot afford to pass the one good relay.
            (Some(opened_at), _)
                if !contact.link.has_spoken()
                    && !contact.is_awaited
                    && contact.link.transport() == Transport::Stream
                    && self.relays.known().archive() != Some(contact.relay()) =>
            {
                let opening = self.transports.opening().max(LONGEST_ROUND_TRIP);
                let spare = if self.search.steps() > 2 * FIRST_STEPS { HEARING } else { ANSWER_TIME };
                opened_at + (2 * opening + spare).min(OPENING) + self.search.own_delay()
            }
            _ => contact.active_at + OPENING + self.search.own_delay(),
        }
    }

    /// Gives it up, unless it is kept. The application is told of a candidate whose connection has brought nothing.
    pub(super) fn end_wait(&mut self, index: usize, now: Nanos) {
        let contact = &self.contacts[index];
        if contact.role != Role::Candidate || now - contact.active_at < OPENING {
            return self.drop_contact(index);
        } else if contact.link.silent_since().is_some() {
            self.note_unreachable(index, &format!("it has not answered within {} s", OPENING / SECOND));
        }
        let Some(until) = self.kept_until(index, now).filter(|until| now < *until) else {
            return self.drop_contact(index);
        };
        let contact = &mut self.contacts[index];
        (contact.kept_until, contact.active_at) = (Some(until), now);
        // A trial would run out.
        if !contact.link.has_stream() {
            self.send_want(index, None, now);
        }
    }

    /// A candidate may be at work on a proof that takes long. Once a short cut would have ended, it gets as long again as its queries have waited, so
    /// a proof of any length is waited for in the end.
    fn kept_until(&self, index: usize, now: Nanos) -> Option<Nanos> {
        let contact = &self.contacts[index];
        let mut kept =
            self.contacts.iter().filter(|it| it.role == Role::Candidate && it.kept_until.is_some());
        let has_room = kept.clone().count() < MAX_KEPT && kept.all(|it| it.relay() != contact.relay());
        let is_asked = (contact.link.has_lease() || contact.link.has_stream())
            && !contact.was_standby
            && contact.ticket.is_none();
        let since = self.waited_since(contact).filter(|at| is_asked && *at <= contact.enlisted_at)?;
        contact.kept_until.or((has_room && now - since > 2 * OPENING).then_some(2 * now - since))
    }

    /// Since when the first query that a contact was asked for has been due, and had no update.
    fn waited_since(&self, contact: &Contact) -> Option<Nanos> {
        let query = &self.queries[self.find(*contact.asked.first()?)?];
        let ended_at = query.due.and_then(|due| self.verifier.clock().latest_end(due));
        ended_at.max(Some(query.advanced_at))
    }

    /// Call before a candidate is told to stop. If a new home has been late too, and the candidate has had no time to
    /// answer, it need not wait for the next round.
    pub(super) fn return_turn(&mut self, contact: usize, now: Nanos) {
        let is_cut_short = self.contacts[contact]
            .link
            .silent_since()
            .is_some_and(|since| now - since < 2 * LONGEST_ROUND_TRIP);
        if is_cut_short && self.home.deadline.was_past_cap && self.has_just_moved(now) {
            self.relays.step_back(Transport::Stream);
        }
    }

    /// Tells a candidate that it is not needed. One that was the standby is so again: on a stream, once its pong shows
    /// that it has stopped.
    pub(super) fn stand_down(&mut self, index: usize, now: Nanos) {
        let contact = &mut self.contacts[index];
        // After a long silence, TCP's pauses have grown too long for a standby.
        let is_fit = !contact.link.has_stream()
            || (contact.link.transport() == Transport::Stream
                && (self.search.standby_has_answered() || now - contact.active_at < BEHIND));
        if !contact.was_standby || !is_fit {
            self.dismiss(index, now);
        } else if !contact.link.has_stream() {
            (contact.role, contact.asked, contact.active_at) = (Role::Standby, Vec::new(), now);
            (contact.waiting_cookie, contact.ticket) = (None, None);
            contact.link.keep_cookie(None);
            self.say_bye(index);
        } else if !contact.asked.is_empty() {
            let mut frames = Vec::new();
            contact.asked.drain(..).for_each(|query| Request::Drop(query.0).encode_frame(&mut frames));
            (contact.active_at, contact.ticket) = (now, None);
            self.ping_after(index, frames, now);
        }
    }
}
