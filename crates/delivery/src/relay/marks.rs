//! One lease's marked packets, whose echoes show a queue or a loss on the relay's link.

use tickproof_core::{NEVER, Nanos, SECOND};
use tickproof_protocol::MAX_DATAGRAM_BYTES;

use crate::relay::tuning::{CATCHING_UP, EMPTY_QUEUE, FEW, RETRANSMISSION, SUSPICION, WIDESPREAD};
use crate::tuning::MARGIN;

const LONG_TRAIN_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;
/// An echo may cross a deep queue twice, and TCP may have to send it again.
const LONGEST_DELAY: Nanos = 3 * SECOND;

/// What became of a mark.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// The rates of packets and bytes when it left.
    pub rates: [f32; 2],
    /// When it left.
    pub marked_at: Nanos,
    /// Its round trip beyond the lease's baseline, unless it was lost.
    pub delay: Option<Nanos>,
    /// How much later than the others it must be to count as lost. A stream shows a loss only as a delay.
    pub lost_from: Nanos,
}

impl Sample {
    /// Whether it was lost, while the link's queue added this much.
    pub fn is_lost(&self, queue: Nanos) -> bool {
        self.delay.is_none_or(|delay| delay >= queue + self.lost_from)
    }
}

/// What all leases have lost.
#[derive(Default)]
pub(super) struct Losses {
    count: u32,
    /// The leases that have lost something in this second.
    losers: usize,
    second_began: Nanos,
    /// Until when so many have that their own paths do not explain it. A link that drops the end of each burst hits
    /// the same leases every time, and would go unseen if they were passed over.
    widespread_until: Nanos,
}

impl Losses {
    /// Call once a second.
    pub fn next_second(&mut self, leases: usize, now: Nanos) {
        if std::mem::take(&mut self.losers) > (leases / WIDESPREAD).max(FEW) {
            self.widespread_until = now + SUSPICION;
        }
        self.second_began = now;
    }
}

pub(super) struct Marks {
    /// The path's round trip without a queue. It falls at once and rises slowly, or it would hide a queue that grows.
    baseline: Option<Nanos>,
    /// Its lot among the leases that are marked every second, and so have fresh baselines.
    pub lot: u32,
    /// The number and the rates of the mark that awaits its echo.
    awaited: Option<(u8, [f32; 2])>,
    marked_at: Nanos,
    /// Whether that ended a long train, whose delay may be its own on the subscriber's link.
    was_long: bool,
    /// When it was last sent a catch-up.
    caught_up_at: Nanos,
    has_echoed: bool,
    /// When it last lost something, and how many losses all leases had had then.
    lost: (Nanos, u32),
}

impl Marks {
    pub fn new(round_trip: Option<Nanos>, lot: u32) -> Self {
        Self {
            baseline: round_trip,
            lot,
            awaited: None,
            marked_at: -NEVER,
            was_long: false,
            caught_up_at: -NEVER,
            has_echoed: false,
            lost: (-NEVER, 0),
        }
    }

    /// Whether it may be marked. A mark a second bounds what one subscriber's echoes cost, and what they can do
    /// to the rate. A long train needs no rest, since a few of them can fill a link.
    #[inline]
    pub fn may_mark(&self, now: Nanos) -> bool {
        match self.awaited {
            // Its echo may yet come, and show that the path has grown long.
            Some(_) => now - self.marked_at >= LONGEST_DELAY,
            None => self.is_rested(now) || self.was_long,
        }
    }

    #[inline]
    fn is_rested(&self, now: Nanos) -> bool {
        now - self.marked_at >= SECOND - MARGIN
    }

    pub fn mark(&mut self, number: u8, bytes: usize, rates: [f32; 2], now: Nanos) {
        self.was_long = bytes > LONG_TRAIN_BYTES;
        (self.awaited, self.marked_at) = (Some((number, rates)), now);
    }

    pub fn note_catch_up(&mut self, now: Nanos) {
        self.caught_up_at = now;
    }

    /// Whether it has ever echoed. Until then a missing echo shows neither a loss nor an outage.
    #[inline]
    pub fn has_echoed(&self) -> bool {
        self.has_echoed
    }

    pub fn awaits(&self, number: u8) -> bool {
        self.awaited.is_some_and(|(awaited, _)| awaited == number)
    }

    /// A number for a stream's next mark.
    pub fn number(now: Nanos) -> u8 {
        (now / SECOND) as u8
    }

    /// The path's round trip without a queue.
    pub fn baseline(&self) -> Option<Nanos> {
        self.baseline
    }

    /// Takes in an echo, while the link is known to have this `queue`.
    pub fn echo(&mut self, number: u8, is_stream: bool, queue: Nanos, now: Nanos) -> Option<Sample> {
        let (_, rates) = self.awaited.take_if(|(awaited, _)| *awaited == number)?;
        self.has_echoed = true;
        let round_trip = now - self.marked_at;
        let baseline = self.baseline.replace(round_trip)?;
        // A longer silence was an outage or another path, which says nothing of the rate.
        let delay = Some(round_trip - baseline).filter(|delay| *delay < LONGEST_DELAY)?;
        // A delay of over a second counts only once, in case it is the path that has grown.
        if delay < SECOND {
            self.baseline = Some(round_trip.min(baseline + EMPTY_QUEUE.max(delay / 32)));
        }
        // A stream shows a loss only as a delay, and behind its own catch-up a delay shows none.
        let shows_loss = is_stream && self.marked_at - self.caught_up_at > CATCHING_UP;
        let lost_from = if shows_loss { baseline + RETRANSMISSION } else { NEVER };
        Some(Sample {
            rates,
            marked_at: self.marked_at,
            delay: Some(if self.was_long { delay.min(queue) } else { delay }),
            lost_from,
        })
    }

    /// Whether a request for a repair, which shows that the path is up, follows a recent mark that has had no echo.
    pub fn is_in_doubt(&self, in_flight: Nanos, now: Nanos) -> bool {
        self.awaited.is_some() && now - self.marked_at >= in_flight && !self.is_rested(now)
    }

    /// Gives up on a mark from `before` then that still has no echo, so that the next may follow. Returns it if it is lost.
    pub fn give_up(&mut self, before: Nanos) -> Option<Sample> {
        let (_, rates) = self.awaited.take_if(|_| self.marked_at < before)?;
        self.has_echoed.then_some(Sample { rates, marked_at: self.marked_at, delay: None, lost_from: NEVER })
    }

    /// Call when the subscriber has a new address. What went to the old one tells nothing.
    pub fn void(&mut self) {
        self.awaited = None;
    }

    /// Notes a loss, and adds it to the `losses` of all leases.
    pub fn note_loss(&mut self, losses: &mut Losses, now: Nanos) {
        losses.count = losses.count.wrapping_add(1);
        losses.losers += usize::from(self.lost.0 < losses.second_began);
        self.lost = (now, losses.count);
    }

    /// Whether its marks would tell of the relay's link, which all `leases` share, and not of its own path. Those that
    /// have lost something most lately are passed over, but never all.
    #[inline]
    pub fn is_witness(&self, losses: &Losses, leases: usize, now: Nanos) -> bool {
        now - self.lost.0 > SUSPICION
            || now < losses.widespread_until
            || losses.count.wrapping_sub(self.lost.1) as usize >= leases * 3 / 4
    }
}
