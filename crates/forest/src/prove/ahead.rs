//! Fetches what the next streams' updates will read.
//!
//! A live update computes little. It follows a few chains of pointers through memory that no cache holds, and each
//! link would wait for the one before. Here the same link of many chains is asked for at once.

use std::sync::Arc;

use smallvec::SmallVec;
use tickproof_core::proof::pass::Pass;

use super::steps::Stride;
use super::{Prover, Stream};
use crate::fetch::fetch;
use crate::store::PageFile;
use crate::{PAGE_EPOCHS, View};

/// The most records that are fetched at once. More would push the first out of a core's own cache.
const MAX_RECORDS: usize = 256;

/// The most lanes of one stream that are fetched. More would push out those of the streams before it.
const MAX_LANES: usize = 64;
/// More lanes than most batches have.
const USUAL_LANES: usize = 512;

/// A lane's record in a page.
pub(super) type Coming = (Arc<PageFile>, u32);

impl Prover {
    /// Makes it quicker to prove these streams next, and changes no proof. It never reads the disk.
    pub fn fetch_ahead<'a>(&mut self, view: &View, streams: impl Iterator<Item = &'a Stream> + Clone) {
        let end = view.state.end;
        let streams =
            streams.filter(|stream| stream.holds && !stream.plan.is_board() && stream.due() < view.end());
        let cut = streams.clone().map(|stream| (stream, stream.schedule.horizon(end)));
        let cut = cut.filter(|(stream, horizon)| stream.held.is_cut(*horizon));
        streams.clone().for_each(|stream| stream.lanes.fetch());
        cut.clone().for_each(|(stream, _)| stream.held.fetch());
        fetch_steps(view, streams);
        let records = cut
            .flat_map(|(Stream { plan, schedule, known, held, .. }, horizon)| {
                let leads = Pass::entering(plan, *schedule, *known, end).lead(2 * PAGE_EPOCHS) > 0;
                held.records(horizon, !leads)
            })
            .take(MAX_RECORDS);
        self.coming.extend(records.filter_map(|(page, lane)| Some((view.archive.loaded_page(page)?, lane))));
        self.coming.iter().for_each(|(file, lane)| file.fetch_lane(*lane));
        self.coming.drain(..).for_each(|(file, lane)| file.fetch_record(lane));
    }
}

/// Fetches the update of each stream's cohort, or else the steps of its lanes and the foot of their paths.
#[inline]
fn fetch_steps<'a>(view: &View, streams: impl Iterator<Item = &'a Stream>) {
    let (state, directory) = (&*view.state, &*view.state.directory);
    let mut lanes = SmallVec::<[_; USUAL_LANES]>::new();
    for stream in streams {
        let pass = Pass::entering(&stream.plan, stream.schedule, stream.known, state.end);
        let (stride, is_alone) = (Stride::of(view, &pass), stream.lanes.count(state, pass.scope) == 1);
        let (shared, filter) = (stride.map(|stride| stride.shared), stride.and_then(|stride| stride.filter));
        for (lane, _) in stream.lanes.each(state, pass.scope).take(MAX_LANES) {
            let place = directory.places.of(lane);
            shared.inspect(|shared| if is_alone { &shared.updates } else { &shared.steps }.fetch_slot(place));
            lanes.push((place, is_alone, shared, filter));
        }
    }
    let flat = view.moments.steps.get().map(|steps| steps.flat.get()).unwrap_or_default();
    for &(place, is_alone, shared, filter) in &lanes {
        if is_alone && shared.is_some_and(|shared| shared.updates.fetch(place, filter)) {
            continue;
        }
        if !shared.is_some_and(|shared| shared.steps.fetch(place, filter)) {
            fetch(directory.at(place));
        }
        if !flat.fetch_path(place) {
            directory.fetch_path(place);
        }
    }
}
