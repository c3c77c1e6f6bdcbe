//! Makes requests.

use std::sync::Arc;

use rand::Rng;
use tickproof_core::{Epoch, NEVER, Nanos, QueryId};
use tickproof_protocol::{
    Cookie, Entry, FeedPrefix, Holes, Intent, Offer, Request, Revision, SAFE_DATAGRAM_BYTES, Tag, Want,
};

use super::Subscriber;
use super::state::{AtHome, Contact, Offered, Role, Tracked};
use super::transport::{Link, Transport};
use crate::secret;
use crate::tuning::LONGEST_WAIT;

/// What is left of a datagram for queries.
pub(super) struct Room(usize);

impl Default for Room {
    fn default() -> Self {
        Self(SAFE_DATAGRAM_BYTES - Want::MAX_HEADER_BYTES)
    }
}

impl Room {
    /// Takes a query's bytes, if they are left.
    pub fn take(&mut self, query: &Tracked) -> bool {
        self.0.checked_sub(Entry::MAX_HEADER_BYTES + query.text_bytes).map(|left| self.0 = left).is_some()
    }
}

impl Subscriber {
    /// Asks a relay other than home for its queries.
    pub(super) fn ask(&mut self, contact: usize, now: Nanos) {
        self.show(contact, self.contacts[contact].link.transport(), now);
        if self.contacts[contact].link.transport() == Transport::Stream
            || self.contacts[contact].link.has_stream()
        {
            self.ask_by_stream(contact, now);
        } else {
            self.send_want(contact, None, now);
        }
    }

    pub(super) fn ask_by_stream(&mut self, contact: usize, now: Nanos) {
        self.say_bye(contact);
        self.write_wants(contact, Vec::new(), &self.contacts[contact].asked.clone(), now);
    }

    /// Whether a contact was asked for what only a stream can carry. Its datagram then only finds out whether to connect.
    pub(super) fn needs_stream(&self, contact: usize, now: Nanos) -> bool {
        let mut room = Room::default();
        let asked = self.contacts[contact].asked.iter().filter_map(|query| self.find(*query));
        asked.map(|index| &self.queries[index]).any(|query| now < query.large_until || !room.take(query))
    }

    pub(super) fn ask_for_holes(&mut self, contact: usize, now: Nanos) {
        self.counts.repairs += 1;
        self.send_want(contact, None, now);
    }

    /// Sends a Want by datagram, which lists all that the contact is to serve that way.
    pub(super) fn send_want(&mut self, index: usize, cookie: Option<Cookie>, now: Nanos) {
        let is_home = self.contacts[index].role == Role::Home;
        let by_datagram = |query: &&Tracked| query.at_home == AtHome::Asked(Transport::Datagrams);
        let ids = if is_home {
            self.queries.iter().filter(by_datagram).map(|query| query.id).collect()
        } else {
            self.contacts[index].asked.clone()
        };
        // Without the holes of a train that is still coming, the relay would start it again.
        let link = &self.contacts[index].link;
        let names_holes = link.train_comes_until(now).is_none()
            || self.entries(index, &ids, None, now).iter().any(|entry| entry.lacking);
        let (is_probe, repeats) = (self.needs_stream(index, now), cookie.is_some());
        let (cookie, holes) = self.contacts[index].link.begin_want(cookie, names_holes, now);
        let header = Want { cookie, holes, ..self.header(index, &ids, repeats, now) };
        // A Want without a lease only draws a cookie.
        let suits = header.nonce.is_some() && self.contacts[index].link.has_lease() && ids.is_empty();
        let offers = self.offer(index, suits, now);
        let entries = if is_probe { Vec::new() } else { self.entries(index, &ids, holes, now) };
        let is_lacking = entries.iter().any(|entry| entry.lacking);
        let datagram = self.contacts[index].link.datagram(&Request::Want(Want {
            entries,
            offers: self.offers(&offers),
            ..header
        }));
        self.outbox.push(datagram);
        if is_home {
            (self.home.is_confused, self.home.asked_at) = (false, now);
            if is_lacking {
                self.await_repair(index, now);
            }
            let timetable = self.timetable(now);
            for query in
                self.queries.iter_mut().filter(|it| it.at_home == AtHome::Asked(Transport::Datagrams))
            {
                query.has_gap = false;
                if query.missed_at(timetable) <= now {
                    query.expected_at = NEVER;
                }
            }
        }
    }

