//! Keeps one address from speaking for the relay's link.
//!
//! Echoes can lie, and an address may have a bad path of its own. The relay's link harms every address alike, so one
//! with several leases is believed only as far as the others bear it out. With only a few others it is believed, since
//! those may be monitors that do not cross the link.

use std::collections::{HashMap, VecDeque};

use tickproof_core::{Nanos, SECOND};

use super::limits::User;
use super::marks::Sample;
use crate::tuning::{EMPTY_QUEUE, FEW, ROUND, SURE_LOSSES};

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
    }

    pub fn close(&mut self, user: User) {
        self.all_leases -= 1;
        if let Some(left) = self.leases.remove(&user).map(|leases| leases - 1).filter(|left| *left > 0) {
            self.leases.insert(user, left);
        }
    }

    /// Whether the load rests on the word of so few addresses that `user`, a new one, should be let in to check it.
    pub fn lacks(&self, user: User) -> bool {
        self.leases.len() <= CHECKERS && !self.leases.contains_key(&user)
    }

    /// Whether a lease of `user` should be marked whenever it may be, since another address drowns it out.
    #[inline]
    pub fn wants(&self, user: User) -> bool {
        self.loudest.is_some_and(|loudest| loudest != user)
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
