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
use super::timing::{CALM, FUTILE_BACKOFF, NEVER, NEXT_PING, Nanos, UNANSWERED_PINGS};
use crate::Epoch;
use crate::wire::{DatagramTag, Ping, Verdict};

/// The gap between pings grows by a third with each step. A ping is one step, or this many if it gets a no.
const STEPS_PER_NO: u8 = 3;
/// Steps count this many times if the current relay has warned of a stall or of lateness, or loses datagrams.
const AGREEMENT: u8 = 3;
/// On a path that loses datagrams, silence says little of a relay, and the waits to dial one start this far on.
const LOSSY_BLIND_WAITS: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Survey {
    /// Whether datagrams are known to get through. Until then pings go beside connections, and not before them.
    pub works: bool,
    /// The relays asked in this round, each once.
    asked: Vec<Asked>,
    /// One that has said yes, and has not been dialled.
    willing: Option<Arc<str>>,
    steps: u8,
    next_at: Nanos,
    /// When a relay that has not answered may be dialled, since it may take no datagrams. 0 before any ping.
    blind_at: Nanos,
    /// How often that has been put off.
    blind_waits: u8,
}

#[derive(Debug)]
struct Asked {
    relay: Arc<str>,
    /// Until it answers.
    tag: Option<DatagramTag>,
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

    /// For a move to `relay`. If it never answered, silence is no guide on this network.
    pub fn moved_to(&mut self, relay: &Arc<str>) {
        self.works &=
            !self.asked.iter().any(|asked| asked.relay == *relay && asked.dialled && asked.tag.is_some());
    }

    fn slow_down(&mut self, steps: u8, now: Nanos, random: &mut Random) {
        self.steps = self.steps.saturating_add(steps);
        let grow = |gap: Nanos, _| (gap + gap / 3).min(NEXT_PING.longest);
        self.next_at = now + random.about((1..self.steps).fold(NEXT_PING.first, grow));
    }

    fn put_off_blind(&mut self, now: Nanos, random: &mut Random) {
        self.blind_at = now + random.wait(FUTILE_BACKOFF, self.blind_waits);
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
        if self.survey.blind_at == 0 {
            self.survey.blind_at = now + UNANSWERED_PINGS;
            if weight > 1 || self.current().is_some_and(|link| self.links[link].leeway.at(now) > 0) {
                self.survey.put_off_blind(now, &mut self.random);
            }
        }
        if self.survey.blind_waits <= LOSSY_BLIND_WAITS && self.is_lossy(now) {
            self.survey.blind_waits = LOSSY_BLIND_WAITS;
            self.survey.put_off_blind(now, &mut self.random);
        }
        if !self.is_due(self.survey.next_at, now) {
            return None;
        }
        let silent = self.survey.asked.iter().position(|asked| asked.tag.is_some() && !asked.dialled);
        if let Some(silent) = silent.filter(|_| now >= self.survey.blind_at) {
            self.survey.put_off_blind(now, &mut self.random);
            self.survey.asked[silent].dialled = true;
            return Some(Found { relay: self.survey.asked[silent].relay.clone(), willing: false });
        }
        let asked: Vec<_> = self.survey.asked.iter().map(|asked| asked.relay.clone()).collect();
        let picked = self.pick(&asked, may_redial, now).or_else(|_| {
            self.survey.asked.clear();
            self.pick(&[], may_redial, now)
        });
        match picked {
            Ok(relay) => {
                self.ping(relay, needed, false);
                self.survey.slow_down(weight, now, &mut self.random);
            }
            Err(rested_at) => self.survey.next_at = rested_at.min(now + NEXT_PING.longest),
        }
        self.is_due(self.survey.next_at, now);
        None
    }

    /// For a new connection. Finds out whether pings work.
    pub(super) fn ping_beside(&mut self, relay: &Arc<str>, now: Nanos) {
        if self.datagrams && !self.survey.works {
            self.survey.next_at = now;
            self.survey.asked.retain(|asked| asked.relay != *relay);
            self.ping(relay.clone(), None, true);
        }
    }

    fn ping(&mut self, relay: Arc<str>, needed: Option<Epoch>, dialled: bool) {
        let ping = Ping { tag: self.random.bytes(), joins: self.is_joining(), needed };
        self.survey.asked.push(Asked { relay: relay.clone(), tag: Some(ping.tag), dialled });
        self.actions.push_back(Action::Ping { relay, bytes: ping.encode() });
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
        if verdict != Verdict::Yes && survey.blind_waits == 0 {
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
