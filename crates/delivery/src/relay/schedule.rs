//! Whose turn it is, and where each lease waits for its next. [Sending](super::send) takes the turns.

use tickproof_core::{MS, Nanos};
use tickproof_protocol::Advice;

use super::lease::Route;
use super::queries::Served;
use super::queues::{Filing, Next, Queue, Rank, Turn};
use super::send::{Budget, Cost, Due, TRAIN_ROOM};
use super::tuning::{BUSY_WAIT, COSTLY_BYTES, MANY_QUERIES, MAX_JOBS};
use super::{Relay, Source, Wire};
use crate::tuning::{MARGIN, TRAIN_BYTES};

/// The most live updates in a batch: about as many as the processor can fetch from memory together.
const BATCH: usize = 16;

impl<S: Source> Relay<S> {
    /// Does what is most urgent, until about `max_packets` have been sent. Returns whether it could go on at once.
    pub fn work(&mut self, now: Nanos, wire: &mut impl Wire, max_packets: usize) -> bool {
        if now >= self.second_ends {
            self.next_second(now);
        }
        while self.door.pop_front_if(|stranger| now - stranger.since > BUSY_WAIT).is_some() {
            self.stats.ignored += 1;
        }
        self.answer_pings(wire, now);
        self.settle_doubts(now);
        while let Some(joiner) = self.unwanted.pop() {
            self.answer_stranger(joiner, wire, now);
        }
        if self.probe_at().is_some_and(|at| at <= now) {
            self.probe(wire, now);
        }
        self.serve_spared(wire, now);
        let mut spent = 0;
        let has_more = loop {
            let leases = &self.leases;
            let counts =
                |turn: Turn| leases.get(turn.slot as usize).is_some_and(|lease| lease.filing.has(turn));
            self.stats.shed += self.queues.tidy(counts, now);
            let Some(next) = self.queues.next(!self.door.is_empty(), now) else { break false };
            if self.rate.ready_at() > now {
                self.rate.hold_back(now - self.waiting_since().unwrap_or(now), now);
                break false;
            } else if spent >= max_packets {
                break true;
            }
            let before = self.rate.sent();
            let packets = match next {
                Next::Stranger => {
                    self.door.pop_front().map_or(0, |stranger| self.answer_stranger(stranger, wire, now))
                }
                Next::Lease(queue) => self.serve(queue, max_packets - spent, wire, now),
            };
            if next == Next::Lease(Queue::Live) || self.queues.is_strict {
                self.rate.count_live(before);
            }
            spent += packets.max(1);
        };
        self.note_load(!has_more, now);
        self.limit_memory();
        for (stream, last_words) in self.closing.drain(..) {
            if !last_words.is_empty() {
                wire.write(stream, &last_words);
            }
            wire.close(stream);
        }
        has_more
    }

