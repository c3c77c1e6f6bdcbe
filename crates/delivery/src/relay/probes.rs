//! How long the link takes to pass an epoch's updates, whoever sent them: this thread, another, or another relay.
//!
//! A probe is a bare mark. An early one follows the updates, and waits for as long as they queue on the link. A late one
//! leaves just before the next epoch, when the link should be idle. Jitter and stalls delay both alike, and cancel out.

use std::collections::VecDeque;

use rand::Rng;
use tickproof_core::{NEVER, Nanos};
use tickproof_protocol::{MAX_DATAGRAM_BYTES, Reply, Train};

use super::lease::Route;
use super::marks::{Carrier, Mark, Marks};
use super::queues::Queue;
use super::tuning::{ECHO_MEMORY, EMPTY_QUEUE, FEW, SETTLING, TICK};
use super::{LeaseId, Relay, Source, Wire};

#[derive(Default)]
pub(super) struct Probes {
    /// Leases at different addresses that are probed in turn. The first has this epoch's probes.
    witnesses: VecDeque<LeaseId>,
    epoch_at: Nanos,
    /// When this epoch's probes are due, the next last.
    due_at: Vec<Nanos>,
    /// When recent echoes came, with how far into its epoch each early probe passed the link, and each late one's delay.
    early: VecDeque<(Nanos, Nanos)>,
    late: VecDeque<(Nanos, Nanos)>,
}

impl Probes {
    pub fn take_in(&mut self, carrier: Carrier, delay: Nanos, now: Nanos) {
        let (echoes, value) = match carrier {
            Carrier::EarlyProbe(after) => {
                (&mut self.early, if delay > EMPTY_QUEUE { after + delay } else { 0 })
            }
            _ => (&mut self.late, delay),
        };
        echoes.truncate((SETTLING / TICK) as usize);
        echoes.push_front((now, value));
    }

    /// For how long the link is busy in an epoch.
    pub fn busy_time(&self, now: Nanos) -> Nanos {
        let [early, late] = [&self.early, &self.late].map(|echoes| {
            let recent = echoes.iter().filter(|(at, _)| now - at < ECHO_MEMORY);
            let mut values = Vec::from_iter(recent.map(|(_, value)| *value));
            values.resize(values.len().max(FEW / 2), 0);
            values.sort_unstable();
            values
        });
        // What even the quickest late probe has met is a queue that stands.
        let jitter = late[(late.len() - 1) / 2] - late[0];
        (early.iter().sum::<Nanos>() / early.len() as Nanos - jitter).max(0)
    }
}

impl<S: Source> Relay<S> {
    /// Call when an epoch comes. It is probed if seats are being given out, and otherwise as often as costs little.
    pub(super) fn plan_probes(&mut self, now: Nanos) {
        let chance = self.served() as f64 / 320.0 + self.room.seats_per_tick() / 2.0;
        self.probes.due_at.clear();
        if !self.limits.admission
            || self.served() < FEW
            || self.is_processor_busy()
            || !self.random.random_bool(chance.min(1.0))
        {
            return;
        }
        let mut witnesses = std::mem::take(&mut self.probes.witnesses);
        // One that has not echoed by its next turn is replaced.
        witnesses.pop_back_if(|witness| self.link.awaited.has_probe(*witness, now - SETTLING));
        witnesses.retain(|witness| self.lease(*witness).is_some());
        for _ in witnesses.len()..FEW {
            let slot = self.random.random_range(0..self.leases.len());
            let user = |witness: &LeaseId| self.leases[witness.0 as usize].user;
            let lease = self.leases.get(slot).filter(|it| it.is_open && it.wait.is_none());
            let lease = lease.filter(|it| witnesses.iter().all(|witness| user(witness) != it.user));
            witnesses.extend(lease.map(|lease| (slot as u32, lease.birth)));
        }
        // A few could all be lying.
        if witnesses.len() >= FEW / 2 {
            witnesses.rotate_right(1);
            self.probes.due_at.extend([now + self.epoch * 9 / 10, now + self.epoch / 8]);
        }
        (self.probes.witnesses, self.probes.epoch_at) = (witnesses, now);
    }

    pub(super) fn probe_at(&self) -> Option<Nanos> {
        self.probes.due_at.last().copied().filter(|_| self.queues.since(Queue::Live).is_none())
    }

    pub(super) fn probe(&mut self, wire: &mut impl Wire, now: Nanos) {
        if now < self.probe_at().unwrap_or(NEVER) {
            return;
        }
        let probes = &mut self.probes;
        probes.due_at.pop();
        let carrier = if probes.due_at.is_empty() {
            Carrier::LateProbe
        } else {
            Carrier::EarlyProbe(now - probes.epoch_at)
        };
        let (witness, number) = (probes.witnesses[0], !Marks::number(now));
        self.frames.clear();
        Reply::Mark(number).encode(&mut self.frames);
        self.source.amend(&mut self.frames);
        if self.frames.is_empty() || self.lease(witness).is_none() {
            return;
        }
        match &mut self.leases[witness.0 as usize].route {
            Route::Stream(route) if route.is_blocked || route.written > 0 => return,
            Route::Stream(route) => route.is_blocked = !wire.write(route.id, &self.frames),
            Route::Datagrams(route) => {
                self.packets.clear();
                let train = Train { number: 0, bytes: &self.frames, datagram_bytes: MAX_DATAGRAM_BYTES };
                train.encode(route.tag, 1, false, &mut self.packets);
                wire.datagrams(&route.path, &self.packets, MAX_DATAGRAM_BYTES);
            }
        }
        self.rate.spend(1, self.frames.len(), false, now);
        let user = self.leases[witness.0 as usize].user;
        self.link.awaited.push(Mark::new(witness, user, number, carrier, now));
    }
}