    /// Writes `frames` to the contact's stream, and then Wants for these queries. Opens the stream if there is none.
    pub(super) fn write_wants(&mut self, index: usize, mut frames: Vec<u8>, ids: &[QueryId], now: Nanos) {
        let mut header = self.header(index, ids, false, now);
        if !self.contacts[index].link.has_stream() {
            frames = self.contacts[index].link.open(&mut self.outbox, now);
            let contact = &self.contacts[index];
            // It has been admitted, by datagram.
            if contact.link.has_lease() || self.home.has_served && contact.role == Role::Home {
                header.intent = Intent::Resume;
            }
        }
        let offers = self.offer(index, header.nonce.is_some() && ids.is_empty(), now);
        let mut header = Want { offers: self.offers(&offers), ..header };
        let mut entries = self.entries(index, ids, None, now).into_iter().peekable();
        loop {
            // The last may take a frame past a datagram's size by the longest query, which a frame allows.
            let mut bytes = 0;
            let mut batch = Vec::new();
            while let Some(entry) = entries.next_if(|_| bytes < SAFE_DATAGRAM_BYTES) {
                bytes += Entry::MAX_HEADER_BYTES + entry.text.len();
                batch.push(entry);
            }
            Request::Want(Want { entries: batch, ..header.clone() }).encode_frame(&mut frames);
            header.nonce = None;
            if entries.peek().is_none() {
                break;
            }
        }
        self.write(index, frames);
    }

    /// Sends a request that needs no answer.
    pub(super) fn tell(&mut self, contact: usize, transport: Transport, request: &Request<'_>) {
        self.contacts[contact].link.tell(transport, request, &mut self.outbox);
    }

    pub(super) fn write(&mut self, contact: usize, bytes: Vec<u8>) {
        self.contacts[contact].link.write(bytes, &mut self.outbox);
    }

    pub(super) fn say_bye(&mut self, contact: usize) {
        self.contacts[contact].link.say_bye(&mut self.outbox);
    }

    pub(super) fn close_link(&mut self, contact: usize) {
        self.contacts[contact].faults.suspicion = None;
        self.contacts[contact].link.close(&mut self.outbox);
    }

    /// Tells a contact to stop. It keeps its place, so that others' places hold, and a suspect its connection.
    pub(super) fn dismiss(&mut self, contact: usize, now: Nanos) {
        self.note_dismissal(contact, now);
        self.say_bye(contact);
        if self.contacts[contact].faults.suspicion.is_none() {
            self.close_link(contact);
        }
        let contact = &mut self.contacts[contact];
        (contact.role, contact.asked, contact.active_at) = (Role::Dismissed, Vec::new(), now);
        (contact.ticket, contact.waiting_cookie) = (None, None);
    }

    pub(super) fn drop_contact(&mut self, contact: usize) {
        // A trial sends nothing more, and soon runs out. A Bye for each would let relays that answer and then withhold halve
        // a search's pace.
        if self.contacts[contact].is_on_trial() {
            self.contacts[contact].link.forget_lease();
        }
        self.dismiss(contact, 0);
        self.close_link(contact);
        self.contacts.remove(contact);
    }

