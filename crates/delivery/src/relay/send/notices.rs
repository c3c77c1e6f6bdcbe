//! What a turn sends beside its updates.

use tickproof_core::codec::Put;
use tickproof_core::{Nanos, Refusal};
use tickproof_protocol::{Advice, Reply};

use super::TRAIN_ROOM;
use crate::relay::lease::{Lease, Route};
use crate::relay::tuning::LIST_REFERRALS;
use crate::relay::{Relay, Source};
use crate::tuning::RENEWAL;

impl<S: Source> Relay<S> {
    /// Adds a frame to what a lease is sent in its next turn. If no train would hold it, it is as good as lost.
    pub(in crate::relay) fn tell(&mut self, slot: u32, reply: &Reply<'_>) {
        let lease = &mut self.leases[slot as usize];
        let before = lease.outgoing.len();
        reply.encode(&mut lease.outgoing);
        if !lease.is_stream() && lease.outgoing.len() > TRAIN_ROOM + 512 {
            lease.outgoing.truncate(before);
        }
        self.stats.buffered_bytes += lease.outgoing.len() - before;
    }

    pub(in crate::relay) fn tell_evidence(&mut self, slot: u32, advice: Advice, evidence: &[u8]) {
        let lease = &mut self.leases[slot as usize];
        let before = lease.outgoing.len();
        put_key(&self.source, &mut lease.key_serial, &mut lease.outgoing);
        self.stats.buffered_bytes += lease.outgoing.len() - before;
        self.tell(slot, &Reply::Evidence(advice, evidence));
    }

    pub(in crate::relay) fn refer_to_stream(&mut self, slot: u32, id: u32) {
        self.drop_query(slot, id);
        self.tell(slot, &Reply::Large(id));
    }

    /// Starts the turn's frames with what has waited, any newer list of relays, and word of a drain.
    #[inline]
    pub(super) fn gather_notices(&mut self, slot: u32, now: Nanos) {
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
        if self.drain.is_some_and(|drain| drain.has_reached(slot))
            && !matches!(&lease.route, Route::Stream(route) if route.knows_of_drain)
        {
            let reason = "this relay is about to stop";
            Reply::Refused { id: None, refusal: Refusal::Draining, reason }.encode(&mut self.frames);
            if let Route::Stream(route) = &mut lease.route {
                route.knows_of_drain = true;
            }
        }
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
}

/// Appends the source's delegation as a frame, unless the subscriber is `known` to have it.
#[inline]
pub(super) fn put_key(source: &impl Source, known: &mut Option<u32>, out: &mut Vec<u8>) {
    if known.replace(source.key_serial()) != *known {
        let start = out.len();
        out.push(Advice { resent: true, ..Advice::default() }.kind());
        source.put_key(out);
        out.close_blob(start);
    }
}
