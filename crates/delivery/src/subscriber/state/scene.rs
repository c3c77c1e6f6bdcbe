//! All that a search may read, and what the queries need.

use tickproof_core::{Epoch, NEVER, Nanos, SECOND, Verifier};

use super::contact::{Contact, Contacts};
use super::deadline::Timetable;
use super::home::Home;
use super::placement::Placement;
use super::query::{AtHome, Tracked, Turn};
use super::relays::Relays;
use crate::subscriber::transport::{Transport, Transports};

/// How a subscriber stands at one moment.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub now: Nanos,
    pub verifier: &'a Verifier,
    pub queries: &'a [Tracked],
    pub turn: Turn,
    pub contacts: &'a Contacts,
    pub home: &'a Home,
    pub relays: &'a Relays,
    pub placement: &'a Placement,
    pub transports: &'a Transports,
}

/// When the queries need something, as far as is known now.
#[derive(Clone, Copy)]
pub struct Survey {
    /// When the first is late.
    pub late_at: Nanos,
    /// When the first is late that home is serving.
    pub served_late_at: Nanos,
    /// While home is slow, when the first is no longer on time.
    pub cap_at: Nanos,
    /// When the first reaches the limit of what home can make it wait.
    pub limit_at: Nanos,
    /// When the first, or a nonce, is overdue.
    pub overdue_at: Nanos,
    /// When the first is overdue that home serves by datagram.
    pub lost_at: Nanos,
    /// Whether one of those has a gap.
    pub has_gap: bool,
    /// Whether one that has had results is overdue, unless most relays have refused it for good.
    pub is_urgent: bool,
    /// Whether home has declined one.
    pub is_declined: bool,
    /// Whether one waits for the time in order to start.
    pub is_unstarted: bool,
    /// The first epoch by which one is owed a proof.
    pub first_due: Epoch,
}

impl Scene<'_> {
    #[inline]
    pub fn survey(&self, timetable: Option<Timetable>) -> Survey {
        let mut survey = Survey {
            late_at: NEVER,
            served_late_at: NEVER,
            limit_at: NEVER,
            cap_at: NEVER,
            overdue_at: NEVER,
            lost_at: NEVER,
            has_gap: false,
            is_urgent: false,
            is_declined: false,
            is_unstarted: false,
            first_due: Epoch::MAX,
        };
        let (now, (active_at, timeout)) = (self.now, self.contacts.activity());
        for query in self.queries.iter().filter(|query| self.turn.heeds(query) || query.due.is_none()) {
            let overdue_at = query.overdue_at(timetable, active_at, timeout);
            let late_at = query.late_at(timetable);
            survey.late_at = survey.late_at.min(late_at);
            if !query.is_joining && matches!(query.at_home, AtHome::Asked(_)) {
                survey.served_late_at = survey.served_late_at.min(late_at);
            }
            survey.overdue_at = survey.overdue_at.min(overdue_at);
            if self.home.deadline.slow_since.is_some() {
                let timetable = timetable.map(|timetable| timetable.for_candidates());
                survey.cap_at = survey.cap_at.min(query.overdue_at(timetable, active_at, timeout));
            }
            survey.is_unstarted |= query.due.is_none();
            survey.first_due = survey.first_due.min(query.due.unwrap_or(Epoch(0)));
            survey.is_declined |= matches!(query.at_home, AtHome::Declined(_));
            if query.at_home == AtHome::Asked(Transport::Datagrams) {
                // Late updates that come in sequence are not lost, and a loss among them shows as a gap.
                let next_at = if self.home.deadline.lags() { active_at + SECOND + timeout } else { -NEVER };
                survey.lost_at = survey.lost_at.min(overdue_at.max(next_at));
                survey.has_gap |= query.has_gap;
            }
            if overdue_at <= now {
                let limit_at = timetable.zip(query.due).map_or(overdue_at, |(it, due)| it.limit(due));
                survey.limit_at = survey.limit_at.min(limit_at);
                survey.is_urgent |= !query.is_joining && query.refused_by.len() < self.relays.count() / 2 + 1;
            }
        }
        survey
    }

    /// Whether some query has had results, and no relay has refused it for good.
    pub fn was_served(&self) -> bool {
        self.queries.iter().any(|query| !query.is_joining && query.refused_by.is_empty())
    }

    /// A relay that answers datagrams more slowly than home is taken to be further away only if the list gives it a region.
    pub fn credible_round_trip(&self, contact: &Contact) -> Nanos {
        let may_be_far = contact.link.has_stream() || self.relays.has_region(contact.relay());
        contact.link.round_trip().min(if may_be_far { NEVER } else { self.contacts.round_trip() })
    }

    /// Whether the search for a standby has been in vain while home served. The other relays may take no datagrams.
    pub fn others_ignore_pings(&self) -> bool {
        let others = self.relays.count().saturating_sub(1);
        let all_have_failed = |home: &Contact| self.relays.standby_for(home.relay(), self.now).is_none();
        others > 0
            && (self.placement.seeks as usize >= others.min(2)
                || (others <= 2 && self.contacts.home().is_some_and(all_have_failed)))
    }
}
