//! Keeps one address from speaking for the relay's link.
//!
//! Echoes can lie, and an address may have a bad path of its own. The relay's link harms every address alike, so one
//! with several leases is believed only as far as the others bear it out. With only a few others it is believed, since
//! those may be monitors that do not cross the link. They are then [spared](super::spared).

use std::collections::{HashMap, VecDeque};

use tickproof_core::{NEVER, Nanos, SECOND};

use super::limits::User;
use super::marks::Sample;
use crate::relay::tuning::{BUSY_WAIT, EMPTY_QUEUE, FEW, ROUND, SURE_LOSSES};

/// The samples that are remembered. An address that has half of them pushes out only its own.
const KEPT: usize = 4 * ROUND;
/// How long they are, and how many it takes to bear anything out. One lease gives that many in that time.
const MEMORY: Nanos = 6 * SECOND;
const ENOUGH: usize = ROUND / 4;
/// The leases at other addresses that it takes to doubt one.
const CHECKERS: usize = FEW - 1;

#[derive(Default)]
pub(super) struct Voices {
    /// The open leases of each address. Strangers choose the keys, so the hash is keyed.
    leases: HashMap<User, u32>,
    all_leases: usize,
    /// The newest first.
    heard: VecDeque<Heard>,
    /// An address whose marks leave too few of the others'.
    loudest: Option<User>,
    /// The address with most leases, as of the last that it opened or that was heard, and how many it has.
    largest: Option<(User, usize)>,
    /// Whether the marks of the other addresses meet trouble too.
    are_others_harmed: bool,
    /// The load of its link, by its own marks.
    claimed_load: f64,
}

#[derive(Clone, Copy)]
struct Heard {
    user: User,
    at: Nanos,
    /// Unless it was lost.
    delay: Option<Nanos>,
}

impl Voices {
    pub fn open(&mut self, user: User) {
        *self.leases.entry(user).or_default() += 1;
        self.all_leases += 1;
        self.note_size(user);
    }

    pub fn close(&mut self, user: User) {
        self.all_leases -= 1;
        if let Some(left) = self.leases.remove(&user).map(|leases| leases - 1).filter(|left| *left > 0) {
            self.leases.insert(user, left);
        }
        self.note_size(user);
    }

    fn note_size(&mut self, user: User) {
        let size = self.leases.get(&user).map_or(0, |leases| *leases as usize);
        if self.largest.is_none_or(|(largest, most)| largest == user || size > most) {
            self.largest = Some((user, size));
        }
    }

    /// The address that holds most leases, if they are more than a few, and how many the others hold.
    #[inline]
    fn most(&self) -> Option<(User, usize)> {
        let (user, size) = self.largest.filter(|(_, size)| *size >= FEW && 2 * size > self.all_leases)?;
        Some((user, self.all_leases - size))
    }

    #[inline]
    pub fn holds_most(&self, user: User) -> bool {
        self.most().is_some_and(|(holder, _)| holder == user)
    }

    /// Whether one does, and the others are enough to doubt it.
    #[inline]
    pub fn has_doubted_most(&self) -> bool {
        self.most().is_some_and(|(_, others)| others >= CHECKERS)
    }

    /// Whether one holds nearly all, and the others meet no trouble. They may be more than it takes to doubt it, since a
    /// rate takes seconds to rise again.
    #[inline]
    pub fn has_giant(&self) -> bool {
        self.most().is_some_and(|(_, others)| others <= ROUND) && !self.are_others_harmed
    }

    /// Whether the load rests on the word of so few addresses that `user`, another, should be let in to check it.
    pub fn lacks(&self, user: User) -> bool {
        (self.leases.len() <= CHECKERS && !self.leases.contains_key(&user))
            || self.most().is_some_and(|(holder, others)| holder != user && others < CHECKERS)
    }

    /// Whether a lease of `user` should be marked whenever it may be, since another address drowns it out.
    #[inline]
    pub fn wants(&self, user: User) -> bool {
        self.loudest.is_some_and(|loudest| loudest != user) || (self.has_giant() && !self.holds_most(user))
    }

