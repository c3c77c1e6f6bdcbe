//! Reads subscribers' requests.

use rand::Rng;
use tickproof_core::evidence::split_frame;
use tickproof_core::{Epoch, NEVER, Nanos, Refusal};
use tickproof_protocol::{
    Advice, COOKIE_LIFE, Entry, MAX_REASON_BYTES, MAX_REQUEST_BYTES, PREAMBLE, RelayList, Reply, Request,
    SAFE_DATAGRAM_BYTES, UNKNOWN_EXTENSION, Want,
};

use super::door::unreadable;
use super::lease::Route;
use super::marks::Marks;
use super::queries::Served;
use super::queues::{Filing, Queue};
use super::rights::is_check;
use super::{Asker, Declined, Held, Path, Place, Relay, Source, StreamId};
use crate::relay::tuning::{NONCES, TRIAL};
use crate::tuning::{MARGIN, RENEWAL};

/// A query counts once more for each this many bytes of its text, which are mostly symbols.
const BYTES_PER_WEIGHT: usize = 256;
/// The same for its memory, if that gives more.
const HEAP_BYTES_PER_WEIGHT: usize = 1024;

impl<S: Source> Relay<S> {
    /// Takes a datagram from anyone.
    pub fn handle_datagram(&mut self, path: Path, bytes: &[u8], now: Nanos) {
        let request =
            Some(bytes).filter(|bytes| bytes.len() <= SAFE_DATAGRAM_BYTES).map(Request::from_datagram);
        let (tag, request) = match request {
            Some(Ok(request)) => request,
            Some(Err(cause)) if cause == UNKNOWN_EXTENSION => return self.queue_stranger(path, bytes, now),
            _ => return,
        };
        let slot = self.by_tag.get(&tag).copied().filter(|slot| {
            let lease = &self.leases[*slot as usize];
            lease.is_open
                && matches!(&lease.route, Route::Datagrams(route) if route.path.remote == path.remote)
        });
        match (request, slot) {
            (Request::Want(want), Some(slot)) if self.is_new(slot, &want) => {
                self.read_datagram_want(slot, path, &want, now)
            }
            (Request::Want(_), None) | (Request::Show(_), _) => self.queue_stranger(path, bytes, now),
            (Request::Echo(number), Some(slot)) => self.read_echo(slot, number, now),
            (Request::Ping(number), _) => self.read_datagram_ping(path, tag, number, now),
            (Request::Bye, Some(slot)) => {
                self.close(slot);
                self.leases[slot as usize].until = now + COOKIE_LIFE;
            }
            _ => {}
        }
    }

    /// Takes the next bytes of a stream, cut anywhere.
    pub fn handle_bytes(&mut self, stream: StreamId, bytes: &[u8], now: Nanos) {
        let Some(&slot) = self.by_stream.get(&stream) else { return };
        let Route::Stream(route) = &mut self.leases[slot as usize].route else { return };
        let mut inbox = std::mem::take(&mut route.inbox);
        inbox.extend_from_slice(bytes);
        let mut rest = &inbox[..];
        if !route.has_preamble && rest.len() >= PREAMBLE.len() {
            let Some(frames) = rest.strip_prefix(&PREAMBLE) else {
                let reason =
                    "this relay speaks version 2 of the protocol; upgrade the older of the two programs";
                return self.refuse_lease(slot, &Declined::invalid(reason));
            };
            (route.has_preamble, rest) = (true, frames);
        }
        if route.has_preamble
            && let Err(declined) = self.read_frames(stream, slot, &mut rest, now)
        {
            self.refuse_lease(slot, &declined);
        }
        if self.by_stream.contains_key(&stream) {
            if let Route::Stream(route) = &mut self.leases[slot as usize].route {
                route.inbox = rest.to_vec();
            }
            self.file(slot, Queue::Repairs, now);
            self.limit_memory();
        }
    }

