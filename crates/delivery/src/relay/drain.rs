//! Asks subscribers to move before the relay stops.
//!
//! The other relays are most likely as busy as this one, and a move costs them seconds of service. So the busier it is,
//! the longer it takes to ask them all.

use tickproof_core::Nanos;

use super::queues::Queue;
use super::tuning::{DRAIN_TIME, FULL_LOAD, TICK};
use super::{Relay, Source};

const TURNS: usize = 64;

/// How far a drain has come. Leases take turns by their slots.
#[derive(Clone, Copy)]
pub(super) struct Drain {
    since: Nanos,
    takes: Nanos,
    reached: usize,
}

impl Drain {
    #[inline]
    pub fn has_reached(self, slot: u32) -> bool {
        slot as usize % TURNS < self.reached
    }
}

impl<S: Source> Relay<S> {
    /// Admits nobody from now on, and asks every subscriber to move. They are served until they have.
    pub fn drain(&mut self, now: Nanos) {
        let takes = (DRAIN_TIME as f64 * (self.load.usual_share() / FULL_LOAD).min(1.0)) as Nanos;
        self.drain.get_or_insert(Drain { since: now, takes, reached: 0 });
        self.ask_more_to_leave(now);
    }

    pub(super) fn ask_more_to_leave(&mut self, now: Nanos) {
        let (Some(drain), slots) = (&mut self.drain, self.leases.capacity()) else { return };
        let share = ((now - drain.since + TICK) as f64 / drain.takes.max(1) as f64).min(1.0);
        let reached = drain.reached.max((TURNS as f64 * share) as usize);
        let turns = std::mem::replace(&mut drain.reached, reached)..reached;
        for slot in turns.flat_map(|turn| (turn..slots).step_by(TURNS)) {
            if self.leases.get(slot).is_some_and(|lease| lease.is_open) {
                self.enqueue(slot as u32, Queue::Live, now);
            }
        }
    }
}
