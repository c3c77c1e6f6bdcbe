//! A lease's turn: what is proven, what is sent, and where it waits next.

use std::num::NonZeroU64;

use tickproof_core::codec::Put;
use tickproof_core::{Cursor, Epoch, NEVER, Nanos, Refusal};
use tickproof_protocol::{
    Advice, Holes, MAX_DATAGRAM_BYTES, MAX_REPLY_BYTES, Reply, SAFE_DATAGRAM_BYTES, Train,
};

use super::lease::{Lease, Route};
use super::marks::Marks;
use super::queries::Served;
use super::queues::{Filing, Queue, Rank};
use super::{Asker, Declined, Job, JobId, Place, Relay, Source, Urgency, Wire};
use crate::relay::tuning::{
    BUSY_WAIT, COSTLY_BYTES, LIST_REFERRALS, MANY_QUERIES, MAX_JOBS, PIECE_BYTES, TURN_BYTES,
};
use crate::tuning::{MARGIN, RENEWAL, TRAIN_BYTES};

/// The most that a train's frames take, whatever the path. It leaves room for a key and a few notices.
const TRAIN_ROOM: usize = Train::capacity(SAFE_DATAGRAM_BYTES) - 1024;

impl<S: Source> Relay<S> {
    /// Takes the outcome of a job: its copy of the stream, and the bundle that advanced that. With an empty bundle the
    /// job is tried again in the next epoch.
    pub fn handle_proved(&mut self, job: JobId, outcome: Result<(S::Stream, Vec<u8>), Declined>, now: Nanos) {
        let Some(index) = self.query_of(job) else { return };
        let (slot, end, lease) = (job.slot, self.queues.end(), &mut self.leases[job.slot as usize]);
        lease.take_job(slot, index);
        // A first window is not late yet, and must not make others so.
        let is_first = urgency_of(&lease.queries[index], end, self.behind_epochs) == Urgency::FirstWindow;
        if is_first && std::mem::replace(&mut lease.timed_at, end) != end {
            self.load.note_first_window(now - lease.job_at);
        }
        match outcome {
            Err(declined) => self.refuse_query(slot, job.query, &declined),
            Ok((_, bundle)) if bundle.is_empty() => lease.queries[index].due = end,
            Ok((_, bundle)) if bundle.len() >= MAX_REPLY_BYTES => {
                let reason = format!(
                    "one update of this query takes {} bytes, and a frame holds {MAX_REPLY_BYTES}; \
                     name fewer symbols or shorten the window",
                    bundle.len()
                );
                self.refuse_query(slot, job.query, &Declined(Refusal::OverLimit, reason));
            }
            Ok((_, bundle)) if !lease.is_stream() && lease.outgoing.len() + bundle.len() > TRAIN_ROOM => {
                self.refer_to_stream(slot, job.query);
            }
            Ok((stream, bundle)) => {
                let query = &mut lease.queries[index];
                (query.sent, query.due) = ((query.stream.cursor().known, NEVER), stream.due());
                query.stream = stream;
                let more = has_more(query, bundle.len() >= self.rate.train_bytes(), end, self.behind_epochs);
                let advice = self.advise(slot, more);
                self.tell_evidence(slot, advice, &bundle);
                self.stats.bundles += 1;
                self.stats.pieces += 1;
            }
        }
        self.file(slot, if is_first { Queue::Live } else { Queue::Repairs }, now);
        self.limit_memory();
    }

    /// Notes that a job waits for history, so that its subscriber's other queries go on. It must end in
    /// [`Self::handle_ready`].
    pub fn handle_waiting(&mut self, job: JobId, now: Nanos) {
        let Some(index) = self.query_of(job) else { return };
        let lease = &mut self.leases[job.slot as usize];
        lease.jobs -= u8::from(!std::mem::replace(&mut lease.queries[index].is_waiting, true));
        self.file(job.slot, Queue::Live, now);
    }

    /// Ends a job whose wait is over. Its query gets another in its turn.
    pub fn handle_ready(&mut self, job: JobId, now: Nanos) {
        let Some(index) = self.query_of(job) else { return };
        self.leases[job.slot as usize].take_job(job.slot, index);
        self.file(job.slot, Queue::Live, now);
    }

