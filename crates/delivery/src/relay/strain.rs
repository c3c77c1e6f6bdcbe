//! How long live updates have lately waited, by which the door shuts and opens.

use tickproof_core::{NEVER, Nanos, SECOND};

use crate::tuning::FULL_AFTER;

/// The parts of a second that are remembered apart, beside the one under way.
const SLICES: usize = 10;
const SLICE: Nanos = SECOND / SLICES as Nanos;

/// Those that one stall can reach.
const STALL_SLICES: usize = 3;

pub(super) struct Strain {
    /// The longest wait in each slice, the newest first.
    waits: [Nanos; SLICES + 1],
    slice: Nanos,
    longest: Nanos,
    /// Since when that has been too long without a break.
    shut_at: Nanos,
    /// Requests to join since then.
    knocks: usize,
    /// Those of the last few seconds, whether or not it was shut.
    recent_knocks: f32,
}

impl Strain {
    pub fn new() -> Self {
        Self { waits: [0; SLICES + 1], slice: 0, longest: 0, shut_at: NEVER, knocks: 0, recent_knocks: 0.0 }
    }

    /// Takes in a wait. The door shuts when a second has two that reach `limit`, or one that is far longer. It opens after a second with none.
    #[inline]
    pub fn note(&mut self, wait: Nanos, limit: Nanos, now: Nanos) {
        let passed = (now / SLICE - self.slice).clamp(0, SLICES as Nanos + 1) as usize;
        if passed > 0 {
            self.waits.rotate_right(passed);
            self.waits[..passed].fill(0);
            self.recent_knocks *= 0.97f32.powi(passed as i32);
            (self.slice, self.longest) = (now / SLICE, self.waits.into_iter().fold(0, Nanos::max));
        }
        self.waits[0] = self.waits[0].max(wait);
        self.longest = self.longest.max(wait);
        if self.longest < limit {
            (self.shut_at, self.knocks) = (NEVER, 0);
        } else if wait >= limit
            && (wait >= limit + limit / 3 || self.waits[STALL_SLICES..].iter().any(|wait| *wait >= limit))
        {
            self.shut_at = self.shut_at.min(now);
        }
    }

    /// The longest wait of a live update in the last second.
    #[inline]
    pub fn wait(&self) -> Nanos {
        self.longest
    }

    /// Whether joiners are kept out.
    pub fn is_shut(&self) -> bool {
        self.shut_at < NEVER
    }

    /// Counts a request to join.
    pub fn note_knock(&mut self) {
        self.knocks += 1;
        self.recent_knocks += 1.0;
    }

    /// Whether many of the `leases` may have only just come.
    pub fn had_rush(&self, leases: usize) -> bool {
        self.recent_knocks as usize > leases / 2
    }

    /// Whether so many are kept out that their requests are a burden on the `leases`.
    #[inline]
    pub fn has_crowd(&self, leases: usize) -> bool {
        self.is_shut() && self.knocks > leases / 4
    }

    /// Whether joiners are refused, which keeps them away for longer than silence does.
    pub fn is_full(&self, leases: usize) -> bool {
        self.has_crowd(leases) || self.slice * SLICE - self.shut_at >= FULL_AFTER
    }
}
