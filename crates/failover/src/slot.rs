//! One query: how it stands with the current relay, and when it counts as overdue.

use std::sync::Arc;

use super::clock::Arrivals;
use super::repair::Repairs;
use super::timing::{
    CATCH_UP_PACE, FIRST_WINDOW_PACE, FRESH_FOR, JOIN_GRACE, NEVER, Nanos, REPAIR_AFTER, RESUME_GRACE,
};
use tickproof_core::Clock;
use tickproof_core::QueryId;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Progress, Verifier};

#[derive(Debug)]
pub(crate) struct Slot {
    pub id: QueryId,
    /// `None` until signed time has shown where the present is.
    pub progress: Option<Progress>,
    /// Epochs between results.
    pub step: u64,
    pub standing: Standing,
    /// Whether the application has been told that it is stale.
    pub stale: bool,
    /// Since the last update.
    pub repairs: Repairs,
    /// Refusals since the last update.
    pub refusals: u8,
    /// Of the relays that refused, those which said that waiting will not help.
    pub refused_for_good: Vec<Arc<str>>,
    /// When it last had an update over the connection, or should have its first.
    pub streamed_at: Nanos,
    added_at: Nanos,
    /// However late its next result is, it is not overdue before this.
    grace: Nanos,
}

/// How a query stands with the current relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Unasked,
    Asked,
    Refused { retry_at: Nanos },
}

impl Slot {
    pub fn new(id: QueryId, verifier: &Verifier, now: Nanos) -> Self {
        let query = verifier.query(id).expect("it was just added");
        Self {
            id,
            step: Plan::new(verifier.keyring().feed(), query).expect("the verifier took it").step,
            progress: verifier.progress(id),
            standing: Standing::Unasked,
            stale: false,
            repairs: Repairs::default(),
            refusals: 0,
            refused_for_good: Vec::new(),
            added_at: now,
            streamed_at: now,
            grace: now + verifier.clock().prompt(),
        }
    }

    pub fn due(&self) -> Option<Epoch> {
        self.progress.map(|progress| progress.due)
    }

    pub fn is_joining(&self) -> bool {
        self.progress.is_none_or(|progress| progress.is_joining())
    }

    /// When to ask the current relay for it.
    pub fn ask_at(&self, clock: &Clock, now: Nanos) -> Nanos {
        match self.standing {
            Standing::Unasked if self.progress.is_none() => NEVER,
            // With no bound its first results could not be shown fresh, so it waits a little for one.
            Standing::Unasked if now >= clock.expiry() => self.added_at + clock.prompt(),
            Standing::Unasked => now,
            Standing::Asked => NEVER,
            Standing::Refused { retry_at } => retry_at,
        }
    }

    fn longest_grace(&self) -> Nanos {
        if self.is_joining() { JOIN_GRACE } else { RESUME_GRACE }
    }

    /// Gives a relay time to start on it.
    pub fn grant_grace(&mut self, now: Nanos) {
        self.grace = now + self.longest_grace();
        self.streamed_at = self.grace;
    }

    /// Notes a verified update that covered `span`. A relay that gains on the feed quickly enough earns grace
    /// faster than it uses it up, and one that only keeps pace or trickles does not.
    pub fn advanced(&mut self, span: Nanos, now: Nanos) {
        let pace = if self.is_joining() { FIRST_WINDOW_PACE } else { CATCH_UP_PACE };
        self.grace = (self.grace.max(now - JOIN_GRACE) + span / pace).min(now + self.longest_grace());
        (self.repairs, self.refusals) = (Repairs::default(), 0);
        self.refused_for_good = Vec::new();
    }

    /// When its next result is later than `patience` allows.
    pub fn overdue_at(&self, patience: Nanos, clock: &Clock, now: Nanos) -> Nanos {
        match (self.standing, self.due().and_then(|due| clock.arrival(due, now))) {
            (Standing::Refused { .. }, _) => 0,
            // It waits for a nonce, which has its own timer.
            _ if self.progress.is_none() => NEVER,
            (_, Some(arrival)) => self.grace.max(arrival + patience),
            (_, None) => self.grace,
        }
    }

    /// When to take it that the datagram with its next result was lost. A catch-up is late with everything,
    /// so the time since its last piece counts too.
    pub fn repair_at(&self, clock: &Clock, now: Nanos) -> Nanos {
        let arrival = self.due().and_then(|due| clock.arrival(due, now));
        arrival.map_or(NEVER, |arrival| arrival.max(self.streamed_at) + REPAIR_AFTER)
    }

    /// When it turns stale, unless a result comes first.
    pub fn stale_at(&self, verifier: &Verifier) -> Nanos {
        verifier.progress(self.id).map_or(self.added_at + FRESH_FOR, |progress| progress.stale_at)
    }
}
