//! Asking other relays for what home has not sent. `pace.rs` says when.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Nanos, QueryId};
use tickproof_protocol::Tag;

use super::aside::Turn;
use super::contact::{Contact, Role, Transport};
use super::pace::Pace;
use super::query::{AtHome, Tracked};
use super::relays::QUICK_STEPS;
use super::send::Room;
use super::standby::Stage;
use super::ticket::Ticket;
use super::timers::Survey;
use super::{Choice, Subscriber};
use crate::secret;
use crate::tuning::{
    ANSWER_TIME, DIAL_COST, FIRST_STEPS, FRAME_PATIENCE, HEARING, LEASE, LONGEST_ROUND_TRIP, OPENING,
    PATIENT, PIECE_TIME, REQUEST_COST,
};

/// It lasts from when something is overdue until home is on time.
#[derive(Debug, Default)]
pub(super) struct Search {
    /// When something was found overdue, if it still is late.
    pub noticed_at: Option<Nanos>,
    /// Relays asked, and those of them by stream.
    pub steps: u32,
    pub stream_steps: u32,
    /// Those of them that the newest known list lacks.
    pub unlisted_steps: usize,
    /// When the first was asked.
    pub began_at: Option<Nanos>,
    /// Since when home has sent some results on time, while others are late.
    pub punctual_since: Option<Nanos>,
    pub pace: Pace,
    pub standby: Stage,
    /// Whether it has used the standby's cookie. The short deadline that the cookie allowed then holds to its end.
    pub is_hedged: bool,
    /// The first relay that has given a place in its queue, and when that comes to count as a refusal.
    pub queued_at: Option<(Arc<str>, Nanos)>,
    /// Whether any relay has said so again much later. If not, the wait has another cause, such as a halt of the feed.
    pub is_still_queued: bool,
    /// Until when a candidate's catch-up is awaited.
    pub fetches_until: Nanos,
    /// Until when late updates are dropped, so that the cursor stays where a better relay was asked to start.
    pub holds_until: Nanos,
}

impl Subscriber {
    /// Asks the next relay for what is overdue. With no home, that relay becomes it.
    pub(super) fn step(&mut self, survey: &Survey, now: Nanos) {
        let is_first = self.search.began_at.is_none();
        self.search.began_at.get_or_insert(now);
        let standby = self.spare_standby();
        if let Some(standby) =
            standby.filter(|_| self.search.steps == 0).map(|standby| &self.contacts[standby])
        {
            self.relays.carry_on_after(&standby.relay, standby.transport);
        }
        if let Some(standby) = standby.filter(|_| self.standby_may_help()) {
            self.take_standby(standby, now);
            return self.try_candidate(standby, now);
        }
        if let Some(archive) = self.silent_archive() {
            self.note_step(Transport::Stream, now);
            let contact = &mut self.contacts[archive];
            (contact.transport, contact.active_at) = (Transport::Stream, now);
            return self.ask(archive, now);
        }
        let transport = self.next_transport(now);
        let relay = match standby.filter(|_| is_first) {
            Some(standby) => Some(self.contacts[standby].relay.clone()),
            None => self.next_relay(transport, survey, now),
        };
        // A ping asks whether it has the epoch that home waits for, and keeps it as the standby if it has not.
        // One that has left a ping unanswered is asked like any other relay.
        let is_pinged =
            |it: &Contact| Some(&it.relay) == relay.as_ref() && (is_first || !it.pings.is_awaited());
        if let Some(standby) = standby.filter(|standby| is_pinged(&self.contacts[*standby])) {
            self.note_step(Transport::Datagrams, now);
            // It may yet be asked, and must not take two turns of a round.
            self.search.steps -= u32::from(is_first);
            self.search.pace.is_unanswered = true;
            return self.ping(standby, now);
        }
        self.search.unlisted_steps +=
            usize::from(relay.as_ref().is_some_and(|it| self.relays.is_unlisted(it)));
        self.search.stream_steps += u32::from(transport == Transport::Stream);
        let transport = relay.as_ref().map_or(transport, |relay| usable(transport, relay));
        self.note_step(transport, now);
        // By datagram, home's turn needs no new lease.
        if let Some(home) = self.home().filter(|home| Some(&self.contacts[*home].relay) == relay.as_ref())
            && (transport, survey.is_declined) == (Transport::Datagrams, false)
            && self.contacts[home].link.is_none()
            && self.home.has_served
            && survey.lost_at <= now
        {
            return self.repair(home, now);
        }

        // A relay that is still being dialled, or keeps a place in its queue, has been asked already.
        let is_asked = |relay: &Arc<str>| {
            self.contacts.iter().filter(|it| it.relay == *relay && !it.role.is_only_pinged()).any(|contact| {
                contact.ticket.is_some_and(Ticket::is_kept)
                    || (transport == Transport::Stream
                        && contact.is_dialling(now)
                        && now - contact.active_at < HEARING)
            })
        };
        let Some(relay) = relay.filter(|relay| self.home().is_none() || !is_asked(relay)) else { return };
        let is_first_dial = !self.contacts.iter().any(|it| it.is_awaited && it.is_dialling(now));
        let contact = self.add_contact(relay, Role::Candidate, transport, now);
        // If all datagrams have stopped, the path is most likely cut. A crowd must not find itself on streams afterwards.
        let is_cut = self.search.steps <= 2 * FIRST_STEPS
            && self.search.noticed_at.is_some_and(|at| (0..LEASE).contains(&(at - self.heard_at)));
        self.contacts[contact].is_awaited =
            (is_first_dial || now < survey.late_at) && survey.overdue_at <= now && !is_cut;
        self.try_candidate(contact, now);
    }

