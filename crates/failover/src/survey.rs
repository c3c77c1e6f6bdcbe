//! Asks relays by datagram whether a connection is worth opening.
//!
//! A connection takes a dozen packets, and TCP repeats those that are lost. When every relay is late, because the
//! exchange has paused or the network is full, a crowd's connections would keep them late. A ping takes two.
//!
//! An answer is unproven. A false yes costs a probe and the pause after it, and a false no slows the search.

use std::sync::Arc;

use super::Subscriber;
use super::action::Action;
use super::link::Link;
use super::random::Random;
use super::timing::{
    AFTER_STALL, CALM, DATAGRAMS_COUNT_FOR, FUTILE_BACKOFF, LAST_REPAIR, LONGEST_ROUND_TRIP, LOSSY_PATIENCE,
    NEXT_PING, Nanos, UNANSWERED_PINGS,
};
use tickproof_core::Epoch;
use tickproof_core::wire::{DatagramTag, Ping, Verdict};

/// The gap between pings grows by a third with each step. A ping is one step, or this many if it gets a no.
const STEPS_PER_NO: u8 = 3;
/// Steps count this many times if the current relay has warned of a stall or of lateness, or loses datagrams.
const AGREEMENT: u8 = 3;
/// Pings that a relay must leave unanswered before it is dialled all the same. On a full network most silence is loss.
const LAST_PINGS: u8 = 5;
/// Relays without a seat that are passed with no gap. Each answer releases the next ping, so a full link ends the haste.
const QUICK_PASSES: usize = 128;
/// The first this many such answers release two, and after them about one in this many, to make up for dead relays.
const ABREAST: u16 = 4;
/// Such rounds in all, once a yes has shown that seats come and go. It may be false, so further ones add nothing.
const SWEEPS: u16 = 4;
/// After that each gap ends with a ping for every this many relays, so that a long list does not take minutes.
const RELAYS_PER_PING: u16 = 16;

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// Until when datagrams count as getting through. Otherwise pings go beside connections, and not before them.
    works_until: Nanos,
    /// Each relay that has been pinged, the one dialled last at the end.
    asked: Vec<Asked>,
    /// One that has said yes, and when to dial it.
    willing: Option<(Arc<str>, Nanos)>,
    /// How long the last yes took, unless a silent relay has been dialled since.
    pub round_trip: Option<Nanos>,
    steps: u8,
    /// Pings that have skipped their gap.
    hasty: u16,
    has_had_yes: bool,
    /// Pings that leave together at `next_at`.
    released: u16,
    next_at: Nanos,
    /// When silence stops counting against a relay, since it may take no datagrams.
    blind_at: Option<Nanos>,
    /// How often that has been put off.
    blind_waits: u8,
    has_been_answered: bool,
    /// Whether the gaps grew while the current relay said that the feed had stalled.
    met_stall: bool,
}

#[derive(Debug)]
struct Asked {
    relay: Arc<str>,
    /// Until it answers.
    tag: Option<DatagramTag>,
    /// Pings that bore this tag, and when the first left.
    unanswered: u8,
    since: Nanos,
    this_round: bool,
    /// Whether it has been dialled since its ping.
    dialled: bool,
}

/// A relay to dial.
pub(crate) struct Found {
    pub relay: Arc<str>,
    /// Whether it has said yes.
    pub willing: bool,
}

impl Survey {
    pub fn works(&self, now: Nanos) -> bool {
        now < self.works_until
    }

    pub fn saw_datagram(&mut self, now: Nanos) {
        self.works_until = now + DATAGRAMS_COUNT_FOR;
    }

    /// For a time at which no other relay is wanted.
    pub fn call_off(&mut self, now: Nanos) {
        self.willing = None;
        if now > self.next_at + CALM {
            *self = Self { works_until: self.works_until, ..Self::default() };
        }
    }

    /// For a verified update. Once a stall is over, what relays said during it is no reason to ask them slowly.
    pub fn saw_update(&mut self, now: Nanos, random: &mut Random) {
        if std::mem::take(&mut self.met_stall) {
            (self.steps, self.next_at) = (0, self.next_at.min(now + random.about(AFTER_STALL)));
        }
    }

