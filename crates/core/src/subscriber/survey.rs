//! Asks relays by datagram whether a connection is worth opening.
//!
//! A connection takes a dozen packets, and TCP repeats those that are lost. When every relay is late, because the
//! exchange has paused or the network is full, a crowd's connections would keep them late. A ping takes two.
//!
//! An answer is unproven. A false yes costs one probe, and a false no only keeps the subscriber from the liar.

use std::sync::Arc;

use super::Subscriber;
use super::event::Action;
use super::random::Random;
use super::timing::{CALM, FUTILE_BACKOFF, LOSSY_PATIENCE, NEVER, NEXT_PING, Nanos, UNANSWERED_PINGS};
use crate::Epoch;
use crate::wire::{DatagramTag, Ping, Verdict};

/// The gap between pings grows by a third with each step. A ping is one step, or this many if it gets a no.
const STEPS_PER_NO: u8 = 3;
/// Steps count this many times if the current relay has warned of a stall or of lateness, or loses datagrams.
const AGREEMENT: u8 = 3;
/// Pings that a relay must leave unanswered before it is dialled all the same. On a full network most silence is loss.
const LAST_PINGS: u8 = 5;

#[derive(Debug, Default)]
pub(super) struct Survey {
    /// Whether datagrams are known to get through. Until then pings go beside connections, and not before them.
    pub works: bool,
    /// Each relay that has been pinged, the one dialled last at the end.
    asked: Vec<Asked>,
    /// One that has said yes, and has not been dialled.
    willing: Option<Arc<str>>,
    steps: u8,
    next_at: Nanos,
    /// When silence stops counting against a relay, since it may take no datagrams.
    blind_at: Option<Nanos>,
    /// How often that has been put off since a relay first answered.
    blind_waits: u8,
}

#[derive(Debug)]
struct Asked {
    relay: Arc<str>,
    /// Until it answers.
    tag: Option<DatagramTag>,
    /// Pings that bore this tag.
    unanswered: u8,
    this_round: bool,
    /// Whether it has been dialled since its ping.
    dialled: bool,
}

/// A relay to dial.
pub(super) struct Found {
    pub relay: Arc<str>,
    /// Whether it has said yes.
    pub willing: bool,
}

impl Survey {
    /// For a time at which no other relay is wanted.
    pub fn call_off(&mut self, now: Nanos) {
        self.willing = None;
        if now > self.next_at + CALM {
            *self = Self { works: self.works, ..Self::default() };
        }
    }

    /// For a connection that was turned down at the port. If that relay was dialled for its silence, the next may be.
    pub fn was_cheap(&mut self, relay: &Arc<str>, now: Nanos) {
        if self.blind_waits > 1 && self.asked.last().is_some_and(|last| last.dialled && last.relay == *relay)
        {
            (self.blind_waits, self.blind_at) = (self.blind_waits - 1, Some(0));
            self.next_at = self.next_at.min(now);
        }
    }

    /// Returns the silent relay at `place`, to be dialled. If no relay has answered, pings may no longer get through.
    fn give_up_on_answer(&mut self, place: usize, now: Nanos, random: &mut Random) -> Arc<str> {
        let asked = Asked { dialled: true, unanswered: 0, ..self.asked.remove(place) };
        if self.blind_waits == 0 {
            (self.works, self.blind_at) = (false, None);
        } else {
            self.put_off_blind(now, random);
        }
        self.asked.push_mut(asked).relay.clone()
    }

    fn slow_down(&mut self, steps: u8, now: Nanos, random: &mut Random) {
        self.steps = self.steps.saturating_add(steps);
        let grow = |gap: Nanos, _| (gap + gap / 3).min(NEXT_PING.longest);
        self.next_at = now + random.about((1..self.steps).fold(NEXT_PING.first, grow));
    }

