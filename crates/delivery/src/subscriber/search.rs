//! Asking other relays for what is overdue.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{FRESH_FOR, NEVER, Nanos, QueryId, SECOND};
use tickproof_protocol::{Allowance, Backoff, Tag, TokenBucket};

use super::contact::{Contact, Role, Transport};
use super::query::AtHome;
use super::send::Room;
use super::silence::Silence;
use super::timers::Survey;
use super::{Choice, Subscriber};
use crate::secret;
use crate::tuning::{
    ANSWER_TIME, CONNECTION_PACKETS, CROWDED, FULL_AFTER, JOIN_STEP, JOINERS_ROUND, LEASE, LONG_SEARCH_RATE,
    MARGIN, OPENING, PATIENT, PIECE_TIME, SHORTEST_ROUND, UNPROMPTED,
};

/// Between later steps: as fast as the budget allows.
const STEP: Nanos = (SECOND as f64 / UNPROMPTED.per_second) as Nanos;
/// What repairs may take of the budget during a search.
const REPAIRS: Allowance =
    Allowance { per_second: UNPROMPTED.per_second / 8.0, burst: UNPROMPTED.burst / 2.0 };
/// The steps of a burst, which pass seven bad relays. After them a joiner turns patient.
pub(super) const FIRST_STEPS: u32 = UNPROMPTED.burst as u32;

#[derive(Debug, Default)]
pub(super) struct Search {
    /// When something was first found overdue, if it still is.
    noticed_at: Option<Nanos>,
    /// Relays asked since, and those of them by stream.
    steps: u32,
    stream_steps: u32,
    /// Steps since it turned patient.
    patient_steps: u32,
    /// When the last step was taken, and the last by stream.
    stepped_at: Option<Nanos>,
    streamed_at: Option<Nanos>,
    /// When the next connection may be opened. Each costs a relay as much as several datagrams.
    connects_at: Nanos,
    /// Varies the next pause.
    jitter: u32,
    /// Whether the last relay has said no, so that its answer need not be waited for.
    is_answered: bool,
    /// Relays that have said that their link or processor is full, and whether so many have that all may be.
    full_relays: u8,
    is_crowded: bool,
    /// The last step in which a relay refused a query, and how many steps have had such an answer.
    declined: (u32, u32),
    /// Without a home, when to take one.
    pub not_before: Nanos,
    /// Limits a search that goes on and on.
    purse: TokenBucket,
    /// Limits repairs meanwhile, since a relay could otherwise draw so many that no step is paid for.
    repairs: TokenBucket,
    /// Until when late updates are dropped, so that the cursor stays where a better relay was asked to start.
    pub holds_until: Nanos,
    pub silence: Silence,
}

impl Search {
    pub fn notice(&mut self, now: Nanos) {
        self.noticed_at = Some(now);
    }

    pub fn is_noticed(&self) -> bool {
        self.noticed_at.is_some()
    }

    pub fn noticed_at(&self) -> Option<Nanos> {
        self.noticed_at
    }

    pub fn note_answered(&mut self) {
        self.is_answered = true;
    }

    /// Notes that a relay has refused a query.
    pub fn note_declined(&mut self) {
        let (step, count) = self.declined;
        self.declined = (self.steps, count + u32::from(step != self.steps));
    }

    /// Notes that a relay has no seat. Just after a silence, old connections hold the seats, and each subscriber that gets
    /// in frees one. What was spent on the cut path has cost no relay anything, so the purse is filled again.
    pub fn note_no_seat(&mut self, now: Nanos) {
        if self.silence.has_just_ended(now) {
            self.purse = TokenBucket::default();
        }
    }

    /// Notes that a relay of so many `listed` is full. One may lie or have stalled, so it takes several to show a crowd.
    pub fn note_full(&mut self, listed: usize) {
        self.full_relays = self.full_relays.saturating_add(1);
        let enough = listed.div_ceil(2).min(FIRST_STEPS as usize / 2);
        self.is_crowded =
            self.steps as usize >= enough && usize::from(self.full_relays) >= enough.div_ceil(2);
        self.is_answered = self.full_relays == 1 && !self.is_crowded;
    }
}

