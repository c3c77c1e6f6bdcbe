//! Queries that leave the line and come back, and a network that does.

use std::time::Duration;

use tickproof_core::{Epoch, Nanos, QueryId, nanos};

use super::Subscriber;
use super::state::{AtHome, Role};

impl Subscriber {
    /// Stops asking for a query, which keeps its place and turns stale as usual. Once all are paused, no relay is contacted.
    pub fn pause_query(&mut self, query: QueryId, now: Duration) {
        if self.verifier.pause(query, nanos(now)) {
            self.regroup(nanos(now));
            self.withdraw(query, nanos(now));
            self.note_fewer_queries(nanos(now));
        }
    }

    /// Has a paused query go on from its place, or with `LATEST ONLY` from the present. Returns the epoch of the first result
    /// that it lacks, if it was paused and had started.
    pub fn resume_query(&mut self, query: QueryId, now: Duration) -> Option<Epoch> {
        let (was_full, due) = (self.verifier.is_full(), self.verifier.resume(query, nanos(now)));
        self.regroup(nanos(now));
        self.read_on(was_full, nanos(now));
        due
    }

    /// For a driver that learns that its machine is on a network again. If results are late, it starts afresh at the last
    /// relay that served, and does not wait out the pauses of a search that could reach nobody.
    pub fn retry_now(&mut self, now: Duration) {
        if self.search.noticed_at().is_none() && self.home().is_some() || self.queries.is_empty() {
            return;
        }
        (0..self.contacts.len()).rev().for_each(|contact| self.drop_contact(contact));
        self.queries.iter_mut().for_each(|query| query.at_home = AtHome::Unasked);
        self.left_because.get_or_insert_with(|| "the network has changed".into());
        self.returns = self
            .announced
            .as_ref()
            .is_some_and(|relay| self.may_be_home(relay) && !self.relays.is_shunned(relay, nanos(now)));
        (self.search, self.packets, self.nonces, self.home) = Default::default();
        self.wake_at = nanos(now);
    }

    /// See [`Regrouped::Again`](tickproof_core::Regrouped::Again).
    pub(super) fn track_again(&mut self, query: QueryId, now: Nanos) {
        self.withdraw(query, now);
        self.track(query, false, now);
        let index = self.find(query).expect("it is tracked");
        let tracked = &mut self.queries[index];
        // Its search is that of a failover. Home may have missed that it left, and its old updates may still come.
        tracked.is_joining &= tracked.due.is_some();
        (tracked.is_dated, tracked.has_gap, tracked.changed_at) = (false, true, now);
    }

    /// Takes a query from every relay. Only home can be told of a change, so the others are dismissed.
    fn withdraw(&mut self, query: QueryId, now: Nanos) {
        for contact in 0..self.contacts.len() {
            if self.contacts[contact].role != Role::Home && self.contacts[contact].asked.contains(&query) {
                self.dismiss(contact, now);
            }
        }
        self.forget(query);
    }
}
