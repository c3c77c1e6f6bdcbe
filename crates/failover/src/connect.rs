//! Opens and closes links, and keeps the current one asked for every query.

use std::sync::Arc;
use std::time::Duration;

use super::Subscriber;
use super::action::{Action, LinkId};
use super::clock::Arrivals;
use super::link::{Link, Question};
use super::relays::Relays;
use super::slot::{Slot, Standing};
use super::timing::{
    CONNECT_BACKOFF, FAILED_REST, NEVER, Nanos, RECONNECT_LEAD, RECONNECT_SPREAD, REFUSED_REST, SETTLE,
    SETTLE_RESULTS, nanos,
};
use tickproof_core::wire::{PREAMBLE, Request};
use tickproof_core::{Event, QueryId};

/// Connections tried with no pause between them, since a dead site takes several relays with it.
const QUICK_ATTEMPTS: u8 = 6;

/// Why a link is given up, which decides how long its relay is left alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Failed,
    Refused,
    Lied,
}

impl Subscriber {
    /// A connection has ended, or could not be opened.
    pub fn handle_closed(&mut self, link: LinkId, reason: &str, now: Duration) {
        let Some(link) = self.find(link) else { return };
        let Link { relay, has_answered, has_served, has_spoken, .. } = &self.links[link];
        if *has_served {
            // That says nothing of the others, and several may have died with it.
            self.restraint = Default::default();
        } else if !has_spoken {
            // A dead relay's port costs two packets.
            self.restraint.until = 0;
            self.survey.was_cheap(relay, nanos(now));
        }
        if !has_answered && !self.relays.is_troubled(relay) {
            self.verifier.notify(Event::Unreachable { relay: relay.clone(), reason: reason.to_owned() });
        }
        self.give_up(link, Fault::Failed, reason, nanos(now));
        self.tick(nanos(now));
    }

    pub(crate) fn find(&self, id: LinkId) -> Option<usize> {
        self.links.iter().position(|link| link.id == id)
    }

    /// Whether no query has had a result yet.
    pub(crate) fn is_joining(&self) -> bool {
        self.slots.iter().all(Slot::is_joining)
    }

    /// Whether full links hold it back for longest: it has no results to lose, and no relay rations it by ping.
    pub(crate) fn waits_long(&self, now: Nanos) -> bool {
        self.is_joining() && !self.survey.works(now)
    }

    pub(crate) fn current(&self) -> Option<usize> {
        self.links.iter().position(|link| link.current)
    }

    pub(crate) fn current_link(&self) -> Option<&Link> {
        self.links.iter().find(|link| link.current)
    }

    /// Finds a current link when there is none: a probe that is already open, or a new connection.
    pub(crate) fn connect(&mut self, now: Nanos) -> Option<usize> {
        let best_probe = (0..self.links.len()).max_by_key(|link| self.links[*link].has_answered);
        let link = match best_probe {
            Some(link) => link,
            None if self.is_due(self.connect_at.max(self.restraint.until), now) => {
                let relay = if self.was_refused && self.survey.works(now) {
                    self.survey(None, false, now)?.relay
                } else {
                    self.pick(&[], false, now).inspect_err(|at| self.wake_at = self.wake_at.min(*at)).ok()?
                };
                self.attempts = self.attempts.saturating_add(1);
                self.open(relay, now)
            }
            None => return None,
        };
        Some(self.make_current(link, now))
    }

    /// The best relay that has no link and is not one to `skip`, or when one will have rested. As a last resort it
    /// `may_redial` the current one, since it may be the connection that is dead and not the relay.
    pub(crate) fn pick(
        &mut self,
        skip: &[Arc<str>],
        may_redial: bool,
        now: Nanos,
    ) -> Result<Arc<str>, Nanos> {
        let mut pick = |relays: &mut Relays, redial: bool| {
            let holds = |link: &Link, relay: &_| link.relay == *relay && !(redial && link.current);
            let taken = |relay: &_| skip.contains(relay) || self.links.iter().any(|link| holds(link, relay));
            relays.pick(taken, now, &mut self.random)
        };
        let other = pick(&mut self.relays, false);
        let is_promising = other.as_ref().is_ok_and(|relay| !self.relays.is_hopeless(relay));
        if is_promising || !may_redial { other } else { pick(&mut self.relays, true) }
    }

    pub(crate) fn open(&mut self, relay: Arc<str>, now: Nanos) -> usize {
        self.ping_beside(&relay, now);
        self.restraint.opened(self.waits_long(now), now, &mut self.random);
        let link = LinkId(self.next_link);
        self.next_link = self.next_link.wrapping_add(1);
        self.links.reserve_exact(1);
        let (feed, lowest_serial) =
            (self.verifier.keyring().feed().id, self.verifier.keyring().lowest_serial());
        self.links.push(Link::new(link, relay.clone(), lowest_serial, now));
        self.actions
            .extend([Action::Connect { link, relay }, Action::Send { link, bytes: PREAMBLE.to_vec() }]);
        self.send(self.links.len() - 1, &Request::Hello { feed, lowest_serial });
        self.links.len() - 1
    }

