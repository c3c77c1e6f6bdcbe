//! The machine's one rate of packets, and whether it may send.

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, TokenBucket};

use super::Limits;
use super::gauge::{Gauge, Outcome, Verdict};
use crate::tuning::{
    CUT, DRAIN, GROW_WAIT, GROWTH, HEADROOM, HEAVY_LOSS, LOWEST_RATE, MARKS_PER_SECOND, REFUSAL_SHARE, ROUND,
};

/// What may be saved up: two ticks of a driver's timer.
const BURST_SECONDS: f64 = 0.002;

pub(super) struct Rate {
    per_second: f64,
    highest: f64,
    packets: TokenBucket,
    bytes: Option<(TokenBucket, Allowance)>,
    refusals: TokenBucket,
    gauge: Gauge,
    /// The longest that work has waited for the rate in this round.
    wanting: Nanos,
    marked_at: Nanos,
    congested_at: Nanos,
    /// Packets sent in this second and in the last, and when this one began.
    sent: [f64; 2],
    second_began: Nanos,
    /// Packets of live updates in this second.
    live: f64,
    /// Those that a lease took in the last second in which all were served on time.
    demand: f64,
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
            refusals: TokenBucket::default(),
            gauge: Gauge::default(),
            wanting: 0,
            marked_at: -NEVER,
            congested_at: -NEVER,
            sent: [0.0; 2],
            second_began: 0,
            live: 0.0,
            demand: 0.0,
        }
    }

    pub fn per_second(&self) -> f64 {
        self.per_second
    }

    /// The delay that the link's queue adds.
    pub fn queue(&self) -> Nanos {
        self.gauge.queue()
    }

    /// Whether the link was found full within about `span`.
    #[inline]
    pub fn was_congested(&self, span: Nanos) -> bool {
        self.second_began - self.congested_at < span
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

    /// Notes that these of the packets were live updates.
    #[inline]
    pub fn count_live(&mut self, packets: usize) {
        self.live += packets as f64;
    }

    /// Whether a refusal may go ahead of everything else.
    pub fn allows_refusal(&mut self, now: Nanos) -> bool {
        let per_second = self.per_second * REFUSAL_SHARE;
        self.refusals.try_spend(Allowance { per_second, burst: 1.0 + per_second / 10.0 }, 1.0, now)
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

    /// Call once a second, with whether every lease `was_served` on time in it.
    pub fn next_second(&mut self, leases: usize, was_served: bool, now: Nanos) {
        let live = std::mem::take(&mut self.live);
        (self.sent, self.second_began) = ([0.0, self.sent[0]], now);
        if was_served {
            self.demand = live / leases.max(1) as f64;
        }
        // A few leases make too few marks to steer by, and are held back by their own paths.
        if leases < ROUND {
            (self.per_second, self.gauge) = (self.highest, Gauge::default());
        }
    }

    pub fn take_in(&mut self, outcome: Outcome, leases: usize, now: Nanos) {
        if let Some(verdict) = self.gauge.take_in(outcome, now) {
            let lowest = LOWEST_RATE[0].max(LOWEST_RATE[1] * leases as f64);
            self.per_second = self.steer(&verdict, leases, now).max(lowest).min(self.highest);
            self.wanting = 0;
        }
    }

    /// The rate after a round.
    ///
    /// While the rate has headroom, any new queue takes some away, which costs nothing. Beyond that a cut makes results
    /// late, and does not help if others fill the link. So it then takes a queue that grows fast, or loss.
    fn steer(&mut self, verdict: &Verdict, leases: usize, now: Nanos) -> f64 {
        let Verdict { rate: marked, lost, passed, is_lossy, is_queued, is_record, is_filling, is_draining } =
            *verdict;
        let last_second = 1.0 - ((now - self.second_began) as f64 / SECOND as f64).min(1.0);
        let sending = self.sent[0] + self.sent[1] * last_second;
        let has_headroom = marked > HEADROOM * sending;

        if is_lossy || (is_record && (has_headroom || is_filling)) {
            self.congested_at = now;
            // A rate far above what is sent has never been tried.
            let cut = if has_headroom {
                (CUT * marked.min(2.0 * sending)).max(HEADROOM * sending)
            } else {
                DRAIN * marked
            };
            let demand = self.demand * leases as f64;
            let is_shortage = self.per_second < demand || passed < 1.0 - HEAVY_LOSS;
            self.per_second.min((cut * passed).max(if is_shortage { 0.0 } else { HEADROOM * demand }))
        } else if self.wanting == 0 || (is_queued && (has_headroom || is_filling || is_draining)) {
            self.per_second
        } else {
            let urgent = (self.wanting - GROW_WAIT) as f64 / (2 * SECOND) as f64;
            let least = if lost == 0 { GROWTH[0] } else { 0.0 };
            self.per_second.max(marked * (1.0 + urgent.clamp(least, GROWTH[1])))
        }
    }
}

#[inline]
fn allowance(per_second: f64) -> Allowance {
    Allowance { per_second, burst: per_second * BURST_SECONDS }
}
