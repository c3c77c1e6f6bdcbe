//! One subscriber's own order of the relays, and what it has found of their distances and failures.
//!
//! Relays are named by their places in the list.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;
use tickproof_core::{MS, Nanos, SECOND, Site};
use tickproof_protocol::{Backoff, KnownRelays};

/// A zone is near if its round trip is within this of the nearest's. Home's may be twice as far beyond, so that jitter
/// moves nobody to and fro.
pub const NEAR: Nanos = 20 * MS;
/// How long a relay that has failed is neither returned to nor kept as the standby.
pub const REST: Backoff = Backoff { first: 20 * SECOND, longest: 640 * SECOND };
/// How many relays with no region are measured. If a third of all are near, one of these is 96 times in 100.
const MEASURED_RELAYS: usize = 8;

/// The places of `known` by weighted rendezvous hash. Each relay is first for a share of all keys that is in proportion
/// to its weight, and adding or removing one leaves the order of the others as it was.
pub fn rank(known: &KnownRelays, key: &[u8; 16]) -> Vec<u32> {
    let score = |(relay, site): (&std::sync::Arc<str>, &Site)| {
        let mut hasher = SipHasher13::new_with_key(key);
        hasher.write(relay.as_bytes());
        -(hasher.finish() as f64 / u64::MAX as f64).ln() / f64::from(site.weight.get())
    };
    let scores = Vec::from_iter(known.relays().iter().zip(known.sites()).map(score));
    let mut order = Vec::from_iter(0..scores.len() as u32);
    order.sort_by(|one, other| scores[*one as usize].total_cmp(&scores[*other as usize]));
    order
}

/// How likely two relays are to fail together: 0 for least, and a shared region counts more than a shared company.
pub fn kinship(one: &Site, other: &Site) -> u8 {
    2 * u8::from(one.region.is_some() && one.region == other.region)
        + u8::from(one.company.is_some() && one.company == other.company)
}

/// Relays that are taken to be equally far: a region, or one relay that has none.
fn zone(known: &KnownRelays, place: usize) -> &str {
    known.sites()[place].region.as_ref().map_or(&known.relays()[place], |region| region.as_str())
}

/// What a subscriber has found out about the relays.
#[derive(Default)]
pub struct Findings {
    distances: Vec<Distance>,
    rests: Vec<Rest>,
}

struct Distance {
    zone: Box<str>,
    /// The latest first. Queues only add to them, so the least counts.
    round_trips: [Option<Nanos>; 3],
}

struct Rest {
    place: usize,
    until: Nanos,
    /// Earlier failures that have not been forgiven.
    failures: u32,
}

impl Findings {
    /// The round trip to a relay's zone, once it has been measured twice.
    pub fn distance(&self, known: &KnownRelays, place: usize) -> Option<Nanos> {
        let distance = self.distances.iter().find(|distance| *distance.zone == *zone(known, place))?;
        distance.round_trips[1].and(distance.round_trips.into_iter().flatten().min())
    }

    pub fn note_round_trip(&mut self, known: &KnownRelays, place: usize, round_trip: Nanos) {
        let zone = zone(known, place);
        match self.distances.iter_mut().find(|distance| *distance.zone == *zone) {
            Some(Distance { round_trips: trips, .. }) => *trips = [Some(round_trip), trips[0], trips[1]],
            None => self
                .distances
                .push(Distance { zone: zone.into(), round_trips: [Some(round_trip), None, None] }),
        }
    }

    /// Each failure doubles a relay's rest, unless it has done without one for the longest rest. One that
    /// `has_misled` the subscriber, by keeping it waiting or by drawing it in vain, gets the longest.
    pub fn note_failure(&mut self, place: usize, has_misled: bool, random: u32, now: Nanos) {
        let earlier = self.rests.iter().find(|rest| rest.place == place && now < rest.until + REST.longest);
        if earlier.is_some_and(|rest| now < rest.until) {
            return;
        }
        let failures =
            if has_misled { u32::MAX } else { earlier.map_or(0, |rest| rest.failures.saturating_add(1)) };
        self.rests.retain(|rest| rest.place != place && now < rest.until + REST.longest);
        self.rests.push(Rest { place, until: now + REST.pause(failures, random), failures });
    }