    /// A Want for `ids`, without them. One that answers a cookie repeats the nonce of the one that drew it, if any.
    fn header(&mut self, contact: usize, ids: &[QueryId], repeats: bool, now: Nanos) -> Want<'static> {
        let role = self.contacts[contact].role;
        let has_nonce = match role {
            _ if repeats => self.contacts[contact].has_nonce,
            Role::Successor => true,
            Role::Rival => false,
            _ => self.nonces.is_wanted(role == Role::Home, now),
        };
        self.contacts[contact].has_nonce = has_nonce;
        if has_nonce && role == Role::Home && !repeats {
            self.nonces.note_asked(self.random.random(), now);
        }
        // Only a relay that has the first late result is of use, if it is certain that there is one.
        let timetable = self.timetable(now).filter(|_| !self.nonces.is_unsure());
        let timetable = timetable.map(|it| if role == Role::Home { it } else { it.for_candidates() });
        let needs = |query: &Tracked| {
            Some(
                query
                    .due
                    .filter(|due| timetable.is_some_and(|timetable| timetable.deadline(*due) <= now))?
                    .next(),
            )
        };
        let asked = ids.iter().filter_map(|query| self.find(*query)).map(|index| &self.queries[index]);
        let is_new = self.queries.iter().all(|query| query.is_joining && query.starts_now);
        Want {
            counter: self.contacts[contact].link.counter(),
            feed: FeedPrefix::of(self.verifier.keyring().feed()),
            intent: match role {
                Role::Rival => Intent::Race,
                Role::Successor if !self.home.is_leaving => Intent::Race,
                _ if is_new => Intent::Join,
                _ => Intent::Resume,
            },
            needs: match (role, asked.filter_map(needs).min()) {
                // A standby that lacks the epoch should wait for it, and not hang up. But a long catch-up takes its turn.
                (Role::Candidate, Some(edge))
                    if self.contacts[contact].was_standby
                        && self.verifier.clock().age(edge, now) < Some(LONGEST_WAIT) =>
                {
                    Epoch(0)
                }
                (Role::Home | Role::Candidate, Some(edge)) => edge,
                _ => Epoch(0),
            },
            is_trial: self.contacts[contact].is_on_trial(),
            key_serial: self.lowest_serial(),
            has_key: self.has_key,
            list_serial: self.relays.serial(),
            revision: Revision::NEWEST,
            nonce: has_nonce.then(|| self.verifier.nonce(now)),
            cookie: None,
            holes: None,
            entries: Vec::new(),
            offers: Vec::new(),
            extensions: Default::default(),
        }
    }

    /// Chooses the queries that a contact may start as it answers the nonce of the Want that is being made, if that `suits`.
    fn offer(&mut self, contact: usize, suits: bool, now: Nanos) -> Vec<QueryId> {
        let (contact, mut room) = (&mut self.contacts[contact], Room::default());
        if !suits || contact.offered != Offered::Nothing {
            return Vec::new();
        }
        let may_start = |query: &&Tracked| {
            query.id.0 <= Offer::MAX_ID && self.verifier.is_foreseeable(query.id) && room.take(query)
        };
        let ids = Vec::from_iter(self.queries.iter().filter(may_start).map(|query| query.id));
        if !ids.is_empty() {
            contact.offered = Offered::With(now);
        }
        ids
    }

    fn offers(&self, ids: &[QueryId]) -> Vec<Offer<'_>> {
        let offer = |id: &QueryId| Some(Offer { id: id.0, text: self.verifier.query(*id)?.sent_text() });
        ids.iter().filter_map(offer).collect()
    }

    fn entries(&self, contact: usize, ids: &[QueryId], holes: Option<Holes>, now: Nanos) -> Vec<Entry<'_>> {
        let (timetable, is_candidate) = (self.timetable(now), self.contacts[contact].role == Role::Candidate);
        let entry = |id: &QueryId| {
            let query = &self.queries[self.find(*id)?];
            let lacking = is_candidate
                || holes.is_some()
                || query.has_gap
                || query.late_at(timetable).min(query.missed_at(timetable)) <= now;
            let cursor = self.verifier.progress(*id)?.cursor;
            let (parsed, is_eager) =
                (self.verifier.query(*id)?, query.is_eager || self.contacts[contact].link.is_far());
            let text = if is_eager { parsed.eager_text() } else { parsed.sent_text() };
            Some(Entry { id: id.0, lacking, cursor, text })
        };
        ids.iter().filter_map(entry).collect()
    }

    pub(super) fn add_contact(
        &mut self,
        relay: Arc<str>,
        role: Role,
        transport: Transport,
        now: Nanos,
    ) -> usize {
        self.contacts.least_promising(now).inspect(|worst| self.drop_contact(*worst));
        let tag = Tag(u64::from_le_bytes(secret::derive(&self.seed, "tag", self.outbox.new_number().into())));
        let link = Link::new(relay, transport, tag, self.contacts.round_trip());
        self.contacts.add(Contact::new(link, role, self.lowest_serial(), now))
    }
}
