//! Decides whose fault it is that something does not verify.
//!
//! Anyone on the path can damage a train, so a bad one counts as a loss. If its repair is bad too, the relay is asked by
//! stream, and judged by that. If it takes no connection, it is avoided and not blamed.

use tickproof_core::evidence::{Claim, Method};
use tickproof_core::{Event, NEVER, Nanos, QueryId, Rejection, Timeline};

use super::Subscriber;
use super::contact::{Role, Transport};
use super::pace::No;
use super::query::AtHome;
use super::receive::Origin;
use crate::tuning::{LEASE, MARGIN};

fn is_for_want_of_key(rejection: Rejection) -> bool {
    matches!(rejection, Rejection::UnknownKey(_) | Rejection::KeyOutsideSpan(..))
}

impl Subscriber {
    /// Whether a claim that has failed may be a true answer to a cursor that the verifier has changed since. Home has
    /// been told the new one, so that can be only until it has answered.
    pub(super) fn may_answer_old_cursor(&self, contact: usize, claim: &Claim<'_>) -> bool {
        let (Claim::Update { update, .. }, contact) = (claim, &self.contacts[contact]) else { return false };
        let id = QueryId(update.id);
        self.find(id).zip(self.verifier.progress(id)).is_some_and(|(index, progress)| {
            let may_be_old =
                progress.is_joining() || (update.method == Method::Held && !progress.cursor.held);
            contact.enlisted_at <= self.queries[index].changed_at
                && (may_be_old || contact.role != Role::Home)
        })
    }

    /// Takes in such a claim. A new lease has no old cursor, so the relay is left unless a repair will do.
    pub(super) fn excuse(&mut self, origin: Origin, rejection: Rejection, now: Nanos) {
        self.has_key &= !is_for_want_of_key(rejection);
        let contact = &self.contacts[origin.contact];
        if origin.transport == Transport::Stream {
            self.leave(origin.contact, "a query has begun anew since it was asked", now);
        } else if contact.role == Role::Home && contact.transport == Transport::Datagrams {
            self.count_as_lost(origin.contact, now);
        }
    }

    pub(super) fn reject(&mut self, origin: Origin, rejection: Rejection, now: Nanos) {
        let lacks_key = is_for_want_of_key(rejection);
        // A recovery that knows nothing of the one before gives its own key the same serial.
        let may_have_twin = rejection == Rejection::BadSignature && self.lowest_serial() >= Timeline::SERIALS;
        self.has_key &= !lacks_key && !may_have_twin;
        let contact = &mut self.contacts[origin.contact];
        let is_excused = lacks_key || matches!(rejection, Rejection::RetiredKey(_));
        self.counts.unverified += u64::from(!is_excused);
        if matches!(rejection, Rejection::RetiredKey(serial) if serial >= contact.key_serial) {
            // Another relay has shown a new key since this one was first asked, which it cannot know.
            return self.leave(origin.contact, "it is behind a change of key", now);
        } else if origin.transport == Transport::Stream {
            return self.blame(origin.contact, rejection, now);
        } else if contact.transport == Transport::Stream || contact.role.is_only_pinged() {
            return;
        }
        if contact.role == Role::Home {
            self.search.pace.end_hold(now);
        }
        let (due, is_repair) = (
            self.queries.iter().map(|query| query.due).min().flatten(),
            contact.failed_under != contact.counter,
        );
        // The train with a new key can be lost any number of times, and any number under the old one can come late.
        // And a loss that has been mended is over.
        if is_repair && (is_excused || due > contact.failed_before) {
            contact.failed_at = -NEVER;
        }
        if now - contact.failed_at >= LEASE {
            (contact.failed_at, contact.failed_under, contact.failed_before) = (now, contact.counter, due);
            self.count_as_lost(origin.contact, now);
        } else if is_repair {
            self.suspect(origin.contact, rejection, now);
        }
    }

    fn count_as_lost(&mut self, contact: usize, now: Nanos) {
        if self.contacts[contact].role == Role::Home {
            self.queries
                .iter_mut()
                .for_each(|query| query.has_gap |= query.at_home == AtHome::Asked(Transport::Datagrams));
            // A request that left at once would seem to have crossed the train, and be ignored.
            self.home.note_asked(MARGIN, MARGIN, now);
        } else {
            self.counts.repairs += 1;
            self.send_want(contact, None, now);
        }
    }

    /// Asks by stream for what has twice failed by datagram.
    fn suspect(&mut self, index: usize, rejection: Rejection, now: Nanos) {
        let contact = &mut self.contacts[index];
        if !matches!(contact.role, Role::Home | Role::Candidate) {
            return self.dismiss(index, now);
        }
        let has_spoken = contact.has_spoken();
        (contact.transport, contact.suspicion) = (Transport::Stream, (!has_spoken).then(|| rejection.into()));
        if contact.role == Role::Home {
            self.update_home(now);
            self.plan_placement(now);
        } else if contact.link.is_none() {
            self.ask_by_stream(index, now);
        }
    }

    /// Call when a contact's connection has failed, or has had its time. Says whether that has settled a suspicion.
    pub(super) fn uphold_suspicion(&mut self, contact: usize, now: Nanos) -> bool {
        let Some(rejection) = self.contacts[contact].suspicion.take() else { return false };
        let reason = format!("it takes no connection, and its datagrams are false or damaged: {rejection}");
        self.shun(contact, None, &reason, now);
        true
    }

    fn blame(&mut self, contact: usize, rejection: Rejection, now: Nanos) {
        self.verifier.notify(Event::Rejected { relay: self.contacts[contact].relay.clone(), rejection });
        self.shun(contact, Some(rejection), &rejection.to_string(), now);
    }

    fn shun(&mut self, contact: usize, lie: Option<Rejection>, reason: &str, now: Nanos) {
        self.relays.shun(&self.contacts[contact].relay, lie, now);
        self.note_no(contact, No::Itself, now);
        self.leave(contact, reason, now);
    }
}
