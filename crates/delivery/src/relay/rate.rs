//! The machine's rates of packets and of bytes. A link may count either, so both are steered alike.
//!
//! A rate only spreads an epoch's updates, and holds back catch-ups. Stalls and bad paths look much like a full link, so
//! only seconds of congestion take it down to what live updates need. A link that is too narrow for those is left to
//! [admission](super::room).

use tickproof_core::{MS, NEVER, Nanos, SECOND};
use tickproof_protocol::{Allowance, MAX_DATAGRAM_BYTES, TokenBucket};

use super::link::Link;
use super::room::Room;
use super::send::Budget;
use super::tuning::{BUSY_WAIT, CONGESTED, FEW, GROWTH, HEADROOM, SETTLING, TICK, TOLERANCE, USUAL_PACKETS};
use super::{Limits, LinkStats};
use crate::tuning::{MARGIN, TRAIN_BYTES};

/// What a link carries for a packet beside its payload.
const HEADER_BYTES: usize = 50;

pub(super) struct Rate {
    /// Of packets and of bytes.
    pacers: [Pacer; 2],
    /// The leases at the last tick.
    leases: usize,
    cuts: u64,
}

#[derive(Default)]
struct Pacer {
    per_second: f64,
    /// What it drifts back to, and what it never passes either way.
    usual: f64,
    lowest: f64,
    highest: f64,
    bucket: TokenBucket,
    /// The longest that work has waited for it in this tick, and what has been sent meanwhile.
    wait: Nanos,
    sent_in_tick: f64,
    /// What was sent in about the last second, and the most of that which the link has lately passed.
    sent: f64,
    passed: f64,
    /// The same for live updates. The second fades slowly enough to outlast an outage.
    live: f64,
    needed: f64,
}

impl Pacer {
    /// How long to sleep beyond the first packet. Waking costs as much as ten updates, so a rate that no link has cut
    /// lets more leave together.
    #[inline]
    fn rest(&self) -> Nanos {
        if 2.0 * self.per_second > self.usual { 7 * MS / 2 } else { MS / 2 }
    }

    /// What may be saved up. A driver's timer counts in milliseconds.
    #[inline]
    fn burst(&self) -> f64 {
        self.per_second * (self.rest() + 3 * MS / 2) as f64 / SECOND as f64
    }

    #[inline]
    fn allowance(&self) -> Allowance {
        Allowance { per_second: self.per_second, burst: self.burst() }
    }

    #[inline]
    fn ready_at(&self) -> Nanos {
        self.bucket.ready_at(self.allowance(), 0.0)
    }

    /// Moves its sums on by a tick, in which the leases have `grown` so many times.
    fn tick(&mut self, grown: f64, link: &Link) {
        let kept = |seconds: Nanos| 1.0 - TICK as f64 / (seconds * SECOND) as f64;
        self.passed = (self.passed * kept(5)).max(self.sent * (1.0 - link.excess()));
        // A queue that drops little may be others' traffic, which takes whatever is given up. So the need stands.
        let fading = if link.is_congested() && link.loss < CONGESTED { 1.0 } else { kept(50) };
        self.needed = (self.needed * grown * fading).max(self.live * (1.0 - link.loss));
        (self.sent, self.live) = (self.sent * kept(1), self.live * kept(1));
    }

    /// The wait in this tick that is a reason to raise the rate. Work also waits after a stall, so from about the usual
    /// rate on, only the time that sending has taken counts.
    fn take_wait(&mut self) -> f64 {
        let wait = std::mem::take(&mut self.wait) as f64;
        let sending = std::mem::take(&mut self.sent_in_tick) / self.per_second * SECOND as f64;
        if self.per_second * (1.0 + GROWTH[2]) > self.usual { wait.min(sending) } else { wait }
    }

    /// The rate under which what is being sent takes this much more of the time.
    fn lowered(&self, share: f64) -> f64 {
        let lower = (self.per_second.recip() + share / self.needed.max(self.sent).max(1.0)).recip();
        lower.max(self.passed).min(self.per_second)
    }
}

impl Rate {
    pub fn new(limits: &Limits) -> Self {
        let packets = limits.packets_per_second.max(1) as f64;
        let bytes = limits
            .bytes_per_second
            .map_or(packets * (MAX_DATAGRAM_BYTES + HEADER_BYTES) as f64, |bytes| bytes.max(1) as f64);
        let usual_packets = packets.min(USUAL_PACKETS / limits.machines.max(1) as f64);
        let pacers = [(usual_packets, packets, 1), (bytes, bytes, MAX_DATAGRAM_BYTES + HEADER_BYTES)].map(
            |(usual, highest, datagram)| Pacer {
                // One datagram never takes all of a stranger's patience.
                lowest: highest.min(datagram as f64 * SECOND as f64 / BUSY_WAIT as f64),
                per_second: usual,
                usual,
                highest,
                ..Pacer::default()
            },
        );
        Self { pacers, leases: 1, cuts: 0 }
    }

