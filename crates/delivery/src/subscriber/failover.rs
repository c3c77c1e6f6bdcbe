//! Asking other relays for what home has not sent. `search/` says when, and by which transport.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Nanos, QueryId};
use tickproof_protocol::Request;

use super::Subscriber;
use super::search::No;
use super::send::Room;
use super::state::{Contact, Role, Survey, Ticket, Tracked, Turn};
use super::transport::Transport;
use crate::tuning::{FIRST_STEPS, HEARING, LEASE, QUICK_STEPS};

impl Subscriber {
    /// Asks the next relay for what is overdue. With no home, that relay becomes it. The timer has run `timer_delay` late.
    pub(super) fn step(&mut self, survey: &Survey, timer_delay: Nanos, now: Nanos) {
        let (is_first, standby) =
            (self.search.began_at().is_none(), self.search.spare_standby(&self.contacts));
        self.search.begin_step(timer_delay, now);
        if let Some(standby) =
            standby.filter(|_| self.search.steps() == 0).map(|standby| &self.contacts[standby])
        {
            self.relays.carry_on_after(standby.relay(), standby.link.transport());
        }
        if let Some(standby) = standby.filter(|_| self.search.standby_may_help(&self.scene(now))) {
            return self.ask_standby(standby, now);
        } else if let Some(archive) = self.silent_archive() {
            self.note_step(Transport::Stream, now);
            self.contacts[archive].link.give_up_datagrams();
            self.contacts[archive].active_at = now;
            return self.ask(archive, now);
        }
        let transport = self.search.next_transport(&self.scene(now));
        let relay = match standby.filter(|_| is_first) {
            Some(standby) => Some(self.contacts[standby].relay().clone()),
            None => self.next_relay(transport, survey, now),
        };
        // A ping asks whether it has the epoch that home waits for, and keeps it as the standby if it has not.
        // One that has left a ping unanswered is asked like any other relay.
        let is_pinged =
            |it: &Contact| Some(it.relay()) == relay.as_ref() && (is_first || it.pings.awaited.is_none());
        if let Some(standby) = standby.filter(|standby| is_pinged(&self.contacts[*standby])) {
            self.note_step(Transport::Datagrams, now);
            self.search.note_ping(is_first);
            return self.ping(standby, now);
        }
        self.search.note_turn(transport, relay.as_ref().is_some_and(|it| self.relays.is_unlisted(it)));
        let transport = relay.as_ref().map_or(transport, |relay| transport.towards(relay));
        self.note_step(transport, now);
        if let Some(relay) = relay {
            self.ask_in_turn(relay, transport, survey, now);
        }
    }

    fn ask_standby(&mut self, standby: usize, now: Nanos) {
        self.note_step(Transport::Datagrams, now);
        let (key_serial, (search, scene, _)) = (self.lowest_serial(), self.searching(now));
        search.note_standby(&scene.contacts[standby], &scene);
        self.contacts[standby].enlist(Role::Candidate, key_serial, now);
        self.contacts[standby].was_standby = true;
        self.try_candidate(standby, now);
    }

    /// On a stream a ping will do, since it lets TCP find a loss without its timeout.
    pub(super) fn remind_standby(&mut self, now: Nanos) {
        self.search.note_reminder();
        match self.contacts.asked_standby() {
            Some(standby) if self.contacts[standby].link.has_stream() => {
                self.tell(standby, Transport::Stream, &Request::Ping(0))
            }
            Some(standby) => self.ask(standby, now),
            None => {}
        }
    }

    fn ask_in_turn(&mut self, relay: Arc<str>, transport: Transport, survey: &Survey, now: Nanos) {
        // By datagram, home's turn needs no new lease.
        if let Some(home) = self.home().filter(|home| *self.contacts[*home].relay() == relay)
            && (transport, survey.is_declined) == (Transport::Datagrams, false)
            && !self.contacts[home].link.has_stream()
            && self.home.has_served
            && survey.lost_at <= now
        {
            return self.repair(home, now);
        }
        // A relay that is still being dialled, or keeps a place in its queue, has been asked already.
        let is_asked = |it: &Contact| {
            it.ticket.is_some_and(Ticket::is_kept)
                || (transport == Transport::Stream
                    && it.link.is_dialling(now)
                    && now - it.active_at < HEARING)
        };
        let mut same = self.contacts.iter().filter(|it| *it.relay() == relay && !it.role.is_only_pinged());
        if self.home().is_some() && same.any(is_asked) {
            return;
        }
        let is_first_dial = !self.contacts.iter().any(|it| it.is_awaited && it.link.is_dialling(now));
        let contact = self.add_contact(relay, Role::Candidate, transport, now);
        // If all datagrams have stopped, the path is most likely cut. A crowd must not find itself on streams afterwards.
        let is_cut = self.search.steps() <= 2 * FIRST_STEPS
            && self
                .search
                .noticed_at()
                .is_some_and(|at| (0..LEASE).contains(&(at - self.transports.heard_at())));
        self.contacts[contact].is_awaited =
            (is_first_dial || now < survey.late_at) && survey.overdue_at <= now && !is_cut;
        self.try_candidate(contact, now);
    }

    fn try_candidate(&mut self, contact: usize, now: Nanos) {
        if let Some(home) = self.home() {
            self.contacts[contact].asked = self.overdue(now);
            self.contacts[contact].home_bytes = self.contacts[self.carrier().unwrap_or(home)].link.bytes();
            self.ask(contact, now);
        } else {
            self.search.await_home(now);
            self.move_to(contact, "", now);
            self.update_home(now);
        }
    }

