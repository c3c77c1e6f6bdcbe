//! What is kept of a query that starts in the past, until it has reached the present.

use super::Start;
use super::clock::{FRESH_FOR, MS, NEVER, Nanos};
use crate::Epoch;

/// How much younger than at its last gain a replay's results must be, to have gained again.
const LEAST_GAIN: Nanos = 200 * MS;

#[derive(Debug)]
pub(super) struct Replay {
    pub start: Start,
    /// A signature of an earlier epoch may be of a history that had been given up when the query was added.
    pub oldest_anchor: Epoch,
    /// When it last gained on the present, and the age of that result.
    gain: (Nanos, Nanos),
}

impl Replay {
    pub fn new(start: Start) -> Self {
        Self { start, oldest_anchor: Epoch(0), gain: (-NEVER, NEVER) }
    }

    /// Notes that its first result has come, and is provably of the past.
    pub fn note_first(&mut self, now: Nanos) {
        self.gain.0 = now;
    }

    /// Notes that the application has taken a result of this age, and returns whether that is a gain.
    pub fn note_taken(&mut self, age: Nanos, now: Nanos) -> bool {
        let has_gained = age + LEAST_GAIN <= self.gain.1;
        if has_gained {
            self.gain = (now, age);
        }
        has_gained
    }

    /// Until when it is not stale, however old its results are.
    pub fn excused_until(&self) -> Nanos {
        self.gain.0 + FRESH_FOR
    }
}
