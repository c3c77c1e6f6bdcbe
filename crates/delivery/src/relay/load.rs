//! How much of its capacity a machine uses.
//!
//! Each epoch's updates leave together, and queue at whatever is slowest. The share of the time for which that queue
//! lasts is the load, so it shows long before anything is late. Load lasts or recurs, and a stall does neither.

use tickproof_core::{NEVER, Nanos, SECOND};

use super::limits::User;
use super::voices::Tally;
use crate::relay::tuning::{
    BUSY_WAIT, CATCHING_UP, FEW, FULL_LOAD, PROCESSOR_LOAD, SATURATED, SETTLING, SPREAD_LOAD,
};
use crate::tuning::SHED_WAIT;

/// What updates wait for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Holdup {
    #[default]
    Nothing,
    Processor,
    /// A rate that may be all that the link takes.
    Rate,
    /// A rate that only noise has set, and that will grow with the load.
    Spread,
}

#[derive(Default)]
pub(super) struct Load {
    /// The share of the time in which updates have lately waited for the processor or the rate, and for the first alone.
    own: f64,
    processor: f64,
    /// The link's load, and since when it has been full.
    link: f64,
    link_full_since: Option<Nanos>,
    noted_at: Nanos,
    /// What updates have waited for since then.
    holdup: Holdup,
    /// The longest wait of a live update in this second, and in each of the last three.
    waits: [Nanos; 4],
    /// The first windows that were proven in this epoch, and the least that one took.
    first_windows: (usize, Nanos),
    /// The queue that those of the last epoch all met.
    backlog: Nanos,
    /// The catch-ups that have left within [`CATCHING_UP`].
    catch_ups: Tally,
    /// The leases that have come back from a cut within [`SETTLING`].
    returns: Tally,
}

impl Load {
    /// Call whenever the `holdup` may have changed, with the `longest` wait of a live update since the last call.
    #[inline]
    pub fn note(&mut self, holdup: Holdup, longest: Nanos, link: f64, now: Nanos) {
        let (passed, before) = (now - self.noted_at, std::mem::replace(&mut self.holdup, holdup));
        // Turns follow each other closely while updates wait, unless the machine has stalled.
        let (busy, counted) = match before {
            Holdup::Nothing => (0.0, NEVER),
            Holdup::Processor => (PROCESSOR_LOAD, BUSY_WAIT),
            Holdup::Rate => (1.0, BUSY_WAIT),
            Holdup::Spread => (SPREAD_LOAD, BUSY_WAIT),
        };
        self.catch_ups.fade(1.0 - weight(passed, CATCHING_UP));
        self.returns.fade(1.0 - weight(passed, SETTLING));
        let weight = weight(passed.min(counted), SETTLING / 2);
        self.own += (busy - self.own) * weight;
        self.processor += (f64::from(u8::from(before == Holdup::Processor)) - self.processor) * weight;
        if now / SECOND != self.noted_at / SECOND {
            let [last, second, third, _] = if passed < SECOND { self.waits } else { [0; 4] };
            self.waits = [0, last, second, third];
        }
        self.waits[0] = self.waits[0].max(longest);
        self.link_full_since = (link > FULL_LOAD).then(|| self.link_full_since.unwrap_or(now));
        (self.link, self.noted_at) = (link, now);
    }

    /// Notes a first window that was handed over so long ago. Each lease has one say in an epoch.
    pub fn note_first_window(&mut self, wait: Nanos) {
        let (count, least) = self.first_windows;
        self.first_windows = (count + 1, if count == 0 { wait } else { least.min(wait) });
    }

    pub fn note_catch_up(&mut self, user: User) {
        self.catch_ups.add(user);
    }

    /// How many have lately been noted, as far as that bears on a stranger at this address.
    pub fn catch_ups(&self, stranger: User) -> f64 {
        self.catch_ups.against(stranger)
    }

    pub fn note_return(&mut self, user: User) {
        self.returns.add(user);
    }

    pub fn returns(&self, stranger: User) -> f64 {
        self.returns.against(stranger)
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

    /// Whether they wait for the processor for more of the time than joiners may cause.
    pub fn is_processor_full(&self) -> bool {
        self.processor > FULL_LOAD
    }

    /// Whether updates hardly ever cease to wait.
    pub fn is_saturated(&self) -> bool {
        self.own > SATURATED
    }

    /// Whether the processor or the link is full beyond doubt. The rate shows that only if the link `was_limited`.
    #[inline]
    pub fn is_filled(&self, was_limited: bool) -> bool {
        (if was_limited { self.own } else { self.processor }) > FULL_LOAD
            || self.link_full_since.is_some_and(|since| self.noted_at - since >= SETTLING)
    }

    /// The load. Where one epoch of each second is far heavier than the others, its wait is the limit.
    #[inline]
    pub fn share(&self) -> f64 {
        let recurring = self.waits[1].min(self.waits[2]).min(self.waits[3]);
        self.own.max(self.link).max((recurring.max(self.backlog) as f64 / SHED_WAIT as f64).powi(2))
    }
}

/// What a span of time counts for in a mean that forgets within `memory`.
#[inline]
pub(super) fn weight(span: Nanos, memory: Nanos) -> f64 {
    span as f64 / (span + memory) as f64
}