    /// When to call [`Self::work`] if nothing arrives. It may have passed.
    pub fn poll_timeout(&self) -> Option<Nanos> {
        // Waiting a little beyond the rate's first packet lets several leave together.
        let for_rate = self.waiting_since().map(|since| since.max(self.rate.ready_at() + MS / 2));
        let for_closing =
            (!self.closing.is_empty() || !self.unwanted.is_empty() || self.standbys.have_pinged())
                .then_some(0);
        let for_second = (!self.leases.is_empty() || self.load.wait() > 0).then_some(self.second_ends);
        [for_rate, for_closing, for_second, self.room.closed_until(), self.probe_at()]
            .into_iter()
            .flatten()
            .min()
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

    /// Gives a lease a turn in `queue`, unless it waits in one already.
    pub(super) fn enqueue(&mut self, slot: u32, queue: Queue, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        if lease.filing.queue(self.queues.end()).is_none() {
            let rank = Rank { slot, birth: lease.birth, usage: lease.usage(now) };
            self.queues.push(&mut lease.filing, rank, queue, now);
        }
    }

    pub(super) fn count_sent(&mut self, packets: usize, bytes: usize, by_datagram: bool, now: Nanos) {
        self.rate.spend(packets, bytes, now);
        self.stats.bytes += bytes as u64;
        self.stats.datagrams += if by_datagram { packets as u64 } else { 0 };
    }

    /// What a lease's evidence is to say about the relay.
    #[inline]
    pub(super) fn advice(&self, slot: u32) -> Advice {
        let sparse = self.room.share.is_sparse(self.stats.leases);
        Advice { full: self.is_late(slot), sparse, ..Advice::default() }
    }

    /// Gives turns to the first leases of a queue, and returns how many packets that sent. A turn counts as one at least.
    #[inline]
    fn serve(&mut self, queue: Queue, max_packets: usize, wire: &mut impl Wire, now: Nanos) -> usize {
        let (budget, mut batch) = (self.rate.budget(max_packets, now), std::mem::take(&mut self.batch));
        if queue == Queue::Live {
            // Those that the budget leaves out keep their places.
            let turns = self.queues.first_live(BATCH.min(budget.packets));
            turns.clone().filter_map(|turn| self.leases.get(turn.slot as usize)).for_each(super::fetch);
            for turn in turns
                .filter(|turn| self.leases.get(turn.slot as usize).is_some_and(|it| it.filing.has(*turn)))
            {
                batch.push(self.due(turn.slot, batch.is_empty(), now));
            }
        } else if let Some(turn) =
            self.queues.pop(queue).filter(|turn| !self.makes_way(turn.slot, queue, now))
        {
            if queue == Queue::CatchUps {
                self.note_catch_up(turn.slot, now);
            }
            batch.push(self.due(turn.slot, true, now));
        }
        self.send_batch(&mut batch, budget, wire, now);
        let taken = batch.drain(..).filter_map(|due| Some((due.slot, due.cost?)));
        let packets = taken.map(|(slot, cost)| self.settle(slot, cost, now)).sum();
        self.batch = batch;
        packets
    }

    /// Gives one lease its turn at once.
    pub(super) fn serve_now(&mut self, slot: u32, wire: &mut impl Wire, now: Nanos) {
        let mut batch = [self.due(slot, true, now)];
        self.send_batch(&mut batch, Budget { packets: 1, bytes: 1 }, wire, now);
        batch[0].cost.map(|cost| self.settle(slot, cost, now));
    }

    #[inline]
    fn due(&self, slot: u32, is_first: bool, now: Nanos) -> Due {
        let (lease, leases) = (&self.leases[slot as usize], self.stats.leases);
        let wants_mark = lease.marks.may_mark(now)
            && lease.marks.is_witness(&self.losses, leases, now)
            && (self.rate.wants_mark(&lease.marks, leases, is_first, now) || self.voices.wants(lease.user));
        Due { slot, advice: self.advice(slot), wants_mark, cost: None }
    }

    /// Takes in what a turn cost, and has its lease wait for the next. Returns the packets that it counts as.
    #[inline]
    fn settle(&mut self, slot: u32, cost: Cost, now: Nanos) -> usize {
        let lease = &mut self.leases[slot as usize];
        lease.filing = Filing::default();
        cost.mark.inspect(|number| self.rate.mark(&mut lease.marks, *number, cost.bytes, now));
        let by_datagram = !lease.is_stream();
        self.count_sent(cost.packets, cost.bytes, by_datagram, now);
        if cost.slow_queries > 0 {
            self.start_jobs(slot, cost.slow_queries, now);
        }
        self.file(slot, Queue::Live, now);
        cost.packets.max(1)
    }

    /// Call for a lease that has just come to the front of `queue`. If it would take long while others have waited long,
    /// it goes behind them all, and this says so. Anyone can ask for such an update with one small packet.
    fn makes_way(&mut self, slot: u32, queue: Queue, now: Nanos) -> bool {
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

    fn waiting_since(&self) -> Option<Nanos> {
        self.queues.earliest().into_iter().chain(self.door.front().map(|stranger| stranger.since)).min()
    }
}
