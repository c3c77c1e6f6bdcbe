//! Fetches what the next streams' updates will read.
//!
//! A live update computes little. It follows a few chains of pointers through memory that no cache holds, and each
//! link would wait for the one before. Here the same link of many chains is asked for at once.

use std::sync::Arc;

use smallvec::SmallVec;
use tickproof_core::proof::pass::Pass;

use super::quoted::Holding;
use super::steps::Stride;
use super::{Prover, Stream};
use crate::fetch::fetch;
use crate::store::PageFile;
use crate::{PAGE_EPOCHS, View};

/// The most records that are fetched at once. More would push the first out of a core's own cache.
const MAX_RECORDS: usize = 256;

/// The most lanes of one stream that are fetched. More would push out those of the streams before it.
pub(super) const MAX_LANES: usize = 64;
/// More streams and lanes than most batches have.
const USUAL_STREAMS: usize = 64;
const USUAL_LANES: usize = 512;

/// A lane's record in a page.
pub(super) type Coming = (Arc<PageFile>, u32);

impl Prover {
    /// Makes it quicker to prove these streams next, and changes no proof. It never reads the disk.
    pub fn fetch_ahead<'a>(&mut self, view: &View, streams: impl Iterator<Item = &'a Stream>) {
        let end = view.state.end;
        let mut quoted = SmallVec::<[_; USUAL_STREAMS]>::new();
        let (mut due, mut cut) =
            (SmallVec::<[_; USUAL_STREAMS]>::new(), SmallVec::<[_; USUAL_STREAMS]>::new());
        let is_live = |stream: &Stream| stream.holds || stream.holding != Holding::No;
        let is_due =
            |stream: &&Stream| is_live(stream) && !stream.plan.is_board() && stream.due() < view.end();
        streams.filter(is_due).for_each(|stream| {
            fetch(stream.lanes.known());
            stream.holding.fetch();
            if stream.holds {
                due.push(stream)
            } else {
                quoted.push(stream)
            }
            let horizon = stream.schedule.horizon(end);
            if !stream.plan.lists_trades && horizon < stream.schedule.first && stream.held.is_cut(horizon) {
                stream.held.fetch();
                cut.push((stream, horizon));
            }
        });
        fetch_steps(view, &due);
        self.quoting.fetch(view, &quoted);
        let (openings, mut spans) = (&view.memo.openings, SmallVec::<[_; MAX_RECORDS]>::new());
        for (stream @ Stream { plan, schedule, known, held, .. }, horizon) in cut {
            let Some(pass) = Pass::leaving(plan, *schedule, *known, end) else { continue };
            let (is_packed, descends) = (stream.packs() && plan.uses_bars, pass.lead(2 * PAGE_EPOCHS) == 0);
            let own = held.cut(horizon).map(|span| (span, is_packed.then(|| span.key(&pass)), descends));
            spans.extend(own.take(MAX_RECORDS - spans.len()));
        }
        spans.iter().filter_map(|(_, key, _)| *key).for_each(|key| openings.fetch_slot(key));
        spans.retain(|(_, key, _)| !key.is_some_and(|key| openings.fetch(key)));
        let records = spans.iter().flat_map(|(span, _, descends)| span.records(*descends)).take(MAX_RECORDS);
        self.coming.extend(records.filter_map(|(page, lane)| Some((view.archive.loaded_page(page)?, lane))));
        self.coming.iter().for_each(|(file, lane)| file.fetch_lane(*lane));
        self.coming.drain(..).for_each(|(file, lane)| file.fetch_record(lane));
    }
}

/// Fetches the steps of each stream's lanes, and the foot of their paths.
#[inline]
fn fetch_steps(view: &View, streams: &[&Stream]) {
    let (state, directory) = (&*view.state, &*view.state.directory);
    let count = |stream: &Stream| stream.lanes.known().len().min(MAX_LANES);
    // A loop with nothing else in it lets the cache misses of these overlap too.
    let mut places = SmallVec::<[_; USUAL_LANES]>::new();
    streams.iter().for_each(|it| places.extend(it.lanes.known()[..count(it)].iter().map(|(lane, _)| *lane)));
    places.iter_mut().for_each(|lane| *lane = directory.places.of(*lane));

    let (mut wanted, mut rest) = (SmallVec::<[_; USUAL_STREAMS]>::new(), &places[..]);
    for stream in streams {
        let stride =
            Stride::of(view, &Pass::entering(&stream.plan, stream.schedule, stream.known, state.end));
        let places = rest.split_off(..count(stream)).unwrap_or_default();
        stride.inspect(|stride| places.iter().for_each(|place| stride.shared.fetch_slot(*place)));
        let (shared, filter) = (stride.map(|stride| stride.shared), stride.and_then(|stride| stride.filter));
        let before =
            view.moments.at(stream.known).filter(|before| before.directory.places.is(&directory.places));
        wanted.push((places, shared, filter, before));
    }
    let flat = view.moments.steps.get().map(|steps| steps.flat.get()).unwrap_or_default();
    for &(places, shared, filter, before) in &wanted {
        for &place in places {
            if !shared.is_some_and(|shared| shared.fetch(place, filter)) {
                fetch(directory.at(place));
                before.filter(|it| place < it.signed.head.lanes).inspect(|it| fetch(it.directory.at(place)));
                // Its trades may match, and then its tree is walked.
                filter.inspect(|_| fetch(state.lane(place)));
            }
            if !flat.fetch_path(place) {
                directory.fetch_path(place);
            }
        }
    }
}
