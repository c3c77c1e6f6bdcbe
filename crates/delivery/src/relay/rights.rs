//! Holds a lease to its token's limits, and counts what it uses.
//!
//! An update only adds to its lease's bytes. Results are worked out every few seconds, from how far each cursor has moved.

use std::sync::atomic::Ordering::Relaxed;

use tickproof_core::{Epoch, MS, Nanos, QueryId, Refusal, SECOND};
use tickproof_protocol::{Allowance, Entry};

use super::gate::{Grant, Usage, lock};
use super::lease::Lease;
use super::queries::Served;
use super::{Declined, Place, Relay, Source};

/// A holder may save up this many seconds of its bytes.
const SAVED_SECONDS: f64 = 5.0;

/// How much of a lease is in its holder's account.
#[derive(Default)]
pub(super) struct Tally {
    queries: u32,
    /// The lease's bytes when they were last counted, and when they were last taken from the ration.
    counted_bytes: u64,
    rationed_bytes: u64,
    counted_at: Nanos,
}

impl Tally {
    /// Call when its lease opens.
    pub fn start(&mut self, now: Nanos) {
        self.counted_at = now;
    }
}

/// Whether a query only [checks the history](tickproof_core::Verifier::check_history). It shows how many trades there are,
/// as every head does, so no limit but that on bytes applies.
pub(super) fn is_check(entry: &Entry<'_>) -> bool {
    let window =
        entry.text.strip_prefix("SELECT count FROM trades WINDOW ").and_then(|it| it.strip_suffix("ms"));
    QueryId(entry.id).is_check() && window.is_some_and(|ms| ms.parse::<u16>().is_ok_and(|ms| ms <= 1000))
}

impl<T: Place> Served<T> {
    /// Has its results count from where it stands, unless it has been further.
    pub(super) fn count_from_here(&mut self) {
        let cursor = self.stream.cursor();
        self.counted = self.counted.max(cursor.known).max(cursor.first);
    }

    /// The results that it has had since the last call.
    fn take_results(&mut self) -> u64 {
        let (from, schedule) = (self.counted, self.stream.schedule());
        self.counted = from.max(self.stream.cursor().known);
        let ends = |edge: Epoch| (edge.0 + schedule.step - schedule.first % schedule.step) / schedule.step;
        ends(self.counted) - ends(from)
    }
}

impl<T> Lease<T> {
    fn grant(&self) -> Option<&Grant> {
        Some(&self.pass.as_ref()?.shown.as_ref()?.grant)
    }
}

/// A lease's token and tally, if it has shown one.
macro_rules! billed {
    ($lease:expr) => {
        $lease.pass.as_deref_mut().and_then(|pass| Some((&pass.shown.as_ref()?.grant, &mut pass.tally)))
    };
}

impl<S: Source> Relay<S> {
    /// Call when a lease has a new token. It loses the queries which that does not allow.
    pub(super) fn open_account(&mut self, slot: u32, now: Nanos) {
        let lease = &mut self.leases[slot as usize];
        let Some((grant, tally)) = billed!(lease) else { return };
        let (queries, bytes) = (lease.queries.iter().filter(|it| !it.is_check).count() as u32, lease.bytes);
        *tally = Tally { queries, counted_bytes: bytes, rationed_bytes: bytes, counted_at: now };
        grant.account.queries.fetch_add(queries, Relaxed);
        lease.is_rationed = grant.rights.bytes_per_second.is_some();
        lease.queries.iter_mut().for_each(Served::count_from_here);
        for index in (0..lease.queries.len()).rev() {
            let query = &self.leases[slot as usize].queries[index];
            // What has been begun may be finished, however long ago it started.
            if let Err(declined) = self.check_number(slot, 0).and(self.check_step(slot, &query.stream))
                && !query.is_check
            {
                self.refuse_query(slot, query.id, &declined);
            }
        }
    }

    /// Call before a lease loses its token or its queries.
    pub(super) fn close_account(&mut self, slot: u32) {
        self.count_usage(slot);
        if let Some((grant, tally)) = billed!(self.leases[slot as usize]) {
            grant.account.queries.fetch_sub(std::mem::take(&mut tally.queries), Relaxed);
        }
    }

    pub(super) fn count_usage(&mut self, slot: u32) {
        self.ration_debt(slot);
        let lease = &mut self.leases[slot as usize];
        let Some((grant, tally)) = billed!(lease).filter(|_| lease.is_open) else { return };
        let passed = (self.ticked_at - tally.counted_at).max(0);
        tally.counted_at += passed;
        grant.account.add(Usage {
            started: 0,
            results: lease.queries.iter_mut().map(Served::take_results).sum(),
            bytes: lease.bytes - std::mem::replace(&mut tally.counted_bytes, lease.bytes),
            connected: if lease.wait.is_none() { passed } else { 0 },
        });
    }

