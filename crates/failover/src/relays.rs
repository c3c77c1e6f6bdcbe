//! Which relay to try next.

use std::sync::Arc;

use super::random::Random;
use super::timing::{Backoff, GRUDGE, NEVER, Nanos, SHUN};
use tickproof_core::{Feed, KnownRelays, Rejection, RelayList};

/// After this many failures in a row a relay only takes turns with the last resorts. A dead one has always rested, and
/// would otherwise shut them out.
const HOPELESS: u8 = 5;

/// How to choose among relays that have given no trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// The first on the list.
    InOrder,
    /// Any, with equal chances. That spreads subscribers evenly, after a failure too, with no coordinator.
    Spread,
}

#[derive(Debug)]
pub(crate) struct Relays {
    known: KnownRelays,
    choice: Choice,
    /// Usually empty, and at most one for each relay.
    troubles: Vec<Trouble>,
}

#[derive(Debug)]
struct Trouble {
    relay: Arc<str>,
    rests_until: Nanos,
    /// Set once it has lied.
    shunned_until: Option<Nanos>,
    /// Failures since it last served.
    strikes: u8,
}

impl Relays {
    pub fn new(known: KnownRelays, choice: Choice) -> Self {
        Self { known, choice, troubles: Vec::new() }
    }

    pub fn list(&self) -> &[Arc<str>] {
        self.known.relays()
    }

    pub fn serial(&self) -> Option<u64> {
        self.known.serial()
    }

    pub fn offer(&mut self, signed: &RelayList, feed: &Feed) -> Result<(), Rejection> {
        if self.known.offer(signed, feed)? {
            self.troubles.retain(|trouble| self.known.relays().contains(&trouble.relay));
        }
        Ok(())
    }

    /// The best relay that is not `taken`, or when one will have rested.
    ///
    /// Untroubled relays come first, then those that failed longest ago, then liars. So each gets its turn.
    pub fn pick(
        &mut self,
        taken: impl Fn(&Arc<str>) -> bool,
        now: Nanos,
        random: &mut Random,
    ) -> Result<Arc<str>, Nanos> {
        self.troubles.retain(|trouble| trouble.shunned_until.is_some() || now < trouble.rests_until + GRUDGE);
        let untroubled: Vec<_> =
            self.list().iter().filter(|relay| !taken(relay) && self.trouble(relay).is_none()).collect();
        let index = match self.choice {
            Choice::InOrder => 0,
            Choice::Spread => random.below(untroubled.len() as i64) as usize,
        };
        if let Some(relay) = untroubled.get(index) {
            return Ok(Arc::clone(relay));
        }
        let has_lied = |relay| self.trouble(relay).is_some_and(|trouble| trouble.shunned_until.is_some());
        let all_lied = self.list().iter().all(has_lied);
        let ready_at = |trouble: &Trouble| {
            trouble.rests_until.max(trouble.shunned_until.filter(|_| !all_lied).unwrap_or(0))
        };
        let free = || self.troubles.iter().filter(|trouble| !taken(&trouble.relay));
        let has_hope = free().any(|trouble| trouble.shunned_until.is_none() && trouble.strikes < HOPELESS);
        free()
            .filter(|trouble| ready_at(trouble) <= now)
            .min_by_key(|trouble| (trouble.shunned_until.is_some() && has_hope, trouble.rests_until))
            .map(|trouble| trouble.relay.clone())
            .ok_or_else(|| free().map(ready_at).min().unwrap_or(NEVER))
    }

    /// Leaves a relay alone for a while, and for longer if it `lied`.
    pub fn rest(&mut self, relay: &Arc<str>, backoff: Backoff, lied: bool, now: Nanos, random: &mut Random) {
        if self.trouble(relay).is_none() && self.list().contains(relay) {
            self.troubles.push(Trouble {
                relay: relay.clone(),
                rests_until: 0,
                shunned_until: None,
                strikes: 0,
            });
        }
        if let Some(trouble) = self.troubles.iter_mut().find(|trouble| trouble.relay == *relay) {
            trouble.rests_until = now + random.wait(backoff, trouble.strikes);
            trouble.strikes = trouble.strikes.saturating_add(1);
            trouble.shunned_until = lied.then_some(now + SHUN).or(trouble.shunned_until);
        }
    }

    /// Forgets the failures of a relay that has served, but not its lies.
    pub fn forgive(&mut self, relay: &Arc<str>) {
        self.troubles.retain(|trouble| trouble.relay != *relay || trouble.shunned_until.is_some());
    }

    pub fn is_troubled(&self, relay: &Arc<str>) -> bool {
        self.trouble(relay).is_some()
    }

    pub fn is_hopeless(&self, relay: &Arc<str>) -> bool {
        self.trouble(relay).is_some_and(|trouble| trouble.strikes >= HOPELESS)
    }

    fn trouble(&self, relay: &Arc<str>) -> Option<&Trouble> {
        self.troubles.iter().find(|trouble| trouble.relay == *relay)
    }
}
