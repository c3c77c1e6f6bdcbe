//! Decides whose fault it is that something does not verify, and bounds what a relay can have checked in vain.
//!
//! Anyone on the path can damage a train, so a bad one counts as a loss. If its repair is bad too, the relay is asked by
//! stream, and judged by that. If it takes no connection, it is avoided and not blamed.

use tickproof_core::evidence::{Claim, Method, Place};
use tickproof_core::{Event, Nanos, QueryId, Rejection, Timeline};

use super::Subscriber;
use super::receive::Origin;
use super::search::No;
use super::state::{AtHome, BadTrain, Offered, Role};
use super::transport::Transport;
use crate::tuning::{FREE_FAILURES, LEASE, MARGIN, WASTE, WASTED_FRAME_BYTES, WASTED_UPDATE_BYTES};

fn is_for_want_of_key(rejection: Rejection) -> bool {
    matches!(rejection, Rejection::UnknownKey(_) | Rejection::KeyOutsideSpan(..))
}

impl Subscriber {
    /// Whether a claim that has failed may be a true answer to a cursor that the verifier has changed since. Home has
    /// been told the new one, so that can be only until it has answered. An offer is like such a cursor.
    pub(super) fn may_answer_old_cursor(&self, contact: usize, claim: &Claim<'_>, now: Nanos) -> bool {
        let (Claim::Update { update, .. }, contact) = (claim, &self.contacts[contact]) else { return false };
        let id = QueryId(update.id);
        self.find(id).zip(self.verifier.progress(id)).is_some_and(|(index, progress)| {
            let may_be_old =
                progress.is_joining() || (update.method == Method::Held && !progress.cursor.held);
            let has_guessed = contact.offered == Offered::InVain && now - contact.enlisted_at < LEASE;
            has_guessed
                || contact.enlisted_at <= self.queries[index].changed_at
                    && (may_be_old || contact.role != Role::Home)
        })
    }

    /// Takes in such a claim. A new lease has no old cursor, so the relay is left unless a repair will do.
    pub(super) fn excuse(&mut self, origin: Origin, rejection: Rejection, now: Nanos) {
        self.has_key &= !is_for_want_of_key(rejection);
        let contact = &self.contacts[origin.contact];
        if origin.transport == Transport::Stream {
            self.leave(origin.contact, "a query has begun anew since it was asked", now);
        } else if contact.role == Role::Home && contact.link.transport() == Transport::Datagrams {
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
        } else if contact.link.transport() == Transport::Stream || contact.role.is_only_pinged() {
            return;
        }
        if contact.role == Role::Home {
            self.search.end_hold(now);
        }
        let due = self.queries.iter().map(|query| query.due).min().flatten();
        match contact.note_bad_train(due, is_excused, now) {
            BadTrain::Lost => self.count_as_lost(origin.contact, now),
            BadTrain::Expected => {}
            BadTrain::Repeated => self.suspect(origin.contact, rejection, now),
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
        contact.link.give_up_datagrams();
        contact.faults.suspicion = (!contact.link.has_spoken()).then(|| rejection.into());
        if contact.role == Role::Home {
            self.update_home(now);
            self.plan_placement(false, now);
        } else if !contact.link.has_stream() {
            self.ask_by_stream(index, now);
        }
    }

    /// Call when a contact's connection has failed, or has had its time. Says whether that has settled a suspicion.
    pub(super) fn uphold_suspicion(&mut self, contact: usize, now: Nanos) -> bool {
        let Some(rejection) = self.contacts[contact].faults.suspicion.take() else { return false };
        let reason = format!("it takes no connection, and its datagrams are false or damaged: {rejection}");
        self.shun(contact, None, &reason, now);
        true
    }

    fn blame(&mut self, contact: usize, rejection: Rejection, now: Nanos) {
        self.verifier.notify(Event::Rejected { relay: self.contacts[contact].relay().clone(), rejection });
        self.shun(contact, Some(rejection), &rejection.to_string(), now);
    }

    fn shun(&mut self, contact: usize, lie: Option<Rejection>, reason: &str, now: Nanos) {
        self.relays.shun(self.contacts[contact].relay(), lie, now);
        self.note_no(contact, No::Itself, now);
        self.leave(contact, reason, now);
    }

    pub(super) fn count_useless_frame(&mut self, contact: usize, length: usize, now: Nanos) {
        self.waste(contact, (length as f64).min(WASTE.burst / 2.0) + WASTED_FRAME_BYTES as f64, now);
    }

    /// Call for an update that is neither taken nor rejected. One that `was_at_cursor` may have cost as much as a true one,
    /// however short it is.
    pub(super) fn count_failure(&mut self, contact: usize, place: &Place, was_at_cursor: bool, now: Nanos) {
        let query = self.find(place.query).filter(|_| was_at_cursor).map(|index| &mut self.queries[index]);
        let is_repeated = query.is_some_and(|query| {
            query.failures = query.failures.saturating_add(1);
            query.failures > FREE_FAILURES
        });
        self.waste(contact, if is_repeated { WASTE.burst / 4.0 } else { WASTED_UPDATE_BYTES as f64 }, now);
    }

    fn waste(&mut self, contact: usize, bytes: f64, now: Nanos) {
        let waste = &mut self.contacts[contact].faults.waste;
        waste.spend(WASTE, bytes, now);
        if waste.ready_at(WASTE, 0.0) > now {
            self.leave(contact, "it sends far more than the queries need", now);
        }
    }
}
