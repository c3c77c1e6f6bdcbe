//! Proofs that are too slow to make while others wait, and so are handed to other threads.

use std::num::NonZeroU64;

use tickproof_core::{NEVER, Nanos, Refusal};
use tickproof_protocol::MAX_REPLY_BYTES;

use super::lease::Lease;
use super::queues::Queue;
use super::send::TRAIN_ROOM;
use super::tuning::{MAX_JOBS, PIECE_BYTES, TURN_BYTES};
use super::{Declined, Job, JobId, Place, Relay, Source, Urgency};
use crate::tuning::LEAST_PIECE_BYTES;

impl<S: Source> Relay<S> {
    /// Takes the outcome of a job: its copy of the stream, and the bundle that advanced that. With an empty bundle the
    /// job is tried again in the next epoch.
    pub fn handle_proved(&mut self, job: JobId, outcome: Result<(S::Stream, Vec<u8>), Declined>, now: Nanos) {
        let Some(index) = self.query_of(job) else { return };
        let (slot, end, lease) = (job.slot, self.queues.end(), &mut self.leases[job.slot as usize]);
        lease.take_job(slot, index);
        let (urgency, is_bulk) =
            (lease.queries[index].urgency(end, self.behind_epochs), lease.rank(slot, now).is_bulk());
        if urgency != Urgency::Live && !is_bulk && !self.heavy.has_started(job) {
            self.load.note_job(now - lease.job_at);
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
                if urgency == Urgency::Live && !is_bulk {
                    self.rate.note_live(bundle.len().min(TURN_BYTES));
                }
                let query = &mut lease.queries[index];
                (query.sent, query.due) = ((query.stream.cursor().known, NEVER), stream.due());
                query.stream = stream;
                let more = query.has_more(bundle.len() >= self.rate.train_bytes(), end, self.behind_epochs);
                let advice = self.advice(slot, now);
                let advice = self.leases[slot as usize].advise(advice, more);
                self.tell_evidence(slot, advice, &bundle);
                self.stats.bundles += 1;
                self.stats.pieces += 1;
            }
        }
        // A first window is not late yet, and must not make others so.
        self.file(slot, if urgency == Urgency::FirstWindow { Queue::CatchUps } else { Queue::Repairs }, now);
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

    /// Hands over the most urgent of the `slow` queries that are due and not quick.
    pub(super) fn start_jobs(&mut self, slot: u32, slow: usize, now: Nanos) {
        // The heaviest leave half of the memory to the others.
        let is_short = self.buffers_more_than(self.limits.buffered_bytes / 2);
        let (lease, end) = (&mut self.leases[slot as usize], self.queues.end());
        let (max_jobs, budget_bytes) = match lease.is_stream() {
            true => (MAX_JOBS, (PIECE_BYTES / (slow + usize::from(lease.jobs))).max(LEAST_PIECE_BYTES)),
            false => (1, self.rate.train_bytes()),
        };
        let weight = lease.usage(now);
        let must_yield = is_short && lease.rank(slot, now).is_bulk();
        let Lease { queries, jobs, job_at, user, birth, .. } = lease;
        for urgency in [Urgency::Live, Urgency::CatchUp, Urgency::FirstWindow] {
            for query in
                queries.iter_mut().filter(|query| query.due < end && query.job.is_none() && !query.is_chosen)
            {
                if *jobs == max_jobs {
                    return;
                } else if must_yield {
                    query.due = end;
                } else if query.urgency(end, self.behind_epochs) == urgency {
                    self.numbers += 1;
                    (query.job, *jobs, *job_at) = (NonZeroU64::new(self.numbers), *jobs + 1, now);
                    let id = JobId { number: self.numbers, slot, query: query.id };
                    let is_heavy = self.source.is_heavy(&query.stream);
                    let job = Job {
                        id,
                        query: query.id,
                        budget_bytes,
                        urgency,
                        weight,
                        is_heavy,
                        user: *user,
                        lease: *birth,
                    };
                    if is_heavy { self.heavy.push(job) } else { self.source.prove_later(job, &query.stream) }
                }
            }
        }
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

    /// Whether unsent proofs take more than `bytes` in the whole relay, and more than an even part of that here.
    pub(super) fn buffers_more_than(&mut self, bytes: usize) -> bool {
        let own = self.stats.buffered_bytes;
        let is_over = own > bytes / self.limits.machines.max(1);
        if !is_over && own == self.counted_bytes {
            return false;
        }
        let all = self.census.buffered_bytes(std::mem::replace(&mut self.counted_bytes, own), own);
        is_over && all > bytes
    }

    /// The place in its lease of the query that still awaits a job.
    pub(super) fn query_of(&self, job: JobId) -> Option<usize> {
        let queries = &self.leases.get(job.slot as usize)?.queries;
        queries.find(job.query).filter(|index| queries[*index].job == NonZeroU64::new(job.number))
    }
}
