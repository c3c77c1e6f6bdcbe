//! What subscribers may hold of a relay, over all of its threads.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tickproof_protocol::Intent;

use super::Declined;
use crate::relay::tuning::{MARKS_PER_SECOND, SHARES};

/// What subscribers may use of a relay. Past a limit it refuses or delays, and never sends less.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Leases, over the whole [`Census`]. A subscriber has one, or two while it uses both transports.
    pub subscribers: usize,
    /// Leases on streams, over the whole census. Each takes an open file.
    pub streams: usize,
    /// The share of `streams` that is kept for subscribers who resume.
    pub reserve: f64,
    /// Queries, over the whole census. A long one counts as several. There are no more leases than this, either.
    pub queries: usize,
    /// Queries in one lease.
    pub queries_per_subscriber: usize,
    /// Bytes a second from this machine.
    pub bytes_per_second: Option<u64>,
    /// The most packets a second from this machine, however free the link seems, since networks drop bursts.
    pub packets_per_second: u64,
    /// Proofs that subscribers have not taken yet, over the whole census.
    pub buffered_bytes: usize,
    /// The machines that share the census. Each is sure of an even part of `buffered_bytes`.
    pub machines: usize,
    /// Joiners that this machine admits at once while it is idle. More come as fast as their load can be measured.
    pub first_seats: usize,
    /// The leases that this machine marks each second, to measure its link. A model of a small machine needs fewer.
    pub marks_per_second: usize,
    /// Whether strangers are kept out for the load's sake. Turn it off only to measure capacity.
    pub admission: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            subscribers: usize::MAX,
            streams: usize::MAX,
            reserve: 0.04,
            queries: 1_000_000,
            queries_per_subscriber: 65_536,
            bytes_per_second: None,
            packets_per_second: 1_000_000,
            buffered_bytes: 256 << 20,
            machines: 1,
            first_seats: 128,
            marks_per_second: MARKS_PER_SECOND,
            admission: true,
        }
    }
}

/// What the machines of one relay hold together, and for whom.
#[derive(Debug, Default)]
pub struct Census {
    counts: Mutex<Counts>,
    buffered_bytes: AtomicUsize,
    standbys: AtomicUsize,
}

#[derive(Debug, Default)]
struct Counts {
    all: Held,
    by_user: HashMap<User, Held>,
}

/// An amount of each thing that is limited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// Leases.
    pub subscribers: u32,
    /// Those of them on streams.
    pub streams: u32,
    /// Queries, of which a long one counts as several.
    pub queries: u32,
}

/// The addresses that are taken to be one party's: one of IPv4, or a network of IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct User(IpAddr);

impl User {
    /// The party that has this address.
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    /// Whether one that holds `own` of something may have one more, while `all` of the `limit` are taken.
    pub fn has_room(limit: usize, all: usize, own: usize) -> bool {
        own < limit.saturating_sub(all).saturating_mul(SHARES[0])
    }
}

impl Census {
    /// What is held now.
    pub fn held(&self) -> Held {
        self.lock().all
    }

    pub(super) fn leases_of(&self, user: User) -> usize {
        self.lock().of(user).subscribers as usize
    }

    /// Takes in that a machine has `now` so many bytes buffered, where it last said `before`. Returns those of all.
    pub(super) fn buffered_bytes(&self, before: usize, now: usize) -> usize {
        let change = now.wrapping_sub(before);
        self.buffered_bytes.fetch_add(change, Relaxed).wrapping_add(change)
    }

    /// The connections that are kept as standbys.
    pub fn standbys(&self) -> usize {
        self.standbys.load(Relaxed)
    }

    /// Counts connections that are kept as standbys.
    pub(super) fn count_standbys(&self, change: isize) {
        self.standbys.fetch_add(change.cast_unsigned(), Relaxed);
    }

    /// The share of the files for streams that leases and standbys hold.
    pub(super) fn files_in_use(&self, limits: &Limits) -> f64 {
        (self.held().streams as usize + self.standbys()) as f64 / limits.streams as f64
    }

    /// Fails if `user` may not have another lease.
    pub(super) fn check_seat(
        &self,
        limits: &Limits,
        user: User,
        is_stream: bool,
        intent: Intent,
    ) -> Result<(), Declined> {
        self.lock().check_seat(limits, user, is_stream, intent)
    }

    /// Counts another lease, if `user` may have it.
    pub(super) fn take_seat(
        &self,
        limits: &Limits,
        user: User,
        is_stream: bool,
        intent: Intent,
    ) -> Result<(), Declined> {
        let mut counts = self.lock();
        counts.check_seat(limits, user, is_stream, intent)?;
        counts.change(user, |held| {
            held.subscribers += 1;
            held.streams += u32::from(is_stream);
        });
        Ok(())
    }

