//! The commonest update, written straight to its bundle: one lane's shared step under its signed node.
//!
//! It reads little memory. Most siblings of a quiet lane have not changed, and the higher ones are shared by many.
//! See `journal/expected-pieces.md`.

use tickproof_core::evidence::{Anchor, Method};
use tickproof_core::proof::lane::SAME;

use super::Stream;
use super::bundle::{put_update, signed_node};
use crate::View;
use crate::directory::{PathSink, Paths};

impl Stream {
    /// Appends its next update with its anchor, and advances, if the update is of that kind.
    #[inline]
    pub(super) fn put_single(&mut self, view: &View, id: u32, out: &mut Vec<u8>) -> Option<()> {
        let (stride, &[(lane, true)]) = self.stride(view)? else { return None };
        let (at, epochs) = (view.moments.newest()?, stride.from..view.state.end);
        let place = at.directory.places.of(lane);
        let (step, (node, signed)) = (stride.step(place)?, signed_node(at, [place].into_iter())?);
        let (copy, length) = (&view.moments.steps.get()?.flat, epochs.end - epochs.start);
        let flat = copy.get_for(&at.directory, 1);
        flat.node(node.0, node.1)?;
        let held = node.0 + u32::from(at.stint.stamp().is_some());
        if self.siblings != held || epochs.start <= at.stint.resumed().0 {
            return None;
        }
        let is_quiet = step == [SAME];
        if is_quiet {
            // The subscriber must hold the same path, for its siblings to be numbered alike.
            let before = view.moments.at(epochs.start)?;
            let was_whole = (node.1 as usize + 1) << node.0 <= before.signed.head.lanes as usize;
            let was_here = before.directory.places.of(lane) == place;
            signed_node(before, [place].into_iter())
                .filter(|(old, _)| copy.knows(length) && was_whole && was_here && *old == node)?;
        }

        Anchor::Node(signed).encode(out);
        put_update(Method::Held, id, &epochs, out, |out| {
            out.extend_from_slice(step);
            let mut paths = Paths::new(out).building_on(held, None, 1);
            let put = |height: u32, paths: &mut Paths<'_>| match (place >> height) ^ 1 {
                index if is_quiet && flat.changes(height, index).is_same_for(length) => paths.held_sibling(),
                index => paths.digest(flat.node(height, index).expect("the copy has the node above it")),
            };
            let turns = place & ((1 << node.0) - 1);
            let (mut lefts, mut rights) = (turns, turns ^ ((1 << node.0) - 1));
            while let Some(height) = lefts.checked_ilog2() {
                put(height, &mut paths);
                lefts ^= 1 << height;
            }
            paths.leaf(0);
            paths.pairs(turns.trailing_ones());
            while rights != 0 {
                put(rights.trailing_zeros(), &mut paths);
                paths.pairs(1 + (turns >> (rights.trailing_zeros() + 1)).trailing_ones());
                rights &= rights - 1;
            }
            paths.stamp(&at.stint);
            paths.finish();
        });
        self.known = epochs.end;
        Some(())
    }
}
