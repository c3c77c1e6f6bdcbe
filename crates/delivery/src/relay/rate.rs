//! The machine's rates of packets and of bytes. A link may count either, so both are steered alike.
//!
//! Stalls and bad paths look much like a full link, and a needless cut makes results late. So the evidence that a cut
//! takes rises steeply as the rate nears what the live updates need, and a rate below that is regained at once.

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, MAX_DATAGRAM_BYTES, TokenBucket};

use super::gauge::{Gauge, Outcome, Round};
use super::{Limits, LinkStats};
use crate::tuning::{
    CARRIED_FADE, CLEAR, CONGESTED, CROWDED, DRAIN, EMPTY_QUEUE, GROW_WAIT, GROWTH, LIMIT_COUNTS,
    LOWEST_RATE, LOWEST_SHARE, MARGIN, MARKS_PER_SECOND, REFUSAL_SHARE, ROUND, TIGHT, TOLERANCE, TRAIN_BYTES,
};

/// What may be saved up: two ticks of a driver's timer.
const BURST_SECONDS: f64 = 0.002;
/// What a link carries for a packet beside its payload.
const HEADER_BYTES: usize = 50;

pub(super) struct Rate {
    /// Of packets and of bytes.
    pacers: [Pacer; 2],
    refusals: TokenBucket,
    gauge: Gauge,
    marked_at: Nanos,
    /// The marks since the last echo, and when the first of them left.
    unanswered: (usize, Nanos),
    congested_at: Nanos,
    /// Since when the link has been clear, and work has waited long for the rate.
    wanting_since: Nanos,
    /// Rounds that ended, and those that cut the rate for a loss and for a queue.
    /// When a crowd was last turned away.
    crowded_at: Nanos,
    /// When the link was last full beyond doubt.
    limited_at: Nanos,
    rounds: u64,
    cuts: [u64; 2],
    second_began: Nanos,
}

/// One rate.
struct Pacer {
    per_second: f64,
    highest: f64,
    /// What the lowest rate counts a packet as.
    unit: f64,
    bucket: TokenBucket,
    /// The longest that work has waited for it in this round.
    wanting: Nanos,
    /// What was sent in this second and in the last.
    sent: [f64; 2],
    /// What live updates took in this second.
    live: f64,
    /// The most of them that the link has lately passed in a second.
    carried: f64,
}

