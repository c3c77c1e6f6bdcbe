//! The link's load, from tiny packets that a few subscribers echo.
//!
//! They leave at random moments and ahead of everything, so they meet the link's queue as often as there is one,
//! whoever has filled it: another thread, or another relay.

use std::collections::VecDeque;

use rand::Rng;
use tickproof_core::{Nanos, SECOND};
use tickproof_protocol::{MAX_DATAGRAM_BYTES, Reply, Train};

use super::lease::Route;
use super::limits::User;

use super::{Relay, Source, Wire};
use crate::relay::tuning::{ECHO_MEMORY, EMPTY_QUEUE, FEW, MARKS_PER_SECOND, ROUND};
use crate::tuning::MARGIN;

pub(super) struct Probes {
    epoch: Nanos,
    witnesses: [Option<Witness>; FEW],
    /// Counts probes, and so names each and its witness.
    number: u8,
    sent_at: Nanos,
    due_at: Nanos,
    /// When the last echoes came, and what each took beyond its path's round trip.
    delays: VecDeque<(Nanos, Nanos)>,
    /// When the last epoch came, and the median delay just before one. The link is idle then, so that is the paths' own.
    pub epoch_at: Nanos,
    jitter: Nanos,
    load: f64,
}

#[derive(Clone, Copy)]
struct Witness {
    slot: u32,
    birth: u64,
    user: User,
    /// Its round trip without a queue.
    baseline: Option<Nanos>,
    /// The probe that it has yet to echo, and when that left.
    awaited: Option<(u8, Nanos)>,
}

impl Probes {
    pub fn new(epoch: Nanos) -> Self {
        let (witnesses, delays) = Default::default();
        Self { epoch, witnesses, number: 0, sent_at: 0, due_at: 0, delays, epoch_at: 0, jitter: 0, load: 0.0 }
    }

    /// The share of the time for which the link is busy. Past 1, a queue stands on it.
    pub fn load(&self, now: Nanos) -> f64 {
        if self.delays.front().is_some_and(|(at, _)| now - at < ECHO_MEMORY) { self.load } else { 0.0 }
    }

    /// Call when somebody asks to join. The load matters only then, so that is when probes are many.
    pub fn hurry(&mut self, per_second: f64) {
        self.due_at = self
            .due_at
            .min(self.sent_at + (SECOND as f64 / per_second.clamp(1.0, MARKS_PER_SECOND.into())) as Nanos);
    }

    /// Takes in an echo from the lease in `slot`, and says whether it was a probe's.
    pub fn echo(
        &mut self,
        (slot, number): (u32, u8),
        (has_crowd, was_limited): (bool, bool),
        is_dropping: bool,
        now: Nanos,
    ) -> bool {
        let witness =
            self.witnesses[usize::from(number) % FEW].as_mut().filter(|witness| witness.slot == slot);
        let Some(witness) = witness else { return false };
        let Some((_, sent_at)) = witness.awaited.take_if(|(awaited, _)| *awaited == number) else {
            return false;
        };
        let round_trip = now - sent_at;
        if let Some(baseline) = witness.baseline.replace(round_trip) {
            let delay = (round_trip - baseline).max(0);
            witness.baseline = Some(round_trip.min(baseline + delay.min(self.epoch) / 128));
            if (sent_at - self.epoch_at).rem_euclid(self.epoch) > self.epoch * 4 / 5 {
                // A crowd brings many more probes. Once it has filled the link there is no idle moment, and the queue
                // must not pass for jitter.
                let fall = if has_crowd { EMPTY_QUEUE / 8 } else { EMPTY_QUEUE };
                let rise = if has_crowd && was_limited { 0 } else { fall };
                self.jitter = (self.jitter + (delay - self.jitter).clamp(-fall, rise)).min(MARGIN);
            }
            // Each witness is at another address, and a few could all be lying.
            if self.witnesses.iter().flatten().count() > 2 {
                self.take_in(delay - self.jitter, is_dropping, now);
            }
        }
        true
    }

    /// A queue that comes with each epoch lasts as long as it is deep. So once most probes meet it, their median says
    /// for how much longer than half an epoch, and no few paths with queues of their own can sway that. Below
    /// that, the share that meet one says it, unless even the deepest tenth are too shallow for that.
    ///
    /// On a link that `is_dropping`, a short queue lasts longer than it is deep, so any share over a half counts.
    fn take_in(&mut self, delay: Nanos, is_dropping: bool, now: Nanos) {
        self.delays.retain(|(at, _)| now - at < ECHO_MEMORY);
        self.delays.truncate(2 * ROUND - 1);
        self.delays.push_front((now, delay));
        let mut delays: Vec<_> =
            self.delays.iter().map(|(_, delay)| *delay).filter(|delay| *delay > EMPTY_QUEUE).collect();
        delays.sort_unstable_by_key(|delay| -delay);
        let count = self.delays.len().max(ROUND);
        let depth = |place: usize| delays.get(place).map_or(0.0, |delay| *delay as f64 / self.epoch as f64);
        let share = |place: usize| place as f64 / count as f64;
        self.load = match delays.len() > count / 2 {
            true if is_dropping => {
                (count / 2..delays.len()).map(|place| share(place) + depth(place)).fold(0.0, f64::max)
            }
            true => 0.5 + depth(count / 2),
            false => share(delays.len()).min(0.1 + depth(count / 10)),
        };
    }
}

impl<S: Source> Relay<S> {
    /// When the next probe is due. A few leases cannot tell their own paths from the link.
    pub(super) fn probe_at(&self) -> Option<Nanos> {
        (self.limits.admission && self.stats.leases >= FEW && self.arrivals.late_for() == 0)
            .then_some(self.probes.due_at)
    }

    pub(super) fn probe(&mut self, wire: &mut impl Wire, now: Nanos) {
        let (probes, leases) = (&mut self.probes, &mut self.leases);
        let pause = SECOND * FEW as Nanos / self.stats.leases.clamp(1, FEW * ROUND) as Nanos;
        (probes.sent_at, probes.due_at) = (now, now + self.random.random_range(pause..3 * pause));
        probes.number = probes.number.wrapping_add(1);
        let users = probes.witnesses.map(|witness| witness.map(|it| it.user));
        let (number, place) = (probes.number, &mut probes.witnesses[usize::from(probes.number) % FEW]);
        place.take_if(|witness| {
            witness.awaited.is_some_and(|(_, sent_at)| now - sent_at > SECOND)
                || leases
                    .get(witness.slot as usize)
                    .is_none_or(|lease| !lease.is_open || lease.birth != witness.birth)
        });
        if place.is_none() {
            let slot = self.random.random_range(0..leases.len()) as u32;
            let lease = leases
                .get(slot as usize)
                .filter(|it| it.is_open && it.wait.is_none() && !users.contains(&Some(it.user)));
            *place = lease.map(|lease| Witness {
                slot,
                birth: lease.birth,
                user: lease.user,
                baseline: lease.marks.baseline(),
                awaited: None,
            });
        }
        let Some(witness) = place.as_mut().filter(|witness| witness.awaited.is_none()) else { return };
        witness.awaited = Some((number, now));

        self.frames.clear();
        Reply::Mark(number).encode(&mut self.frames);
        self.source.amend(&mut self.frames);
        let lease = &mut leases[witness.slot as usize];
        match &mut lease.route {
            _ if self.frames.is_empty() || lease.marks.awaits(number) => return,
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
    }
}
