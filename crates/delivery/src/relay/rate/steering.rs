//! When the rates fall and rise.
//!
//! Stalls and bad paths look much like a full link, and a needless cut makes results late. So the excess that is
//! tolerated rises with *usage*, the share of the rate that live updates need. Only while a crowd is turned away from a
//! link that was found full is the rate *wary*, since the signs are then likely to be true.

use tickproof_core::{NEVER, Nanos, SECOND};

use super::Rate;
use super::gauge::Round;
use crate::relay::marks::Sample;
use crate::relay::tuning::{
    BOLD, BUSY_WAIT, CLEAR, CONFIRMATION, CONGESTED, DRAIN, EMPTY_QUEUE, FULL_LOAD, GROW_WAIT, GROWTH,
    LIMIT_COUNTS, LOWEST_RATE, LOWEST_SHARE, MANY_BEHIND, MARKS_PER_SECOND, ROUND, SETTLING, SURE_LOSSES,
    TOLERANCE, WARY,
};
use crate::tuning::MARGIN;

/// How long a round takes while marks are plenty.
const USUAL_ROUND: f64 = ROUND as f64 * SECOND as f64 / MARKS_PER_SECOND as f64;

/// What is asked of the rate.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Demand {
    /// How many leases there are, and how many of them wait to catch up.
    pub leases: usize,
    pub behind: usize,
    /// The share of the time for which the link has a queue.
    pub link: f64,
    /// Whether joiners wait for room, and whether they are a crowd.
    pub has_joiners: bool,
    pub has_crowd: bool,
}

pub(super) struct Steering {
    /// When the link was last congested, first seemed full of late, and was last full beyond doubt.
    congested_at: Nanos,
    suspected_at: Nanos,
    limited_at: Nanos,
    /// Since when the link has been clear, and work has waited long for the rate.
    wanting_since: Nanos,
    /// When the last sure sign of a full link came, if that was by loss alone. Such a link gives no warning.
    dropped_at: Nanos,
    /// Rounds that ended, and those that cut the rate.
    pub rounds: u64,
    pub cuts: u64,
}

impl Steering {
    pub fn new() -> Self {
        let long_ago = -NEVER;
        Self {
            congested_at: long_ago,
            suspected_at: long_ago,
            limited_at: long_ago,
            wanting_since: NEVER,
            dropped_at: long_ago,
            rounds: 0,
            cuts: 0,
        }
    }
}

impl Rate {
    /// Whether the link was congested just now.
    #[inline]
    pub fn was_congested(&self) -> bool {
        self.marked_at.max(self.second_began) - self.steering.congested_at < SETTLING
    }

    /// Call after an outage or a halt, when all `leases` are about to catch up. The link is tried afresh, the more
    /// gently the longer a round of marks takes.
    pub fn restart(&mut self, leases: usize) {
        let times = (1.0 + leases as f64 / (2 * ROUND) as f64).max(2.0);
        for pacer in self.pacers.iter_mut().filter(|_| leases >= ROUND) {
            pacer.per_second = pacer.per_second.min(pacer.carried.max(pacer.unit * leases as f64) * times);
            // A cut goes by what has just been sent, and a halt's silence would take it to the floor.
            pacer.sent[0] = pacer.sent[0].max(pacer.carried);
        }
    }

