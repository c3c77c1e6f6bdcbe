//! The standby's part in a search. It has a cookie or an open connection, so its answer takes one round trip.

use tickproof_core::{NEVER, Nanos};

use super::pace::last_call_at;
use super::{Search, Stage};
use crate::subscriber::state::{Contact, Contacts, Role, Scene};
use crate::tuning::LONGEST_WAIT;

impl Search {
    /// The standby, unless this search has asked it.
    pub fn spare_standby(&self, contacts: &Contacts) -> Option<usize> {
        contacts.find(Role::Standby).filter(|_| self.standby == Stage::Unasked)
    }

    /// Whether another relay can be asked at little cost. Once the standby's cookie has been used, the short deadline that
    /// it allowed holds to the search's end.
    #[inline]
    pub fn can_hedge(&self, contacts: &Contacts) -> bool {
        self.is_hedged
            || contacts.find(Role::Standby).is_some_and(|standby| contacts[standby].link.has_cookie())
    }

    /// Whether there is a standby to ask, and no reason to think that it is as late as home. Otherwise it is pinged first.
    pub fn standby_may_help(&self, scene: &Scene<'_>) -> bool {
        let deadline = &scene.home.deadline;
        let is_late =
            scene.contacts.home().is_some() && (deadline.lacks_epoch || deadline.slow_since.is_some());
        self.spare_standby(scene.contacts).is_some() && (!is_late || self.standby_is_ahead(scene))
    }

    /// Whether the standby's last pong has claimed an epoch whose result is missing.
    pub(super) fn standby_is_ahead(&self, scene: &Scene<'_>) -> bool {
        let end = self.spare_standby(scene.contacts).map(|standby| scene.contacts[standby].pings.end);
        let mut heeded = scene.queries.iter().filter(|query| scene.turn.heeds(query));
        heeded.any(|query| query.due.zip(end).is_some_and(|(due, end)| due < end))
    }

    /// Call after a step that only pings the standby. If that `is_first`, the standby may yet be asked, and must not take
    /// two turns of a round.
    pub fn note_ping(&mut self, is_first: bool) {
        self.steps -= u32::from(is_first);
        self.is_unanswered = true;
    }

    /// Call after a step that asks the standby. It was ready lately, so a lost packet or a queue is likelier than its death.
    /// No connection is opened until a reminder has had its time.
    pub fn note_standby(&mut self, standby: &Contact, scene: &Scene<'_>) {
        let reminding = if standby.link.has_stream() { standby.link.repair_time() } else { 0 };
        self.fetches_until = scene.now + self.fetch_time(standby, scene) + reminding;
        (self.standby, self.is_hedged, self.tried_at) =
            (Stage::Asked, standby.link.has_cookie(), Some(scene.now));
    }

    /// When to remind a standby that has not answered. By datagram that waits until another relay has shown that the path
    /// is not cut.
    pub fn remind_at(&self, scene: &Scene<'_>) -> Nanos {
        let silent = scene
            .contacts
            .asked_standby()
            .filter(|_| self.standby == Stage::Asked)
            .map(|it| &scene.contacts[it]);
        let may_hear = |it: &&Contact| it.link.has_stream() || scene.transports.heard_at() > it.active_at;
        let at = silent.filter(may_hear).map_or(NEVER, |it| it.active_at + it.link.timeout());
        at.max(self.queued_until(scene))
    }

    pub fn note_reminder(&mut self) {
        self.standby = Stage::Reminded;
    }

    /// Call when a relay has sent anything.
    #[inline]
    pub fn note_life(&mut self, contacts: &Contacts, contact: usize) {
        self.is_unanswered &= contacts[contact].role == Role::Home;
        if contacts.asked_standby() == Some(contact) {
            self.standby = Stage::Alive;
        }
    }

    pub fn standby_has_answered(&self) -> bool {
        self.standby == Stage::Alive
    }

    /// Until when a standby that lives holds the search, since a crowd that went on would only lengthen every queue. One
    /// more relay is asked by datagram, in case the trouble is the standby's own.
    pub(super) fn awaits_standby_until(&self, scene: &Scene<'_>) -> Nanos {
        let holds = self.standby_has_answered()
            && scene.contacts.asked_standby().is_some()
            && (self.steps > 1 || self.would_dial(scene));
        // One that only gives a place in its queue must not make a query stale.
        let is_queued = scene.contacts.asked_standby().is_some_and(|it| scene.contacts[it].ticket.is_some());
        let latest = if is_queued && self.steps == 1 { last_call_at(scene) } else { NEVER };
        self.noticed_at.filter(|_| holds).map_or(-NEVER, |at| latest.min(at + LONGEST_WAIT))
    }
}
