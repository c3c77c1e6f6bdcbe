//! What a workload gives each seat, which is a numbered place that one subscriber after another fills.
//!
//! Shares are dealt and not drawn, so that each group has almost exactly its share of each transport, arrival and fault.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{Group, Span, Target, Transport, Transports, Workload};

/// The fractions of the square roots of 2, 3, 5 and 7. Their multiples fall evenly, and independently of each other.
const TRANSPORT_STEP: f64 = std::f64::consts::SQRT_2 - 1.0;
const ARRIVAL_STEP: f64 = 0.732_050_807_568_877;
const FAULT_STEP: f64 = 0.236_067_977_499_79;
const PATH_STEP: f64 = 0.645_751_311_064_591;

/// What lies between one subscriber and every relay.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NetworkPath {
    /// Half of it passes each way.
    pub round_trip: Duration,
    /// The share of packets that is lost each way.
    pub loss: f64,
}

impl Workload {
    /// The group of subscriber number `seat` of `total`. Each group takes a run of numbers.
    pub fn group_of(&self, seat: u64, total: u64) -> usize {
        let shares = self.subscribers.iter().map(|group| group.share).enumerate();
        holder((seat as f64 + 0.5) / total as f64, shares).unwrap_or(self.subscribers.len() - 1)
    }

    /// How a seat reaches relays.
    pub fn transport_of(&self, seat: u64, total: u64) -> Transport {
        let shares = self.transports(self.group(seat, total));
        let sum: f64 = shares.iter().map(|(_, share)| share).sum();
        holder(lot(seat, TRANSPORT_STEP) * sum, shares).unwrap_or_default()
    }

    /// Whether any group has browsers.
    pub fn has_browsers(&self) -> bool {
        let mut shares = self.subscribers.iter().flat_map(|group| self.transports(group));
        shares.any(|(transport, share)| transport == Transport::Browser && share > 0.0)
    }

    /// When a seat's first subscriber joins, unless that is before the start.
    pub fn join_of(&self, seat: u64, total: u64) -> Option<Span> {
        let waves = self.arrival.iter().map(|wave| (wave.join, wave.share));
        self.group(seat, total).join.or_else(|| holder(lot(seat, ARRIVAL_STEP), waves))
    }

    /// How long a group has been coming and going before the start.
    pub fn age_of(&self, group: usize) -> Duration {
        self.subscribers[group].age.or(self.age).unwrap_or_default()
    }

    /// A seat's path.
    pub fn path_of(&self, seat: u64, total: u64) -> NetworkPath {
        let group = self.group(seat, total);
        let within = |Span(low, high)| low + (high - low).mul_f64(lot(seat, PATH_STEP));
        NetworkPath {
            round_trip: group.round_trip.or(self.round_trip).map(within).unwrap_or_default(),
            loss: group.loss_percent.or(self.loss_percent).unwrap_or(0.0) / 100.0,
        }
    }

    /// Whether it gives any group a path.
    pub fn has_paths(&self) -> bool {
        let groups = self.subscribers.iter().map(|group| (group.round_trip, group.loss_percent));
        groups.chain([(self.round_trip, self.loss_percent)]).any(|path| !matches!(path, (None, None)))
    }

    /// Takes every group's path away.
    pub fn clear_paths(&mut self) {
        (self.round_trip, self.loss_percent) = (None, None);
        self.subscribers.iter_mut().for_each(|group| (group.round_trip, group.loss_percent) = (None, None));
    }

    /// The place of a seat's address among the subscribers'. Seats go round 65,536 addresses, unless they have paths,
    /// which a line tells apart by the address.
    pub fn address_of(&self, seat: u64) -> u32 {
        if self.has_paths() { seat as u32 } else { (seat as u16).into() }
    }

    /// Whether the fault at `place`, which is on subscribers, hits an address.
    pub fn hits_address(&self, place: usize, address: u32) -> bool {
        self.hits(place, lot(address.into(), FAULT_STEP))
    }

    /// Whether it hits one machine of a spread run whose faults come from outside, where a share is a run of whole machines.
    pub fn hits_part(&self, place: usize, part: &RangeInclusive<u64>, parts: u64) -> bool {
        self.hits(place, (part.start() + part.end() + 1) as f64 / 2.0 / parts as f64)
    }

    /// Those of the machine's `local` ports that an address's seats use where they have no address of their own, if faults hit shares.
    /// Those that the same faults hit have the same ports, so a firewall can tell them from the rest.
    pub fn ports_of(&self, address: u32, local: &RangeInclusive<u16>) -> Option<RangeInclusive<u16>> {
        let (point, mut taken, mut band) = (lot(address.into(), FAULT_STEP), 0.0, None);
        for share in self.shares(self.fault.len()) {
            taken = f64::fract(taken + share);
            let [low, high] = band.unwrap_or([0.0, 1.0]);
            band = Some(if taken <= point { [taken.max(low), high] } else { [low, taken.min(high)] });
        }
        let [first, end] =
            band?.map(|edge| u32::from(*local.start()) + (edge * local.len() as f64).round() as u32);
        let last = (end.max(first + 1) - 1).min((*local.end()).into());
        Some(first.min(last) as u16..=last as u16)
    }

    /// The shares of the subscribers that so many first faults take.
    fn shares(&self, faults: usize) -> impl Iterator<Item = f64> {
        self.fault[..faults]
            .iter()
            .filter(|fault| fault.target == Target::Subscribers)
            .filter_map(|fault| fault.share)
    }

    /// Each fault takes the next share of the points from 0 up to 1, and then round again.
    fn hits(&self, place: usize, point: f64) -> bool {
        let taken: f64 = self.shares(place).sum();
        self.fault[place].share.is_none_or(|share| (point - taken).rem_euclid(1.0) < share)
    }

    fn group(&self, seat: u64, total: u64) -> &Group {
        &self.subscribers[self.group_of(seat, total)]
    }

    fn transports(&self, group: &Group) -> Vec<(Transport, f64)> {
        group.transport.as_ref().or(self.transport.as_ref()).map(Transports::shares).unwrap_or_default()
    }
}

/// A point from 0 up to 1.
fn lot(number: u64, step: f64) -> f64 {
    ((number as f64 + 0.5) * step).fract()
}

/// Whose share holds `point`, when the shares are laid end to end from 0.
fn holder<T>(mut point: f64, shares: impl IntoIterator<Item = (T, f64)>) -> Option<T> {
    shares.into_iter().find_map(|(holder, share)| {
        point -= share;
        (point < 0.0).then_some(holder)
    })
}
