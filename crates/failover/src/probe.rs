//! Leaves a relay that is connected but late, and only for one that does better.
//!
//! A probe asks for a head. If that is too old to hold the overdue result, the exchange is the likelier cause,
//! and the probe is closed. Otherwise it is put on trial with the overdue query, and takes over if it delivers.
//! After a sudden silence, or a yes to a ping, it sends that query at once, which saves a round trip.
//! The current link stays open meanwhile, so a probe can lose nothing.

use super::Subscriber;
use super::connect::Fault;
use super::leeway::with_margin;
use super::link::Link;
use super::random::Random;
use super::slot::{Slot, Standing};
use super::timing::{
    CALM, DRAIN_SPREAD, FIRST_WORD, FUTILE_BACKOFF, JITTER, LAST_CHANCE, LONGEST_ROUND_TRIP, NEVER,
    NEXT_PROBE, Nanos, PATIENCE, PROBE_BACKOFF, RESUME_GRACE, SLOW_OR_DEAD, STALLED_PATIENCE, TOLERATED_LAG,
};
use tickproof_core::Epoch;
use tickproof_core::wire::Request;

/// Probes open at once. A further one replaces the one that has been silent longest.
const MAX_PROBES: usize = 3;
/// Probes that may bring no result on time before further ones are held back.
const FREE_PROBES: u8 = 3;
/// Without pings, a link's leeway counts this many times before a probe: for an update, and for TCP's repairs of it.
const LEEWAYS: Nanos = 4;
/// How many of a ping's round trips a probe gets to connect and be answered, beyond the usual grace.
const ROUND_TRIPS: Nanos = 3;
/// Probes that may end in a lie, or in a refusal for want of a seat, with no pause before the next.
const QUICK_DISMISSALS: u8 = 8;
/// Silence after a yes counts as this many probes that did not help.
const SILENCE_COUNTS: u8 = 2;

#[derive(Debug)]
pub(crate) struct Probing {
    /// No probe starts before this.
    next_at: Nanos,
    /// Probes that were answered since the last calm spell.
    round: u8,
    /// Probes since the last that was answered. Silence shows only that one more relay is dead.
    unanswered: u8,
    /// Probes since that spell that ended in a lie or found no seat.
    dismissed: u8,
    /// Drawn once. A new draw could make a result that was overdue no longer so.
    jitter: Nanos,
    /// Since a result last came on time, the probes that found a live relay or were overtaken by the current one.
    futile: u8,
    /// Those of them that told of the other relay: it was slow too, or was moved to. The current relay can bring about
    /// the rest by itself, with pauses that end just after a probe has started.
    telling: u8,
    /// Until then, no probe starts while relays are slow. Neither a move nor turning stale shortens it.
    held_until: Nanos,
    /// When they last showed that they are slow and not dead, by a late update or by answering a probe.
    slow_at: Nanos,
}

impl Probing {
    pub fn new(random: &mut Random) -> Self {
        Self {
            next_at: 0,
            round: 0,
            unanswered: 0,
            dismissed: 0,
            jitter: random.below(JITTER),
            futile: 0,
            telling: 0,
            held_until: 0,
            slow_at: -NEVER,
        }
    }

    /// Brings the next probe forward to `at`, for a new current link or a query that has just turned stale.
    pub fn hurry(&mut self, at: Nanos) {
        self.next_at = self.next_at.min(at);
    }

    /// For a verified update, whose first result came `on_time` or not.
    pub fn updated(&mut self, on_time: bool, now: Nanos) {
        if on_time {
            (self.futile, self.telling, self.held_until, self.slow_at) = (0, 0, 0, -NEVER);
        } else {
            self.slow_at = now;
        }
    }

    /// Whether the last update came on time, and no probe has been answered or overtaken since.
    fn has_no_doubts(&self) -> bool {
        (self.round, self.futile, self.slow_at) == (0, 0, -NEVER)
    }

    /// When the next probe may start. If all relays are late, probes and moves add to what makes them so.
    fn allowed_at(&self, stale: bool) -> Nanos {
        let count = if stale { self.telling } else { self.futile };
        let Some(tries) = count.checked_sub(FREE_PROBES) else { return self.next_at };
        // On a path that is full, silences grow as TCP backs off.
        let dead_after = SLOW_OR_DEAD << tries.min(4);
        self.next_at.max(self.held_until.min(self.slow_at + dead_after))
    }

