//! Which relay to ask next.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tickproof_core::{Feed, Nanos, Rejection};
use tickproof_protocol::{KnownRelays, RelayList};

use super::contact::Transport;
use super::{Choice, Shunned};
use crate::tuning::SHUN;

/// The preferred relay has one turn after this many of the list's, since it may be unlisted and the only one in reach.
const LISTED_TURNS: u8 = 3;

#[derive(Debug)]
pub(super) struct Relays {
    known: KnownRelays,
    pub choice: Choice,
    pub prefer: Option<Arc<str>>,
    /// Places in the list, in the order in which they are asked.
    order: Vec<u32>,
    /// How far each transport has come in that order. Each goes round by itself, and so misses no relay.
    places: [usize; 2],
    /// The list's turns since the preferred relay's last, for each transport.
    listed_turns: [u8; 2],
    /// Each liar, with until when it is shunned and why.
    liars: Vec<(Arc<str>, Nanos, Rejection)>,
    /// Those whose last connection failed, which has been reported.
    unreachable: Vec<Arc<str>>,
}

impl Relays {
    pub fn new(known: KnownRelays, choice: Choice, prefer: Option<Arc<str>>, random: &mut SmallRng) -> Self {
        let mut relays = Self {
            known,
            choice,
            prefer,
            order: Vec::new(),
            places: [0; 2],
            listed_turns: [0; 2],
            liars: Vec::new(),
            unreachable: Vec::new(),
        };
        relays.shuffle(random);
        relays
    }

    pub fn serial(&self) -> Option<u64> {
        self.known.serial()
    }

    /// How many are listed.
    pub fn count(&self) -> usize {
        self.order.len()
    }

    /// The preferred one, and those listed.
    pub fn all(&self) -> impl Iterator<Item = &Arc<str>> {
        self.prefer.iter().chain(self.known.relays().iter())
    }

    /// Whether it is only a last resort, since the operator's list lacks it.
    pub fn is_unlisted(&self, relay: &Arc<str>) -> bool {
        self.known.unlisted().contains(relay) && self.prefer.as_ref() != Some(relay)
    }

    /// Adopts a list that the operator signed, if it is newer. Says whether it did.
    pub fn offer(&mut self, list: &RelayList, feed: &Feed, random: &mut SmallRng) -> Result<bool, Rejection> {
        let mut known = self.known.clone();
        Ok(known.offer(list, feed)? && self.adopt(known, random))
    }

    pub fn known(&self) -> &KnownRelays {
        &self.known
    }

    /// Like [`Self::offer`], for a list that has been verified.
    pub fn adopt(&mut self, known: KnownRelays, random: &mut SmallRng) -> bool {
        let is_newer = self.serial().is_some() && known.serial() > self.serial();
        if is_newer {
            self.known = known;
            self.shuffle(random);
            self.unreachable.clear();
        }
        is_newer
    }

    /// The next in turn. It passes over `avoid` unless there is no other, and over liars unless there is no other still.
    /// An unlisted one has its turn once as many `steps` have failed as there are others.
    pub fn next(
        &mut self,
        transport: Transport,
        avoid: Option<&Arc<str>>,
        steps: u32,
        now: Nanos,
    ) -> Option<Arc<str>> {
        let listed_turns = self.listed_turns[transport as usize];
        if let Some(prefer) = &self.prefer
            && listed_turns >= LISTED_TURNS
            && Some(prefer) != avoid
            && !self.is_shunned(prefer, now)
        {
            self.listed_turns[transport as usize] = 0;
            return Some(prefer.clone());
        }
        self.listed_turns[transport as usize] = listed_turns.saturating_add(1);
        let (list, start) = (self.known.relays(), self.places[transport as usize]);
        let turns =
            (start..start + list.len()).map(|turn| (turn, &list[self.order[turn % list.len()] as usize]));
        let is_early = (steps as usize) < list.len() - self.known.unlisted().len();
        let drawback = |relay: &Arc<str>| {
            (self.is_shunned(relay, now), is_early && self.is_unlisted(relay), Some(relay) == avoid)
        };
        let first_good = turns.clone().find(|(_, relay)| drawback(relay) == (false, false, false));
        let Some((turn, relay)) = first_good.or_else(|| turns.min_by_key(|(_, relay)| drawback(relay)))
        else {
            return self.prefer.clone();
        };
        self.places[transport as usize] = (turn + 1) % list.len();
        Some(relay.clone())
    }

    /// Call when a search is over.
    pub fn rewind(&mut self) {
        if self.choice == Choice::InOrder {
            self.places = [0; 2];
        }
    }

    pub fn shun(&mut self, relay: &Arc<str>, rejection: Rejection, now: Nanos) {
        self.liars.retain(|(liar, until, _)| liar != relay && now < *until);
        self.liars.push((relay.clone(), now + SHUN, rejection));
    }

    pub fn is_shunned(&self, relay: &Arc<str>, now: Nanos) -> bool {
        self.liars.iter().any(|(liar, until, _)| liar == relay && now < *until)
    }

    pub fn shunned(&self, now: Nanos) -> Vec<Shunned> {
        let shunned = |(relay, until, rejection): &(Arc<str>, Nanos, Rejection)| {
            let remaining = Duration::from_nanos(u64::try_from(until - now).ok()?);
            Some(Shunned { relay: relay.clone(), reason: rejection.to_string(), remaining })
        };
        self.liars.iter().filter_map(shunned).collect()
    }

    /// Notes whether a connection brought anything, and says whether it is the first in a row that did not.
    pub fn note_connection(&mut self, relay: &Arc<str>, has_spoken: bool) -> bool {
        let before = self.unreachable.len();
        self.unreachable.retain(|other| other != relay);
        self.unreachable.extend((!has_spoken).then(|| relay.clone()));
        self.unreachable.len() > before
    }

    fn shuffle(&mut self, random: &mut SmallRng) {
        (self.order, self.places) = ((0..self.known.relays().len() as u32).collect(), [0; 2]);
        if self.choice == Choice::Spread {
            self.order.shuffle(random);
            // While the transports take turns, each step then reaches another relay.
            self.places[Transport::Stream as usize] = self.order.len() / 2;
        }
    }
}
