//! One lease's marked packets, whose echoes show a queue or a loss on the relay's link.

use tickproof_core::{MS, NEVER, Nanos, SECOND};

use super::gauge::Outcome;
use crate::tuning::MARGIN;

/// A lease's baseline is the least of this many round trips, so it follows a path that changes.
const SAMPLES: usize = 4;

pub(super) struct Marks {
    /// In milliseconds, the newest first. The greatest value stands for none.
    round_trips_ms: [u16; SAMPLES],
    /// Its lot among the leases that are marked every second, and so have fresh baselines.
    pub lot: u32,
    /// The number and the rate of the mark that awaits its echo.
    awaited: Option<(u8, f32)>,
    marked_at: Nanos,
}

impl Marks {
    pub fn new(round_trip: Option<Nanos>, lot: u32) -> Self {
        let round_trips_ms = [round_trip.map_or(u16::MAX, millis); SAMPLES];
        Self { round_trips_ms, lot, awaited: None, marked_at: -NEVER }
    }

    /// A mark a second at most bounds what one subscriber's echoes can do to the rate.
    #[inline]
    pub fn is_rested(&self, now: Nanos) -> bool {
        now - self.marked_at >= SECOND - MARGIN
    }

    pub fn mark(&mut self, number: u8, rate: f64, now: Nanos) {
        (self.awaited, self.marked_at) = (Some((number, rate as f32)), now);
    }

    /// A number for a stream's next mark.
    pub fn number(now: Nanos) -> u8 {
        (now / SECOND) as u8
    }

    /// The path's round trip without a queue.
    pub fn baseline(&self) -> Option<Nanos> {
        self.round_trips_ms.into_iter().min().filter(|ms| *ms < u16::MAX).map(|ms| Nanos::from(ms) * MS)
    }

    /// Takes in an echo.
    pub fn echo(&mut self, number: u8, is_stream: bool, now: Nanos) -> Option<Outcome> {
        let (_, rate) = self.awaited.take_if(|(awaited, _)| *awaited == number)?;
        let (baseline, round_trip) = (self.baseline(), now - self.marked_at);
        self.round_trips_ms.rotate_right(1);
        self.round_trips_ms[0] = millis(round_trip);
        let delay = round_trip - baseline?;
        // A longer silence was an outage, which says nothing of the rate.
        (delay < SECOND).then_some(Outcome { rate, delay: Some(delay), hides_loss: is_stream })
    }

    /// Whether a request for a repair, which shows that the path is up, follows a recent mark that has had no echo.
    pub fn is_in_doubt(&self, in_flight: Nanos, now: Nanos) -> bool {
        self.awaited.is_some() && now - self.marked_at >= in_flight && !self.is_rested(now)
    }

    /// Counts a mark from `before` then as lost, if it still has no echo.
    pub fn give_up(&mut self, before: Nanos) -> Option<Outcome> {
        self.awaited.take_if(|_| self.marked_at < before).map(|(_, rate)| Outcome {
            rate,
            delay: None,
            hides_loss: false,
        })
    }
}

fn millis(span: Nanos) -> u16 {
    (span / MS).clamp(0, (u16::MAX - 1).into()) as u16
}