    fn next_relay(&mut self, transport: Transport, survey: &Survey, now: Nanos) -> Option<Arc<str>> {
        let (home, search) = (self.home().map(|home| &self.contacts[home]), &self.search);
        let is_first = self.announced.is_none() && search.steps() == 0;
        match home {
            None if std::mem::take(&mut self.returns) => self.announced.clone(),
            None if is_first && self.relays.prefer.is_some() => self.relays.prefer.clone(),
            // It may be only the datagrams that fail.
            Some(home)
                if !home.link.has_stream()
                    && (transport, search.steps_by(Transport::Stream)) == (Transport::Stream, 0) =>
            {
                Some(home.relay().clone())
            }
            // Home's turn, with a new lease, comes after every other's, and not while it has every query and sends.
            _ => {
                let steps = search.steps_by(transport);
                let avoid = home.map(Contact::relay).or(self.announced.as_ref());
                let is_sending = now - self.contacts.activity().0 < HEARING
                    && self.home.has_served
                    && !survey.is_declined
                    && !self.has_carrier;
                let avoid = avoid.filter(|_| is_sending || (steps as usize) < self.relays.count()).cloned();
                let standby = self
                    .contacts
                    .asked_standby()
                    .filter(|_| steps < QUICK_STEPS && transport == Transport::Datagrams);
                self.archives_turn(steps, now).or_else(|| {
                    // A search that carries on from the last one may come to the standby, which it has just asked.
                    let mut next = || self.relays.next(transport, avoid.as_ref(), steps, now);
                    next()
                        .filter(|relay| standby.is_none_or(|it| self.contacts[it].relay() != relay))
                        .or_else(next)
                })
            }
        }
    }

    /// Call while nothing is late. The search is over unless home is slow.
    #[inline]
    pub(super) fn note_calm(&mut self, now: Nanos) {
        self.home.calm();
        self.search.end_hold(now);
        // A home that has only been asked may yet fail, and the search then goes on where it was.
        if !self.home.has_served {
            return;
        }
        self.search
            .noticed_at()
            .filter(|_| self.turn != Turn::Aside)
            .inspect(|at| self.placement.put_off(now - at));
        if self.search.note_calm(std::mem::take(&mut self.home.has_earned))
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
            self.search.end();
        }
    }

    /// What to ask another relay for: the most promising overdue query, with as many others as fit its datagram.
    fn overdue(&mut self, now: Nanos) -> Vec<QueryId> {
        let timetable = self.timetable(now).map(|timetable| timetable.for_candidates());
        let (active_at, timeout) = self.contacts.activity();
        let since = |query: &Tracked| query.overdue_at(timetable, active_at, timeout);
        let fits = |room: &mut Room, query: &Tracked| {
            now >= query.large_until.max(query.piece_comes_until()) && room.take(query)
        };
        let mut overdue = Vec::from_iter(self.queries.iter().filter(|query| since(query) <= now));
        overdue
            .sort_by_cached_key(|it| (it.is_aside, it.refusals, !fits(&mut Room::default(), it), since(it)));
        // In a long search each gets its chance at each relay, whatever has become of those ahead of it.
        if overdue.len() > 1 && self.search.steps() > FIRST_STEPS && self.random.random() {
            let first = self.random.random_range(0..overdue.len());
            overdue.swap(0, first);
        }
        let mut room = Room::default();
        match overdue.first() {
            Some(first) if !fits(&mut Room::default(), first) => vec![first.id],
            _ => overdue.iter().filter(|query| fits(&mut room, query)).map(|query| query.id).collect(),
        }
    }

    fn note_step(&mut self, transport: Transport, now: Nanos) {
        self.home.deadline.note_step();
        let (search, scene, random) = self.searching(now);
        search.note_step(transport, &scene, random);
    }

    /// See [`Search::note_no`](super::Search::note_no).
    pub(super) fn note_no(&mut self, contact: usize, no: No, now: Nanos) {
        let (search, scene, _) = self.searching(now);
        search.note_no(&scene.contacts[contact], no, &scene);
    }

    /// See [`Search::note_answer`](super::Search::note_answer).
    pub(super) fn note_answer(&mut self, took: Nanos, now: Nanos) -> bool {
        let (search, scene, random) = self.searching(now);
        search.note_answer(took, &scene, random)
    }

    /// Call when home has sent an update for a query that is far behind. It is alive, and most likely sending what
    /// another relay would send again. So it holds the search, once.
    #[inline]
    pub(super) fn hold_search(&mut self, query: QueryId, now: Nanos) {
        if self.search.may_be_held()
            && !self.home.deadline.is_on_probation(now)
            && let Some(due) = self.find(query).and_then(|index| self.queries[index].due)
            && self.timetable(now).is_some_and(|timetable| timetable.cap(due) < now)
        {
            self.search.hold(now);
            for contact in 0..self.contacts.len() {
                // A frame that is still arriving starts at the cursor which this update moves.
                let Contact { role, link, .. } = &self.contacts[contact];
                if *role == Role::Candidate && (link.is_dialling(now) || link.unread_bytes() > 0) {
                    self.return_turn(contact, now);
                    self.dismiss(contact, now);
                }
            }
        }
    }
}
