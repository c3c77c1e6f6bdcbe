//! Where quotes could prove an update and the directory is smaller: for a busy symbol under its signed node, and in a market
//! that sleeps. The sizes are rough, and `journal/quoted-bundles.md` has the measurements.

use smallvec::SmallVec;

use super::super::bundle::{MAX_SIGNATURES, signed_node};
use super::step::{Holding, Update};
use crate::{PAGE_EPOCHS, Stream, View};

/// What a frame of quotes takes before its leaves, a leaf without its path, and a sibling.
const QUOTED_BYTES: [u32; 3] = [96, 18, 16];
/// What an update under a signed node takes without its path, a sibling, and each epoch's link.
const SIGNED_BYTES: [u32; 3] = [120, 32, 3];
/// A return to the directory costs about 500 bytes, so it must save so many in each update. Half as many are worth a
/// signature's check.
const RETURN_BYTES: u32 = 64;

/// Drops the `updates` of those of a subscriber's `streams` that the directory proves in fewer bytes.
#[inline]
pub(super) fn leave_to_directory(
    view: &View,
    streams: &[(u32, &mut Stream)],
    updates: &mut [Option<Update<'_>>],
) {
    if streams.len() > MAX_SIGNATURES {
        return;
    }
    let count = |(_, stream): &(u32, &mut Stream)| (stream.plan.step, stream.lanes.len() as u32);
    let quoted = streams
        .iter()
        .zip(&*updates)
        .filter(|(_, update)| update.as_ref().is_some_and(|it| it.drifts.is_none()));
    let quoted = SmallVec::<[_; MAX_SIGNATURES]>::from_iter(quoted.map(|(it, _)| count(it)));
    let is_alone = streams.iter().filter(|(_, stream)| stream.due() < view.end()).count() == 1;
    for ((_, stream), update) in streams.iter().zip(updates) {
        update.take_if(|update| {
            // The directory takes a catch-up best from held leaves, and an alert's first quote may be its last.
            let may_return = update.quotes.edge() == view.state.end && stream.holding == Holding::Totals;
            let lanes = quoted.iter().filter(|(step, _)| *step <= stream.plan.step).map(|(_, lanes)| lanes);
            update.drifts.is_none()
                && (stream.holds || may_return)
                && (is_alone && stream.sleeps(view)
                    || stream.is_smaller_signed(view, lanes.sum()) == Some(true))
        });
    }
}

impl Stream {
    /// Whether it has one lane, which is smaller under its signed node than in a frame of so many `lanes`.
    #[inline]
    fn is_smaller_signed(&self, view: &View, lanes: u32) -> Option<bool> {
        let (&[(lane, _)], at) = (self.lanes.known(), view.moments.newest()?) else { return None };
        let place = at.directory.places.of(lane);
        let ((height, _), _) = signed_node(at, [place].into_iter())?;
        let links = if self.plan.uses_totals() { 0 } else { self.plan.step.min(PAGE_EPOCHS) as u32 };
        let signed = SIGNED_BYTES[0] + SIGNED_BYTES[1] * height + SIGNED_BYTES[2] * links;
        // The tree of quotes has a branch for each octave of places.
        let depth = (at.signed.head.lanes.ilog2() + 1).ilog2() + 1 + (place + 1).ilog2();
        let siblings = depth.saturating_sub(2 * lanes.ilog2());
        let quoted = QUOTED_BYTES[0] / lanes + QUOTED_BYTES[1] + QUOTED_BYTES[2] * siblings;
        Some(signed + RETURN_BYTES / if self.holds { 2 } else { 1 } < quoted)
    }

    /// Whether the whole market has lately had so few trades in a step that most of its siblings in the directory stay as
    /// the subscriber holds them. Each trade changes at most one, and the salt changes every sibling of a quote.
    #[inline]
    fn sleeps(&self, view: &View) -> bool {
        let (lanes, end) = (self.lanes.len(), view.state.end);
        let siblings = lanes as u64 * u64::from((view.state.lanes() / lanes).max(1).ilog2());
        let trades = |epoch| Some(view.in_memory(epoch)?.details.trade_count);
        let recent =
            end.checked_sub(PAGE_EPOCHS + 1).and_then(|start| Some(trades(end - 1)? - trades(start)?));
        let parts = if self.holds { 3 } else { 8 };
        recent
            .is_some_and(|trades| parts * trades * self.plan.step < siblings.saturating_sub(4) * PAGE_EPOCHS)
    }
}
