//! What a server has learned of the way to one follower: how much it loses, how fast it may be sent to, and whether
//! datagrams should take it at all.
//!
//! The feed cannot slow down, so there is no congestion control. Loss only spreads an epoch's pieces further, and
//! a path that goes on losing trips a circuit breaker (RFC 8084), after which epochs go by the stream.

use tickproof_core::{MS, Nanos, SECOND};
use tickproof_protocol::Backoff;

use crate::wire::Receipt;

/// The loss that spare pieces always allow for, and the most.
const PLANNED_LOSS: [f64; 2] = [0.01, 0.25];
/// Spare pieces cover this many standard deviations beyond the expected loss.
const DEVIATIONS: f64 = 3.5;
/// Datagrams in a sample of the loss, at least, and about how many the estimate remembers.
const SAMPLE: [u64; 2] = [16, 1000];
/// A sample that loses this share, and more than chance explains, may mean that pieces leave too closely.
const CROWDED: f64 = 0.03;
/// The most loss that is put down to the path itself. A slower pace would not lessen that.
const RANDOM_LOSS: f64 = 0.1;
/// The slowest, first and fastest pace of pieces, in bytes a second.
const PACES: [f64; 3] = [2e6, 32e6, 112e6];
/// A crowded sample cuts the pace to this much of the share that arrived.
const SLOWING: f64 = 0.8;
/// Any other sample raises it by this share for each clean one in a row, counting at most so many.
const QUICKENING: (f64, u32) = (0.001, 50);
/// The breaker trips at this loss, or when no receipt shows a new datagram for so long.
const BREAKING_LOSS: f64 = 0.3;
const BREAKING_SILENCE: Nanos = 500 * MS;
/// How long it stays open. Trips are forgotten after twice the longest.
const OPEN_FOR: Backoff = Backoff { first: 5 * SECOND, longest: 60 * SECOND };

#[derive(Default)]
pub(super) struct Path {
    /// The longest that a working path goes without a datagram.
    quiet: Nanos,
    /// The receipt that ended the last sample.
    sampled: Receipt,
    through: u64,
    /// When a receipt last showed a new datagram.
    carried_at: Option<Nanos>,
    loss: f64,
    pub bytes_per_s: f64,
    /// Samples since the last that lost a crowded share, by chance or not. Else the pace could drive up the loss it is judged by.
    clean: u32,
    open_until: Nanos,
    trips: u32,
}

impl Path {
    pub fn new(quiet: Nanos) -> Self {
        Self { quiet, bytes_per_s: PACES[1], ..Self::default() }
    }

    /// Takes a follower's word, which can only harm that follower. Says whether it tripped the breaker.
    pub fn note(&mut self, receipt: Receipt, now: Nanos) -> bool {
        let in_use = self.takes_pieces(now);
        if receipt.through > self.through {
            (self.through, self.carried_at) = (receipt.through, Some(now));
        }
        let sent = receipt.through.saturating_sub(self.sampled.through);
        if in_use && sent < SAMPLE[0] {
            return false;
        }
        let lost = sent.saturating_sub(receipt.received.saturating_sub(self.sampled.received));
        let share = lost as f64 / sent as f64;
        self.sampled = receipt;
        if !in_use {
            return false;
        }
        let crowded = share > CROWDED
            && lost as f64 > most_lost(sent as f64 * self.loss.clamp(PLANNED_LOSS[0], RANDOM_LOSS));
        self.loss += (share - self.loss) * sent as f64 / sent.saturating_add(SAMPLE[1]) as f64;
        self.clean = if share > CROWDED { 0 } else { QUICKENING.1.min(self.clean + 1) };
        let step = if crowded { SLOWING * (1.0 - share) } else { 1.0 + QUICKENING.0 * f64::from(self.clean) };
        self.bytes_per_s = (self.bytes_per_s * step).clamp(PACES[0], PACES[2]);
        if self.loss < BREAKING_LOSS {
            return false;
        }
        let trips = if now > self.open_until + 2 * OPEN_FOR.longest { 0 } else { self.trips };
        // The path's own count stands in for a random number.
        let pause = OPEN_FOR.pause(trips, (receipt.through as u32).reverse_bits());
        (self.open_until, self.trips, self.loss) = (now + pause, trips + 1, BREAKING_LOSS / 2.0);
        true
    }

    /// Whether epochs go in pieces.
    pub fn takes_pieces(&self, now: Nanos) -> bool {
        now >= self.open_until && self.carried_at.is_some_and(|at| now < at + self.quiet + BREAKING_SILENCE)
    }

    /// How many pieces to send so that `needed` of them very likely arrive.
    pub fn pieces_for(&self, needed: usize) -> usize {
        with_spare(needed, self.loss.clamp(PLANNED_LOSS[0], PLANNED_LOSS[1]))
    }
}

/// The pieces that a good path is sent, when `needed` must arrive.
pub(super) fn fewest_pieces_for(needed: usize) -> usize {
    with_spare(needed, PLANNED_LOSS[0])
}

fn with_spare(needed: usize, loss: f64) -> usize {
    needed + most_lost(needed as f64 * loss / (1.0 - loss)).ceil() as usize
}

/// What chance rarely exceeds, where so many losses are `expected`.
fn most_lost(expected: f64) -> f64 {
    expected + DEVIATIONS * expected.sqrt()
}