    /// Takes in a sample, while the link has this `queue`, and returns what is to be believed of it.
    pub fn weigh(&mut self, user: User, sample: Sample, queue: Nanos, now: Nanos) -> Option<Sample> {
        self.heard.retain(|heard| now - heard.at < MEMORY);
        let own = |heard: &Heard| heard.user == user;
        if self.heard.iter().filter(|heard| own(heard)).count() >= KEPT / 2 {
            self.heard.iter().rposition(own).map(|oldest| self.heard.remove(oldest));
        }
        self.heard.truncate(KEPT - 1);
        let delay = sample.delay.filter(|_| !sample.is_lost(queue));
        self.heard.push_front(Heard { user, at: now, delay });
        self.note_size(user);
        self.compare_most();

        let [own, others] = [true, false].map(|is_own| {
            let heard = self.heard.iter().filter(|heard| own(heard) == is_own);
            (heard.clone().filter(|heard| heard.delay.is_none()).count(), heard.count())
        });
        let is_loud = own.1 > others.1 && others.1 < ROUND && self.is_checked(user);
        self.loudest = if is_loud { Some(user) } else { self.loudest.filter(|_| self.heard.len() < KEPT) };
        self.loudest.take_if(|loudest| *loudest == user && !is_loud);
        if delay.is_some() {
            return Some(Sample { delay: delay.map(|delay| self.borne_out(user, delay, now)), ..sample });
        }
        let loses_more = own.0 >= SURE_LOSSES && own.0 * others.1 > 2 * others.0 * own.1;
        (!loses_more || others.1 < ENOUGH || !self.is_checked(user)).then_some(sample)
    }

    /// Takes stock of the marks of an address that holds most leases, and of the others'.
    fn compare_most(&mut self) {
        let Some((holder, _)) = self.most() else { return };
        let [own, others] = [true, false].map(|is_own| {
            let heard = self.heard.iter().filter(|heard| (heard.user == holder) == is_own);
            let mut delays = Vec::from_iter(heard.map(|heard| heard.delay.unwrap_or(NEVER)));
            delays.sort_unstable_by_key(|delay| -delay);
            // The delay that a quarter reach, where a loss is the longest.
            delays.get((delays.len() / 4).max(SURE_LOSSES - 1)).copied().unwrap_or(0)
        });
        (self.claimed_load, self.are_others_harmed) = (own as f64 / BUSY_WAIT as f64, others > BUSY_WAIT);
    }

    /// The load of the link to the address that holds most leases, if it is believed. A queue that comes with each epoch
    /// lasts as long as it is deep.
    pub fn claimed_load(&self, now: Nanos) -> f64 {
        if self.heard.front().is_some_and(|heard| now - heard.at < MEMORY) { self.claimed_load } else { 0.0 }
    }

    /// As much of a `delay` as the others' marks bear out. They are spread through a burst, whose last packet meets
    /// twice the queue that the middle one does.
    pub fn borne_out(&self, user: User, delay: Nanos, now: Nanos) -> Nanos {
        if !self.is_checked(user) {
            return delay;
        }
        let others = self.heard.iter().filter(|heard| heard.user != user && now - heard.at < MEMORY);
        let mut delays = Vec::from_iter(others.filter_map(|heard| heard.delay).take(ROUND));
        delays.sort_unstable();
        if delays.len() < ENOUGH {
            delay
        } else {
            delay.min(EMPTY_QUEUE + 2 * delays[delays.len() / 2].max(0))
        }
    }

    /// Whether the others are enough to doubt it. One lease needs no check, since it is marked too seldom to sway anything.
    fn is_checked(&self, user: User) -> bool {
        self.leases.get(&user).is_some_and(|own| *own > 1 && self.all_leases - *own as usize >= CHECKERS)
    }
}

/// A count that fades, in which the address that has lately added most speaks only for itself.
#[derive(Default)]
pub(super) struct Tally {
    all: f64,
    leader: Option<User>,
    leaders: f64,
}

impl Tally {
    pub fn add(&mut self, user: User) {
        if self.leader != Some(user) && self.leaders <= 1.0 {
            (self.leader, self.leaders) = (Some(user), 0.0);
        }
        self.all += 1.0;
        self.leaders += f64::from(u8::from(self.leader == Some(user)));
    }

    #[inline]
    pub fn fade(&mut self, kept: f64) {
        (self.all, self.leaders) = (self.all * kept, self.leaders * kept);
    }

    /// What counts against a stranger at this address.
    pub fn against(&self, user: User) -> f64 {
        self.all - if self.leader == Some(user) { 0.0 } else { (self.leaders - 1.0).max(0.0) }
    }
}