    /// Whether the next step would open a connection.
    pub(super) fn would_dial(&self, now: Nanos) -> bool {
        !self.standby_may_help() && self.next_transport(now) == Transport::Stream
    }

    fn try_candidate(&mut self, contact: usize, now: Nanos) {
        if let Some(home) = self.home() {
            self.contacts[contact].asked = self.overdue(now);
            self.contacts[contact].home_bytes = self.contacts[self.carrier().unwrap_or(home)].bytes;
            self.ask(contact, now);
        } else {
            self.search.noticed_at.get_or_insert(now);
            self.move_to(contact, "", now);
            self.update_home(now);
        }
    }

    fn next_relay(&mut self, transport: Transport, survey: &Survey, now: Nanos) -> Option<Arc<str>> {
        let (home, search) = (self.home().map(|home| &self.contacts[home]), &self.search);
        let is_first = self.announced.is_none() && search.steps == 0;
        match home {
            None if std::mem::take(&mut self.returns) => self.announced.clone(),
            None if is_first && self.relays.prefer.is_some() => self.relays.prefer.clone(),
            // It may be only the datagrams that fail.
            Some(home)
                if home.link.is_none() && (transport, search.stream_steps) == (Transport::Stream, 0) =>
            {
                Some(home.relay.clone())
            }
            // Home's turn, with a new lease, comes after every other's, and not while it has every query and sends.
            _ => {
                let steps = if transport == Transport::Stream { search.stream_steps } else { search.steps };
                let avoid = home.map(|home| &home.relay).or(self.announced.as_ref());
                let is_sending = now - self.activity().0 < HEARING
                    && self.home.has_served
                    && !survey.is_declined
                    && !self.has_carrier;
                let avoid = avoid.filter(|_| is_sending || (steps as usize) < self.relays.count()).cloned();
                let standby =
                    self.asked_standby().filter(|_| steps < QUICK_STEPS && transport == Transport::Datagrams);
                self.archives_turn(steps, now).or_else(|| {
                    // A search that carries on from the last one may come to the standby, which it has just asked.
                    let mut next = || self.relays.next(transport, avoid.as_ref(), steps, now);
                    next()
                        .filter(|relay| standby.is_none_or(|it| self.contacts[it].relay != *relay))
                        .or_else(next)
                })
            }
        }
    }

    /// When to give up on a contact other than home.
    pub(super) fn forget_at(&self, contact: &Contact) -> Nanos {
        let home = self
            .carrier()
            .or(self.home())
            .map(|home| &self.contacts[home])
            .filter(|home| home.unread_bytes() > 0);
        let is_slower =
            home.is_some_and(|home| contact.bytes < home.bytes.saturating_sub(contact.home_bytes));
        match (contact.link.as_ref().filter(|_| contact.role == Role::Candidate), contact.ticket) {
            (_, Some(ticket)) => ticket.since + 2 * PATIENT.longest,
            // It shares the subscriber's link with a large frame from home, and gets less of it.
            // That frame may never end, so the time grows while nothing of home's verifies.
            (Some(link), _) if is_slower => {
                let in_vain = link.opened_at - self.waited_since(contact).unwrap_or(link.opened_at);
                link.opened_at + PATIENT.first.max(in_vain / FRAME_PATIENCE)
            }
            // Behind a queue, a connection that is closed early has cost a fifth of the packets. A long search can
            // afford to outlast a lost packet, and cannot afford to pass the one good relay.
            (Some(link), _)
                if !link.has_spoken
                    && !contact.is_awaited
                    && contact.transport == Transport::Stream
                    && self.relays.known().archive() != Some(&contact.relay) =>
            {
                let opening = self.opening.max(LONGEST_ROUND_TRIP);
                let spare = if self.search.steps > 2 * FIRST_STEPS { HEARING } else { ANSWER_TIME };
                link.opened_at + (2 * opening + spare).min(OPENING) + self.own_delay()
            }
            _ => contact.active_at + OPENING + self.own_delay(),
        }
    }

