//! Tells what a query's live updates would take, from a sample that can only be proven as a catch-up.

use tickproof_core::Epoch;

use super::{Packing, Prover, Stream};
use crate::View;

/// About what a live update takes to follow a held lane that has traded.
const FOLLOWED_BYTES: usize = 64;

/// What a walk has met in one lane's tree.
#[derive(Clone, Copy, Default)]
pub(super) struct Met {
    /// The wanted epochs with a trade.
    pub epochs: usize,
    /// Whether a live update would have opened the tree too.
    pub needs_tree: bool,
}

/// What the updates of a bundle state that live ones would not.
#[derive(Clone, Copy, Default)]
pub(super) struct Surplus {
    bytes: usize,
    idle_lanes: usize,
}

impl Surplus {
    /// Counts a lane that took so many `bytes` in an update of so many `results`.
    pub fn count_lane(&mut self, bytes: usize, met: Met, results: usize) {
        if !met.needs_tree {
            self.bytes += bytes.saturating_sub(results + FOLLOWED_BYTES * met.epochs.min(results));
            self.idle_lanes += usize::from(met.epochs == 0);
        }
    }

    pub fn add(&mut self, other: Self) {
        (self.bytes, self.idle_lanes) = (self.bytes + other.bytes, self.idle_lanes + other.idle_lanes);
    }
}

impl Prover {
    /// Proves the `epochs` before the edge `end` by the route and in the forms that `stream` would take, or as many as
    /// take `most_bytes`. Returns how many epochs that were, and about how many bytes they would have taken live.
    pub fn sample(
        &mut self,
        view: &View,
        stream: &Stream,
        end: u64,
        epochs: u64,
        most_bytes: usize,
    ) -> Option<(u64, usize)> {
        let (mut plan, mut chosen) = (stream.plan().clone(), stream.clone());
        chosen.choose_route(view);
        plan.step = plan.step.min(epochs);
        let first = end.checked_sub(epochs / plan.step * plan.step + 1)?;
        let mut cursor = plan.schedule(Epoch(first)).cursor(first + 1, plan.uses_table() || !plan.is_board());
        cursor.by_board = chosen.route.by_board();
        let mut sample = Stream { ahead: stream.ahead, ..Stream::new(plan, cursor).ok()?.until(Epoch(end)) }
            .without_notices_after(end, view);
        let (mut out, mut surplus_bytes) = (Vec::new(), 0);
        loop {
            let start = out.len();
            let packing = Packing { budget_bytes: most_bytes - start, delegation: false };
            let packed = self.bundle(view, [(0, &mut sample)], packing, &mut out);
            let path_bytes = (out.len() - start).saturating_sub(self.proofs.len());
            surplus_bytes +=
                self.surplus.bytes + path_bytes * self.surplus.idle_lanes / self.places.len().max(1);
            if packed.updates == 0 || out.len() >= most_bytes {
                return Some((sample.known - cursor.known.0, out.len().saturating_sub(surplus_bytes)));
            }
        }
    }
}
