//! Extra patience with a link whose updates are late and not lost.
//!
//! Asking again and probing both add packets, so on a full network they make everyone later still.

use super::timing::{
    CONGESTED_LATENESS, LEEWAY_LASTS, LEEWAY_MARGIN, MAX_LEEWAY, NEXT_DATAGRAM, Nanos, REPAIR_AFTER,
};

/// How long to wait for a datagram beyond the usual, given a link's `leeway`.
pub(crate) fn with_margin(leeway: Nanos) -> Nanos {
    leeway + leeway.min(LEEWAY_MARGIN)
}

/// How much later than usual a link's updates are expected.
#[derive(Debug, Default)]
pub(crate) struct Leeway {
    span: Nanos,
    until: Nanos,
    /// Whether the last update by datagram had already been asked for again.
    asked_needlessly: bool,
    /// When the datagrams that were queued behind that one will have been read.
    pub drained_at: Nanos,
}

impl Leeway {
    pub fn at(&self, now: Nanos) -> Nanos {
        if now < self.until { self.span } else { 0 }
    }

    pub fn is_congested(&self, now: Nanos) -> bool {
        self.at(now) >= CONGESTED_LATENESS
    }

    /// A span shorter than the one in force does not prolong it.
    pub fn raise(&mut self, span: Nanos, now: Nanos) {
        if span >= self.at(now) {
            (self.span, self.until) = (span.min(MAX_LEEWAY), now + LEEWAY_LASTS);
        }
    }

    /// Notes a datagram that came in its turn, `late`. One that was `asked` for again and still beat the answer
    /// was in a queue, unless it happens only once.
    pub fn note_datagram(&mut self, late: Nanos, asked: bool, now: Nanos) {
        self.drained_at = now + NEXT_DATAGRAM;
        let twice = std::mem::replace(&mut self.asked_needlessly, asked) && asked;
        if twice {
            self.raise(2 * late, now);
        } else if late > REPAIR_AFTER && now < self.until {
            self.until = now + LEEWAY_LASTS;
        }
    }
}