impl Subscriber {
    /// When to ask the next relay.
    pub(super) fn step_at(&self, survey: &Survey, now: Nanos) -> Nanos {
        let search = &self.search;
        let first = match self.home() {
            None => search.not_before,
            Some(_) if survey.is_declined => survey.overdue_at,
            // Home's repair gets its time. It goes before all else, but a stream or a first window may have to wait.
            Some(home) => {
                let home = &self.contacts[home];
                let is_prompt = survey.is_urgent && home.link.is_none();
                let repair =
                    if is_prompt { (home.round_trip + MARGIN).max(ANSWER_TIME) } else { home.timeout() };
                survey.overdue_at.max(search.noticed_at.unwrap_or(now) + repair)
            }
        };
        let is_patient = self.is_patient(survey, now);
        // Relays that a crowd has filled would have said so by now, so these are down, and asking them costs nobody.
        let are_down = search
            .noticed_at
            .zip(search.stepped_at)
            .is_some_and(|(began, at)| search.silence.length(began, at) > FULL_AFTER[0]);
        let pause = match () {
            // A relay that lacks only seats can afford to say so, and a long list must not take for ever.
            () if is_patient && (search.is_answered || are_down) && !search.is_crowded => {
                let round = if are_down { PATIENT.longest } else { JOINERS_ROUND };
                let longest = (round / self.relays.count().max(1) as Nanos).min(PATIENT.longest);
                let least =
                    (cost(self.next_transport(now)).min(2.0) * SECOND as f64 / LONG_SEARCH_RATE) as Nanos;
                Backoff { longest: longest.max(least), ..PATIENT }.pause(search.patient_steps, search.jitter)
            }
            () if is_patient
                && (search.is_crowded || (search.steps >= FIRST_STEPS && !search.is_answered)) =>
            {
                // Three times the usual variation, or a crowd would return in waves.
                let middle = CROWDED.pause(search.patient_steps, u32::MAX / 2);
                let is_costly = search.full_relays > 0 && search.streamed_at == search.stepped_at;
                (3 * CROWDED.pause(search.patient_steps, search.jitter) - 2 * middle)
                    * if is_costly { CONNECTION_PACKETS as Nanos } else { 1 }
            }
            () if is_patient => PATIENT.pause(search.patient_steps, search.jitter),
            () if search.is_answered => 0,
            () if !survey.is_urgent && !survey.is_refused => {
                Backoff { first: JOIN_STEP * 3 / 5, longest: JOIN_STEP }
                    .pause(search.steps.saturating_sub(1), search.jitter)
            }
            // Most searches end in these. A connection too many costs more than a datagram.
            () if matches!(search.steps, 1 | 2) => match self.datagrams_work(now) {
                true if self.awaits_cookie() => (self.round_trip() + MARGIN).min(STEP * 2 / 3),
                true => self.activity().1.min(STEP * 2 / 3),
                false => Backoff::steady(STEP * 2 / 3).pause(0, search.jitter),
            },
            () => Backoff::steady(STEP).pause(0, search.jitter),
        };
        let least = self.pause_for_own_link(now).max(self.pause_for_broken_trains());
        let least = Backoff::steady(least).pause(0, search.jitter);
        let (first, pause) = (first.max(search.noticed_at.map_or(-NEVER, |at| at + least)), pause.max(least));
        let farewell = self.least_promising(now).map_or(0.0, |worst| self.contacts[worst].farewell_packets());
        let opening = if self.home().is_some() { 1.0 } else { self.packets_for_home(now) };
        let connects_at =
            if self.next_transport(now) == Transport::Stream { search.connects_at } else { -NEVER };
        // A connection runs the purse into debt, so that it is not the first one that waits.
        let paid_at = self
            .budget
            .ready_at(UNPROMPTED, opening + farewell)
            .max(search.purse.ready_at(self.purse(now), 1.0));
        first
            .max(search.stepped_at.map_or(-NEVER, |at| at + pause))
            .max(paid_at)
            .max(connects_at)
            .max(self.alarms_allow_step_at(search.noticed_at, search.stepped_at, now))
    }