impl Rate {
    pub fn new(limits: &Limits) -> Self {
        let packets = limits.packets_per_second.max(1) as f64;
        let bytes = limits
            .bytes_per_second
            .map_or(packets * (MAX_DATAGRAM_BYTES + HEADER_BYTES) as f64, |bytes| bytes.max(1) as f64);
        Self {
            pacers: [Pacer::new(packets, 1.0), Pacer::new(bytes, MAX_DATAGRAM_BYTES as f64 / 4.0)],
            refusals: TokenBucket::default(),
            gauge: Gauge::default(),
            marked_at: -NEVER,
            unanswered: (0, NEVER),
            congested_at: -NEVER,
            wanting_since: NEVER,
            crowded_at: -NEVER,
            limited_at: -NEVER,
            rounds: 0,
            cuts: [0; 2],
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
            rounds: self.rounds,
            cuts_for_loss: self.cuts[0],
            cuts_for_queue: self.cuts[1],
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

    /// Whether the link was found full within about a second.
    #[inline]
    pub fn was_congested(&self) -> bool {
        self.second_began - self.congested_at < SECOND
    }

    /// Whether the link, and not the processor, is what work waits for.
    #[inline]
    pub fn is_tight(&self) -> bool {
        self.was_limited() && self.pacers.iter().any(|pacer| pacer.sent[1] > TIGHT * pacer.per_second)
    }

    /// From when more may be sent.
    #[inline]
    pub fn ready_at(&self) -> Nanos {
        self.pacers[0].ready_at().max(self.pacers[1].ready_at())
    }

    #[inline]
    pub fn spend(&mut self, packets: usize, bytes: usize, now: Nanos) {
        for (pacer, amount) in self.pacers.iter_mut().zip([packets, bytes + packets * HEADER_BYTES]) {
            pacer.bucket.spend(allowance(pacer.per_second), amount as f64, now);
            pacer.sent[0] += amount as f64;
        }
    }

    /// What has been sent in this second, for [`Self::count_live`].
    #[inline]
    pub fn sent(&self) -> [f64; 2] {
        self.pacers.each_ref().map(|pacer| pacer.sent[0])
    }

    /// Notes that all that was sent since `before` was a live update.
    #[inline]
    pub fn count_live(&mut self, before: [f64; 2]) {
        self.pacers.iter_mut().zip(before).for_each(|(pacer, before)| pacer.live += pacer.sent[0] - before);
    }

    /// Whether a refusal may go ahead of everything else.
    pub fn allows_refusal(&mut self, now: Nanos) -> bool {
        let per_second = self.pacers[0].per_second * REFUSAL_SHARE;
        self.refusals.try_spend(Allowance { per_second, burst: 1.0 + per_second / 10.0 }, 1.0, now)
    }

    /// Notes that work has waited this long, and is held back.
    pub fn hold_back(&mut self, wait: Nanos, now: Nanos) {
        for pacer in self.pacers.iter_mut().filter(|pacer| pacer.ready_at() > now) {
            pacer.wanting = pacer.wanting.max(wait);
        }
    }

    /// Whether to mark a packet for the lease with this `lot`, as one of `leases`.
    #[inline]
    pub fn wants_mark(&mut self, lot: u32, leases: usize, now: Nanos) -> bool {
        let has_won = (u64::from(lot) * leases as u64) >> u32::BITS < MARKS_PER_SECOND.into();
        let wants = has_won || now - self.marked_at >= SECOND / Nanos::from(MARKS_PER_SECOND);
        if wants {
            self.marked_at = now;
            self.unanswered = (self.unanswered.0 + 1, self.unanswered.1.min(now));
        }
        wants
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

    /// Call after an outage or a halt, when all `leases` are about to catch up. The link is tried afresh, the more gently the longer
    /// a round of marks takes.
    pub fn restart(&mut self, leases: usize) {
        for pacer in self.pacers.iter_mut().filter(|_| leases >= ROUND) {
            let usual = pacer.carried.max(pacer.unit * leases as f64);
            pacer.per_second =
                pacer.per_second.min(usual * (1.0 + leases as f64 / (2 * ROUND) as f64).max(2.0));
        }
    }

    /// Call while a crowd is turned away. Signs of a full link are then more likely to be true, and a higher rate would
    /// only let in more than fit. So the rate is warier for a while.
    pub fn note_crowd(&mut self, now: Nanos) {
        self.crowded_at = now;
    }

    /// Call for every echo, whether or not it has an outcome.
    pub fn note_echo(&mut self) {
        self.unanswered = (0, NEVER);
    }

    /// Steers both rates at the end of a round. Of the `leases`, so many are `behind`.
    pub fn take_in(&mut self, outcome: Outcome, leases: usize, behind: usize, now: Nanos) {
        let Some(round) = self.gauge.take_in(outcome, now) else { return };
        let (excess, usage) = (self.gauge.excess(), self.usage(round.rates));
        self.rounds += 1;
        if excess > 1.5 * CONGESTED {
            self.limited_at = now;
        }
        // A crowd that has backed off will be back, so wariness lasts while the rate is nearly all needed.
        if usage > 0.75 && self.is_crowded(now) {
            (self.crowded_at, self.limited_at) = (now, now);
        }
        if excess > CONGESTED {
            self.congested_at = now;
        }
        if excess >= CLEAR || self.pacers.iter().all(|pacer| pacer.wanting < GROW_WAIT) {
            self.wanting_since = now;
        }
        let is_crowded = self.is_crowded(now);
        let tolerance = if is_crowded { usage.powi(4) / 2.0 } else { usage.powi(2) };
        let tolerance = (TOLERANCE[1] * tolerance).clamp(TOLERANCE[0], TOLERANCE[2]);
        if excess > tolerance {
            self.cut(round, tolerance, now);
        } else if !is_crowded || excess < CLEAR || usage > 1.0 {
            self.grow(round, usage, behind as f64 / leases.max(1) as f64, now);
        }
        for pacer in &mut self.pacers {
            let lowest = (pacer.unit * LOWEST_RATE * leases as f64).max(LOWEST_SHARE * pacer.carried);
            (pacer.per_second, pacer.wanting) = (pacer.per_second.max(lowest).min(pacer.highest), 0);
        }
    }

    /// Takes away the excess beyond the `tolerance`.
    fn cut(&mut self, round: Round, tolerance: f64, now: Nanos) {
        let gauge = &self.gauge;
        self.cuts[usize::from(gauge.loss() < gauge.excess() / 2.0)] += 1;
        let share = (gauge.excess() - tolerance).min((gauge.unpassed() - tolerance).max(0.0) + DRAIN);
        let is_certain = gauge.excess() > CONGESTED || gauge.standing() > 0;
        let last_second = 1.0 - ((now - self.second_began) as f64 / SECOND as f64).min(1.0);
        for (pacer, marked) in self.pacers.iter_mut().zip(round.rates) {
            // A rate far above what is sent has never been tried. The epochs' bursts have tried twice their mean.
            let sending = pacer.sent[0] + pacer.sent[1] * last_second;
            let tried = if is_certain { marked.min(sending + sending.min(pacer.carried)) } else { marked };
            pacer.per_second = pacer.per_second.min(tried * (1.0 - share));
        }
    }

    /// Raises the rates that hold work back: slowly while results are on time, since too much would spoil that, and
    /// quickly once many are late anyway. `behind` is the share of leases that are.
    fn grow(&mut self, round: Round, usage: f64, behind: f64, now: Nanos) {
        // A higher rate would only move the wait to the link, where the door does not see it.
        if self.is_crowded(now) && self.gauge.queue() > EMPTY_QUEUE && behind < 0.2 {
            return;
        }
        let seconds = (now - self.wanting_since).max(0) as f64 / SECOND as f64;
        let (haste, tight) = if self.is_crowded(now) { (0.5, 1.0) } else { (2.0, 0.9) };
        let late = (usage - tight).max(0.0) + (behind - 0.15).max(0.0);
        let growth = (GROWTH[0] * (1.0 + haste * seconds) + late / 2.0).min(GROWTH[1]);
        // Marks are few while the rate is below what is needed, which must not keep it there.
        let usual_span = ROUND as f64 * SECOND as f64 / f64::from(MARKS_PER_SECOND);

        let rounds = (round.span as f64 / usual_span).clamp(1.0, if usage > 1.0 { 4.0 } else { 1.0 });
        for (pacer, marked) in self.pacers.iter_mut().zip(round.rates) {
            if pacer.wanting > MARGIN {
                // Marks from before a cut must not undo it.
                pacer.per_second =
                    pacer.per_second.max(marked.min(pacer.per_second) * (1.0 + growth * rounds));
            }
        }
    }

    fn is_crowded(&self, now: Nanos) -> bool {
        now - self.crowded_at < CROWDED.longest && self.was_limited()
    }

    #[inline]
    fn was_limited(&self) -> bool {
        self.second_began - self.limited_at < LIMIT_COUNTS
    }

    /// The share of these rates that live updates need.
    fn usage(&self, rates: [f64; 2]) -> f64 {
        (self.pacers[0].carried / rates[0]).max(self.pacers[1].carried / rates[1])
    }
}

impl Pacer {
    fn new(highest: f64, unit: f64) -> Self {
        Self {
            per_second: highest,
            highest,
            unit,
            bucket: TokenBucket::default(),
            wanting: 0,
            sent: [0.0; 2],
            live: 0.0,
            carried: 0.0,
        }
    }

    #[inline]
    fn ready_at(&self) -> Nanos {
        self.bucket.ready_at(allowance(self.per_second), 0.0)
    }
}

#[inline]
fn allowance(per_second: f64) -> Allowance {
    Allowance { per_second, burst: per_second * BURST_SECONDS }
}