    /// The place in its lease of the query that still awaits a job.
    fn query_of(&self, job: JobId) -> Option<usize> {
        let queries = &self.leases.get(job.slot as usize)?.queries;
        queries.find(job.query).filter(|index| queries[*index].job == NonZeroU64::new(job.number))
    }

    /// Takes the time proof, as evidence, that answers a [nonce](Source::ask_time).
    pub fn handle_time(&mut self, asker: Asker, evidence: &[u8], now: Nanos) {
        if self
            .leases
            .get(asker.slot as usize)
            .is_some_and(|lease| lease.is_open && lease.birth == asker.birth)
        {
            self.tell_evidence(
                asker.slot,
                Advice { resent: true, full: self.is_late(asker.slot), ..Advice::default() },
                evidence,
            );
            self.file(asker.slot, Queue::Repairs, now);
        }
    }

    /// Adds a frame to what a lease is sent in its next turn. If no train would hold it, it is as good as lost.
    pub(super) fn tell(&mut self, slot: u32, reply: &Reply<'_>) {
        let lease = &mut self.leases[slot as usize];
        let before = lease.outgoing.len();
        reply.encode(&mut lease.outgoing);
        if !lease.is_stream() && lease.outgoing.len() > TRAIN_ROOM + 512 {
            lease.outgoing.truncate(before);
        }
        self.stats.buffered_bytes += lease.outgoing.len() - before;
    }

    /// Has a lease wait where it should. If it has something to send now, that is in `queue`, unless it is behind.
    #[inline]
    pub(super) fn file(&mut self, slot: u32, queue: Queue, now: Nanos) {
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let (is_paused, has_holes, max_jobs) = match &lease.route {
            Route::Stream(route) if route.is_blocked => return,
            Route::Stream(_) => (false, false, MAX_JOBS),
            Route::Datagrams(route) => (route.is_paused, route.holes.is_some(), 1),
        };
        if lease.filing.queue(end).is_some() {
            return;
        } else if has_holes
            || (1..=TRAIN_BYTES).contains(&lease.outgoing.len()) && lease.queries.len() <= MANY_QUERIES
        {
            return self.enqueue(slot, queue, now);
        } else if lease.outgoing.len() > TRAIN_BYTES {
            // A large piece would hold up many small updates, however little its lease has had before.
            return self.enqueue(slot, Queue::Bulk, now);
        } else if !lease.outgoing.is_empty()
            || (queue == Queue::Repairs && lease.queries.len() > MANY_QUERIES)
        {
            return self.enqueue(slot, Queue::Live, now);
        }
        // One that waits for a job, or for room for one, is filed again when a job ends.
        let can_go = |query: &&Served<S::Stream>| {
            !is_paused
                && query.job.is_none()
                && (query.due >= end
                    || lease.jobs < max_jobs
                    || self.source.quick_bytes(&query.stream).is_some())
        };
        let due = lease.queries.iter().filter(can_go).map(|query| query.due).min();
        if due.is_some_and(|due| due.0 + self.behind_epochs < end.0) {
            self.enqueue(slot, Queue::CatchUps, now);
        } else if due.is_some_and(|due| due < end) {
            self.enqueue(slot, queue, now);
        } else if let Some(due) = due {
            let rank = Rank { slot, birth: lease.birth, usage: lease.usage(now) };
            self.queues.push_for(&mut lease.filing, rank, due);
        }
    }

    /// Call for a lease that has just come to the front of `queue`. If it would take long while others have waited long,
    /// it goes behind them all, and this says so. Anyone can ask for such an update with one small packet.
    pub(super) fn makes_way(&mut self, slot: u32, queue: Queue, now: Nanos) -> bool {
        let has_waited = |queue, wait| self.queues.since(queue).is_some_and(|since| now - since >= wait);
        // A catch-up is cut to the size of a train, unless one step is larger.
        let most_bytes = match queue {
            Queue::Repairs if has_waited(queue, MARGIN) || has_waited(Queue::Live, BUSY_WAIT) => COSTLY_BYTES,
            Queue::CatchUps if has_waited(queue, BUSY_WAIT) => TRAIN_ROOM,
            _ => return false,
        };
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let due = lease.queries.iter().filter(|query| query.due < end && query.job.is_none());
        let bytes: usize = due.filter_map(|query| self.source.quick_bytes(&query.stream)).sum();
        if bytes > most_bytes {
            lease.filing = Filing::default();
            self.enqueue(slot, Queue::Bulk, now);
        }
        bytes > most_bytes
    }