    pub fn stats(&self, link: &Link) -> LinkStats {
        LinkStats {
            packets_per_second: self.pacers[0].per_second,
            bytes_per_second: self.pacers[1].per_second,
            usage: self.usage(),
            queue: link.queue,
            loss: link.loss,
            rounds: link.rounds,
            cuts: self.cuts,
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

    /// When to wake for that.
    #[inline]
    pub fn wake_at(&self) -> Nanos {
        self.ready_at() + self.pacers[0].rest().min(self.pacers[1].rest())
    }

    #[inline]
    pub fn spend(&mut self, packets: usize, bytes: usize, is_live: bool, now: Nanos) {
        for (pacer, amount) in self.pacers.iter_mut().zip([packets, bytes + packets * HEADER_BYTES]) {
            pacer.bucket.spend(pacer.allowance(), amount as f64, now);
            pacer.sent += amount as f64;
            pacer.sent_in_tick += amount as f64;
            pacer.live += if is_live { amount as f64 } else { 0.0 };
        }
    }

    /// Counts a live update of so many `bytes` that was proven as a job, and so leaves by another queue.
    pub fn note_live(&mut self, bytes: usize) {
        let packets = bytes.div_ceil(MAX_DATAGRAM_BYTES);
        for (pacer, amount) in self.pacers.iter_mut().zip([packets, bytes + packets * HEADER_BYTES]) {
            pacer.live += amount as f64;
        }
    }

    /// Notes that work has waited this long, and is held back.
    pub fn hold_back(&mut self, wait: Nanos, now: Nanos) {
        for pacer in self.pacers.iter_mut().filter(|pacer| pacer.ready_at() > now) {
            pacer.wait = pacer.wait.max(wait);
        }
    }

    /// What may be sent now, up to `max_packets`.
    #[inline]
    pub fn budget(&self, max_packets: usize, now: Nanos) -> Budget {
        let saved = |it: &Pacer| ((now - it.ready_at()) as f64 / 1e9 * it.per_second).min(it.burst());
        let [packets, bytes] = self.pacers.each_ref().map(|pacer| saved(pacer) as usize + 1);
        Budget { packets: packets.min(max_packets), bytes }
    }

    /// Lowers the rates if the link shows more excess than is tolerated, and otherwise raises them.
    pub fn tick(&mut self, leases: usize, room: &Room, link: &Link) {
        let grown = leases.max(1) as f64 / std::mem::replace(&mut self.leases, leases.max(1)) as f64;
        // Stalls at either end make a queue this short.
        let jitter = link.queue.min(MARGIN / 2) as f64 / SETTLING as f64;
        let cut = link.excess() - jitter - TOLERANCE[0] - TOLERANCE[1] * self.usage().powi(3);
        self.cuts += u64::from(cut > 0.0);
        for pacer in &mut self.pacers {
            pacer.tick(if link.is_silent { 1.0 } else { grown }, link);
            let wait = pacer.take_wait() / BUSY_WAIT as f64;
            // Waiting for the rate is load, so a rate that was cut by mistake would keep joiners out.
            let pressure = if room.has_joiners() { (5.0 - 4.2 * link.certainty) * wait } else { wait };
            let growth = GROWTH[0].copysign(pacer.usual - pacer.per_second) + GROWTH[1] * pressure.powi(3);
            let raised = pacer.per_second
                * (1.0 + growth.min(GROWTH[2] * link.news.max(0.2) * (1.0 - 0.3 * link.certainty)));
            let rate = if leases < FEW {
                // A few leases make too few marks to steer by, and are held back by their own paths.
                raised.max(pacer.usual)
            } else if link.is_silent {
                // Everybody will catch up together, so the link is tried afresh, the more gently the fewer marks it has.
                pacer.per_second.min((pacer.needed * (1.0 + leases as f64 / 32.0).max(2.0)).max(pacer.passed))
            } else if link.is_unmeasured {
                raised.max(pacer.usual.min(pacer.per_second * (1.0 + GROWTH[2])))
            } else if cut > 0.0 {
                pacer.lowered((cut.min(1.0) * link.news).min(GROWTH[2] / 2.0))
            } else {
                raised
            };
            pacer.per_second =
                rate.max(pacer.needed * (HEADROOM - 0.5 * link.certainty)).clamp(pacer.lowest, pacer.highest);
        }
    }

    /// The share of the rates that live updates need.
    fn usage(&self) -> f64 {
        self.pacers.iter().map(|pacer| pacer.needed / pacer.per_second).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate after a minute in which each tick sends so many packets, and every tenth follows a stall.
    fn rate_after_stalls(packets: usize) -> f64 {
        let (mut rate, room, link) = (Rate::new(&Limits::default()), Room::new(0), Link::default());
        for tick in 0..600 {
            let sending = (packets as f64 / rate.stats(&link).packets_per_second * SECOND as f64) as Nanos;
            rate.spend(packets, 0, true, tick * TICK);
            rate.hold_back(sending + if tick % 10 == 0 { 300 * MS } else { 0 }, tick * TICK);
            rate.tick(1, &room, &link);
        }
        rate.stats(&link).packets_per_second
    }

    #[test]
    fn demand_raises_the_rate_beyond_the_usual_and_stalls_do_not() {
        assert!(rate_after_stalls(5000) < 1.1 * USUAL_PACKETS);
        assert!(rate_after_stalls(20_000) > 2.0 * USUAL_PACKETS);
    }
}