    /// Asks the next relay for what is overdue. With no home, that relay becomes it.
    pub(super) fn step(&mut self, survey: &Survey, now: Nanos) {
        let (home, transport) = (self.home().map(|home| &self.contacts[home]), self.next_transport(now));
        let is_first = self.announced.is_none() && self.search.steps == 0;
        let relay = match home {
            None if std::mem::take(&mut self.returns) => self.announced.clone(),
            None if is_first && self.relays.prefer.is_some() => self.relays.prefer.clone(),
            // It may be only the datagrams that fail.
            Some(home)
                if home.link.is_none() && (transport, self.search.stream_steps) == (Transport::Stream, 0) =>
            {
                Some(home.relay.clone())
            }
            // Home's turn, with a new lease, comes after every other's.
            _ => {
                let steps =
                    if transport == Transport::Stream { self.search.stream_steps } else { self.search.steps };
                let avoid = home.map(|home| &home.relay).or(self.announced.as_ref());
                let avoid = avoid.filter(|_| (steps as usize) < self.relays.count()).cloned();
                self.archives_turn(steps, now)
                    .or_else(|| self.relays.next(transport, avoid.as_ref(), steps, now))
            }
        };

        // The kernel is still asking that relay. A whole list that lets a joiner wait is crowded, unless only two have
        // been asked and none heard: one may be down, and the other stalled.
        if transport == Transport::Stream
            && !survey.is_urgent
            && self
                .contacts
                .iter()
                .any(|contact| Some(&contact.relay) == relay.as_ref() && contact.is_dialling(now))
        {
            let is_chance = self.relays.count() <= 1 || (self.search.steps <= 2 && !self.datagrams_work(now));
            let search = &mut self.search;
            (search.stepped_at, search.streamed_at, search.is_answered) = (Some(now), Some(now), false);
            search.is_crowded |= !is_chance;
            return;
        }

        self.home.alarms.note_step(now);
        let (is_patient, search) = (self.is_patient(survey, now), &mut self.search);
        search.noticed_at.get_or_insert(now);
        search.steps = search.steps.saturating_add(1);
        search.patient_steps = if is_patient { search.patient_steps.saturating_add(1) } else { 0 };
        (search.stepped_at, search.jitter, search.is_answered) = (Some(now), self.random.random(), false);
        if transport == Transport::Stream {
            (search.stream_steps, search.streamed_at) = (search.stream_steps.saturating_add(1), Some(now));
        }
        let transport = relay.as_ref().map_or(transport, |relay| usable(transport, relay));
        let packets = self.step_cost(transport, now);
        if packets == CONNECTION_PACKETS {
            self.search.connects_at = now + STEP * packets as Nanos;
        }
        self.spend_purse(packets, now);

        let Some(relay) = relay else { return };
        let contact = self.add_contact(relay, Role::Candidate, transport, now);
        if self.home().is_some() {
            self.contacts[contact].asked = self.overdue(now);
            self.contacts[contact].home_bytes = self.home().map_or(0, |home| self.contacts[home].bytes);
            self.ask(contact, now);
            if !self.datagrams_work(now) {
                self.await_connection(contact, now);
            }
        } else {
            self.move_to(contact, "", now);
            self.update_home(now);
        }
    }

    /// When to give up on a contact other than home. One that shares the subscriber's link with a large frame from
    /// home is kept only if it gets more of that link.
    pub(super) fn forget_at(&self, contact: &Contact) -> Nanos {
        let home = self.home().map(|home| &self.contacts[home]).filter(|home| home.unread_bytes() > 0);
        let is_slower =
            home.is_some_and(|home| contact.bytes < home.bytes.saturating_sub(contact.home_bytes));
        match &contact.link {
            Some(link) if is_slower && contact.role == Role::Candidate => link.opened_at + PATIENT.first,
            _ => self.gives_up_at(contact).unwrap_or(contact.active_at + OPENING),
        }
    }

    /// Counts packets that nothing prompted. Once steps have emptied the purse, all of them are taken from it.
    pub(super) fn spend(&mut self, packets: f64, now: Nanos) {
        // So are those to a home that is always late, and always just in time to end a search before its first step.
        let is_idle = self.home.deadline.was_past_cap && self.search.steps == 0;
        if is_idle || self.is_long(now) {
            self.spend_purse(packets, now);
        }
    }

    fn spend_purse(&mut self, packets: f64, now: Nanos) {
        let purse = self.purse(now);
        self.search.purse.spend(purse, packets, now);
    }

    /// From when a repair is paid for. The last of the purse is for steps, and that of the budget for a search's first.
    pub(super) fn repair_paid_at(&self, now: Nanos) -> Nanos {
        let by_purse = if self.is_long(now) { self.search.purse.ready_at(self.purse(now), 2.0) } else { now };
        let kept = if self.search.steps == 0 { 2.0 } else { 0.0 };
        self.budget
            .ready_at(UNPROMPTED, 1.0 + kept)
            .max(self.search.repairs.ready_at(REPAIRS, 1.0))
            .max(by_purse)
    }

    pub(super) fn spend_on_repair(&mut self, now: Nanos) {
        self.counts.repairs += 1;
        if self.search.is_noticed() {
            self.search.repairs.spend(REPAIRS, 1.0, now);
        }
    }