    /// Whether unsent proofs take more than `bytes` in the whole relay, and more than an even part of that here.
    fn buffers_more_than(&mut self, bytes: usize) -> bool {
        let own = self.stats.buffered_bytes;
        let is_over = own > bytes / self.limits.machines.max(1);
        if !is_over && own == self.counted_bytes {
            return false;
        }
        let all = self.census.buffered_bytes(std::mem::replace(&mut self.counted_bytes, own), own);
        is_over && all > bytes
    }

    /// Ends the leases that hold most, while unsent proofs take more memory than they may.
    pub(super) fn limit_memory(&mut self) {
        while self.buffers_more_than(self.limits.buffered_bytes)
            && let Some((slot, _)) = self.leases.iter().max_by_key(|(_, lease)| lease.outgoing.len())
        {
            self.refuse_lease(
                slot as u32,
                &Declined::busy("this relay has no room for what you have yet to read"),
            );
        }
    }

    /// Gives a lease its turn, and returns how many packets that sent.
    #[inline]
    pub(super) fn serve(&mut self, slot: u32, wire: &mut impl Wire, now: Nanos) -> usize {
        let lease = &mut self.leases[slot as usize];
        lease.filing = Filing::default();
        self.frames.clear();
        let packets = match &lease.route {
            Route::Stream(route) if route.is_blocked => 0,
            Route::Stream(route) if route.written > 0 => self.write_more(slot, wire, now),
            Route::Datagrams(route) if route.holes.is_some() => self.fill_holes(slot, wire, now),
            route => {
                let is_paused = matches!(route, Route::Datagrams(route) if route.is_paused);
                self.gather_notices(slot, now);
                if !is_paused {
                    self.prove(slot, now);
                }
                self.source.amend(&mut self.frames);
                self.send(slot, wire, now)
            }
        };
        self.file(slot, Queue::Live, now);
        packets
    }

    pub(super) fn count_sent(&mut self, packets: usize, bytes: usize, by_datagram: bool, now: Nanos) {
        self.rate.spend(packets, bytes, now);
        self.stats.bytes += bytes as u64;
        self.stats.datagrams += if by_datagram { packets as u64 } else { 0 };
    }

    fn tell_evidence(&mut self, slot: u32, advice: Advice, evidence: &[u8]) {
        let lease = &mut self.leases[slot as usize];
        let before = lease.outgoing.len();
        put_key(&self.source, &mut lease.key_serial, &mut lease.outgoing);
        self.stats.buffered_bytes += lease.outgoing.len() - before;
        self.tell(slot, &Reply::Evidence(advice, evidence));
    }

    fn refer_to_stream(&mut self, slot: u32, id: u32) {
        self.drop_query(slot, id);
        self.tell(slot, &Reply::Large(id));
    }

    /// Sends a query to a stream for a while, where a list of relays that fits no train can follow. If that must wait,
    /// the subscriber's next Want shows that it still lacks the list.
    fn refer_for_list(&mut self, slot: u32, now: Nanos) {
        let Lease { route: Route::Datagrams(route), queries, .. } = &mut self.leases[slot as usize] else {
            return;
        };
        if let Some(id) = queries.first().map(|query| query.id)
            && !route.is_trial
            && now - route.referred_at > RENEWAL / 2
            && self.referrals.try_spend(LIST_REFERRALS, 1.0, now)
        {
            route.referred_at = now;
            self.drop_query(slot, id);
            Reply::Large(id).encode(&mut self.frames);
        }
    }

    /// The advice for a lease's next bundle. By datagram, a trial, or one with `more` after it, pauses the lease.
    #[inline]
    fn advise(&mut self, slot: u32, more: bool) -> Advice {
        let (full, lease) = (self.is_late(slot), &mut self.leases[slot as usize]);
        let more = match &mut lease.route {
            Route::Datagrams(route) => {
                route.is_paused |= more || route.is_trial;
                more
            }
            Route::Stream(_) => false,
        };
        let sparse = self.room.share.is_sparse(self.stats.leases);
        Advice { resent: std::mem::take(&mut lease.resends), more, full, sparse }
    }