    /// Steers both rates at the end of a round.
    pub fn take_in(&mut self, sample: Sample, demand: Demand, now: Nanos) {
        let many_marks = demand.leases >= MARKS_PER_SECOND as usize;
        let Some(round) = self.gauge.take_in(sample, many_marks, now) else { return };
        let (excess, usage) = (self.gauge.excess(), self.usage(round.rates));
        let Demand { leases, link, .. } = demand;
        let behind = demand.behind as f64 / leases.max(1) as f64;
        self.note_round(excess, now);
        let is_wary = demand.has_crowd && self.was_limited();
        let temper = if is_wary { WARY } else { BOLD };
        let tolerance = (temper.tolerance * usage.powi(temper.power)).clamp(TOLERANCE[0], TOLERANCE[1]);

        // Growing into a queue would only move the wait to the link, where the door does not see it.
        let is_clear = || {
            (excess < CLEAR || usage > 1.0) && (self.gauge.queue() <= EMPTY_QUEUE || behind >= MANY_BEHIND[1])
        };
        let has_buffer =
            now - self.steering.dropped_at > LIMIT_COUNTS || (link > FULL_LOAD / 3.0 && !self.was_limited());
        if excess > tolerance {
            self.cut(round, tolerance, now);
        } else if has_buffer
            && usage.max(link) < FULL_LOAD
            && excess < CLEAR
            && (demand.behind == 0 || demand.has_joiners)
        {
            // It only spreads bursts that the link has time for, and a queue will say when that changes.
            self.grow(round, GROWTH[1], EMPTY_QUEUE);
        } else if self.gauge.queue() > GROW_WAIT && usage < FULL_LOAD {
            // The link is all in use, and more would only lengthen its queue.
        } else if !is_wary || is_clear() {
            // Too much would spoil results that are on time, and costs nothing once many are late.
            let late = (usage - temper.short_from).max(0.0)
                + if is_wary { 0.0 } else { (behind - MANY_BEHIND[0]).max(0.0) };
            // Updates that wait long for the rate's sake, and joiners, may have all the room that is tolerated.
            let is_pressed = !is_wary
                && (demand.has_joiners || self.pacers.iter().any(|pacer| pacer.wanting >= BUSY_WAIT));
            let late = late + if is_pressed { tolerance - excess } else { 0.0 };
            let seconds = (now - self.steering.wanting_since).max(0) as f64 / SECOND as f64;
            let growth = (GROWTH[0] * (1.0 + temper.haste * seconds) + late / 2.0).min(GROWTH[1]);
            // Marks are few while the rate is below what is needed, which must not keep it there.
            let rounds = if usage > 1.0 { (round.span as f64 / USUAL_ROUND).clamp(1.0, 4.0) } else { 1.0 };
            self.grow(round, growth * rounds, MARGIN);
        }
        // A crowd's requests would take all that is given up, and those of the subscribers that this made late.
        let lowest_share = if demand.has_crowd { 1.0 } else { LOWEST_SHARE };
        for pacer in &mut self.pacers {
            let lowest = (pacer.unit * LOWEST_RATE * leases as f64).max(lowest_share * pacer.carried);
            (pacer.per_second, pacer.wanting) = (pacer.per_second.max(lowest).min(pacer.highest), 0);
        }
    }

    /// The share of these rates that live updates need.
    pub(super) fn usage(&self, rates: [f64; 2]) -> f64 {
        (self.pacers[0].carried / rates[0]).max(self.pacers[1].carried / rates[1])
    }

    fn note_round(&mut self, excess: f64, now: Nanos) {
        self.steering.rounds += 1;
        if excess > CONGESTED[0] {
            self.steering.congested_at = now;
        }
        // One burst of loss is no limit. A limit is met again, or lasts.
        if excess > CONGESTED[1] {
            if now - self.steering.suspected_at > CONFIRMATION[1] {
                self.steering.suspected_at = now;
            }
            if now - self.steering.suspected_at >= CONFIRMATION[0] || self.was_limited() {
                self.steering.limited_at = now;
            }
        }
        if excess >= CLEAR || self.pacers.iter().all(|pacer| pacer.wanting < GROW_WAIT) {
            self.steering.wanting_since = now;
        }
    }

    /// Takes away the excess beyond the `tolerance`.
    fn cut(&mut self, round: Round, tolerance: f64, now: Nanos) {
        let gauge = &self.gauge;
        self.steering.cuts += 1;
        let share = (gauge.excess() - tolerance).min((gauge.unpassed() - tolerance).max(0.0) + DRAIN);
        let is_certain = (gauge.excess() > CONGESTED[0] && round.lost >= SURE_LOSSES) || gauge.standing() > 0;
        if is_certain {
            self.steering.dropped_at = if gauge.queue() > MARGIN / 2 { -NEVER } else { now };
        }
        let last_second = 1.0 - ((now - self.second_began) as f64 / SECOND as f64).min(1.0);
        for (pacer, marked) in self.pacers.iter_mut().zip(round.rates) {
            // A rate far above what is sent has never been tried. The epochs' bursts have tried twice their mean.
            let sending = pacer.sent[0] + pacer.sent[1] * last_second;
            let tried = if is_certain { marked.min(sending + sending.min(pacer.carried)) } else { marked };
            pacer.per_second = pacer.per_second.min(tried * (1.0 - share));
        }
    }

    /// Raises the rates that hold work back for longer than `wait` by this share of what was tried. Marks from before a cut do not undo it.
    fn grow(&mut self, round: Round, share: f64, wait: Nanos) {
        for (pacer, marked) in self.pacers.iter_mut().zip(round.rates) {
            if pacer.wanting > wait {
                pacer.per_second = pacer.per_second.max(marked.min(pacer.per_second) * (1.0 + share));
            }
        }
    }

    /// Whether the link has lately been found full beyond doubt.
    #[inline]
    pub fn was_limited(&self) -> bool {
        self.second_began - self.steering.limited_at < LIMIT_COUNTS
    }
}
