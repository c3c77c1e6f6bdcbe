//! What one subscriber can pass to another of the same feed.

use std::time::Duration;

use tickproof_core::{Nanos, nanos};
use tickproof_protocol::KnownRelays;

use super::Subscriber;

/// The retired keys and the list of relays that a subscriber has verified.
#[derive(Clone, Debug)]
pub struct Knowledge {
    lowest_serial: u32,
    relays: KnownRelays,
}

impl Knowledge {
    /// The relays.
    pub fn relays(&self) -> &KnownRelays {
        &self.relays
    }
}

impl Subscriber {
    /// For another's [`Self::learn`].
    pub fn knowledge(&self) -> Knowledge {
        Knowledge { lowest_serial: self.lowest_serial(), relays: self.relays.known().clone() }
    }

    /// Takes over whatever is newer from a subscriber that was made with the same options.
    pub fn learn(&mut self, Knowledge { lowest_serial, relays }: Knowledge, now: Duration) {
        self.has_key &= lowest_serial <= self.lowest_serial();
        self.verifier.retire_keys(lowest_serial);
        if self.relays.adopt(relays) {
            self.leave_if_unlisted(nanos(now));
            self.wake_at = nanos(now);
        }
    }

    pub(super) fn leave_if_unlisted(&mut self, now: Nanos) {
        self.note_caught_up(now);
        let is_unlisted = |relay| self.relays.is_unlisted(relay) || !self.may_be_home(relay);
        if let Some(standby) = self.standby().filter(|standby| is_unlisted(&self.contacts[*standby].relay)) {
            self.dismiss(standby, now);
        }
        let Some(home) = self.home().map(|home| &self.contacts[home].relay) else { return };
        if self.relays.is_unlisted(home) || !self.may_be_home(home) {
            self.plan_to_leave("it is no longer on the operator's list", now);
        }
    }
}