    /// Starts the turn's frames with what has waited, any newer list of relays, and word of a drain.
    #[inline]
    fn gather_notices(&mut self, slot: u32, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        if !lease.outgoing.is_empty() {
            self.stats.buffered_bytes -= lease.outgoing.len();
            self.frames.append(&mut std::mem::take(&mut lease.outgoing));
            lease.queries.iter_mut().for_each(|query| query.sent.1 = query.sent.1.min(now));
        }
        if let (Some(known), Some(list)) = (lease.list_serial, self.source.relays())
            && known < list.serial
        {
            let before = self.frames.len();
            Reply::Relays(Box::new(list.clone())).encode(&mut self.frames);
            lease.list_serial = Some(list.serial);
            if !lease.is_stream() && self.frames.len() > TRAIN_ROOM {
                let fits_alone = self.frames.len() - before <= TRAIN_ROOM;
                self.frames.truncate(before);
                if !fits_alone {
                    self.refer_for_list(slot, now);
                }
            }
        }
        let lease = &mut self.leases[slot as usize];
        // A datagram may be lost, so each says it again.
        if self.is_draining && !matches!(&lease.route, Route::Stream(route) if route.knows_of_drain) {
            let reason = "this relay is about to stop";
            Reply::Refused { id: None, refusal: Refusal::Draining, reason }.encode(&mut self.frames);
            if let Route::Stream(route) = &mut lease.route {
                route.knows_of_drain = true;
            }
        }
    }

    /// Adds a bundle of the quick queries that are due, and starts jobs for the others.
    #[inline]
    fn prove(&mut self, slot: u32, now: Nanos) {
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let (mut quick, mut slow) = (0, 0);
        for query in lease.queries.iter_mut() {
            let is_due = query.due < end && query.job.is_none();
            query.is_chosen = is_due && self.source.quick_bytes(&query.stream).is_some();
            quick += usize::from(query.is_chosen);
            slow += usize::from(is_due && !query.is_chosen);
        }
        let budget_bytes = if lease.is_stream() { TURN_BYTES } else { self.rate.train_bytes() };
        if slow > 0 {
            self.start_jobs(slot, slow, now);
        }
        if quick > 0 && self.frames.len() < budget_bytes {
            self.prove_quick(slot, budget_bytes - self.frames.len(), now);
        }
    }

    #[inline]
    fn prove_quick(&mut self, slot: u32, budget_bytes: usize, now: Nanos) {
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let (key_serial, before) = (lease.key_serial, self.frames.len());
        put_key(&self.source, &mut lease.key_serial, &mut self.frames);
        let start = self.frames.len();
        self.frames.push(0);
        self.cursors.clear();
        let cursors = &mut self.cursors;
        let chosen = lease.queries.iter_mut().enumerate().filter(|(_, query)| query.is_chosen).map(
            |(index, query)| {
                cursors.push((index, query.stream.cursor()));
                (query.id, &mut query.stream)
            },
        );
        let mut refused = self.source.prove(chosen, budget_bytes, &mut self.frames);
        let bytes = self.frames.len() - start - 1;

        let mut large = None;
        if bytes == 0 || (!lease.is_stream() && self.frames.len() > TRAIN_ROOM) {
            self.frames.truncate(before);
            lease.key_serial = key_serial;
            if bytes > 0 {
                lease.count(bytes / MAX_DATAGRAM_BYTES, now);
            }
            large = self.take_back(slot, &mut refused);
        } else {
            let mut more = false;
            for &(index, cursor) in &self.cursors {
                let query = &mut lease.queries[index];
                query.due = query.stream.due();
                if query.stream.cursor().known != cursor.known {
                    query.sent = (cursor.known, now);
                    more |= has_more(query, bytes >= self.rate.train_bytes(), end, self.behind_epochs);
                }
            }
            self.frames[start] = self.advise(slot, more).kind();
            self.frames.close_blob(start);
            self.stats.bundles += 1;
        }
        // These go in the next turn.
        large.inspect(|id| self.refer_to_stream(slot, *id));
        refused.iter().for_each(|(id, declined)| self.refuse_query(slot, *id, declined));
    }

