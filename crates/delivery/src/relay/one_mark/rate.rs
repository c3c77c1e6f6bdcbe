//! The machine's rates of packets and of bytes. A link may count either, so both are steered alike.
//!
//! They spread each epoch's burst, and never fall below what live updates need. Stalls and bad paths look much like a full
//! link, so the nearer the rates are to that need, the more missed marks a cut takes.

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, MAX_DATAGRAM_BYTES, TokenBucket};

use super::send::Budget;
use super::tuning::TICK;
use super::{Limits, LinkStats};
use crate::tuning::{MARGIN, TRAIN_BYTES};

/// What a link carries for a packet beside its payload.
const HEADER_BYTES: usize = 50;
/// What may be saved up: two ticks of a driver's timer.
const BURST_SECONDS: f64 = 0.002;
/// The share of missed marks that is tolerated when live updates need all of the rate. It falls with the square of their part.
const TOLERANCE: f64 = 0.15;
/// The least that the rates grow by in a round of marks, and the most that they change by.
const STEP: [f64; 2] = [0.02, 0.2];
/// How long the need of live updates is remembered: longer than an outage.
const MEMORY: Nanos = 50 * SECOND;

pub(super) struct Rate {
    /// Of packets and of bytes.
    pacers: [Pacer; 2],
    /// The share of the recent marks that were missed.
    missed: f64,
    /// The rounds since the last cut, and when the last round ended.
    cut_at: Nanos,
    steered_at: Nanos,
    rounds: u64,
    cuts: u64,
}

#[derive(Default)]
struct Pacer {
    per_second: f64,
    highest: f64,
    bucket: TokenBucket,
    /// The longest that work has waited for it in this round.
    held: Nanos,
    /// What live updates have taken in about the last second, and the most of that which the link has lately passed.
    live: f64,
    needed: f64,
    sent: f64,
}

impl Pacer {
    #[inline]
    fn allowance(&self) -> Allowance {
        Allowance { per_second: self.per_second, burst: self.per_second * BURST_SECONDS }
    }

    #[inline]
    fn ready_at(&self) -> Nanos {
        self.bucket.ready_at(self.allowance(), 0.0)
    }
}

impl Rate {
    pub fn new(limits: &Limits) -> Self {
        let packets = limits.packets_per_second.max(1) as f64;
        let bytes = limits
            .bytes_per_second
            .map_or(packets * (MAX_DATAGRAM_BYTES + HEADER_BYTES) as f64, |bytes| bytes.max(1) as f64);
        let pacers =
            [packets, bytes].map(|highest| Pacer { per_second: highest, highest, ..Pacer::default() });
        Self { pacers, missed: 0.0, cut_at: 0, steered_at: 0, rounds: 0, cuts: 0 }
    }

    pub fn stats(&self, queue: Nanos) -> LinkStats {
        LinkStats {
            packets_per_second: self.pacers[0].per_second,
            bytes_per_second: self.pacers[1].per_second,
            usage: self.usage(),
            queue,
            loss: self.missed,
            rounds: self.rounds,
            cuts: self.cuts,
        }
    }

    /// What may leave at once. On a narrow link a whole train would overflow the queue.
    #[inline]
    pub fn slice_bytes(&self) -> usize {
        ((self.pacers[1].per_second * seconds(MARGIN)) as usize).max(2 * MAX_DATAGRAM_BYTES)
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

    /// What may be sent now, up to `max_packets`.
    #[inline]
    pub fn budget(&self, max_packets: usize, now: Nanos) -> Budget {
        let saved = |pacer: &Pacer| seconds(now - pacer.ready_at()).min(BURST_SECONDS) * pacer.per_second;
        let [packets, bytes] = self.pacers.each_ref().map(|pacer| saved(pacer) as usize + 1);
        Budget { packets: packets.min(max_packets), bytes }
    }

    #[inline]
    pub fn spend(&mut self, packets: usize, bytes: usize, is_live: bool, now: Nanos) {
        for (pacer, amount) in self.pacers.iter_mut().zip([packets, bytes + packets * HEADER_BYTES]) {
            pacer.bucket.spend(pacer.allowance(), amount as f64, now);
            pacer.sent += amount as f64;
            pacer.live += if is_live { amount as f64 } else { 0.0 };
        }
    }

    /// Notes that work has waited this long, and is held back.
    pub fn hold_back(&mut self, wait: Nanos, now: Nanos) {
        for pacer in self.pacers.iter_mut().filter(|pacer| pacer.ready_at() > now) {
            pacer.held = pacer.held.max(wait);
        }
    }

    pub fn tick(&mut self, now: Nanos) {
        for pacer in &mut self.pacers {
            pacer.needed =
                (pacer.needed * (1.0 - TICK as f64 / MEMORY as f64)).max(pacer.live * (1.0 - self.missed));
            pacer.sent *= 1.0 - seconds(TICK);
            pacer.live *= 1.0 - seconds(TICK);
            // A few leases make too few marks to steer by, and are held back by their own paths.
            if now - self.steered_at > 4 * SECOND && pacer.held > 0 {
                pacer.per_second = (pacer.per_second * (1.0 + STEP[0])).min(pacer.highest);
            }
        }
    }

    /// Call during an outage. Afterwards everybody catches up at once, which the link has never been tried with.
    pub fn restart(&mut self) {
        for pacer in &mut self.pacers {
            pacer.per_second = pacer.per_second.min(pacer.needed * 2.0).max(1.0);
        }
    }

    /// Takes in a round of marks, of which this share were `missed`.
    pub fn steer(&mut self, missed: f64, queue: Nanos, now: Nanos) -> bool {
        if 1.0 == 0.0 {
            return false;
        }
        self.missed += (missed - self.missed) * (0.25);
        let rounds = ((now - self.steered_at) as f64 / TICK as f64).clamp(1.0, 4.0);
        (self.rounds, self.steered_at) = (self.rounds + 1, now);
        let excess = self.missed.min(missed).max(5.0 * (seconds(queue) - 0.03))
            - (0.02)
            - (TOLERANCE) * self.usage().min(1.0).powi(2);
        let is_cut = excess > 0.0;
        let room = rounds * (1.0 - queue as f64 / 40.0 / 1e6).max(0.0);
        if is_cut {
            self.cut_at = now;
        }
        self.cuts += u64::from(is_cut);
        for pacer in &mut self.pacers {
            let held = (std::mem::take(&mut pacer.held) as f64 / TICK as f64).min(1.0);
            let wish = match is_cut {
                // A rate far above the need has never been tried.
                true => {
                    pacer.per_second.min(pacer.needed.max(pacer.sent) * (2.5))
                        * (1.0 - (2.0 * excess).min(STEP[1]))
                }
                false => {
                    pacer.per_second
                        * (1.0
                            + held
                                * (room
                                    * (0.015)
                                    * (if held == 1.0 && missed == 0.0 { 4.0 } else { 1.0 }
                                        + seconds(now - self.cut_at).powi(2)))
                                .min(STEP[1]))
                }
            };
            pacer.per_second = wish.max(pacer.needed * 1.0).clamp(1.0, pacer.highest);
        }
        is_cut
    }

    /// The share of the rates that live updates need.
    fn usage(&self) -> f64 {
        self.pacers.iter().map(|pacer| pacer.needed / pacer.per_second).fold(0.0, f64::max)
    }
}

fn seconds(span: Nanos) -> f64 {
    span as f64 / SECOND as f64
}
