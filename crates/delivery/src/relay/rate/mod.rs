//! The machine's rates of packets and of bytes. A link may count either, so both are steered alike.

mod gauge;
mod pacer;
mod steering;

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::MAX_DATAGRAM_BYTES;

use self::gauge::Gauge;
use self::pacer::Pacer;
pub(super) use self::steering::Demand;
use self::steering::Steering;
use super::marks::Marks;
use super::send::Budget;
use super::{Limits, LinkStats};
use crate::relay::tuning::{CARRIED_FADE, MARKS_PER_SECOND, ROUND};
use crate::tuning::{MARGIN, TRAIN_BYTES};

/// What a link carries for a packet beside its payload.
const HEADER_BYTES: usize = 50;

pub(super) struct Rate {
    /// Of packets and of bytes.
    pacers: [Pacer; 2],
    gauge: Gauge,
    marked_at: Nanos,
    /// The marks since the last echo, and when the first of them left.
    unanswered: (usize, Nanos),
    steering: Steering,
    second_began: Nanos,
}

impl Rate {
    pub fn new(limits: &Limits) -> Self {
        let packets = limits.packets_per_second.max(1) as f64;
        let bytes = limits
            .bytes_per_second
            .map_or(packets * (MAX_DATAGRAM_BYTES + HEADER_BYTES) as f64, |bytes| bytes.max(1) as f64);
        let pacers = [Pacer::new(packets, 1.0), Pacer::new(bytes, MAX_DATAGRAM_BYTES as f64 / 4.0)];
        Self {
            pacers,
            gauge: Gauge::default(),
            marked_at: -NEVER,
            unanswered: (0, NEVER),
            steering: Steering::new(),
            second_began: 0,
        }
    }

    /// Packets and bytes.
    pub fn per_second(&self) -> [f32; 2] {
        self.pacers.each_ref().map(|pacer| pacer.per_second as f32)
    }

    /// What the marks show.
    #[inline]
    pub fn gauge(&self) -> &Gauge {
        &self.gauge
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats {
            packets_per_second: self.pacers[0].per_second,
            bytes_per_second: self.pacers[1].per_second,
            usage: self.usage(self.pacers.each_ref().map(|pacer| pacer.per_second)),
            queue: self.gauge.standing(),
            loss: self.gauge.loss(),
            rounds: self.steering.rounds,
            cuts: self.steering.cuts,
        }
    }

    /// What may leave at once. On a narrow link a whole train would overflow the queue.
    #[inline]
    pub fn slice_bytes(&self) -> usize {
        ((self.pacers[1].per_second * (MARGIN as f64 / SECOND as f64)) as usize).max(2 * MAX_DATAGRAM_BYTES)
    }

    /// What a train aims at.
    #[inline]
    pub fn train_bytes(&self) -> usize {
        self.slice_bytes().min(TRAIN_BYTES)
    }

    /// From when more may be sent.
    #[inline]
    pub fn ready_at(&self) -> Nanos {
        self.pacers.iter().map(Pacer::ready_at).fold(-NEVER, Nanos::max)
    }

    #[inline]
    pub fn spend(&mut self, packets: usize, bytes: usize, is_live: bool, now: Nanos) {
        for (pacer, amount) in self.pacers.iter_mut().zip([packets, bytes + packets * HEADER_BYTES]) {
            pacer.spend(amount as f64, now);
            pacer.live += if is_live { amount as f64 } else { 0.0 };
        }
    }

    /// Notes that work has waited this long, and is held back.
    pub fn hold_back(&mut self, wait: Nanos, now: Nanos) {
        for pacer in self.pacers.iter_mut().filter(|pacer| pacer.ready_at() > now) {
            pacer.wanting = pacer.wanting.max(wait);
        }
    }

    /// What may be sent now, up to `max_packets`.
    #[inline]
    pub fn budget(&self, max_packets: usize, now: Nanos) -> Budget {
        let [packets, bytes] = self.pacers.each_ref().map(|pacer| pacer.saved(now) as usize + 1);
        Budget { packets: packets.min(max_packets), bytes }
    }

    /// Whether to mark a packet for the lease with these `marks`, as one of `leases`. It may be the first of its batch.
    #[inline]
    pub fn wants_mark(&self, marks: &Marks, leases: usize, is_first: bool, now: Nanos) -> bool {
        let has_won = (u64::from(marks.lot) * leases as u64) >> u32::BITS < MARKS_PER_SECOND.into();
        has_won || (is_first && now - self.marked_at >= SECOND / Nanos::from(MARKS_PER_SECOND))
    }

    /// Notes that a mark has left.
    pub fn mark(&mut self, marks: &mut Marks, number: u8, bytes: usize, now: Nanos) {
        marks.mark(number, bytes, self.per_second(), now);
        self.marked_at = now;
        if marks.has_echoed() {
            self.unanswered = (self.unanswered.0 + 1, self.unanswered.1.min(now));
        }
    }

    /// Call once a second.
    pub fn next_second(&mut self, leases: usize, now: Nanos) {
        self.second_began = now;
        for pacer in &mut self.pacers {
            pacer.carried =
                (pacer.carried * (1.0 - CARRIED_FADE)).max(pacer.live * (1.0 - self.gauge.unpassed()));
            (pacer.sent, pacer.live) = ([0.0, pacer.sent[0]], 0.0);
        }
        if self.unanswered.0 >= ROUND / 2 && now - self.unanswered.1 > SECOND {
            self.restart(leases);
        }
        // A few leases make too few marks to steer by, and are held back by their own paths.
        if leases < ROUND / 2 {
            self.pacers.iter_mut().for_each(|pacer| pacer.per_second = pacer.highest);
            self.gauge = Gauge::default();
        }
    }

    /// Call for every echo, whether or not it gives a sample.
    pub fn note_echo(&mut self) {
        self.unanswered = (0, NEVER);
    }
}