    /// Undoes a bundle that is not sent, and returns the query that made it too large. If it was empty, its queries
    /// wait for the next epoch.
    fn take_back(&mut self, slot: u32, refused: &mut Vec<(u32, Declined)>) -> Option<u32> {
        let (queries, mut last) = (&mut self.leases[slot as usize].queries, None);
        for &(index, cursor) in &self.cursors {
            let query = &mut queries[index];
            if query.stream.cursor().known != cursor.known {
                last = Some(query.id);
                refused.extend(
                    self.source.rewind(&mut query.stream, cursor).err().map(|declined| (query.id, declined)),
                );
            }
        }
        if last.is_none() {
            let end = self.queues.end();
            queries
                .iter_mut()
                .filter(|query| query.is_chosen)
                .for_each(|query| query.due = query.stream.due().max(end));
        }
        last
    }

    /// Hands over the most urgent of the `slow` queries that are due and not quick.
    fn start_jobs(&mut self, slot: u32, slow: usize, now: Nanos) {
        // The heaviest leave half of the memory to the others.
        let is_short = self.buffers_more_than(self.limits.buffered_bytes / 2);
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let (max_jobs, budget_bytes) = match lease.is_stream() {
            true => (MAX_JOBS, (PIECE_BYTES / (slow + usize::from(lease.jobs))).max(TRAIN_BYTES / 2)),
            false => (1, self.rate.train_bytes()),
        };
        let weight = lease.usage(now);
        let must_yield = is_short && Rank { slot, birth: lease.birth, usage: weight }.is_bulk();
        let Lease { queries, jobs, job_at, .. } = lease;
        for urgency in [Urgency::Live, Urgency::CatchUp, Urgency::FirstWindow] {
            for query in
                queries.iter_mut().filter(|query| query.due < end && query.job.is_none() && !query.is_chosen)
            {
                if *jobs == max_jobs {
                    return;
                } else if must_yield {
                    query.due = end;
                } else if urgency_of(query, end, self.behind_epochs) == urgency {
                    self.numbers += 1;
                    (query.job, *jobs, *job_at) = (NonZeroU64::new(self.numbers), *jobs + 1, now);
                    let id = JobId { number: self.numbers, slot, query: query.id };
                    self.source.prove_later(
                        Job { id, query: query.id, budget_bytes, urgency, weight },
                        &query.stream,
                    );
                }
            }
        }
    }

    /// Sends the turn's frames, as a train or to the stream.
    #[inline]
    fn send(&mut self, slot: u32, wire: &mut impl Wire, now: Nanos) -> usize {
        let lease = &mut self.leases[slot as usize];
        if self.frames.is_empty() {
            return 0;
        }
        let is_marked = self.frames.len() <= TURN_BYTES
            && lease.marks.may_mark(self.frames.len(), now)
            && lease.marks.is_witness(&self.losses, self.stats.leases, now)
            && (self.rate.wants_mark(&lease.marks, self.stats.leases, now) || self.voices.wants(lease.user));
        let (packets, bytes) = match &mut lease.route {
            Route::Datagrams(route) => {
                let datagram_bytes = route.datagram_bytes(now);
                // Only a liar's frames can be too long.
                self.frames.truncate(Train::capacity(datagram_bytes));
                route.train = route.train.wrapping_add(1);
                let train = Train { number: route.train, bytes: &self.frames, datagram_bytes };
                route.kept = (train.count() > 1).then(|| self.recent.keep(&train));
                if is_marked {
                    lease.marks.mark(
                        train.number,
                        self.frames.len().min(self.rate.slice_bytes()),
                        self.rate.per_second(),
                        now,
                    );
                }
                self.packets.clear();
                let whole = Holes { train: train.number, missing: (1 << train.count()) - 1 };
                let slice = route.take_slice(whole, self.rate.slice_bytes());
                train.encode(route.tag, slice, is_marked, &mut self.packets);
                route.note_sent(self.packets.len(), now);
                wire.datagrams(&route.path, &self.packets, datagram_bytes);
                (slice.count_ones() as usize, self.packets.len())
            }
            Route::Stream(route) => {
                if is_marked {
                    lease.marks.mark(Marks::number(now), self.frames.len(), self.rate.per_second(), now);
                    Reply::Mark(Marks::number(now)).encode(&mut self.frames);
                }
                let bytes = self.frames.len().min(TURN_BYTES);
                route.is_blocked = !wire.write(route.id, &self.frames[..bytes]);
                if bytes < self.frames.len() {
                    // What was told during this turn follows.
                    self.stats.buffered_bytes += self.frames.len();
                    self.frames.append(&mut lease.outgoing);
                    (lease.outgoing, route.written) = (std::mem::take(&mut self.frames), bytes);
                }
                (bytes.div_ceil(MAX_DATAGRAM_BYTES), bytes)
            }
        };
        // All that it has been promised counts at once, so that the rest waits behind lighter leases.
        lease.count(packets + lease.outgoing.len() / MAX_DATAGRAM_BYTES, now);
        let by_datagram = !lease.is_stream();
        self.count_sent(packets, bytes, by_datagram, now);
        packets
    }

