//! Serves the few who share a relay with one address that holds nearly all of it.
//!
//! That address is believed, since the few may be monitors that do not cross its full link. But it may also lie, or have
//! a bad line of its own. So the rate that it has cut does not bind the few while their own marks are well.

use tickproof_core::Nanos;
use tickproof_protocol::{Allowance, TokenBucket};

use super::limits::User;
use super::queues::Rank;
use super::{Relay, Source, Wire};
use crate::relay::tuning::ROUND;

/// Strangers that are answered out of turn. Their addresses may be forged.
const STRANGERS: Allowance = Allowance { per_second: ROUND as f64, burst: ROUND as f64 };

#[derive(Default)]
pub(super) struct Spared {
    /// Where their leases were lately.
    slots: Vec<u32>,
    strangers: TokenBucket,
}

impl<S: Source> Relay<S> {
    /// Whether the rate is cut on the word of one address.
    pub(super) fn is_sparing(&self) -> bool {
        self.voices.has_giant() && (self.rate.was_limited() || self.rate.was_congested())
    }

    pub(super) fn is_spared(&self, user: User) -> bool {
        self.is_sparing() && !self.voices.holds_most(user)
    }

    /// Whether a stranger at this address goes ahead of the work that waits for that rate.
    pub(super) fn spares_stranger(&mut self, user: User, now: Nanos) -> bool {
        self.is_spared(user) && self.spared.strangers.try_spend(STRANGERS, 1.0, now)
    }

    /// Call once a second.
    pub(super) fn find_spared(&mut self) {
        self.spared.slots.clear();
        if self.voices.has_giant() {
            let few = self.leases.iter().filter(|(_, it)| it.is_open && !self.voices.holds_most(it.user));
            self.spared.slots.extend(few.map(|(slot, _)| slot as u32));
        }
    }

    /// Call when a lease has opened.
    pub(super) fn note_spared(&mut self, slot: u32) {
        if self.is_spared(self.leases[slot as usize].user) {
            self.spared.slots.push(slot);
        }
    }

    /// Gives a turn to each that waits for one, unless it is among the heaviest. The operator's limits still bind.
    pub(super) fn serve_spared(&mut self, wire: &mut impl Wire, now: Nanos) {
        for index in 0..self.spared.slots.len() {
            let slot = self.spared.slots[index];
            let waits = self.leases.get(slot as usize).is_some_and(|lease| {
                self.is_spared(lease.user)
                    && lease.filing.queue(self.queues.end()).is_some()
                    && !Rank { slot, birth: lease.birth, usage: lease.usage(now) }.is_bulk()
            });
            if waits && self.rate.limits_allow(now) {
                self.rate.is_lifted = true;
                self.serve_now(slot, wire, now);
                self.rate.is_lifted = false;
            }
        }
    }
}
