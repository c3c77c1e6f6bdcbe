//! What is known of the relay that serves the subscriber.

use tickproof_core::{NEVER, Nanos, QueryId};
use tickproof_protocol::Advice;

use super::deadline::Deadline;

/// Beside its contact, what is known of home.
#[derive(Debug, Default)]
pub struct Home {
    pub deadline: Deadline,
    /// Whether the queries that it should have may have changed.
    pub is_outdated: bool,
    /// Queries to end on its stream.
    pub dropped: Vec<QueryId>,
    /// Whether it needs a Want by datagram although it gets no new query.
    pub is_owed_want: bool,
    pub renew_at: Nanos,
    /// When it was last sent a Want by datagram.
    pub asked_at: Nanos,
    /// Repairs since it was last on time, and when the next may go: after a gap, and otherwise.
    pub repairs: u32,
    pub next_repair: [Nanos; 2],
    /// Its evidence that has overtaken some that is still missing.
    pub early: Vec<(Advice, Box<[u8]>)>,
    /// Whether it sends what was not asked for, so that a Want must have been lost.
    pub is_confused: bool,
    /// How often it has been offered again what it declined, and the pause before the next time.
    pub offers: u32,
    pub offer_pause: Nanos,
    /// Trains in a row that had to be asked for.
    pub pulls: u8,
    /// When its stream is given up and the queries that were just moved there return, unless it has brought something.
    pub trains_again_at: Option<Nanos>,
    /// Whether anything from it has verified.
    pub has_served: bool,
    /// Whether it has sent an update on time that has yet to pay off any debt.
    pub has_earned: bool,
    /// When it last sent an update, in place or not.
    pub updated_at: Option<Nanos>,
    /// Whether it is to be left although it serves.
    pub is_leaving: bool,
}

impl Home {
    /// When to ask for what its own packets have shown to be missing.
    pub fn gap_at(&self, has_gap: bool) -> Nanos {
        if has_gap || self.is_confused { self.next_repair[0] } else { NEVER }
    }

    /// When to ask for what is overdue since `lost_at`. After two tries, home has its turn in the search like any relay.
    pub fn repair_at(&self, lost_at: Nanos) -> Nanos {
        if self.repairs < 2 && !self.deadline.lacks_epoch { lost_at.max(self.next_repair[1]) } else { NEVER }
    }

    pub fn calm(&mut self) {
        (self.repairs, self.pulls, self.next_repair[1]) = (0, 0, self.next_repair[0]);
    }

    /// Notes an update, in place or not. Once a repair has come, the next need not wait out a queue that may be gone.
    pub fn note_update(&mut self, is_repair: bool, timeout: Nanos) {
        if is_repair {
            self.next_repair[0] = self.next_repair[0].min(self.asked_at + timeout);
        }
    }

    /// Notes a Want by datagram, which may take `timeout` to answer, and is not repeated before `pause`.
    pub fn note_asked(&mut self, timeout: Nanos, pause: Nanos, now: Nanos) {
        (self.next_repair, self.is_confused) = ([now + timeout, now + pause], false);
    }
}