    /// Call when a connection has failed before it brought anything, and so has cost one packet.
    pub(super) fn refund_connection(&mut self, now: Nanos) {
        if self.search.stream_steps > 0 {
            self.spend_purse(1.0 - self.step_cost(Transport::Stream, now), now);
            self.search.connects_at = now;
        }
    }

    /// Call while nothing is late.
    #[inline]
    pub(super) fn end_search(&mut self, now: Nanos) {
        self.home.calm();
        // A home that has only been asked may yet fail, and the search then goes on where it was.
        if let Some(noticed_at) = self.search.noticed_at.filter(|_| self.home.has_served) {
            if now - noticed_at > FRESH_FOR && !self.home.deadline.lags {
                self.put_off_race(now - noticed_at);
                // Or a home that fails just after a long outage would be left only at the long search's pace.
                self.spend_purse(-UNPROMPTED.burst, now);
            }
            self.search = Search { purse: self.search.purse, ..Search::default() };
            // Two relays that each serve for a moment must not hide those after them.
            if self.races.has_settled(now) {
                self.relays.rewind();
            }
            for contact in 0..self.contacts.len() {
                if self.contacts[contact].role == Role::Candidate && !self.keeps_candidates() {
                    self.dismiss(contact, now);
                }
            }
        }
    }

    /// Whether a candidate that has lost to home is kept for the next result, which it may well bring sooner.
    pub(super) fn keeps_candidates(&self) -> bool {
        self.home.deadline.lags
    }

    /// As many of the overdue queries as fit a datagram, the longest overdue first.
    fn overdue(&self, now: Nanos) -> Vec<QueryId> {
        let (timetable, (active_at, timeout)) = (self.timetable(now), self.activity());
        let when = |index: usize| (self.queries[index].overdue_at(timetable, active_at, timeout), index);
        let mut overdue: Vec<_> = (0..self.queries.len()).map(when).filter(|(at, _)| *at <= now).collect();
        // Those that fewest have refused go first, or some would never be tried.
        overdue
            .sort_unstable_by_key(|(at, index)| (!self.queries[*index].refused_by.is_empty(), *at, *index));
        let (mut room, overdue) = (Room::default(), overdue.iter().map(|(_, index)| &self.queries[*index]));
        let fitting: Vec<_> = overdue
            .clone()
            .filter(|query| now >= query.large_until && room.take(query))
            .map(|query| query.id)
            .collect();
        if fitting.is_empty() { overdue.take(1).map(|query| query.id).collect() } else { fitting }
    }

    /// Whether asking quickly is unlikely to help. A query that has had results is never kept waiting by what a
    /// relay says, until most have refused it.
    fn is_patient(&self, survey: &Survey, now: Nanos) -> bool {
        let first_steps =
            if self.datagrams && self.lacks_datagrams(now) { 2 * FIRST_STEPS } else { FIRST_STEPS };
        let quick_steps = first_steps + if survey.is_refused { 2 * self.relays.count() as u32 } else { 0 };
        let is_receiving = self.contacts.iter().any(|contact| {
            (contact.unread_bytes() > 0 && now - contact.active_at < PIECE_TIME)
                || contact.partial.as_ref().is_some_and(|partial| !partial.is_due(now))
        });
        let was_served = (self.home().is_none() || self.nonces.overdue_at() <= now)
            && self.queries.iter().any(|query| !query.is_joining && query.refused_by.is_empty());
        !survey.is_urgent
            && !was_served
            && (self.search.steps >= quick_steps
                || is_receiving
                || (self.search.is_crowded && !survey.is_refused))
    }

    /// Whether the purse is nearly empty, and there is still more to it than a loss that a repair mends.
    pub(super) fn is_long(&self, now: Nanos) -> bool {
        (self.search.steps > 0 || self.home.deadline.was_past_cap)
            && self.search.purse.ready_at(self.purse(now), UNPROMPTED.burst) > now
    }

    /// Whether the last relay asked has not even sent its cookie, which takes half as long as its update, while
    /// another has yet to be asked.
    fn awaits_cookie(&self) -> bool {
        let is_silent =
            |last: &Contact| last.role == Role::Candidate && last.link.is_none() && !last.has_lease;
        self.contacts.last().is_some_and(is_silent) && self.search.steps as usize + 1 < self.relays.count()
    }

    fn datagrams_work(&self, now: Nanos) -> bool {
        now - self.heard_at < LEASE
    }