    pub fn rests(&self, place: usize, now: Nanos) -> bool {
        self.rests.iter().any(|rest| rest.place == place && now < rest.until)
    }

    pub fn has_misled(&self, place: usize, now: Nanos) -> bool {
        self.rests.iter().any(|rest| rest.place == place && now < rest.until && rest.failures == u32::MAX)
    }

    /// Call when the list has changed.
    pub fn keep_to(&mut self, known: &KnownRelays) {
        self.rests.clear();
        self.distances.retain(|it| (0..known.relays().len()).any(|place| *it.zone == *zone(known, place)));
    }

    /// The relay to be at: the first in `order` that does not rest, and is not known to be far.
    pub fn first_choice(&self, known: &KnownRelays, order: &[u32], home: usize, now: Nanos) -> usize {
        let mut usable = self.usable(known, order, Some(home), now);
        let nearest = usable.clone().filter_map(|place| self.distance(known, place)).min();
        let is_near = |place: &usize| {
            let allowed = if zone(known, *place) == zone(known, home) { 2 * NEAR } else { NEAR };
            self.distance(known, *place).zip(nearest).is_none_or(|(own, nearest)| own <= nearest + allowed)
        };
        usable.find(is_near).unwrap_or(home)
    }

    /// The first in `order` of those least likely to fail with `home`. Distance does not count, or the nearest other
    /// region would get all of a lost one's subscribers.
    pub fn standby(
        &self,
        known: &KnownRelays,
        order: &[u32],
        home: Option<usize>,
        now: Nanos,
    ) -> Option<usize> {
        let others = self.usable(known, order, home, now).filter(|place| Some(*place) != home);
        others.min_by_key(|place| home.map(|home| kinship(&known.sites()[home], &known.sites()[*place])))
    }

    /// A relay of a zone that has yet to be measured, if `home` is so far that one may be worth a move.
    pub fn unmeasured(&self, known: &KnownRelays, order: &[u32], home: usize, now: Nanos) -> Option<usize> {
        self.distance(known, home).filter(|distance| *distance > 3 * NEAR)?;
        let counts = |(rank, place): &(usize, usize)| {
            *rank < MEASURED_RELAYS || known.sites()[*place].region.is_some()
        };
        let places = self.usable(known, order, Some(home), now).enumerate().filter(counts);
        places.map(|(_, place)| place).find(|place| self.distance(known, *place).is_none())
    }

    fn usable(
        &self,
        known: &KnownRelays,
        order: &[u32],
        home: Option<usize>,
        now: Nanos,
    ) -> impl Iterator<Item = usize> + Clone {
        let is_out =
            move |place: usize| self.rests(place, now) || known.unlisted().contains(&known.relays()[place]);
        order.iter().map(|place| *place as usize).filter(move |place| Some(*place) == home || !is_out(*place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn weighted(weights: &[u32]) -> KnownRelays {
        let site = |weight: &u32| Site { weight: (*weight).try_into().unwrap(), ..Site::default() };
        let sites: tickproof_core::Sites =
            (0..).map(|place| format!("relay:{place}")).zip(weights.iter().map(site)).collect();
        KnownRelays::fixed(sites.keys().map(|relay| relay.as_str().into()).collect()).with_sites(&sites)
    }

    #[test]
    fn relays_are_first_in_proportion_to_their_weights_and_a_new_one_reorders_no_others() {
        let (three, four, mut firsts) = (weighted(&[1, 2, 3]), weighted(&[1, 2, 3, 4]), [0_u32; 4]);
        for key in (0..10_000).map(u128::to_le_bytes) {
            let mut order = rank(&four, &key);
            firsts[order[0] as usize] += 1;
            order.retain(|place| *place != 3);
            assert_eq!(order, rank(&three, &key));
        }
        assert!(
            firsts.iter().zip(1..).all(|(count, weight)| count.abs_diff(1000 * weight) < 150),
            "{firsts:?}"
        );
    }
}
