//! One local time from several clocks, none of which can be trusted to keep counting.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use super::clock::{Nanos, SLACK};

/// Between any two readings it advances by the most that any of `N` clocks does, less 20 ms.
///
/// A monotonic clock may stop in suspend or be slewed, and the wall clock may be set either way. Taken together they
/// can make a result older than it is, and fresher only if all of them lose time at once.
#[derive(Debug)]
pub struct Stopwatch<const N: usize> {
    /// What to add to each clock. Threads share them without a lock, which a forked process could find held.
    offsets: [AtomicI64; N],
    now: AtomicI64,
}

impl<const N: usize> Stopwatch<N> {
    /// Starts at the first clock's reading.
    pub fn new(clocks: [Nanos; N]) -> Self {
        Self { offsets: clocks.map(|clock| (clocks[0] - clock).into()), now: clocks[0].into() }
    }

    /// The time, given each clock's reading. It never falls.
    pub fn read(&self, clocks: [Nanos; N]) -> Nanos {
        let each = || self.offsets.iter().zip(clocks);
        let now = each().map(|(offset, clock)| clock + offset.load(Relaxed)).fold(0, Nanos::max);
        each().for_each(|(offset, clock)| _ = offset.fetch_max(now - clock - SLACK, Relaxed));
        self.now.fetch_max(now, Relaxed).max(now)
    }
}