    /// Closes all other links, and returns this one's new place.
    pub(crate) fn make_current(&mut self, link: usize, now: Nanos) -> usize {
        let id = self.links[link].id;
        self.close_links(|link| link.id != id);
        // A trial is of no use if the old link has moved its query on meanwhile.
        if let Some(&trial) = self.links[0].streams().first()
            && self.place(trial).1 != trial.from
        {
            self.cancel(0, trial.query);
        }
        let link = &mut self.links[0];
        link.current = true;
        for slot in &mut self.slots {
            let asked = link.streams().iter().any(|stream| stream.query == slot.id);
            slot.standing = if asked { Standing::Asked } else { Standing::Unasked };
            slot.repairs = Default::default();
            if slot.progress.is_some() {
                slot.grant_grace(now);
            }
        }
        // With a tight bound, neither a new nonce nor datagrams are urgent, and the relay may be taking in a crowd.
        let settled_at = now + self.verifier.clock().present(now).map_or(0, |_| self.random.about(SETTLE));
        self.renewal.at = self.renewal.at.min(settled_at);
        self.probing.hurry(now);
        self.leave_if_unlisted(0, now);
        if let Some(serial) = self.relays.serial() {
            self.send(0, &Request::Relays(serial));
        }
        let step = self.slots.iter().map(|slot| slot.step).min().unwrap_or(0);
        let worth_it_at =
            now + self.random.about(self.verifier.clock().span(step.saturating_mul(SETTLE_RESULTS)));
        self.plan_datagrams(0, settled_at.min(worth_it_at));
        self.announce_switch(0);
        0
    }

    /// Reports a switch once the new relay has shown something signed, so that failed tries make no noise.
    pub(crate) fn announce_switch(&mut self, link: usize) {
        let Link { relay, current, has_answered, .. } = &self.links[link];
        if let Some(left) = self.left.take_if(|_| *current && *has_answered) {
            let (from, reason) = *left;
            self.verifier.notify(Event::Switched { from, to: relay.clone(), reason });
        }
    }

    /// Closes a link, and rests its relay.
    pub(crate) fn give_up(&mut self, link: usize, fault: Fault, reason: &str, now: Nanos) {
        let (id, relay) = (self.links[link].id, self.links[link].relay.clone());
        let rest = if fault == Fault::Refused { REFUSED_REST } else { FAILED_REST };
        self.relays.rest(&relay, rest, fault == Fault::Lied, now, &mut self.random);
        if fault == Fault::Lied {
            // It may have made up the congestion too.
            self.restraint = Default::default();
            self.probing.dismiss(now);
        }
        if self.links[link].current {
            self.left.get_or_insert_with(|| Box::new((relay, reason.to_owned())));
            self.connect_at = now + self.reconnect_delay(now);
            // A dead relay says nothing of whether the others are still full.
            self.was_refused = fault == Fault::Refused || (self.was_refused && !self.links[link].has_spoken);
        }
        self.close_links(|link| link.id == id);
    }

    fn reconnect_delay(&mut self, now: Nanos) -> Nanos {
        if let Some(tries) = self.attempts.checked_sub(QUICK_ATTEMPTS) {
            return self.random.wait(CONNECT_BACKOFF, tries);
        }
        let arrivals =
            self.slots.iter().map(|slot| slot.due().and_then(|due| self.verifier.clock().arrival(due, now)));
        let spare = arrivals.min().flatten().map_or(0, |arrival| arrival - now - RECONNECT_LEAD);
        self.random.about(spare.clamp(0, RECONNECT_SPREAD))
    }

    pub(crate) fn close_links(&mut self, mut closes: impl FnMut(&Link) -> bool) {
        let closed = self.links.extract_if(.., |link| closes(link));
        self.actions.extend(closed.map(|link| Action::Close { link: link.id }));
        self.links.shrink_to(1);
    }

    /// Sends the current link the queries and the nonce that are due.
    pub(crate) fn request(&mut self, link: usize, now: Nanos) {
        for slot in 0..self.slots.len() {
            if self.is_due(self.slots[slot].ask_at(self.verifier.clock(), now), now) {
                self.ask(link, slot);
                self.slots[slot].standing = Standing::Asked;
                self.slots[slot].grant_grace(now);
            }
        }
        let renew_at = if self.links[link].nonce.is_none() { self.renewal.at } else { NEVER };
        if self.is_due(renew_at, now) {
            self.send_nonce(link, now);
        }
    }

    /// Subscribes to a started query from its cursor.
    pub(crate) fn ask(&mut self, link: usize, slot: usize) {
        let slot = &self.slots[slot];
        let (query, cursor) = (
            self.verifier.query(slot.id).expect("it is live").clone(),
            slot.progress.expect("it has started").cursor,
        );
        let id = self.links[link].open_stream(slot.id, cursor.known);
        self.send(link, &Request::Subscribe { id, cursor, query: &query.text });
    }

    /// Unsubscribes from a query, if the link carries it.
    pub(crate) fn cancel(&mut self, link: usize, query: QueryId) {
        if let Some(stream) = self.links[link].close_stream(query) {
            self.send(link, &Request::Unsubscribe(stream));
        }
    }

    pub(crate) fn send_nonce(&mut self, link: usize, now: Nanos) {
        let nonce = self.verifier.nonce(now);
        self.links[link].nonce =
            Some(Question { nonce, made: now, lowest_serial: self.verifier.keyring().lowest_serial() });
        self.send(link, &Request::Nonce(nonce));
    }

    /// Requests in a row to one link share a write.
    pub(crate) fn send(&mut self, link: usize, request: &Request<'_>) {
        let id = self.links[link].id;
        if let Some(Action::Send { link, bytes }) = self.actions.back_mut()
            && *link == id
        {
            return request.encode(bytes);
        }
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        self.actions.push_back(Action::Send { link: id, bytes });
    }
}
