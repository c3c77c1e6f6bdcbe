//! Whole updates of one lane, proven once for all who get them.
//!
//! A *cohort* is the queries that take the same step of one lane under its signed node, whatever their windows, columns
//! and thresholds. Their updates differ only in the query's id. See `journal/cohorts.md`.

use std::ops::Range;

use tickproof_core::codec::Reader;
use tickproof_core::evidence::Anchor;

use super::bundle::{put_paths, signed_node};
use super::passed::Passed;
use super::runs::Run;
use super::steps::Stride;
use super::{Prover, Stream};
use crate::directory::count_siblings;
use crate::{GENUINE, View};

/// The updates that cost as much singly, beyond their steps, as a whole run of them.
const SINGLE_UPDATES: u32 = 16;
/// Lower ids take one byte, as the one in a shared update does.
const SHORT_IDS: u32 = 0x80;

impl Prover {
    /// Appends the update of a stream's cohort with its anchor, and advances the stream, if that update has been made.
    #[inline]
    pub(super) fn follow_cohort(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let (stride, &[(lane, true)]) = stream.stride(view).filter(|_| id < SHORT_IDS)? else { return None };
        let place = view.state.directory.places.of(lane);
        let Some(&[held, siblings, id_at, ref update @ ..]) = stride.shared.updates.get(place, stride.filter)
        else {
            let make =
                |places, run: &mut Run| self.make_updates(Stride { filter: None, ..stride }, places, run);
            stride
                .step(place)
                .inspect(|_| stride.shared.updates.count(place, view.state.lanes(), SINGLE_UPDATES, make));
            return None;
        };
        let start = (stream.siblings == u32::from(held)).then_some(out.len())?;
        out.extend_from_slice(update);
        out[start + usize::from(id_at)] = id as u8;
        (stream.known, stream.siblings) = (view.state.end, siblings.into());
        Some(())
    }

    #[inline(never)]
    pub(super) fn make_updates(&mut self, stride: Stride<'_>, places: Range<u32>, run: &mut Run) {
        // A bundle is in the making.
        let (proof_bytes, leaves) = (self.proofs.len(), self.places.len());
        for place in places {
            run.put(place, |out| {
                let steps = self.put_for_cohort(&stride, place, out).and(stride.shared.steps.run(place));
                steps.map_or(Passed::NOTHING, |steps| *steps.passed(place))
            });
            self.proofs.truncate(proof_bytes);
            self.places.truncate(leaves);
        }
    }

    /// Proves a step for a member whose last update was under the lane's signed node too. Three bytes come first:
    /// how many siblings the member holds before the update and after it, and where its id is.
    fn put_for_cohort(&mut self, stride: &Stride<'_>, place: u32, out: &mut Vec<u8>) -> Option<()> {
        let view = stride.view;
        let (before, at) = (view.moments.at(stride.from)?, view.moments.newest()?);
        let (old_place, _) = before.directory.find(at.directory.at(place).lane)?;
        let ((old_node, _), (node, signed)) =
            (signed_node(before, [old_place].into_iter())?, signed_node(at, [place].into_iter())?);
        let held =
            count_siblings(|paths| put_paths(view, before, Some(old_node), &[(old_place, Some(0))], paths));
        self.add_steps(stride, [Some(place)].into_iter(), 0)?;
        let (update, mut siblings) = (self.updates.pop()?, held);
        out.extend([0; 3]);
        let start = out.len();
        Anchor::Node(signed).encode(out);
        let frame = out.len();
        self.put_alone(view, at, Some(node), &update, &mut siblings, out);
        // The id follows the frame's length and kind.
        let id_at = out.len() - Reader::new(&out[frame..]).blob().expect(GENUINE).len() + 1 - start;
        out[start - 3..start].copy_from_slice(&[held as u8, siblings as u8, id_at as u8]);
        Some(())
    }
}
