//! Which relay to ask next.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::{Feed, Nanos, Rejection};
use tickproof_protocol::{KnownRelays, RelayList};

use super::ranking::{Findings, kinship, rank};
use crate::subscriber::options::{Choice, Shunned};
use crate::subscriber::transport::Transport;
use crate::tuning::{QUICK_STEPS, SHUN};

/// The preferred relay has one turn after this many of the list's, since it may be unlisted and the only one in reach.
const LISTED_TURNS: u8 = 3;

pub struct Relays {
    known: KnownRelays,
    pub choice: Choice,
    pub prefer: Option<Arc<str>>,
    datagrams: bool,
    /// Decides the order. It is secret, so that no relay can choose an address that a crowd ranks first.
    key: [u8; 16],
    findings: Findings,
    /// Places in the list, in the order in which they are asked.
    order: Vec<u32>,
    /// How far each transport has come in that order. Each goes round by itself, and so misses no relay.
    places: [usize; 2],
    is_rewound: bool,
    /// How far the tour of the list has come, and the relay that it pings, whose distance is otherwise of no interest.
    toured: usize,
    passing: Option<usize>,
    /// The list's turns since the preferred relay's last, for each transport.
    listed_turns: [u8; 2],
    /// Each that is shunned, with until when, and its lie. One whose path may be at fault has none, and is not reported.
    liars: Vec<(Arc<str>, Nanos, Option<Rejection>)>,
    /// Those whose last connection failed, which has been reported.
    unreachable: Vec<Arc<str>>,
}