    /// For a probe that has just started, from a relay whose last head came `lag` late.
    fn started(&mut self, lag: Nanos, now: Nanos, random: &mut Random) {
        if now > self.next_at + CALM {
            (self.round, self.unanswered, self.dismissed) = (0, 0, 0);
        }
        // Past the first few the gaps grow by a third, since it may be the subscriber's own network that is silent.
        let gap = NEXT_PROBE.after_thirds(self.unanswered.saturating_sub(MAX_PROBES as u8 - 1));
        // Where one relay is slow the others may be too, and a slow answer is not silence.
        self.next_at = now + gap + lag.min(TOLERATED_LAG);
        self.unanswered = self.unanswered.saturating_add(1);
        self.hold(now, random);
    }

    /// For a probe's first head, or its refusal.
    pub fn answered(&mut self, now: Nanos, random: &mut Random) {
        (self.round, self.unanswered) = (self.round.saturating_add(1), 0);
        self.back_off(now, random);
    }

    /// For a probe that has ended in a lie or found no seat, which says nothing against the next.
    pub fn dismiss(&mut self, now: Nanos) {
        if self.dismissed < QUICK_DISMISSALS {
            (self.round, self.next_at, self.dismissed) = (0, now, self.dismissed + 1);
        }
    }

    /// For a probe that has shown relays to be slow, and not dead.
    fn found_slow(&mut self, telling: bool, now: Nanos, random: &mut Random) {
        self.telling = self.telling.saturating_add(telling.into());
        self.futile = self.futile.saturating_add(1);
        self.hold(now, random);
    }

    fn hold(&mut self, now: Nanos, random: &mut Random) {
        if let Some(tries) = self.futile.checked_sub(FREE_PROBES) {
            self.held_until = now + random.wait(FUTILE_BACKOFF, tries);
        }
    }

    fn back_off(&mut self, now: Nanos, random: &mut Random) {
        self.next_at = now + random.wait(PROBE_BACKOFF, self.round);
    }
}

impl Subscriber {
    /// Probes while the `current` link is in trouble, and stops when it is not.
    pub(crate) fn probe(&mut self, current: usize, now: Nanos) {
        let link = &self.links[current];
        let overdue_at =
            self.slots.iter().map(|slot| self.overdue_at(slot, link, now)).min().unwrap_or(NEVER);
        let nonce_overdue_at = self.nonce_overdue_at(link);
        if !self.is_due(overdue_at.min(nonce_overdue_at).min(link.leave_at), now) {
            return self.call_off_probes(now);
        }
        if self.survey.works(now) && self.awaits_probe(now) {
            return;
        }
        let Some(current) = self.current() else { return };
        let stale = self.slots.iter().any(|slot| slot.stale);
        if !self.is_due(self.probing.allowed_at(stale).max(self.restraint.probes_at(stale, now)), now) {
            return;
        }
        let may_redial = now >= nonce_overdue_at || stale;
        let found = if self.survey.works(now) {
            let refused = self.slots.iter().any(|slot| matches!(slot.standing, Standing::Refused { .. }));
            let only_late = !refused && now < nonce_overdue_at && !self.is_leaving(now);
            let needed = self.slots.iter().filter_map(Slot::due).min().filter(|_| only_late);
            let Some(found) = self.survey(needed, may_redial, now) else {
                return self.close_silent_probes(now);
            };
            Some(found)
        } else {
            None
        };
        let (lag, willing) = (self.links[current].lag, found.as_ref().is_some_and(|found| found.willing));
        if self.links.len() > MAX_PROBES {
            let probes = (0..self.links.len()).filter(|link| *link != current);
            let quietest = probes.min_by_key(|link| self.links[*link].heard_at).expect("there are probes");
            self.give_up(quietest, Fault::Failed, "", now);
        }
        match found.map_or_else(|| self.pick(&[], may_redial, now), |found| Ok(found.relay)) {
            Ok(relay) => {
                let probe = self.open(relay, now);
                self.send(probe, &Request::Probe);
                let waits_for_time = self.slots.iter().any(|slot| slot.progress.is_none());
                if waits_for_time || now >= nonce_overdue_at || self.verifier.clock().present(now).is_none() {
                    self.send_nonce(probe, now);
                }
                self.probing.started(lag, now, &mut self.random);
                if let Some(slot) = self.early_trial(willing, now) {
                    self.ask(probe, slot);
                }
                if willing {
                    self.probing.answered(now, &mut self.random);
                }
            }
            // Every other relay rests or has a silent probe.
            Err(rested_at) => {
                self.probing.back_off(now, &mut self.random);
                self.probing.next_at = self.probing.next_at.min(rested_at);
                self.close_silent_probes(now);
            }
        }
        self.is_due(self.probing.allowed_at(stale), now);
    }