    /// Takes the time proof, as evidence, that answers a [nonce](Source::ask_time).
    pub fn handle_time(&mut self, asker: Asker, evidence: &[u8], now: Nanos) {
        if self
            .leases
            .get(asker.slot as usize)
            .is_some_and(|lease| lease.is_open && lease.birth == asker.birth)
        {
            self.tell_evidence(asker.slot, Advice { resent: true, ..self.advice(asker.slot, now) }, evidence);
            // Beside the proof, first windows would pass the updates that a busy relay owes.
            if !self.queues.is_behind(now) && !self.advice(asker.slot, now).full {
                self.start_offers(asker.slot, evidence);
            }
            self.file(asker.slot, Queue::Repairs, now);
        }
    }

    /// Whether a Want by datagram is later than any that the lease has had.
    pub(super) fn is_new(&self, slot: u32, want: &Want<'_>) -> bool {
        matches!(&self.leases[slot as usize].route, Route::Datagrams(route) if route.counter < want.counter)
    }

    pub(super) fn read_datagram_want(&mut self, slot: u32, path: Path, want: &Want<'_>, now: Nanos) {
        self.read_offers(slot, want);
        for index in (0..self.leases[slot as usize].queries.len()).rev() {
            let id = self.leases[slot as usize].queries[index].id;
            if want.entries.iter().all(|entry| entry.id != id) {
                self.drop_query(slot, id);
            }
        }
        let lease = &mut self.leases[slot as usize];
        let in_flight = lease.marks.baseline.unwrap_or(0) + self.link.queue + MARGIN / 2;
        // A request that crossed its update on the way needs no answer.
        let has_crossed = |entry: &Entry<'_>| {
            let sent = lease.queries.find(entry.id).map(|index| lease.queries[index].sent);
            want.holes.is_none()
                && sent.is_some_and(|(from, at)| from == entry.cursor.known && now - at < in_flight)
        };
        let mut lacking: Vec<bool> =
            want.entries.iter().map(|entry| entry.lacking && !has_crossed(entry)).collect();
        let was_sent = |entry: &Entry<'_>| {
            lease
                .queries
                .find(entry.id)
                .is_some_and(|index| entry.cursor.known < lease.queries[index].stream.cursor().known)
        };
        let is_loss = want.holes.is_some()
            || want.entries.iter().zip(&lacking).any(|(entry, lacks)| *lacks && was_sent(entry));

        let Route::Datagrams(route) = &mut lease.route else { return };
        if route.path != path {
            route.note = Default::default();
        }
        (route.counter, route.path) = (want.counter, path);
        let is_chosen = std::mem::replace(&mut route.is_trial, want.is_trial) && !want.is_trial;
        if is_loss {
            if want.holes.is_none() && want.entries.len() > 1 {
                let lacked = want.entries.iter().zip(&lacking).filter(|(_, lacks)| **lacks);
                let places = lacked.filter_map(|(entry, _)| lease.queries.find(entry.id));
                // A mark that was lost for its size says nothing of the link.
                if route.note_lacking(places.map(|index| lease.queries[index].sent.1), now) {
                    self.link.awaited.forget((slot, lease.birth));
                }
            }
            route.note_loss(want.holes);
            let kept = route.kept.filter(|kept| {
                usize::from(kept.datagram_bytes) == route.datagram_bytes(now) && self.recent.has(*kept)
            });
            route.holes = want.holes.filter(|holes| kept.is_some_and(|kept| kept.number == holes.train));
            if route.holes.is_some() {
                lacking.fill(false);
            }
            lease.marks.note_repair(now);
            lease.lingering.note_loss(now);
            self.stats.repairs += 1;
            // The repair does not wait behind the live updates.
            if lease.filing.queue(self.queues.end()) == Some(Queue::Live) {
                lease.filing = Filing::default();
            }
        }
        // Holes do not ask for the next train, after which they could no longer be filled.
        route.is_paused &= !is_chosen && !lacking.contains(&true);
        self.renew(slot, want, now);
        for (entry, lacks) in want.entries.iter().zip(lacking) {
            self.read_entry(slot, &Entry { lacking: lacks, ..*entry });
        }
        // With no query, nothing else would give it the turn in which the list goes.
        let lacks = |list: &RelayList| want.list_serial.is_some_and(|known| known < list.serial);
        if want.entries.is_empty() && self.source.relays().is_some_and(lacks) {
            self.enqueue(slot, Queue::Live, now);
        }
        self.file(slot, Queue::Repairs, now);
    }

    /// Handles the whole frames of `rest`, while the stream stays open.
    fn read_frames(
        &mut self,
        stream: StreamId,
        slot: u32,
        rest: &mut &[u8],
        now: Nanos,
    ) -> Result<(), Declined> {
        while self.by_stream.contains_key(&stream)
            && let Some((frame, length)) = split_frame(rest, MAX_REQUEST_BYTES).map_err(Declined::invalid)?
        {
            *rest = &rest[length..];
            match Request::decode(frame).map_err(unreadable)? {
                Request::Want(want) if !self.may_read(slot, &want, now) => {}
                Request::Show(show) => self.read_stream_show(slot, &show, now)?,
                Request::Want(want) => {
                    self.end_standby(slot);
                    if self.leases[slot as usize].is_open || self.admit_stream(slot, &want, now) {
                        self.read_stream_want(slot, &want, now);
                    }
                }
                Request::Echo(number) => self.read_echo(slot, number, now),
                Request::Drop(id) => self.drop_query(slot, id),
                Request::Ping(number) => self.read_stream_ping(stream, slot, number, now),
                Request::Bye => self.dismiss(slot, &Reply::Bye),
            }
        }
        Ok(())
    }

    fn read_stream_want(&mut self, slot: u32, want: &Want<'_>, now: Nanos) {
        self.read_offers(slot, want);
        self.renew(slot, want, now);
        want.entries.iter().for_each(|entry| self.read_entry(slot, entry));
        // Proxies cut a connection on which the relay says nothing.
        let lease = &self.leases[slot as usize];
        if want.entries.is_empty()
            && want.nonce.is_none()
            && lease.outgoing.is_empty()
            && now - lease.sent_at > RENEWAL / 2
        {
            self.tell(slot, &Reply::Mark(Marks::number(now)));
        }
    }

    /// Takes in all of a Want but its queries.
    fn renew(&mut self, slot: u32, want: &Want<'_>, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        lease.renew(now);
        lease.marks.has_spoken = true;
        // A stream loses nothing, so what was sent on it counts even if it has not arrived yet.
        if !lease.is_stream() || lease.key_serial.is_none() {
            lease.key_serial = want.has_key.then_some(want.key_serial);
        }
        if !lease.is_stream() || lease.list_serial.is_none() {
            (lease.list_serial, lease.revision) = (want.list_serial, want.revision);
        }
        if want.entries.iter().all(|entry| !entry.lacking) {
            lease.marks.lot = self.random.random();
        }

        if let Some(wait) = &mut lease.wait {
            lease.until = now + TRIAL;
            wait.has_nonce |= want.nonce.is_some();
            // A stream's Wants come many at a time.
            if lease.outgoing.is_empty() {
                let is_stream = lease.is_stream();
                self.tell(slot, &self.word_to_wait(is_stream));
            }
        } else if let Some(nonce) = want.nonce
            && lease.nonces.try_spend(NONCES, 1.0, now)
        {
            self.source.ask_time(
                Asker::new(slot, lease.birth, want.entries.is_empty() && lease.queries.is_empty()),
                nonce,
            );
        }
        // Silence would set the subscriber searching, and most often the epoch is late everywhere.
        if self.queues.end() < want.needs || (self.arrivals.late_for() > 0 && want.is_lacking()) {
            self.leases[slot as usize].resends = true;
            self.tell(slot, &Reply::Late);
        }
    }

    fn read_entry(&mut self, slot: u32, entry: &Entry<'_>) {
        let outcome = match self.leases[slot as usize].queries.find(entry.id) {
            Some(index) => self.rewind(slot, index, entry),
            None => self.add_query(slot, entry),
        };
        if let Err(declined) = outcome {
            self.refuse_query(slot, entry.id, &declined);
        }
    }

    /// Moves a query to the subscriber's cursor, unless it is only ahead by what is on its way.
    fn rewind(&mut self, slot: u32, index: usize, entry: &Entry<'_>) -> Result<(), Declined> {
        let lease = &mut self.leases[slot as usize];
        let (ours, theirs) = (lease.queries[index].stream.cursor(), entry.cursor);
        if ours == theirs || (ours.known > theirs.known && !entry.lacking) {
            return Ok(());
        }
        lease.take_job(slot, index).inspect(|job| self.source.cancel(*job));
        lease.resends = true;
        self.count_query(slot, index, false);
        let query = &mut self.leases[slot as usize].queries[index];
        self.source.rewind(&mut query.stream, theirs)?;
        query.due = query.stream.due();
        query.count_from_here();
        let query = &self.leases[slot as usize].queries[index];
        if query.is_check { Ok(()) } else { self.check_place(slot, &query.stream) }
    }

    pub(super) fn add_query(&mut self, slot: u32, entry: &Entry<'_>) -> Result<(), Declined> {
        let is_check = is_check(entry);
        if !is_check {
            self.check_number(slot, 1)?;
        }
        let (lease, most) = (&self.leases[slot as usize], self.limits.queries_per_subscriber);
        if lease.queries.len() >= most {
            return Err(Declined(
                Refusal::OverLimit,
                format!("this relay serves at most {most} queries to one subscriber"),
            ));
        }
        // The text is counted before it is parsed, and the rest once it is known.
        let by_text = (1 + entry.text.len() / BYTES_PER_WEIGHT) as u16;
        let take =
            |weight: u16| self.census.take_query(&self.limits, lease.user, lease.weight, weight.into());
        take(by_text)?;
        let opened = self.source.open(lease.user, entry, lease.revision);
        let opened = opened.and_then(|stream| {
            if !is_check {
                self.check_place(slot, &stream)?;
            }
            let weight = by_text.max((1 + stream.most_heap_bytes() / HEAP_BYTES_PER_WEIGHT) as u16);
            if weight > by_text {
                take(weight - by_text)?;
            }
            Ok((stream, weight))
        });
        let (stream, weight) = opened.inspect_err(|_| {
            self.census.give_back(lease.user, Held { queries: by_text.into(), ..Held::default() });
        })?;
        let (id, due, sent) = (entry.id, stream.due(), (Epoch::MAX, -NEVER));
        let lease = &mut self.leases[slot as usize];
        lease.queries.push(Served {
            id,
            weight,
            is_chosen: false,
            due,
            job: None,
            is_waiting: false,
            sent,
            counted: Epoch(0),
            is_check,
            stream,
        });
        lease.weight += u32::from(weight);
        self.count_new_query(slot);
        Ok(())
    }

    pub(super) fn drop_query(&mut self, slot: u32, id: u32) {
        let Some(index) = self.leases[slot as usize].queries.find(id) else { return };
        self.count_query(slot, index, true);
        let lease = &mut self.leases[slot as usize];
        lease.take_job(slot, index).inspect(|job| self.source.cancel(*job));
        let queries = lease.queries.remove(index).weight.into();
        lease.weight -= queries;
        self.census.give_back(lease.user, Held { queries, ..Held::default() });
    }

    pub(super) fn refuse_query(&mut self, slot: u32, id: u32, Declined(refusal, reason): &Declined) {
        self.drop_query(slot, id);
        self.stats.refused += 1;
        self.note_refusal(slot, reason);
        let reason = &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)];
        self.tell(slot, &Reply::Refused { id: Some(id), refusal: *refusal, reason });
    }
}