impl Relays {
    pub fn new(
        known: KnownRelays,
        choice: Choice,
        prefer: Option<Arc<str>>,
        datagrams: bool,
        key: [u8; 16],
    ) -> Self {
        let mut relays = Self {
            known,
            choice,
            prefer,
            datagrams,
            key,
            findings: Findings::default(),
            toured: 0,
            passing: None,
            order: Vec::new(),
            places: [0; 2],
            is_rewound: true,
            listed_turns: [0; 2],
            liars: Vec::new(),
            unreachable: Vec::new(),
        };
        relays.sort();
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
    pub fn offer(&mut self, list: &RelayList, feed: &Feed) -> Result<bool, Rejection> {
        let mut known = self.known.clone();
        Ok(known.offer(list, feed)? && self.adopt(known))
    }

    pub fn known(&self) -> &KnownRelays {
        &self.known
    }

    /// Like [`Self::offer`], for a list that has been verified.
    pub fn adopt(&mut self, known: KnownRelays) -> bool {
        let is_newer = self.serial().is_some() && known.serial() > self.serial();
        if is_newer {
            self.known = known;
            self.sort();
            self.findings.keep_to(&self.known);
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
        let home = avoid.filter(|_| steps < QUICK_STEPS).and_then(|home| self.place_of(home));
        self.next_apart_from(home, transport, avoid, steps, now)
    }

    /// The next in turn for a subscriber whose home has not failed.
    pub fn next_listed(
        &mut self,
        transport: Transport,
        avoid: Option<&Arc<str>>,
        now: Nanos,
    ) -> Option<Arc<str>> {
        self.next_apart_from(None, transport, avoid, 0, now)
    }

    /// Makes the relay after this one the next in turn, unless the last search is to be carried on.
    pub fn carry_on_after(&mut self, relay: &Arc<str>, transport: Transport) {
        let turn = self.order.iter().position(|place| self.known.relays()[*place as usize] == *relay);
        turn.filter(|_| std::mem::take(&mut self.is_rewound))
            .inspect(|turn| self.places[transport as usize] = turn + 1);
    }

    /// See [`Findings::first_choice`].
    pub fn first_choice(&self, home: &Arc<str>, now: Nanos) -> Option<&Arc<str>> {
        Some(
            &self.known.relays()
                [self.findings.first_choice(&self.known, &self.order, self.place_of(home)?, now)],
        )
    }

    /// See [`Findings::standby`].
    pub fn standby_for(&self, home: &Arc<str>, now: Nanos) -> Option<&Arc<str>> {
        Some(
            &self.known.relays()
                [self.findings.standby(&self.known, &self.order, self.place_of(home), now)?],
        )
    }

    /// See [`Findings::unmeasured`].
    pub fn unmeasured(&self, home: &Arc<str>, now: Nanos) -> Option<&Arc<str>> {
        Some(
            &self.known.relays()
                [self.findings.unmeasured(&self.known, &self.order, self.place_of(home)?, now)?],
        )
    }

    /// The next of a tour that reaches every listed relay but `home`, from the last in order.
    pub fn tour(&mut self, home: &Arc<str>, now: Nanos) -> Option<Arc<str>> {
        let places = self.order.iter().rev().cycle().skip(self.toured).take(self.count());
        let (passed, place) = places.map(|place| *place as usize).enumerate().find(|(_, place)| {
            let relay = &self.known.relays()[*place];
            self.choice == Choice::Spread
                && relay != home
                && !self.is_unlisted(relay)
                && !self.is_shunned(relay, now)
        })?;
        (self.toured, self.passing) = ((self.toured + passed + 1) % self.count(), Some(place));
        Some(self.known.relays()[place].clone())
    }

    pub fn has_region(&self, relay: &Arc<str>) -> bool {
        self.place_of(relay).is_some_and(|place| self.known.sites()[place].region.is_some())
    }

    /// Takes in a ping's round trip, and says whether another is needed.
    pub fn note_round_trip(&mut self, relay: &Arc<str>, round_trip: Nanos) -> bool {
        let Some(place) = self.place_of(relay) else { return false };
        let is_unmeasured = |findings: &Findings| findings.distance(&self.known, place).is_none();
        if self.passing.take_if(|passing| *passing == place).is_some() && is_unmeasured(&self.findings) {
            return false;
        }
        self.findings.note_round_trip(&self.known, place, round_trip);
        is_unmeasured(&self.findings)
    }

    /// See [`Findings::note_failure`].
    pub fn note_failure(&mut self, relay: &Arc<str>, has_misled: bool, random: u32, now: Nanos) {
        let has_misled = has_misled || self.is_shunned(relay, now);
        self.place_of(relay).inspect(|place| self.findings.note_failure(*place, has_misled, random, now));
    }

    fn next_apart_from(
        &mut self,
        home: Option<usize>,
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
        let turns = (start..start + list.len()).map(|turn| (turn, self.order[turn % list.len()] as usize));
        let is_early = (steps as usize) < list.len() - self.known.unlisted().len();
        let drawback = |&(turn, place): &(usize, usize)| {
            let (relay, sites) = (&list[place], self.known.sites());
            // The last turn is that of the relay that the step before has asked.
            let was_asked = steps > 0 && turn + 1 == start + list.len();
            let kinship = home.map_or(u8::from(steps == 0 && self.findings.has_misled(place, now)), |home| {
                if was_asked {
                    u8::MAX
                } else {
                    4 * u8::from(self.findings.rests(place, now)) + kinship(&sites[home], &sites[place])
                }
            });
            (self.is_shunned(relay, now), is_early && self.is_unlisted(relay), Some(relay) == avoid, kinship)
        };
        let first_good = turns.clone().find(|turn| drawback(turn) == (false, false, false, 0));
        let Some((turn, place)) = first_good.or_else(|| turns.min_by_key(drawback)) else {
            return self.prefer.clone();
        };
        self.places[transport as usize] = (turn + 1) % list.len();
        Some(list[place].clone())
    }

    /// Gives the last relay that has had its turn another.
    pub fn step_back(&mut self, transport: Transport) {
        let last = self.count().saturating_sub(1);
        let place = &mut self.places[transport as usize];
        *place = place.checked_sub(1).unwrap_or(last);
    }

    /// Call when a search is over.
    pub fn rewind(&mut self) {
        // While the transports take turns, each step then reaches another relay.
        let take_turns = self.datagrams && self.choice == Choice::Spread;
        self.places = [0, if take_turns { self.count() / 2 } else { 0 }];
        self.is_rewound = true;
    }

    pub fn shun(&mut self, relay: &Arc<str>, lie: Option<Rejection>, now: Nanos) {
        self.liars.retain(|(liar, until, _)| liar != relay && now < *until);
        self.liars.push((relay.clone(), now + SHUN, lie));
    }

    pub fn is_shunned(&self, relay: &Arc<str>, now: Nanos) -> bool {
        self.liars.iter().any(|(liar, until, _)| liar == relay && now < *until)
    }

    pub fn shunned(&self, now: Nanos) -> Vec<Shunned> {
        let shunned = |(relay, until, lie): &(Arc<str>, Nanos, Option<Rejection>)| {
            let remaining = Duration::from_nanos(u64::try_from(until - now).ok()?);
            Some(Shunned { relay: relay.clone(), reason: (*lie)?.to_string(), remaining })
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

    fn place_of(&self, relay: &Arc<str>) -> Option<usize> {
        self.known.relays().iter().position(|listed| listed == relay)
    }

    fn sort(&mut self) {
        self.order = match self.choice {
            Choice::InOrder => (0..self.known.relays().len() as u32).collect(),
            Choice::Spread => rank(&self.known, &self.key),
        };
        self.rewind();
    }
}