    fn put_off_blind(&mut self, now: Nanos, random: &mut Random) {
        self.blind_at = Some(now + random.wait(FUTILE_BACKOFF, self.blind_waits));
        self.blind_waits = self.blind_waits.saturating_add(1);
    }
}

impl Subscriber {
    /// Pings relays in turn until one has room and the epoch that is `needed`.
    pub(super) fn survey(&mut self, needed: Option<Epoch>, may_redial: bool, now: Nanos) -> Option<Found> {
        if let Some(relay) = self.survey.willing.take() {
            return Some(Found { relay, willing: true });
        }
        let weight = self.weight(now);
        if self.survey.blind_at.is_none() {
            let is_late = self.current().is_some_and(|link| self.links[link].leeway.at(now) > 0);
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
                self.ping(self.survey.asked[silent].relay.clone(), needed, false);
                self.survey.next_at = now + NEXT_PING.first / 2;
            }
            None => self.ping_next(needed, may_redial, now),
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
                self.ping(relay, needed, false);
                let weight = self.weight(now);
                self.survey.slow_down(weight, now, &mut self.random);
            }
            Err(rested_at) => self.survey.next_at = rested_at.min(now + NEXT_PING.longest),
        }
    }

    /// For a new connection. Finds out whether pings work.
    pub(super) fn ping_beside(&mut self, relay: &Arc<str>, now: Nanos) {
        if self.datagrams && !self.survey.works {
            self.survey.next_at = now;
            self.ping(relay.clone(), None, true);
        }
    }

    /// A relay keeps its tag until it answers, so that a slow answer to an earlier ping still counts.
    fn ping(&mut self, relay: Arc<str>, needed: Option<Epoch>, dialled: bool) {
        let (joins, all) = (self.is_joining(), &mut self.survey.asked);
        let place = all.iter().position(|asked| asked.relay == relay);
        let pending =
            place.and_then(|place| Some((all[place].tag?, all[place].unanswered.saturating_add(1))));
        let (tag, unanswered) = pending.unwrap_or_else(|| (self.random.bytes(), 1));
        let asked = Asked { relay: relay.clone(), tag: Some(tag), unanswered, this_round: true, dialled };
        match place {
            Some(place) => all[place] = asked,
            None => all.insert(0, asked),
        }
        self.actions.push_back(Action::Ping { relay, bytes: Ping { tag, joins, needed }.encode() });
    }

    /// Ignores a datagram that answers no ping.
    pub(super) fn read_answer(&mut self, datagram: &[u8], now: Nanos) {
        let Some((tag, verdict)) = Ping::read_answer(datagram) else { return };
        let (weight, lossy) = (self.weight(now), self.is_lossy(now));
        let survey = &mut self.survey;
        let Some(asked) = survey.asked.iter_mut().find(|asked| asked.tag == Some(tag)) else { return };
        (asked.tag, survey.works) = (None, true);
        if asked.dialled {
            return;
        }
        match verdict {
            Verdict::Yes => {
                survey.willing = Some(asked.relay.clone());
                // If it is the subscriber's own link that is full, every relay says yes and none does better.
                survey.steps = if lossy { survey.steps.saturating_add(STEPS_PER_NO) } else { 0 };
            }
            Verdict::No => survey.slow_down((STEPS_PER_NO - 1) * weight, now, &mut self.random),
            Verdict::Elsewhere => {}
        }
        if survey.blind_waits == 0 {
            survey.put_off_blind(now, &mut self.random);
        }
        self.tick_soon();
    }

    fn weight(&self, now: Nanos) -> u8 {
        let current = self.current().map(|link| &self.links[link]);
        let warned = current.is_some_and(|link| link.stalled_until == NEVER || link.leeway.is_congested(now));
        if warned || self.is_lossy(now) { AGREEMENT } else { 1 }
    }

    fn is_lossy(&self, now: Nanos) -> bool {
        self.current().is_some_and(|link| self.links[link].is_lossy(now))
    }
}