    /// The first of `holders` that must give up a seat for `user`: one whose address has an eighth of all that are taken,
    /// and several times what `user` has.
    pub(super) fn heaviest<T>(&self, user: User, mut holders: impl Iterator<Item = (T, User)>) -> Option<T> {
        let counts = self.lock();
        let least = (counts.all.subscribers / 8).max(4 * (counts.of(user).subscribers + 1));
        holders.find(|(_, holder)| counts.of(*holder).subscribers > least).map(|(lease, _)| lease)
    }

    /// Counts a query of this `weight`, if a lease that `has` so much already may have it.
    pub(super) fn take_query(
        &self,
        limits: &Limits,
        user: User,
        has: u32,
        weight: u32,
    ) -> Result<(), Declined> {
        let mut counts = self.lock();
        let free = limits.queries.saturating_sub(counts.all.queries as usize);
        let [by_user, by_lease] = SHARES.map(|share| share.saturating_mul(free));
        if free < weight as usize || counts.of(user).queries as usize >= by_user || has as usize >= by_lease {
            return Err(Declined::busy("this relay holds as many queries as it may for this subscriber"));
        }
        counts.change(user, |held| held.queries += weight);
        Ok(())
    }

    pub(super) fn give_back(&self, user: User, given: Held) {
        self.lock().change(user, |held| {
            held.subscribers -= given.subscribers;
            held.streams -= given.streams;
            held.queries -= given.queries;
        });
    }

    fn lock(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Counts {
    fn of(&self, user: User) -> Held {
        self.by_user.get(&user).copied().unwrap_or_default()
    }

    fn check_seat(
        &self,
        limits: &Limits,
        user: User,
        is_stream: bool,
        intent: Intent,
    ) -> Result<(), Declined> {
        let has_room = |limit: usize, all: u32, own: u32| User::has_room(limit, all as usize, own as usize);
        let reserve = if intent == Intent::Resume { 0.0 } else { limits.reserve.clamp(0.0, 1.0) };
        let streams = limits.streams.saturating_sub((limits.streams as f64 * reserve) as usize);
        let (all, own) = (self.all, self.of(user));
        if !has_room(limits.subscribers.min(limits.queries), all.subscribers, own.subscribers) {
            Err(Declined::busy(format!("this relay is full, at {} subscribers", all.subscribers)))
        } else if is_stream && !has_room(streams, all.streams, own.streams) {
            Err(Declined::busy(format!("this relay is full, at {} connections", all.streams)))
        } else {
            Ok(())
        }
    }

    fn change(&mut self, user: User, change: impl Fn(&mut Held)) {
        change(&mut self.all);
        let own = self.by_user.entry(user).or_default();
        change(own);
        if *own == Held::default() {
            self.by_user.remove(&user);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn user(number: u8) -> User {
        User::of([192, 0, 2, number].into())
    }

    #[test]
    fn one_address_cannot_take_every_seat() {
        let (census, limits) = (Census::default(), Limits { subscribers: 1700, ..Limits::default() });
        let take_all =
            |user| std::iter::from_fn(|| census.take_seat(&limits, user, false, Intent::Join).ok()).count();
        assert_eq!([take_all(user(1)), take_all(user(2))], [1600, 95]);
        census.give_back(user(1), Held { subscribers: 1600, ..Held::default() });
        assert_eq!((census.held().subscribers, census.lock().by_user.len()), (95, 1));
    }

    #[test]
    fn streams_are_kept_for_resumes() {
        let (census, limits) = (Census::default(), Limits { streams: 100, ..Limits::default() });
        let take_all = |intent| {
            (0..200).filter(|number| census.take_seat(&limits, user(*number), true, intent).is_ok()).count()
        };
        assert_eq!([Intent::Join, Intent::Resume].map(take_all), [96, 4]);
        assert!(census.take_seat(&limits, user(1), false, Intent::Join).is_ok());
    }

    #[test]
    fn three_leases_leave_queries_for_a_fourth_at_the_same_address() {
        let (census, limits) = (Census::default(), Limits { queries: 250_000, ..Limits::default() });
        let mut held = [0; 3];
        for turn in 0..10_000 {
            if census.take_query(&limits, user(1), held[turn % 3], 64).is_ok() {
                held[turn % 3] += 64;
            }
        }
        assert!(census.take_query(&limits, user(1), held[0], 1).is_err());
        assert!(census.take_query(&limits, user(1), 0, 64).is_ok());
    }
}
