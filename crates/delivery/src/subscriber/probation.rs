//! A relay that takes over from a punctual home must at first be as punctual.
//!
//! It has won one race, which a slow or lying relay can do by luck. So neither its lateness nor its excuses give it more
//! time, and the next relay is asked as soon as a result is overdue.

use tickproof_core::Nanos;

use super::Subscriber;
use super::contact::{Role, Transport};
use super::relays::QUICK_STEPS;
use crate::tuning::{BEHIND, PEAK_MEMORY};

/// What a new home is held to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Probation {
    /// The least lateness of the last punctual home, and what a longer path adds to that.
    pub least: Nanos,
    until: Nanos,
    /// The steps that have been taken during it, in any number of searches.
    pub steps: u32,
    /// Whether the home before this one was that punctual home.
    is_first: bool,
}

impl Probation {
    /// Whether an update of home's ends it. If other relays have often been no quicker, asking them only adds to the load.
    #[inline]
    pub fn is_passed(&self, now: Nanos) -> bool {
        now >= self.until || self.steps > QUICK_STEPS
    }
}

impl Subscriber {
    /// Whether home has yet to earn the right to hold up a search.
    pub(super) fn is_on_probation(&self, now: Nanos) -> bool {
        self.home.deadline.probation.is_some_and(|probation| !probation.is_passed(now))
    }

    /// The probation of a contact that is about to become home.
    ///
    /// There is none after a late home, a long search or two probations in a row. All relays may be busy then, and a crowd
    /// must not go on moving among them. Nor is there one on a stream, where each step costs a handshake.
    pub(super) fn probation_for(&self, index: usize, now: Nanos) -> Option<Probation> {
        let (contact, deadline) = (&self.contacts[index], &self.home.deadline);
        let was_quick = self.search.noticed_at.is_none_or(|at| now - at < BEHIND);
        let least = match deadline.probation {
            _ if (contact.role, contact.transport) != (Role::Candidate, Transport::Datagrams) => None,
            Some(last) => last.is_first.then_some(last.least),
            None => deadline.least.filter(|_| was_quick && !deadline.is_known_late()),
        }?;
        Some(Probation {
            least: least + (self.credible_round_trip(index) - self.round_trip()).max(0),
            until: now + PEAK_MEMORY,
            steps: 0,
            is_first: deadline.probation.is_none(),
        })
    }
}