    /// Since when the first query that a contact was asked for has been due, and had no update.
    pub(super) fn waited_since(&self, contact: &Contact) -> Option<Nanos> {
        let query = &self.queries[self.find(*contact.asked.first()?)?];
        let ended_at = query.due.and_then(|due| self.verifier.clock().latest_end(due));
        ended_at.max(Some(query.advanced_at))
    }

    /// Call before a candidate is told to stop. If a new home has been late too, and the candidate has had no time to
    /// answer, it need not wait for the next round.
    pub(super) fn return_turn(&mut self, contact: usize, now: Nanos) {
        let link = self.contacts[contact].link.as_ref();
        let is_cut_short =
            link.is_some_and(|link| !link.has_spoken && now - link.opened_at < 2 * LONGEST_ROUND_TRIP);
        if is_cut_short && self.home.deadline.was_past_cap && self.has_just_moved(now) {
            self.relays.step_back(Transport::Stream);
        }
    }

    /// Call while nothing is late. The search is over unless home is slow.
    #[inline]
    pub(super) fn note_calm(&mut self, now: Nanos) {
        self.home.calm();
        self.search.pace.end_hold(now);
        // A home that has only been asked may yet fail, and the search then goes on where it was.
        if !self.home.has_served {
            return;
        }
        if std::mem::take(&mut self.home.has_earned) && self.search.steps == 0 {
            self.budget.earn(REQUEST_COST);
        }
        let noticed_at = self.search.noticed_at.take();
        self.search.punctual_since = None;
        noticed_at.filter(|_| self.turn != Turn::Aside).inspect(|at| self.put_off_placement(now - at));
        if (noticed_at.is_some() || self.search.pace.stepped_at.is_some())
            && !self.home.deadline.lags()
            && self.home.deadline.slow_since.is_none()
        {
            // Two relays that each serve for a moment must not hide those after them.
            if self.placement.has_settled(now) && self.turn != Turn::Others {
                self.relays.rewind();
            }
            for contact in 0..self.contacts.len() {
                let Contact { role, asked, .. } = &self.contacts[contact];
                let first = asked.first().and_then(|query| self.find(*query));
                if *role == Role::Candidate && first.is_none_or(|index| self.turn.heeds(&self.queries[index]))
                {
                    self.return_turn(contact, now);
                    self.stand_down(contact, now);
                }
            }
            // A query ends only if one search has met the refusals of all.
            self.queries.iter_mut().filter(|query| self.turn.heeds(query)).for_each(Tracked::forget_refusals);
            self.search = Search::default();
        }
    }

    /// What to ask another relay for: the most promising overdue query, with as many others as fit its datagram.
    fn overdue(&mut self, now: Nanos) -> Vec<QueryId> {
        let timetable = self.timetable(now).map(|timetable| timetable.for_candidates());
        let (active_at, timeout) = self.activity();
        let since = |query: &Tracked| query.overdue_at(timetable, active_at, timeout);
        let fits = |room: &mut Room, query: &Tracked| {
            now >= query.large_until.max(query.piece_comes_until()) && room.take(query)
        };
        let mut overdue = Vec::from_iter(self.queries.iter().filter(|query| since(query) <= now));
        overdue
            .sort_by_cached_key(|it| (it.is_aside, it.refusals, !fits(&mut Room::default(), it), since(it)));
        // In a long search each gets its chance at each relay, whatever has become of those ahead of it.
        if overdue.len() > 1 && self.search.steps > FIRST_STEPS && self.random.random() {
            let first = self.random.random_range(0..overdue.len());
            overdue.swap(0, first);
        }
        let mut room = Room::default();
        match overdue.first() {
            Some(first) if !fits(&mut Room::default(), first) => vec![first.id],
            _ => overdue.iter().filter(|query| fits(&mut room, query)).map(|query| query.id).collect(),
        }
    }

