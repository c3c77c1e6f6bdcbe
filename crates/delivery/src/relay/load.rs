//! How much of its capacity a machine uses.
//!
//! Each epoch's updates leave together, and queue at whatever is slowest. The share of the time for which that queue
//! lasts is the load, so it shows long before anything is late.

use tickproof_core::{Nanos, SECOND};

use crate::tuning::{FEW, FULL_LOAD, SETTLING, SHED_WAIT};

#[derive(Default)]
pub(super) struct Load {
    /// The share of the time in which live updates have lately waited for the processor or the rate.
    own: f64,
    noted_at: Nanos,
    /// What the time since then counts as.
    busy: f64,
    /// The longest wait of a live update in this second and in the last.
    waits: [Nanos; 2],
    /// The first windows that were proven in this epoch, and the least that one took.
    first_windows: (usize, Nanos),
    /// The queue that those of the last epoch all met.
    backlog: Nanos,
}

impl Load {
    /// Call whenever live updates may have begun or ceased to wait, with the `longest` wait since the last call. The time
    /// until the next counts as so `busy`, from 0 to 1.
    #[inline]
    pub fn note(&mut self, busy: f64, longest: Nanos, now: Nanos) {
        let passed = now - self.noted_at;
        self.own += (self.busy - self.own) * weight(2 * passed);
        if now / SECOND != self.noted_at / SECOND {
            self.waits = [0, if passed < SECOND { self.waits[0] } else { 0 }];
        }
        self.waits[0] = self.waits[0].max(longest);
        (self.noted_at, self.busy) = (now, busy);
    }

    /// Notes a first window that was asked for so long ago.
    pub fn note_first_window(&mut self, wait: Nanos) {
        let (count, least) = self.first_windows;
        self.first_windows = (count + 1, if count == 0 { wait } else { least.min(wait) });
    }

    /// A few first windows may be slow by themselves.
    pub fn next_epoch(&mut self) {
        let (count, least) = std::mem::take(&mut self.first_windows);
        self.backlog = if count < FEW { 0 } else { least };
    }

    /// The longest wait of a live update in the last second or two.
    #[inline]
    pub fn wait(&self) -> Nanos {
        self.waits[0].max(self.waits[1])
    }

    /// Whether updates hardly ever cease to wait.
    pub fn is_saturated(&self) -> bool {
        self.own > (1.0 + FULL_LOAD) / 2.0
    }

    /// The load, given that of the `link`. Where one epoch is far heavier than the others, its wait is the limit.
    pub fn with(&self, link: f64) -> f64 {
        self.own.max(link).max((self.wait().max(self.backlog) as f64 / SHED_WAIT as f64).powi(2))
    }
}

/// What a span of time counts for in a mean that forgets within [`SETTLING`].
#[inline]
pub(super) fn weight(span: Nanos) -> f64 {
    span as f64 / (span + SETTLING) as f64
}
