//! A relay's place in one subscription.

use tickproof_core::codec::Malformed;
use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::{Cursor, Epoch};

use super::directory::Lanes;
use super::held::Held;

/// A cursor, and what a relay has worked out from it. Any relay can make it again from the cursor.
///
/// All the views that it is advanced by must be of one history.
#[derive(Clone, Debug)]
pub struct Stream {
    /// A copy, so that a live step reads one run of memory.
    pub(super) plan: Plan,
    pub(super) schedule: Schedule,
    pub(super) known: u64,
    /// Whether the subscriber is sure to hold its lanes' running totals at `known`.
    pub(super) has_totals: bool,
    pub(super) lanes: Lanes,
    pub(super) held: Held,
}

impl Stream {
    /// Fails for a cursor that no subscription to this plan can reach.
    pub fn new(plan: Plan, cursor: Cursor) -> Result<Self, Malformed> {
        let (schedule, known) = (plan.schedule(cursor.first), cursor.known.0);
        let origin = schedule.start_of(schedule.first);
        if known < origin || (plan.uses_table() && known != origin && schedule.last_end(known) != Some(known))
        {
            return Err(Malformed("the cursor does not fit the query"));
        }
        Ok(Self { plan, schedule, known, has_totals: false, lanes: Lanes::default(), held: Held::default() })
    }

    /// The query.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Streams with equal or close values read the same memory, so they are cheapest to prove in this order.
    pub fn locality(&self) -> u32 {
        self.lanes.first()
    }

    /// The epoch of the next result. A view that holds it has something to send.
    pub fn due(&self) -> Epoch {
        self.schedule.due(self.known)
    }

    /// Where the subscriber will be once it has all that was sent.
    pub fn cursor(&self) -> Cursor {
        self.schedule.cursor(self.known)
    }
}