    /// For a connection that was turned down at the port. If that relay was dialled for its silence, the next may be.
    pub fn was_cheap(&mut self, relay: &Arc<str>, now: Nanos) {
        if self.blind_waits > 0
            && let Some(last) = self.asked.last_mut().filter(|last| last.dialled && last.relay == *relay)
        {
            // That is its answer. If it stayed silent, it would be dialled again and again, and no other pinged.
            last.tag = None;
            (self.blind_waits, self.blind_at) = (self.blind_waits - 1, Some(0));
            self.next_at = self.next_at.min(now);
        }
    }

    /// Returns the silent relay at `place`, to be dialled.
    fn give_up_on_answer(&mut self, place: usize, now: Nanos, random: &mut Random) -> Arc<str> {
        let asked = Asked { dialled: true, unanswered: 0, ..self.asked.remove(place) };
        self.put_off_blind(now, random);
        self.round_trip = None;
        self.asked.push_mut(asked).relay.clone()
    }

    fn slow_down(&mut self, steps: u8, now: Nanos, random: &mut Random) {
        self.steps = self.steps.saturating_add(steps);
        self.next_at = now + random.about(NEXT_PING.after_thirds(self.steps.saturating_sub(1)));
    }

    /// For a relay that has no seat, one of `relays`. The pings count as steps only once all seem to be full.
    fn pass(&mut self, relays: usize, now: Nanos, random: &mut Random) {
        let round = relays.min(QUICK_PASSES) as u16;
        // Two were asked before the haste began: the relay that is being left, and the first that was pinged.
        let most = if self.has_had_yes { SWEEPS * round } else { round.saturating_sub(2) };
        if self.hasty < most {
            let pings = 1 + u16::from(self.hasty < 2 * ABREAST || self.hasty.is_multiple_of(ABREAST));
            let pings = pings.min(most - self.hasty);
            (self.hasty, self.released) = (self.hasty + pings, self.released + pings);
            (self.steps, self.next_at) = (0, now);
            // Dialling the silent would hold up the sweep.
            self.blind_at = self.blind_at.map(|at| at.max(now + UNANSWERED_PINGS));
        } else if self.released == 0 {
            self.slow_down((round as u8).saturating_sub(self.steps), now, random);
            self.released = round / RELAYS_PER_PING;
        }
    }

    fn put_off_blind(&mut self, now: Nanos, random: &mut Random) {
        self.blind_at = Some(now + random.wait(FUTILE_BACKOFF, self.blind_waits));
        self.blind_waits = self.blind_waits.saturating_add(1);
    }
}

impl Subscriber {
    /// Pings relays in turn until one has room and the epoch that is `needed`.
    pub(crate) fn survey(&mut self, needed: Option<Epoch>, may_redial: bool, now: Nanos) -> Option<Found> {
        if let Some((_, dial_at)) = self.survey.willing {
            let due = self.is_due(dial_at, now);
            return self.survey.willing.take_if(|_| due).map(|(relay, _)| Found { relay, willing: true });
        }
        let weight = self.weight(now);
        self.survey.met_stall |= self.current_link().is_some_and(Link::is_stalled);
        if self.survey.blind_at.is_none() {
            let is_late = self.current_link().is_some_and(|link| link.leeway.at(now) > 0);
            let patience =
                if is_late || weight > 1 { self.random.wait(FUTILE_BACKOFF, 0) } else { UNANSWERED_PINGS };
            self.survey.blind_at = Some(now + patience);
        }
        if !self.is_due(self.survey.next_at, now) {
            return None;
        }
        let is_free = |relay: &_| self.links.iter().all(|link| link.relay != *relay);
        let silent = self.survey.asked.iter().position(|asked| asked.tag.is_some() && is_free(&asked.relay));
        match silent.filter(|_| self.may_dial_blind(now)) {
            Some(silent) if self.survey.asked[silent].unanswered >= LAST_PINGS => {
                return Some(Found {
                    relay: self.survey.give_up_on_answer(silent, now, &mut self.random),
                    willing: false,
                });
            }
            Some(silent) => {
                self.ping(self.survey.asked[silent].relay.clone(), needed, false, now);
                self.survey.next_at = now + NEXT_PING.first / 2;
            }
            None => {
                for _ in 0..std::mem::take(&mut self.survey.released).max(1) {
                    self.ping_next(needed, may_redial, now);
                }
            }
        }
        self.is_due(self.survey.next_at, now);
        None
    }

