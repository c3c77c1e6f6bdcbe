//! One lease's marked packets, whose echoes show a queue or a loss on the relay's link.

use tickproof_core::{MS, NEVER, Nanos, SECOND};

use super::gauge::Outcome;
use crate::tuning::{MARGIN, RETRANSMISSION, SUSPICION};

/// A lease's baseline is the least of this many round trips, so it follows a path that changes.
const SAMPLES: usize = 4;

pub(super) struct Marks {
    /// In milliseconds, the newest first. The greatest value stands for none.
    round_trips_ms: [u16; SAMPLES],
    /// Its lot among the leases that are marked every second, and so have fresh baselines.
    pub lot: u32,
    /// The number and the rates of the mark that awaits its echo.
    awaited: Option<(u8, [f32; 2])>,
    marked_at: Nanos,
    /// When it last lost something, and how many losses all leases had had then.
    lost: (Nanos, u32),
}

impl Marks {
    pub fn new(round_trip: Option<Nanos>, lot: u32) -> Self {
        let round_trips_ms = [round_trip.map_or(u16::MAX, millis); SAMPLES];
        Self { round_trips_ms, lot, awaited: None, marked_at: -NEVER, lost: (-NEVER, 0) }
    }

    /// A mark a second at most bounds what one subscriber's echoes can do to the rate.
    #[inline]
    pub fn is_rested(&self, now: Nanos) -> bool {
        now - self.marked_at >= SECOND - MARGIN
    }

    pub fn mark(&mut self, number: u8, rates: [f32; 2], now: Nanos) {
        (self.awaited, self.marked_at) = (Some((number, rates)), now);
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
        let (_, rates) = self.awaited.take_if(|(awaited, _)| *awaited == number)?;
        let (baseline, round_trip) = (self.baseline(), now - self.marked_at);
        self.round_trips_ms.rotate_right(1);
        self.round_trips_ms[0] = millis(round_trip);
        // A longer silence was an outage, which says nothing of the rate.
        let delay = Some(round_trip - baseline?).filter(|delay| *delay < SECOND)?;
        let lost_from = if is_stream { baseline? + RETRANSMISSION } else { NEVER };
        Some(Outcome { rates, delay: Some(delay), lost_from })
    }

    /// Whether a request for a repair, which shows that the path is up, follows a recent mark that has had no echo.
    pub fn is_in_doubt(&self, in_flight: Nanos, now: Nanos) -> bool {
        self.awaited.is_some() && now - self.marked_at >= in_flight && !self.is_rested(now)
    }

    /// Counts a mark from `before` then as lost, if it still has no echo.
    pub fn give_up(&mut self, before: Nanos) -> Option<Outcome> {
        let (_, rates) = self.awaited.take_if(|_| self.marked_at < before)?;
        Some(Outcome { rates, delay: None, lost_from: NEVER })
    }

    /// Notes a loss, and adds it to the `losses` of all leases.
    pub fn note_loss(&mut self, losses: &mut u32, now: Nanos) {
        *losses = losses.wrapping_add(1);
        self.lost = (now, *losses);
    }

    /// Whether its marks would tell of the relay's link, which all `leases` share, and not of its own path. Those that
    /// have lost something most lately are passed over, but never all.
    #[inline]
    pub fn is_witness(&self, losses: u32, leases: usize, now: Nanos) -> bool {
        now - self.lost.0 > SUSPICION || losses.wrapping_sub(self.lost.1) as usize >= leases * 3 / 4
    }
}

fn millis(span: Nanos) -> u16 {
    (span / MS).clamp(0, (u16::MAX - 1).into()) as u16
}
