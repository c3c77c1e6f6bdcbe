//! One lease's marks: packets that ask for an echo, which shows whether they were lost or stood in a queue.

use tickproof_core::{MS, NEVER, Nanos, SECOND};

use super::tuning::{COSTLY_BYTES, LATE_ECHO, SETTLING};
use crate::tuning::MARGIN;

pub(super) struct Marks {
    /// The path's round trip without a queue. It falls at once and rises slowly, or it would hide a queue that grows.
    baseline: Option<Nanos>,
    /// Its lot among the leases that are marked every second, and so have fresh baselines.
    pub lot: u32,
    /// The number of the mark that awaits its echo.
    awaited: Option<u8>,
    marked_at: Nanos,
    /// When it was last sent so much at once that its own path may have queued that.
    long_at: Nanos,
    delay: Option<Nanos>,
    pub has_missed: bool,
}

impl Marks {
    pub fn new(round_trip: Option<Nanos>, lot: u32) -> Self {
        Self {
            baseline: round_trip,
            lot,
            awaited: None,
            marked_at: -NEVER,
            long_at: -NEVER,
            delay: None,
            has_missed: false,
        }
    }

    /// A mark a second bounds what one subscriber's echoes cost.
    #[inline]
    pub fn may_mark(&self, now: Nanos) -> bool {
        now - self.marked_at
            >= if self.awaited.is_some() { 3.0 as Nanos } else { 1 } * SECOND - MARGIN
    }

    #[inline]
    pub fn note_sent(&mut self, bytes: usize, now: Nanos) {
        if bytes > COSTLY_BYTES {
            self.long_at = now;
        }
    }

    /// Notes that a mark has left, and returns when its echo is overdue. None is expected of a lease that has never sent one.
    pub fn mark(&mut self, number: u8, is_stream: bool, now: Nanos) -> Option<Nanos> {
        let had_echo = (self.awaited.replace(number).is_none() || !is_stream) && self.delay.is_some();
        self.marked_at = now;
        let patience =
            if now - self.long_at < SECOND { SETTLING } else { (LATE_ECHO / MS) as Nanos * MS };
        self.baseline
            .filter(|_| had_echo)
            .map(|baseline| now + (baseline + patience).min(SECOND - 2 * MARGIN))
    }

    /// How much longer than the baseline the last mark's echo took, unless it has not come. A long turn's delay is its own.
    pub fn delay(&self) -> Option<Nanos> {
        self.delay.filter(|_| self.awaited.is_none())
    }

    /// A number for a stream's next mark.
    pub fn number(now: Nanos) -> u8 {
        (now / SECOND) as u8
    }

    /// The path's last known round trip.
    pub fn round_trip(&self) -> Nanos {
        self.baseline.unwrap_or(0) + self.delay.unwrap_or(0)
    }

    pub fn echo(&mut self, number: u8, now: Nanos) {
        if self.awaited.take_if(|awaited| *awaited == number).is_some() {
            let round_trip = now - self.marked_at;
            let baseline = self.baseline.unwrap_or(round_trip).min(round_trip);
            self.baseline = Some(baseline + (round_trip - baseline).min(SECOND) / 64);
            self.delay = Some(if self.marked_at - self.long_at < SECOND { 0 } else { round_trip - baseline });
        }
    }
}
