//! When an epoch's result should have come from home.

use tickproof_core::{Clock, Epoch, Nanos};

use crate::tuning::{BEHIND, FIRST_PEAK, MARGIN, PEAK_FADE};

/// What home's recent updates have shown. Lateness is kept as local time less exchange time, so that a new bound
/// does not move it.
#[derive(Debug, Default)]
pub(super) struct Deadline {
    /// The greatest recent lateness, and when it last faded.
    peak: Option<(Nanos, Nanos)>,
    /// Whether home says that it is full, or that it lacks an epoch, and so is late without having lost anything.
    pub is_full: bool,
    pub lacks_epoch: bool,
    /// Whether its last result came after the cap.
    pub was_past_cap: bool,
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
        Some(Timetable {
            epoch,
            deadline: if self.is_full || self.lacks_epoch { cap } else { usual.min(cap) },
            cap,
        })
    }

    /// Takes in that the result for `epoch` has come from home at the first try. One result raises the peak by little,
    /// since a lone spike would slow every failover for seconds, and a stream hides its own second tries.
    pub fn note(&mut self, clock: &Clock, round_trip: Nanos, epoch: Epoch, now: Nanos) {
        let (Some(timetable), Some(end)) =
            (self.timetable(clock, round_trip, now), clock.earliest_end(Epoch(0), now))
        else {
            return;
        };
        if now < timetable.cap(epoch) {
            let (peak, at) = self.peak.unwrap_or((end + first_peak(timetable.epoch, round_trip), now));
            let (faded, lateness) = (peak - (now - at) / PEAK_FADE, now - clock.span(epoch.0));
            self.peak = Some((faded.max(lateness.min(peak + MARGIN)), now));
        }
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