    /// With pings, one probe at a time may be unanswered, and not for long. If its relay has just said yes and
    /// the current link is uneven, its silence tells of a full network, into which the kernel would go on repeating it.
    fn awaits_probe(&mut self, now: Nanos) -> bool {
        let Some(probe) = self.links.iter().position(|link| !link.current && !link.has_answered) else {
            return false;
        };
        let round_trip = self.survey.round_trip;
        let patience = RESUME_GRACE + ROUND_TRIPS * round_trip.unwrap_or(LONGEST_ROUND_TRIP);
        if !self.is_due(self.links[probe].opened_at + patience, now) {
            return true;
        }
        if round_trip.is_some() && self.current_link().is_some_and(|link| link.is_uneven(now)) {
            self.probing.slow_at = now;
            (0..SILENCE_COUNTS).for_each(|_| self.probing.found_slow(true, now, &mut self.random));
        }
        self.give_up(probe, Fault::Failed, "", now);
        self.awaits_probe(now)
    }

    /// Gives their relays another chance, on a new connection.
    fn close_silent_probes(&mut self, now: Nanos) {
        self.close_links(|link| !link.current && now - link.heard_at > PROBE_BACKOFF.longest);
    }

    /// The most overdue query, if a new probe's relay is `willing`, or if the current link was prompt until it fell
    /// silent and nothing says that others are slow.
    fn early_trial(&self, willing: bool, now: Nanos) -> Option<usize> {
        let current = self.current_link()?;
        let sudden = current.has_served && current.stalled_until < now && self.probing.has_no_doubts();
        let overdue =
            |slot: &Slot| slot.standing == Standing::Asked && now >= self.overdue_at(slot, current, now);
        self.most_overdue(current, overdue, now).filter(|_| willing || sudden)
    }

    fn most_overdue(&self, current: &Link, among: impl Fn(&Slot) -> bool, now: Nanos) -> Option<usize> {
        (0..self.slots.len())
            .filter(|slot| among(&self.slots[*slot]))
            .min_by_key(|slot| self.overdue_at(&self.slots[*slot], current, now))
    }

    /// The current link has delivered after all.
    fn call_off_probes(&mut self, now: Nanos) {
        self.survey.call_off(now);
        if self.links.len() > 1 {
            let unanswered = |link: &Link| !link.current && !link.has_answered;
            let slow = |link: &Link| unanswered(link) && now - link.heard_at > RESUME_GRACE;
            if self.links.iter().any(unanswered) {
                self.probing.found_slow(self.links.iter().any(slow), now, &mut self.random);
            }
            // So that the next probe goes to another.
            while let Some(link) = self.links.iter().position(slow) {
                self.give_up(link, Fault::Failed, "", now);
            }
            self.close_links(|link| !link.current);
        }
    }

    fn overdue_at(&self, slot: &Slot, current: &Link, now: Nanos) -> Nanos {
        let jitter = self.probing.jitter;
        let usual = slot.overdue_at(PATIENCE, self.verifier.clock(), now) + jitter;
        if slot.standing != Standing::Asked {
            return usual;
        }
        // A relay that is slow but delivering is probably overloaded, and probes would spread the overload.
        let leeway = current.leeway.at(now);
        let leeway = if self.survey.works(now) { with_margin(leeway) } else { LEEWAYS * leeway };
        let slow = usual + current.lag.min(TOLERATED_LAG).max(leeway);
        let stalled = (usual + STALLED_PATIENCE + 2 * jitter).min(current.stalled_until);
        // Either is in a relay's power to feign, so they must leave time to move before the query is stale.
        let last_chance = slot.stale_at(&self.verifier) - LAST_CHANCE - jitter / 4;
        slow.max(stalled).min(last_chance).max(usual)
    }