    /// Call for a query that has just been added.
    pub(super) fn count_new_query(&mut self, slot: u32) {
        let lease = &mut self.leases[slot as usize];
        if let Some(((grant, tally), query)) = billed!(lease).zip(lease.queries.last_mut()) {
            query.count_from_here();
            let count = u32::from(!query.is_check);
            tally.queries += count;
            grant.account.queries.fetch_add(count, Relaxed);
            grant.account.add(Usage { started: count.into(), ..Usage::default() });
        }
    }

    /// Call before a query is moved, or if it `ends` before it is removed.
    pub(super) fn count_query(&mut self, slot: u32, index: usize, ends: bool) {
        let lease = &mut self.leases[slot as usize];
        if let Some((grant, tally)) = billed!(lease) {
            let query = &mut lease.queries[index];
            let count = u32::from(ends && !query.is_check);
            tally.queries -= count;
            grant.account.queries.fetch_sub(count, Relaxed);
            grant.account.add(Usage { results: query.take_results(), ..Usage::default() });
        }
    }

    /// Fails unless the lease's token allows so many `more` queries.
    pub(super) fn check_number(&self, slot: u32, more: u32) -> Result<(), Declined> {
        let lease = &self.leases[slot as usize];
        let Some((grant, most)) = lease.grant().and_then(|it| Some((it, it.rights.queries?))) else {
            return Ok(());
        };
        if lease.pass.as_ref().is_some_and(|pass| pass.tally.queries + more > most) {
            Err(Declined(Refusal::Unauthorized, format!("the token's max_queries is {most}")))
        } else if more > 0 && grant.account.queries.load(Relaxed) + more > most {
            // Those may be a crashed client's, which run out.
            Err(Declined::busy(format!(
                "the token's max_queries is {most}, and its holder's other clients use them"
            )))
        } else {
            Ok(())
        }
    }

    /// Fails unless it allows a query that stands here.
    pub(super) fn check_place(&self, slot: u32, stream: &S::Stream) -> Result<(), Declined> {
        self.check_step(slot, stream)?;
        let Some(most) = self.leases[slot as usize].grant().and_then(|it| it.rights.history) else {
            return Ok(());
        };
        let schedule = stream.schedule();
        let start = schedule.start_of(schedule.next_end(stream.cursor().known.0));
        if self.queues.end().0.saturating_sub(start) <= (most / self.epoch) as u64 {
            return Ok(());
        }
        let reason =
            format!("the token's max_history_s is {}, and this window starts earlier", most / SECOND);
        Err(Declined(Refusal::Unauthorized, reason))
    }

    fn check_step(&self, slot: u32, stream: &S::Stream) -> Result<(), Declined> {
        match self.leases[slot as usize].grant().and_then(|it| it.rights.step) {
            Some(least)
                if stream.repeats()
                    && (stream.schedule().step as Nanos).saturating_mul(self.epoch) < least =>
            {
                let reason =
                    format!("the token's min_step_ms is {}, and this query's EVERY is shorter", least / MS);
                Err(Declined(Refusal::Unauthorized, reason))
            }
            _ => Ok(()),
        }
    }

    /// Says whether a lease's holder has had its bytes for now. Its queries then wait, and their updates merge.
    pub(super) fn is_over_ration(&mut self, slot: u32) -> bool {
        let debt = self.ration_debt(slot);
        if debt > 0 {
            let due = Epoch(self.queues.end().0 + (debt.min(SECOND) / self.epoch) as u64);
            self.leases[slot as usize].queries.iter_mut().for_each(|query| query.due = query.due.max(due));
        }
        debt > 0
    }

    /// Takes what a lease has been sent from its holder's ration, and says how long that is overdrawn for.
    fn ration_debt(&mut self, slot: u32) -> Nanos {
        let lease = &mut self.leases[slot as usize];
        let Some(((grant, tally), gate)) = billed!(lease).zip(self.passes.gate.as_ref()) else { return 0 };
        let Some(per_second) = grant.rights.bytes_per_second.map(|bytes| bytes as f64) else { return 0 };
        let (allowance, now) = (Allowance { per_second, burst: per_second * SAVED_SECONDS }, gate.now());
        let (bytes, mut ration) = (
            lease.bytes - std::mem::replace(&mut tally.rationed_bytes, lease.bytes),
            lock(&grant.account.ration),
        );
        ration.spend(allowance, bytes as f64, now);
        ration.ready_at(allowance, 0.0) - now
    }

    /// Call for each refusal of a lease, or of one of its queries.
    pub(super) fn note_refusal(&self, slot: u32, reason: &str) {
        if let Some((grant, gate)) = self.leases[slot as usize].grant().zip(self.passes.gate.as_ref()) {
            gate.note_refusal(&grant.account, reason);
        }
    }
}