    /// Whether a stream has got through where no datagram has.
    fn lacks_datagrams(&self, now: Nanos) -> bool {
        self.has_streamed && !self.datagrams_work(now)
    }

    /// Where only streams are known to work, the two take turns. Otherwise a stream is tried seldom, since silence may
    /// be a crowd's doing, and connections would keep the relays down.
    fn next_transport(&self, now: Nanos) -> Transport {
        let search = &self.search;
        // A train from another relay would move the cursor from under a first window's large piece, however slow it is.
        let is_streaming = self.home().is_some_and(|home| self.contacts[home].link.is_some())
            && self
                .queries
                .iter()
                .all(|query| query.is_joining && query.at_home == AtHome::Asked(Transport::Stream));
        let by_stream = if !self.datagrams || (is_streaming && self.datagrams_work(now)) {
            true
        } else if self.lacks_datagrams(now) {
            search.steps.is_multiple_of(2)
        } else {
            let (began, count) = (search.noticed_at.unwrap_or(now), self.relays.count() as u32);
            let silence =
                search.stepped_at.unwrap_or(began) - search.streamed_at.unwrap_or(began).max(self.heard_at);
            // A path that has lately carried datagrams is far more likely cut than closed to them.
            let (patience, steps) = match self.datagrams_work(now) {
                true => (PATIENT.longest, count.max(2 * FIRST_STEPS)),
                false => (PATIENT.pause(2 * search.stream_steps, 0) - JOIN_STEP / 2, 2 * FIRST_STEPS),
            };
            // Relays that a user has named may stand behind proxies, so they get an extra round by stream, the second.
            // If each has said that it is full, none does.
            let is_named =
                self.relays.choice == Choice::InOrder && u32::from(search.full_relays) < search.steps;
            // So does a short list if some refuse a query and others are silent, which no cut or crowd explains.
            let is_split = count < 2 * FIRST_STEPS && (1..search.steps).contains(&search.declined.1);
            let extra = if is_named || is_split { count } else { 0 };
            silence >= patience
                || search.steps >= steps * (1 + search.stream_steps.saturating_sub(extra))
                || (search.steps >= count && search.stream_steps < extra)
        };
        if by_stream { Transport::Stream } else { Transport::Datagrams }
    }

    /// While the purse is nearly full, connections pay only for opening and closing, since the relay prompts the rest.
    /// Most searches end within those.
    fn step_cost(&self, transport: Transport, now: Nanos) -> f64 {
        let (purse, least) = (self.purse(now), CONNECTION_PACKETS / 2.0);
        let is_early = self.search.purse.ready_at(purse, purse.burst - least * f64::from(FIRST_STEPS)) <= now;
        if is_early { cost(transport).min(least) } else { cost(transport) }
    }

    /// Two rounds of the list.
    fn purse(&self, now: Nanos) -> Allowance {
        let packets = if self.datagrams_work(now) {
            1.0
        } else {
            CONNECTION_PACKETS + f64::from(u8::from(self.datagrams))
        };
        Allowance {
            per_second: LONG_SEARCH_RATE,
            burst: 2.0 * packets * self.relays.count().max(SHORTEST_ROUND) as f64,
        }
    }

    /// The contact that must make room for another, if a burst's answers are awaited.
    fn least_promising(&self, now: Nanos) -> Option<usize> {
        let others = self.contacts.iter().enumerate().filter(|(_, contact)| contact.role != Role::Home);
        let weight: usize = others.clone().map(|(_, contact)| 1 + usize::from(contact.link.is_some())).sum();
        let promise = |contact: &Contact| {
            let bytes = if now - contact.active_at < PIECE_TIME { contact.unread_bytes() } else { 0 };
            (contact.role != Role::Dismissed, bytes, self.is_awaited(contact), contact.active_at)
        };
        // Or each connection would make room just before it could bring anything.
        let bursts = if self.opens_slowly() { (OPENING / PATIENT.first) as usize } else { 1 };
        others
            .min_by_key(|(_, contact)| promise(contact))
            .filter(|_| weight >= bursts * FIRST_STEPS as usize)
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
}

/// What a first request takes of the budgets.
pub(super) fn cost(transport: Transport) -> f64 {
    if transport == Transport::Stream { CONNECTION_PACKETS } else { 1.0 }
}

/// An address with a scheme takes no datagrams: whoever uses TLS wants nothing in the clear.
pub(super) fn usable(transport: Transport, relay: &str) -> Transport {
    if relay.contains("://") { Transport::Stream } else { transport }
}