    /// The transport that is known to work is the usual one. The other gets a step after each round of the list.
    fn next_transport(&self, now: Nanos) -> Transport {
        let (steps, count) = (self.search.steps, self.relays.count().max(1) as u32);
        let datagrams_work = now - self.heard_at < LEASE;
        // A train from another relay would move the cursor from under a first window's large piece, however slow it is.
        let is_streaming = self
            .home()
            .map(|home| &self.contacts[home])
            .is_some_and(|home| home.has_spoken() || home.is_dialling(now))
            && self
                .queries
                .iter()
                .all(|query| query.is_joining && query.at_home == AtHome::Asked(Transport::Stream));
        let is_named = self.relays.choice == Choice::InOrder;
        let round = match () {
            () if !datagrams_work && !self.has_streamed && self.search.stream_steps < 2 => count.min(2),
            () if datagrams_work
                && self.search.stream_steps < QUICK_STEPS
                && self.others_ignore_pings(now) =>
            {
                1
            }
            // Some datagrams pass, so the path only loses many.
            () if self.was_served()
                && !is_named
                && self.search.pace.refusals == 0
                && self.search.noticed_at.is_some_and(|at| at < self.heard_at) =>
            {
                2 * FIRST_STEPS
            }
            // A path that has served is far more likely cut than closed to its transport.
            () if (self.was_served() || !datagrams_work) && !is_named => {
                count.clamp(FIRST_STEPS, 2 * FIRST_STEPS)
            }
            () => count.min(2 * FIRST_STEPS),
        };
        let is_others_turn = steps % (round + 1) == round;
        // Whatever slows the steps must not put off the stream. No datagram may ever come to say that it is over.
        let Search { began_at, pace, .. } = &self.search;
        let is_silent =
            |at: Nanos| now - at.max(self.heard_at) > Nanos::from(round.max(FIRST_STEPS)) * REQUEST_COST;
        let is_stream_due =
            pace.tried_at < pace.stepped_at && pace.tried_at.max(*began_at).is_some_and(is_silent);
        let by_stream = match () {
            () if !self.datagrams || (is_streaming && datagrams_work) => true,
            () if !datagrams_work && self.has_streamed => !is_others_turn,
            () if is_stream_due => true,
            () if pace.refusals >= steps.max(1) => false,
            // Relays that a user has named may stand behind proxies, so their second round is by stream.
            // A repair was home's turn in the first.
            () if is_named && (steps + u32::from(self.was_served())) / count == 1 => true,
            () => is_others_turn,
        };
        if by_stream { Transport::Stream } else { Transport::Datagrams }
    }

    /// The contact that must make room for another, if many answers are awaited.
    fn least_promising(&self, now: Nanos) -> Option<usize> {
        let others = self.contacts.iter().enumerate().filter(|(_, contact)| contact.role != Role::Home);
        let promise = |contact: &Contact| {
            let bytes = if now - contact.active_at < PIECE_TIME { contact.unread_bytes() } else { 0 };
            let is_kept = contact.role == Role::Standby
                || contact.ticket.is_some()
                || contact.is_dialling(now)
                || contact.kept_until.is_some();
            (contact.role != Role::Dismissed, bytes, is_kept, contact.active_at)
        };
        others
            .min_by_key(|(_, contact)| promise(contact))
            .filter(|_| self.contacts.len() > FIRST_STEPS as usize)
            .map(|(worst, _)| worst)
    }

    pub(super) fn add_contact(
        &mut self,
        relay: Arc<str>,
        role: Role,
        transport: Transport,
        now: Nanos,
    ) -> usize {
        self.least_promising(now).inspect(|worst| self.drop_contact(*worst));
        self.numbers += 1;
        let tag = Tag(u64::from_le_bytes(secret::derive(&self.seed, "tag", self.numbers.into())));
        self.contacts.reserve_exact(1);
        self.contacts.push(Contact::new(
            relay,
            role,
            transport,
            tag,
            self.round_trip(),
            self.lowest_serial(),
            now,
        ));
        self.contacts.len() - 1
    }

    /// Takes a retry from the budget.
    pub(super) fn spend(&mut self, transport: Transport, now: Nanos) {
        self.budget.spend(cost(transport), self.random.random(), now);
    }
}

/// What a retry costs: a request, or a connection.
pub(super) fn cost(transport: Transport) -> Nanos {
    if transport == Transport::Stream { DIAL_COST } else { REQUEST_COST }
}

/// An address with a scheme takes no datagrams: whoever uses TLS wants nothing in the clear.
pub(super) fn usable(transport: Transport, relay: &str) -> Transport {
    if relay.contains("://") { Transport::Stream } else { transport }
}
