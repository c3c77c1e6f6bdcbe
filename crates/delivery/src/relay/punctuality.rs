//! How late this machine serves an epoch, and how much that varies. Its subscribers see few epochs, and cannot tell its
//! stalls from their own. See `journal/slow-relays.md`.

use std::ops::Range;

use tickproof_core::{Epoch, MS, Nanos};
use tickproof_protocol::{Millis, Reply, ReplyExtensions, Revision};

use super::{Relay, Source};
use crate::tuning::{BEHIND, MARGIN, SHED_WAIT};

/// A later epoch moves the spread by one part in the first, and an earlier one by one in the second. So it settles where
/// about a tenth of the epochs pass it, and one stall hardly shows.
const PARTS: [Nanos; 2] = [16, 160];
/// Of epochs that come together. Over twice as many end an outage, which says nothing of the time after it.
const COUNTED_EPOCHS: u64 = 4;

/// Lateness is local time less exchange time, so only its differences mean anything.
#[derive(Default)]
pub(super) struct Punctuality {
    /// The epochs that are being served, when they came, and the longest that their updates have waited since.
    came: Range<u64>,
    came_at: Nanos,
    waited: Nanos,
    /// The least recent lateness of an epoch's last update. It follows a lasting delay within a few epochs.
    least: Option<Nanos>,
    /// How much later than that the later epochs are.
    spread: Nanos,
}

impl Punctuality {
    #[inline]
    pub fn note_wait(&mut self, wait: Nanos) {
        self.waited = self.waited.max(wait);
    }

    /// Notes that these `epochs` have come.
    pub fn note_epochs(&mut self, epochs: Range<u64>, epoch: Nanos, now: Nanos) {
        let (came, waited) = (std::mem::take(&mut self.came), std::mem::take(&mut self.waited));
        let counted = if came.end - came.start > 2 * COUNTED_EPOCHS { 0 } else { COUNTED_EPOCHS };
        for number in came.start.max(came.end.saturating_sub(counted))..came.end {
            let lateness = self.came_at + waited - epoch.saturating_mul(number.cast_signed());
            let least =
                self.least.map_or(lateness, |it| lateness.min(it + (lateness - it).min(SHED_WAIT) / 8));
            let error = (lateness - least).min(BEHIND) - self.spread;
            (self.least, self.spread) = (Some(least), self.spread + error / PARTS[usize::from(error < 0)]);
        }
        (self.came, self.came_at) = (epochs, now);
    }

    /// The end that it has usually served to everybody by now, give or take jitter. It counts its spread one and a half
    /// times, so that no crowd moves between two unsteady relays for the luck of the last seconds.
    pub fn usual_end(&self, epoch: Nanos, now: Nanos) -> Epoch {
        let end = |least| (now - least - self.spread * 3 / 2 + MARGIN) / epoch + 1;
        self.least.map_or(Epoch::MAX, |least| Epoch(end(least).max(1).cast_unsigned()))
    }
}

impl<S: Source> Relay<S> {
    /// Ends a turn's frames with the spread, if that is more than jitter.
    #[inline]
    pub(super) fn tell_spread(&mut self, slot: u32) {
        let spread = self.punctuality.spread;
        if spread > MARGIN
            && !self.frames.is_empty()
            && self.leases[slot as usize].revision >= Revision::QUOTES
        {
            let spread = Some(Millis((spread / MS) as u32));
            Reply::Extensions(ReplyExtensions { spread, challenge: None }).encode(&mut self.frames);
        }
    }
}

#[test]
fn only_stalls_that_recur_make_a_relay_unsteady() {
    const EPOCH: Nanos = 100 * MS;
    // The greatest spread in a minute, if so many epochs are held up once in so many.
    let spread = |held: u64, every: u64| {
        let (mut it, mut end, mut most) = (Punctuality::default(), 0, 0);
        for newest in (1..600).filter(|newest| newest % every < every - held) {
            it.note_epochs(std::mem::replace(&mut end, newest)..newest, EPOCH, newest.cast_signed() * EPOCH);
            most = most.max(it.spread);
        }
        most
    };
    assert!(spread(0, 300) == 0 && spread(30, 300) == 0 && spread(2, 300) < MARGIN);
    assert!(spread(2, 10) > 3 * MARGIN);
}
