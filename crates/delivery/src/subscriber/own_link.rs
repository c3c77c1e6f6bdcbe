//! Whether the subscriber's own link is full. A crowd that shares it is then stale together, and at full pace their
//! requests alone would keep it so. A deep queue shows in slow cookies, and a short one in broken trains.
//! See `journal/bugs/searches-keep-a-shared-link-full.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use tickproof_core::{NEVER, Nanos, SECOND};

use super::Subscriber;
use crate::tuning::{LONG_SEARCH_RATE, LONGEST_ROUND_TRIP, RENEWAL};

/// The relays that must show it. One or two may be slow or lossy by themselves, or on purpose.
const SURE: usize = 3;
/// Between requests over a full link.
const PAUSE: Nanos = (SECOND as f64 / LONG_SEARCH_RATE) as Nanos;

#[derive(Debug)]
pub(super) struct OwnLink {
    /// The quickest round trip of any cookie.
    pub quickest: Nanos,
    /// The relays whose cookies were far slower since the last that was not, and when the last of those came.
    slow: Vec<Arc<str>>,
    slow_at: Nanos,
}

impl Default for OwnLink {
    fn default() -> Self {
        Self { quickest: NEVER, slow: Vec::new(), slow_at: -NEVER }
    }
}

impl OwnLink {
    /// Takes in how long a relay's first cookie took.
    pub fn note_cookie(&mut self, relay: &Arc<str>, round_trip: Nanos, now: Nanos) {
        self.quickest = self.quickest.min(round_trip);
        let is_slow = round_trip > self.quickest + LONGEST_ROUND_TRIP;
        if !is_slow || now - self.slow_at >= RENEWAL {
            self.slow = Vec::new();
        }
        if is_slow {
            self.slow_at = now;
            if self.slow.len() < SURE && !self.slow.contains(relay) {
                self.slow.push(relay.clone());
            }
        }
    }
}

impl Subscriber {
    /// The least time between steps, and between repairs. It outlasts a brief recovery, and one quick cookie ends it.
    pub(super) fn pause_for_own_link(&self, now: Nanos) -> Nanos {
        let OwnLink { slow, slow_at, .. } = &self.own_link;
        let is_full = slow.len() >= self.relays.count().clamp(2, SURE) && now - slow_at < RENEWAL;
        if is_full { PAUSE } else { 0 }
    }

    /// The least time between steps while the trains of several relays are unfinished. Each step would draw one more
    /// that the link cannot pass. It ends as those contacts are forgotten, whatever they send.
    pub(super) fn pause_for_broken_trains(&self) -> Nanos {
        let broken = self.contacts.iter().filter(|contact| contact.partial.is_some());
        let relays = BTreeSet::from_iter(broken.map(|contact| &contact.relay));
        if relays.len() >= SURE { PAUSE } else { 0 }
    }
}