    /// Writes the next part of frames that one turn did not hold.
    fn write_more(&mut self, slot: u32, wire: &mut impl Wire, now: Nanos) -> usize {
        let lease = &mut self.leases[slot as usize];
        let Route::Stream(route) = &mut lease.route else { return 0 };
        let rest = &lease.outgoing[route.written..];
        let bytes = rest.len().min(TURN_BYTES);
        route.is_blocked = !wire.write(route.id, &rest[..bytes]);
        route.written += bytes;
        if route.written == lease.outgoing.len() {
            route.written = 0;
            self.stats.buffered_bytes -= std::mem::take(&mut lease.outgoing).len();
        }
        let packets = bytes.div_ceil(MAX_DATAGRAM_BYTES);
        self.count_sent(packets, bytes, false, now);
        packets
    }

    fn fill_holes(&mut self, slot: u32, wire: &mut impl Wire, now: Nanos) -> usize {
        let lease = &mut self.leases[slot as usize];
        let Route::Datagrams(route) = &mut lease.route else { return 0 };
        let (Some(holes), Some(kept)) = (route.holes.take(), route.kept) else { return 0 };
        self.recent.copy(kept, &mut self.frames);
        self.packets.clear();
        let datagram_bytes = kept.datagram_bytes.into();
        Train { number: kept.number, bytes: &self.frames, datagram_bytes }.encode(
            route.tag,
            route.take_slice(
                Holes { missing: holes.missing & ((1 << kept.count) - 1), ..holes },
                self.rate.slice_bytes(),
            ),
            false,
            &mut self.packets,
        );
        let packets = self.packets.len().div_ceil(datagram_bytes);
        if packets > 0 {
            route.note_sent(self.packets.len(), now);
            wire.datagrams(&route.path, &self.packets, datagram_bytes);
            // A request that has crossed these is as idle as one that crossed the train.
            let train_left = lease.sent_at;
            lease
                .queries
                .iter_mut()
                .filter(|query| query.sent.1 == train_left)
                .for_each(|query| query.sent.1 = now);
            lease.count(packets, now);
            self.count_sent(packets, self.packets.len(), true, now);
        }
        packets
    }
}

/// Appends the source's delegation as a frame, unless the subscriber is `known` to have it.
#[inline]
fn put_key(source: &impl Source, known: &mut Option<u32>, out: &mut Vec<u8>) {
    if known.replace(source.key_serial()) != *known {
        let start = out.len();
        out.push(Advice { resent: true, ..Advice::default() }.kind());
        source.put_key(out);
        out.close_blob(start);
    }
}

fn urgency_of<T: Place>(query: &Served<T>, end: Epoch, behind_epochs: u64) -> Urgency {
    let Cursor { first, known, .. } = query.stream.cursor();
    match () {
        () if known <= first => Urgency::FirstWindow,
        () if query.due.0 + behind_epochs < end.0 => Urgency::CatchUp,
        () => Urgency::Live,
    }
}

/// Whether a bundle, which may fill a whole train, left a query with so much to go that the subscriber must ask for it.
#[inline]
fn has_more<T: Place>(query: &Served<T>, is_whole: bool, end: Epoch, behind_epochs: u64) -> bool {
    query.due < end && (is_whole || urgency_of(query, end, behind_epochs) != Urgency::Live)
}
