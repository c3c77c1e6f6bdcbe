//! Proves a turn's updates.

use tickproof_core::Nanos;
use tickproof_core::codec::Put;
use tickproof_protocol::MAX_DATAGRAM_BYTES;

use super::notices::put_key;
use super::{Due, TRAIN_ROOM};
use crate::relay::tuning::TURN_BYTES;
use crate::relay::{Declined, Place, Relay, Source};

impl<S: Source> Relay<S> {
    /// Adds a bundle of the quick queries that are due, and returns how many others are.
    #[inline]
    pub(super) fn prove(&mut self, due: &Due, now: Nanos) -> usize {
        if self.leases[due.slot as usize].is_rationed && self.is_over_ration(due.slot) {
            return 0;
        }
        let (lease, end) = (&mut self.leases[due.slot as usize], self.queues.end());
        let (mut quick, mut slow) = (0, 0);
        for query in lease.queries.iter_mut() {
            let is_due = query.due < end && query.job.is_none();
            query.is_chosen = is_due && self.source.quick_bytes(&query.stream).is_some();
            quick += usize::from(query.is_chosen);
            slow += usize::from(is_due && !query.is_chosen);
        }
        let budget_bytes = if lease.is_stream() { TURN_BYTES } else { self.rate.train_bytes() };
        if quick > 0 && self.frames.len() < budget_bytes {
            self.prove_quick(due, budget_bytes - self.frames.len(), now);
        }
        slow
    }

    #[inline]
    fn prove_quick(&mut self, &Due { slot, advice, .. }: &Due, budget_bytes: usize, now: Nanos) {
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
                    more |= query.has_more(bytes >= self.rate.train_bytes(), end, self.behind_epochs);
                }
            }
            self.frames[start] = lease.advise(advice, more).kind();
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
}
