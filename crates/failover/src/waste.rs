//! Bounds the work that a relay can cause without moving a query on.
//!
//! Genuine heads, or any other harmless frames, could otherwise be sent without end beside results that are on time.

use super::Subscriber;
use super::action::LinkId;
use super::connect::Fault;
use super::timing::{Nanos, SECOND};

/// Each cost is some tens of times the real one, so a relay can waste a few hundredths of a core.
const SIGNATURE: Nanos = SECOND / 500;
const FRAME: Nanos = SECOND / 5000;
const BYTE: Nanos = SECOND / 1_000_000;
/// What may come at once, such as the updates that were under way for a query that has ended.
const BURST: Nanos = 8 * SECOND;

/// When a link's work so far will have been paid for.
#[derive(Debug, Default)]
pub(crate) struct Waste(Nanos);

impl Waste {
    pub fn frame(&mut self, length: usize, now: Nanos) {
        self.0 = self.0.max(now) + FRAME + BYTE * length as Nanos;
    }

    /// Call after [`Self::frame`].
    pub fn signature(&mut self) {
        self.0 += SIGNATURE;
    }

    /// An update that verified pays for its own frame, and for a head's and a delegation's.
    pub fn progress(&mut self, length: usize) {
        self.0 -= BYTE * length as Nanos + 3 * SIGNATURE;
    }
}

impl Subscriber {
    /// Nothing that it sent was false, so the relay is left and not reported.
    pub(crate) fn leave_if_wasteful(&mut self, link: LinkId, now: Nanos) {
        if let Some(link) = self.find(link).filter(|link| self.links[*link].waste.0 > now + BURST) {
            self.give_up(link, Fault::Failed, "it sends far more than the queries need", now);
            self.tick_soon();
        }
    }
}