    fn nonce_overdue_at(&self, current: &Link) -> Nanos {
        // A relay whose upstream has stalled says so at once, so one that says nothing gets no time for an election.
        let patience = match current.has_spoken {
            true => self.verifier.clock().prompt() + STALLED_PATIENCE + self.probing.jitter,
            false => self.verifier.clock().span(1) + FIRST_WORD + self.probing.jitter / 2,
        };
        current.nonce.map_or(NEVER, |question| question.made + patience)
    }

    pub(crate) fn leave_if_unlisted(&mut self, link: usize, now: Nanos) {
        if !self.relays.list().contains(&self.links[link].relay) {
            self.plan_to_leave(link, now);
        }
    }

    /// For a relay that is draining or no longer listed.
    pub(crate) fn plan_to_leave(&mut self, link: usize, now: Nanos) {
        if self.links[link].leave_at == NEVER {
            self.links[link].leave_at = now + self.random.below(DRAIN_SPREAD);
        }
    }

    /// A probe has shown its relay's newest epoch. Puts it on trial with the most overdue query that it could
    /// answer, if there is one.
    pub(crate) fn judge_head(&mut self, probe: usize, newest: Epoch, now: Nanos) {
        let Some(current) = self.current_link() else { return };
        let could_answer = |slot: &Slot| {
            let Some(due) = slot.due() else { return false };
            now >= current.leave_at
                || matches!(slot.standing, Standing::Refused { .. })
                || (due <= newest && now >= self.overdue_at(slot, current, now))
        };
        let trial = self.most_overdue(current, could_answer, now);
        self.probing.answered(now, &mut self.random);
        if self.slots.iter().all(|slot| slot.due() > Some(newest)) {
            self.probing.held_until = 0;
        } else {
            self.probing.slow_at = now;
            self.probing.found_slow(self.links[probe].lag > PATIENCE, now, &mut self.random);
        }
        let asked = self.links[probe].streams().first().map(|stream| stream.query);
        match trial {
            Some(slot) if asked == Some(self.slots[slot].id) => {}
            None if self.links[probe].nonce.is_none() => self.give_up(probe, Fault::Failed, "", now),
            _ => {
                asked.inspect(|query| self.cancel(probe, *query));
                trial.inspect(|slot| self.ask(probe, *slot));
            }
        }
    }

    /// A probe has answered its nonce. It takes over from a link that has failed to.
    pub(crate) fn judge_time(&mut self, probe: usize, was_awaited: bool, now: Nanos) {
        let Some(current) = self.current_link() else { return };
        if was_awaited || now >= self.nonce_overdue_at(current) {
            self.take_over(probe, "it did not prove the time", now);
        } else if self.links[probe].streams().is_empty() && self.links[probe].head.is_some() {
            self.give_up(probe, Fault::Failed, "", now);
        }
    }

    /// A probe has delivered what the current link has not. Returns its new place.
    pub(crate) fn win_trial(&mut self, probe: usize, slot: usize, now: Nanos) -> usize {
        if matches!(self.slots[slot].standing, Standing::Refused { .. }) {
            // The new relay may refuse another query, and the two must not pass the subscriber back and forth at once.
            let next_at = self.probing.next_at;
            let link = self.take_over(probe, "it refused a query", now);
            self.probing.next_at = next_at;
            return link;
        }
        let reason = if self.is_leaving(now) { "it is leaving the network" } else { "a result was overdue" };
        self.take_over(probe, reason, now)
    }

    pub(crate) fn is_leaving(&self, now: Nanos) -> bool {
        self.current_link().is_some_and(|link| now >= link.leave_at)
    }

    fn take_over(&mut self, probe: usize, reason: &str, now: Nanos) -> usize {
        let Link { id, lag, .. } = self.links[probe];
        self.probing.telling = self.probing.telling.saturating_add((lag <= PATIENCE).into());
        if let Some(current) = self.current() {
            self.give_up(current, Fault::Failed, reason, now);
        }
        self.make_current(self.find(id).expect("only the current link was closed"), now)
    }
}
