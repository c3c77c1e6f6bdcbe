//! When an epoch's result should have come from home.

use tickproof_core::{Clock, Epoch, Nanos};

use crate::tuning::{BEHIND, FIRST_PEAK, MARGIN, PEAK_FADE, SHED_WAIT};

/// What home's recent updates have shown. Lateness is kept as local time less exchange time, so that a new bound
/// does not move it.
#[derive(Debug, Default)]
pub(super) struct Deadline {
    /// The greatest recent lateness, and when it last faded.
    peak: Option<(Nanos, Nanos)>,
    /// The least recent lateness, which rises by a quarter of the way to each later result's.
    least: Option<Nanos>,
    /// Whether home says that it is full, or that it lacks an epoch, and so is late without having lost anything.
    pub is_full: bool,
    pub lacks_epoch: bool,
    /// Whether its last evidence came by stream. A false alarm then costs a connection, so it gets more patience.
    pub is_streamed: bool,
    /// Whether its last result came after the cap, and whether the one before did.
    pub was_past_cap: bool,
    pub was_past_cap_before: bool,
    /// Whether even the newest epoch of its last update did, so that it was late and no catch-up.
    pub lags: bool,
}

/// The local times at which epoch 0's result would have been overdue.
#[derive(Clone, Copy)]
pub(super) struct Timetable {
    epoch: Nanos,
    /// By what is usual for home.
    deadline: Nanos,
    /// By the signed bound, whatever home says or does.
    cap: Nanos,
}

impl Deadline {
    /// There are none without a bound on exchange time.
    #[inline]
    pub fn timetable(&self, clock: &Clock, round_trip: Nanos, now: Nanos) -> Option<Timetable> {
        let (end, epoch) = (clock.earliest_end(Epoch(0), now)?, clock.span(1));
        let cap = end + epoch + BEHIND + round_trip;
        let usual = self.peak.map_or(end + first_peak(epoch, round_trip), |(peak, _)| peak) + MARGIN;
        let usual = usual + if self.is_full { SHED_WAIT } else { 0 };
        let waits = self.lacks_epoch || (self.is_full && self.is_streamed);
        Some(Timetable { epoch, deadline: if waits { cap } else { usual.min(cap) }, cap })
    }

    /// Takes in that the result for `epoch` has come from home at the first try. One result raises the peak by little,
    /// since a lone spike would slow every failover for seconds, and a stream hides its own second tries.
    pub fn note(&mut self, clock: &Clock, round_trip: Nanos, epoch: Epoch, now: Nanos) {
        let (Some(timetable), Some(end)) =
            (self.timetable(clock, round_trip, now), clock.earliest_end(Epoch(0), now))
        else {
            return;
        };
        let lateness = now - clock.span(epoch.0);
        if now < timetable.cap(epoch) {
            // The bound may be 200 ms high, and what it allows a new home would take ten seconds to fade.
            let first = end + first_peak(timetable.epoch, round_trip);
            let first = if self.is_streamed { first } else { first.min(lateness + 2 * MARGIN) };
            let (peak, at) = self.peak.unwrap_or((first, now));
            let faded = peak - (now - at) / PEAK_FADE;
            self.peak = Some((faded.max(lateness.min(peak + MARGIN)), now));
        }
    }

    /// Takes in that an update of home's has reached `to`, at whichever try.
    pub fn note_reach(&mut self, clock: &Clock, to: Epoch, now: Nanos) {
        let lateness = now - clock.span(to.0);
        self.least = Some(self.least.map_or(lateness, |least| lateness.min(least + (lateness - least) / 4)));
    }

    /// Whether the last update was late for a reason that passes: it made up for lost ones, or was the first.
    pub fn was_late_once(&self) -> bool {
        self.was_past_cap && !(self.lags && self.was_past_cap_before)
    }

    /// Whether an update that reaches `to` has come clearly sooner than home's do at their best.
    pub fn is_beaten(&self, clock: &Clock, to: Epoch, now: Nanos) -> bool {
        self.least.is_some_and(|least| now - clock.span(to.0) + MARGIN < least)
    }
}

/// The bound is high by up to an epoch.
fn first_peak(epoch: Nanos, round_trip: Nanos) -> Nanos {
    epoch + FIRST_PEAK + round_trip
}

impl Timetable {
    #[inline]
    pub fn deadline(self, epoch: Epoch) -> Nanos {
        self.deadline + self.start(epoch)
    }

    #[inline]
    pub fn cap(self, epoch: Epoch) -> Nanos {
        self.cap + self.start(epoch)
    }

    #[inline]
    fn start(self, epoch: Epoch) -> Nanos {
        epoch.0.cast_signed().saturating_mul(self.epoch).min(tickproof_core::NEVER)
    }
}
