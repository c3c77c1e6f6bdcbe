//! The machine's one rate of packets, found from the outcomes of marks.

use tickproof_core::{MS, NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, TokenBucket};

use super::Limits;
use crate::tuning::{
    CUT, GROW_WAIT, GROWTH, LOWEST_RATE, MARKS_PER_SECOND, ROUND, ROUND_LOSSES, STANDING_QUEUE,
};

/// What may be saved up: two ticks of a driver's timer.
const BURST_SECONDS: f64 = 0.002;

/// What became of a mark.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    /// The rate when it left.
    pub rate: f32,
    /// Its round trip beyond the lease's baseline, unless it was lost.
    pub delay: Option<Nanos>,
}

pub(super) struct Rate {
    per_second: f64,
    highest: f64,
    packets: TokenBucket,
    bytes: Option<(TokenBucket, Allowance)>,
    outcomes: Vec<Outcome>,
    /// The longest that work has waited for the rate in this round.
    wanting: Nanos,
    /// The last round's queue, and the longest since there last was none.
    queue: Nanos,
    longest_queue: Nanos,
    marked_at: Nanos,
    /// Packets sent in this second and in the last.
    sent: [f64; 2],
}

impl Rate {
    pub fn new(limits: &Limits) -> Self {
        let highest = limits.packets_per_second.max(1) as f64;
        Self {
            per_second: highest,
            highest,
            packets: TokenBucket::default(),
            bytes: limits
                .bytes_per_second
                .map(|rate| (TokenBucket::default(), allowance(rate.max(1) as f64))),
            outcomes: Vec::with_capacity(ROUND),
            wanting: 0,
            queue: 0,
            longest_queue: 0,
            marked_at: -NEVER,
            sent: [0.0; 2],
        }
    }

    pub fn per_second(&self) -> f64 {
        self.per_second
    }

    /// The delay that the link's queue adds.
    pub fn queue(&self) -> Nanos {
        self.queue
    }

    /// From when more may be sent.
    #[inline]
    pub fn ready_at(&self) -> Nanos {
        let by_bytes = self.bytes.map_or(-NEVER, |(bucket, allowance)| bucket.ready_at(allowance, 0.0));
        self.packets.ready_at(allowance(self.per_second), 0.0).max(by_bytes)
    }

    #[inline]
    pub fn spend(&mut self, packets: usize, bytes: usize, now: Nanos) {
        self.packets.spend(allowance(self.per_second), packets as f64, now);
        self.sent[0] += packets as f64;
        if let Some((bucket, allowance)) = &mut self.bytes {
            bucket.spend(*allowance, bytes as f64, now);
        }
    }

    /// Notes that work has waited this long, and that the rate holds it back.
    pub fn hold_back(&mut self, wait: Nanos) {
        self.wanting = self.wanting.max(wait);
    }

    /// Whether to mark a packet for the lease with this `lot`, as one of `leases`.
    #[inline]
    pub fn wants_mark(&mut self, lot: u32, leases: usize, now: Nanos) -> bool {
        let has_won = (u64::from(lot) * leases as u64) >> u32::BITS < MARKS_PER_SECOND.into();
        let wants = has_won || now - self.marked_at >= SECOND / Nanos::from(MARKS_PER_SECOND);
        if wants {
            self.marked_at = now;
        }
        wants
    }

    /// Call once a second. A few leases make too few marks to steer by, and are held back by their own paths.
    pub fn next_second(&mut self, leases: usize) {
        self.sent = [0.0, self.sent[0]];
        if leases < ROUND {
            self.per_second = self.highest;
            self.outcomes.clear();
        }
    }

    pub fn take_in(&mut self, outcome: Outcome, leases: usize) {
        self.outcomes.push(outcome);
        if self.outcomes.len() == ROUND {
            let lowest = LOWEST_RATE[0].max(LOWEST_RATE[1] * leases as f64);
            self.per_second = self.steer().max(lowest).min(self.highest);
            self.outcomes.clear();
            self.wanting = 0;
        }
    }

    /// The rate after a round.
    fn steer(&mut self) -> f64 {
        let marked = self.outcomes.iter().map(|outcome| f64::from(outcome.rate)).sum::<f64>() / ROUND as f64;
        self.outcomes.retain(|outcome| outcome.delay.is_some());
        self.outcomes.sort_unstable_by_key(|outcome| outcome.delay);
        let lost = ROUND - self.outcomes.len();
        self.queue =
            self.outcomes.get(self.outcomes.len() / 4).and_then(|outcome| outcome.delay).unwrap_or(0).max(0);
        let is_queued = self.queue > STANDING_QUEUE;
        let is_growing = is_queued && self.queue > self.longest_queue;
        self.longest_queue = if is_queued { self.longest_queue.max(self.queue) } else { 0 };

        if is_growing || lost >= ROUND_LOSSES {
            // A rate far above what is sent has never been tried.
            self.per_second.min(CUT * marked.min(2.0 * self.sent[0].max(self.sent[1])))
        } else if is_queued || self.wanting == 0 {
            self.per_second
        } else {
            let urgent = (self.wanting - GROW_WAIT) as f64 / (2000 * MS) as f64;
            let least = if lost == 0 { GROWTH[0] } else { 0.0 };
            self.per_second.max(marked * (1.0 + urgent.clamp(least, GROWTH[1])))
        }
    }
}

#[inline]
fn allowance(per_second: f64) -> Allowance {
    Allowance { per_second, burst: per_second * BURST_SECONDS }
}
