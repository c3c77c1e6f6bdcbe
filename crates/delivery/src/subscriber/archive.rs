//! When to ask the operator's archive. It is one machine, so it serves only what the relays have deleted.

use std::sync::Arc;

use tickproof_core::Nanos;

use super::Subscriber;
use super::state::{Role, Tracked};
use crate::tuning::FIRST_STEPS;

/// The archive has one turn after this many of the list's, so that one relay's word sends nobody there.
const LISTED_TURNS: usize = 3;

impl Subscriber {
    /// The archive, if `query` has need of it.
    pub(super) fn archive_for(&self, query: &Tracked) -> Option<&Arc<str>> {
        self.relays.known().archive().filter(|_| query.needs_old_history)
    }

    /// The archive, if a search is to ask it after so many `steps`.
    pub(super) fn archives_turn(&self, steps: u32, now: Nanos) -> Option<Arc<str>> {
        let listed_turns = self.relays.count().clamp(1, LISTED_TURNS);
        if steps as usize % (listed_turns + 1) != listed_turns {
            return None;
        }
        let mut refused = self.queries.iter().filter(|it| !it.refused_by.is_empty() && self.turn.heeds(it));
        let archive =
            refused.find_map(|query| self.archive_for(query).filter(|it| !query.refused_by.contains(it)));
        // A relay that has no feed answers no nonce, and so never gets as far as refusing a query of the past.
        let lacks_time = steps as usize >= self.relays.count().min(FIRST_STEPS as usize - 1)
            && self.queries.iter().any(|query| query.is_dated && query.due.is_none());
        let archive = archive.or(self.relays.known().archive().filter(|_| lacks_time));
        archive.filter(|archive| !self.relays.is_shunned(archive, now)).cloned()
    }

    /// The archive, if it has left a datagram unanswered. No other relay can stand in for it, so the next step connects
    /// to it.
    pub(super) fn silent_archive(&self) -> Option<usize> {
        let archive = self.relays.known().archive()?;
        self.contacts.iter().position(|it| {
            it.role == Role::Candidate
                && it.relay() == archive
                && it.link.awaits_cookie()
                && it.ticket.is_none()
        })
    }

    /// Whether `relay` is listed or preferred, or is the archive and still needed.
    pub(super) fn may_be_home(&self, relay: &Arc<str>) -> bool {
        let archive = self.queries.iter().filter_map(|query| self.archive_for(query));
        self.relays.all().chain(archive).any(|it| it == relay)
    }

    /// Any relay can serve a query whose results are on time.
    pub(super) fn note_caught_up(&mut self, now: Nanos) {
        let Some(timetable) = self.timetable(now) else { return };
        for query in self.queries.iter_mut().filter(|query| !query.is_joining) {
            query.needs_old_history &= query.late_at(Some(timetable)) <= now;
        }
    }
}
