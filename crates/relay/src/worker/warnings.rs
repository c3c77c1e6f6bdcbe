//! Tells subscribers that the feed is late, before they ask.
//!
//! Each hears of it as its own next result becomes as late as the feed is now. All at once they would overflow the
//! link's queue, and most delays end before most connections are due.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use tickproof_core::Epoch;

use super::Worker;
use crate::connection::Connection;

/// A subscriber heeds a warning for a little longer than this.
const WARNING_LASTS: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Warnings {
    /// When to warn which connection, unless it is no longer waiting for that epoch. The soonest is last.
    planned: Vec<(Instant, u32, Option<Epoch>)>,
    last_planned_at: Option<Instant>,
}

impl Worker<'_> {
    pub(super) fn plan_warnings(&mut self) {
        let (now, end, epoch) = (self.cx.now, self.cx.end(), self.cx.shared.config.epoch());
        let plan = |(slot, connection): (usize, &Connection)| {
            let due = connection.next_visit();
            let ahead = due.map_or(0, |due| due.0.saturating_sub(end.0));
            (now + epoch * ahead as u32 + epoch.mul_f64(connection.phase() / 2.0), slot as u32, due)
        };
        self.warnings.planned = self.connections.iter().map(plan).collect();
        self.warnings.planned.sort_unstable_by_key(|(at, ..)| Reverse(*at));
        self.warnings.last_planned_at = Some(now);
    }

    /// Sends a warning if one is due, and says whether it did.
    pub(super) fn warn(&mut self) -> bool {
        let now = self.cx.now;
        if self.next_plan_at().is_some_and(|at| at <= now) {
            self.plan_warnings();
        }
        let Some((_, slot, due)) = self.warnings.planned.pop_if(|(at, ..)| *at <= now) else { return false };
        if self.connections.get(slot as usize).is_some_and(|connection| connection.next_visit() == due) {
            self.visit(slot, Connection::warn);
        }
        true
    }

    pub(super) fn next_warning_at(&self) -> Option<Instant> {
        self.warnings.planned.last().map(|(at, ..)| *at).into_iter().chain(self.next_plan_at()).min()
    }

    /// A stall is told once, when it begins.
    fn next_plan_at(&self) -> Option<Instant> {
        let overdue_at = self.cx.lag.overdue_at().filter(|_| !self.cx.shared.is_stalled())?;
        Some(self.warnings.last_planned_at.map_or(overdue_at, |at| overdue_at.max(at + WARNING_LASTS)))
    }
}
