//! When a subscriber asks for the time.

use tickproof_core::{Clock, FRESH_FOR, NEVER, Nanos};
use tickproof_protocol::Backoff;

use crate::tuning::{PATIENT, RENEWAL, TIGHT_NONCE};

/// How long after an answer the next is insisted on. That leaves time to find another relay before the bound lapses.
const NONCE_EVERY: Nanos = RENEWAL + RENEWAL / 2;

#[derive(Debug, Default)]
pub struct Nonces {
    /// When to ask home, if none has been answered by then.
    ask_at: Nanos,
    /// Whether a Want has carried one ahead of that time. Only a prompt answer to that one counts.
    has_ridden: bool,
    /// Whether nothing can be fresh or start without an answer.
    is_urgent: bool,
    /// Since when one has been unanswered.
    asked_at: Option<Nanos>,
    /// When the last of those was sent to home.
    sent_at: Nanos,
    /// Whether results were overdue at the last review.
    are_overdue: bool,
    /// Tries since the last good answer.
    tries: u32,
    /// Whether the last answer was slow. Honest relays may then look late, and only a better answer can show it.
    is_loose: bool,
    /// How long it took.
    took: Nanos,
}

impl Nonces {
    /// Call after anything that may have changed whether an answer `is_urgent`.
    pub fn review(&mut self, is_urgent: bool, now: Nanos) {
        if is_urgent && !self.is_urgent && self.tries == 0 {
            self.ask_at = now;
        }
        self.is_urgent = is_urgent;
    }

    /// Whether none is due or unanswered.
    pub fn is_idle(&self, now: Nanos) -> bool {
        self.asked_at.is_none() && now < self.ask_at
    }

    /// Call when a query needs an answer, to start or to learn how the sources stand. The pauses after slow answers are only
    /// for a better bound.
    pub fn ask_now(&mut self, now: Nanos) {
        if self.asked_at.is_none() {
            self.ask_at = self.ask_at.min(now);
        }
    }

    /// A nonce fares no better than results. While they are overdue it waits for as long as the bound allows, and if it could
    /// not, it is sent again as soon as they flow.
    pub fn heed_results(&mut self, are_overdue: bool, expiry: Nanos, now: Nanos) {
        let (were_overdue, last_call) =
            (std::mem::replace(&mut self.are_overdue, are_overdue), expiry - PATIENT.longest);
        if are_overdue && self.tries == 0 && !self.is_urgent {
            self.has_ridden = true;
            if self.ask_at <= now {
                self.ask_at = (now + PATIENT.longest / 2).min(last_call).max(self.ask_at);
            }
        } else if were_overdue && !are_overdue && self.asked_at.is_some() && last_call <= now {
            self.ask_at = self.ask_at.min(self.sent_at + PATIENT.first);
        }
    }

    /// Whether lateness by the bound cannot be relied on.
    pub fn is_unsure(&self) -> bool {
        self.is_urgent || self.is_loose
    }

    /// Whether a Want should carry one. Home's carry one that would otherwise need a packet before the next renewal.
    pub fn is_wanted(&self, by_home: bool, now: Nanos) -> bool {
        match by_home {
            true => now + if self.tries == 0 && !self.has_ridden { RENEWAL } else { 0 } >= self.ask_at,
            false => self.is_unsure() || self.asked_at.is_some(),
        }
    }

    pub fn ask_at(&self) -> Nanos {
        self.ask_at
    }

    /// A new home is asked at once for what is unanswered.
    pub fn hurry(&mut self, now: Nanos) {
        if self.is_urgent || self.asked_at.is_some() {
            self.ask_at = now;
        }
    }

    /// Notes that home was sent one.
    pub fn note_asked(&mut self, random: u32, now: Nanos) {
        if now < self.ask_at {
            self.has_ridden = true;
            return;
        }
        self.asked_at.get_or_insert(now);
        self.sent_at = now;
        self.ask_at = now + PATIENT.pause(self.tries, random);
        self.tries = self.tries.saturating_add(1);
    }

    /// When other relays are asked. A bound that still holds can wait for a few tries.
    pub fn overdue_at(&self, has_bound: bool) -> Nanos {
        self.asked_at.map_or(NEVER, |at| at + if !has_bound { TIGHT_NONCE } else { PATIENT.longest / 2 })
    }

    /// Takes in the answer to a nonce that was `made` then.
    pub fn note_answered(&mut self, clock: &Clock, made: Nanos, random: u32, now: Nanos) {
        let is_slow = now - made > clock.span(2) + TIGHT_NONCE;
        if is_slow && self.has_ridden && self.tries == 0 {
            return;
        }
        let was_loose = std::mem::replace(&mut self.is_loose, is_slow);
        (self.asked_at, self.has_ridden) = (None, false);
        let took_before = std::mem::replace(&mut self.took, now - made);
        if self.is_loose && (!was_loose || self.took > took_before + FRESH_FOR / 2 || self.ask_at <= now) {
            // This nonce has waited for a connection's handshakes or for the exchange, and the next will not.
            (self.ask_at, self.tries) = (now, self.tries.max(1));
        } else if self.is_loose || clock.is_doubtful(now) {
            // A far subscriber's answers are all slow, and its bound is good enough all the same.
            let longest = if clock.is_doubtful(now) { PATIENT.longest } else { NONCE_EVERY };
            self.ask_at = now + Backoff { longest, ..PATIENT }.pause(self.tries, random);
            self.tries = self.tries.max(1);
        } else {
            (self.ask_at, self.tries) = (now + NONCE_EVERY, 0);
        }
    }
}
