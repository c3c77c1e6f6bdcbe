//! Where the windows of a `SINCE` query start.
//!
//! Only the subscriber knows that. Each *boundary* between two periods is the end of a result, where every proof is cut
//! anyway. So a relay proves the first window from the cursor's edge, and then only what enters.

use crate::Timetable;
use crate::proof::schedule::Schedule;

/// The boundaries near one subscription's place, as edges.
#[derive(Clone, Debug)]
pub(crate) struct Periods {
    timetable: Timetable,
    /// The start of the next result's window, and then one or more later boundaries.
    starts: Vec<u64>,
}

impl Periods {
    pub fn new(timetable: Timetable) -> Self {
        Self { timetable, starts: Vec::new() }
    }

    /// The start of the first window of `schedule`.
    pub fn first_start(&self, schedule: &Schedule) -> u64 {
        self.timetable.boundary_before(schedule.first)
    }

    /// Moves to the first window of `schedule`, and returns its start.
    pub fn begin(&mut self, schedule: &Schedule) -> u64 {
        self.starts = vec![self.first_start(schedule)];
        self.starts[0]
    }

    /// The start of the window that has come to edge `from`, and each later boundary up to the first past edge `to`.
    pub fn between(&mut self, schedule: &Schedule, from: u64, to: u64) -> &[u64] {
        while let Some(last) = self.starts.last().filter(|last| **last <= to) {
            // This rounds only after a change of clocks, where a series has left this schedule.
            self.starts.push(schedule.next_end(self.timetable.boundary_after(*last) - 1));
        }
        self.starts.drain(..self.starts.partition_point(|start| *start <= from) - 1);
        &self.starts
    }
}