    fn may_dial_blind(&self, now: Nanos) -> bool {
        let patience = if self.is_lossy(now) { LOSSY_PATIENCE } else { 0 };
        self.survey.blind_at.is_some_and(|at| now >= at + patience)
    }

    fn ping_next(&mut self, needed: Option<Epoch>, may_redial: bool, now: Nanos) {
        let round = self.survey.asked.iter().filter(|asked| asked.this_round);
        let round: Vec<_> = round.map(|asked| asked.relay.clone()).collect();
        let picked = self.pick(&round, may_redial, now).or_else(|_| {
            self.survey.asked.iter_mut().for_each(|asked| asked.this_round = false);
            self.pick(&[], may_redial, now)
        });
        match picked {
            Ok(relay) => {
                self.ping(relay, needed, false, now);
                let weight = self.weight(now);
                self.survey.slow_down(weight, now, &mut self.random);
            }
            Err(rested_at) => self.survey.next_at = rested_at.min(now + NEXT_PING.longest),
        }
    }

    /// For a new connection. Finds out whether pings work.
    pub(crate) fn ping_beside(&mut self, relay: &Arc<str>, now: Nanos) {
        if self.datagrams && !self.survey.works(now) {
            self.survey.next_at = now;
            self.ping(relay.clone(), None, true, now);
        }
    }

    /// A relay keeps its tag until it answers, so that a slow answer to an earlier ping still counts.
    fn ping(&mut self, relay: Arc<str>, needed: Option<Epoch>, dialled: bool, now: Nanos) {
        let (joins, all) = (self.is_joining(), &mut self.survey.asked);
        let place = all.iter().position(|asked| asked.relay == relay);
        let pending = place
            .map(|place| &all[place])
            .and_then(|asked| Some((asked.tag?, asked.unanswered, asked.since)));
        let (tag, earlier, since) = pending.unwrap_or_else(|| (self.random.bytes(), 0, now));
        let unanswered = earlier.saturating_add(1);
        let asked =
            Asked { relay: relay.clone(), tag: Some(tag), unanswered, since, this_round: true, dialled };
        match place {
            Some(place) => all[place] = asked,
            None => all.insert(0, asked),
        }
        self.actions.push_back(Action::Ping { relay, bytes: Ping { tag, joins, needed }.encode() });
    }

    /// Ignores a datagram that answers no ping.
    pub(crate) fn read_answer(&mut self, datagram: &[u8], now: Nanos) {
        let Some((tag, verdict)) = Ping::read_answer(datagram) else { return };
        let (weight, lossy) = (self.weight(now), self.is_lossy(now));
        let survey = &mut self.survey;
        let Some(asked) = survey.asked.iter_mut().find(|asked| asked.tag == Some(tag)) else { return };
        asked.tag = None;
        let (relay, dialled, round_trip) =
            (asked.relay.clone(), asked.dialled, (now - asked.since).min(LONGEST_ROUND_TRIP));
        survey.saw_datagram(now);
        if dialled {
            return;
        }
        if !std::mem::replace(&mut survey.has_been_answered, true) {
            survey.put_off_blind(now, &mut self.random);
        }
        match verdict {
            Verdict::Yes => {
                // If it is the subscriber's own link that is full, every relay says yes and none does better.
                survey.steps = if lossy { survey.steps.saturating_add(STEPS_PER_NO) } else { 0 };
                survey.round_trip = Some(round_trip);
                if !std::mem::replace(&mut survey.has_had_yes, true) && survey.hasty > 0 {
                    survey.next_at = now;
                }
                // A ping got through, so a repair may too, and then nothing is wrong with the current relay.
                let wait = if self.repair_once_more(now) { round_trip + LAST_REPAIR } else { 0 };
                self.survey.willing = Some((relay, now + wait));
            }
            Verdict::No => survey.slow_down((STEPS_PER_NO - 1) * weight, now, &mut self.random),
            Verdict::Elsewhere => survey.pass(self.relays.list().len(), now, &mut self.random),
        }
        self.tick_soon();
    }

    fn weight(&self, now: Nanos) -> u8 {
        let warned =
            self.current_link().is_some_and(|link| link.is_stalled() || link.leeway.is_congested(now));
        if warned || self.is_lossy(now) { AGREEMENT } else { 1 }
    }

    fn is_lossy(&self, now: Nanos) -> bool {
        self.current_link().is_some_and(|link| link.is_lossy(now))
    }
}
