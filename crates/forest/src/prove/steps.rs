//! The steps of held lanes to a view's newest edge, encoded once for all who take them.
//!
//! A lane's step is some tens of bytes, but it is made from cache lines in every epoch that it spans. See
//! `journal/cohorts.md` and `journal/expected-pieces.md`.

use std::ops::Range;

use smallvec::SmallVec;
use tickproof_core::evidence::Method;
use tickproof_core::proof::lane::SAME;
use tickproof_core::proof::pass::Pass;
use tickproof_core::query::Filter;

use super::flat::LazyFlat;
use super::lanes::{Opened, is_one_piece, put_held_totals};
use super::passed::Passed;
use super::runs::{PLACES, RUN_PLACES, Run, Runs};
use super::{Proven, Prover, Stream};
use crate::View;
use crate::directory::{Leaf, Places};
use crate::fetch::fetch;
use crate::moment::Moment;

/// The steps that cost as much singly as a whole run of them.
const SINGLE_STEPS: u32 = 8;
/// The most epochs in a step. Few subscribers with a longer one are due together.
const MAX_EPOCHS: usize = 32;
/// Every update waits while expected runs are made, so whatever subscribers ask for, those take about 3 ms at most.
const MAX_EXPECTED_RUNS: usize = 640;
/// One view in so many makes a run without the one before. Until then its bounds only widen, and suit fewer filters.
const SLIDES: u64 = 32;

/// All that one view's live updates share.
#[derive(Default)]
pub(crate) struct Steps {
    /// By the epochs in a step: for those who follow chains of prices, and for those who follow totals.
    strides: [[Runs; 2]; MAX_EPOCHS],
    pub(super) flat: LazyFlat,
}

/// The steps that suit one walk.
#[derive(Clone, Copy)]
pub(super) struct Stride<'a> {
    pub view: &'a View,
    pub shared: &'a Runs,
    /// The edge that they start from.
    pub from: u64,
    pub by_totals: bool,
    /// If there is one, a step serves only if this leaves out all its trades.
    pub filter: Option<&'a Filter>,
}

impl<'a> Stride<'a> {
    /// That of a walk over held lanes, if it ends at the newest edge and may do without trees.
    #[inline]
    pub fn of(view: &'a View, pass: &Pass<'a>) -> Option<Self> {
        let (plan, epochs, by_totals) = (pass.plan, pass.epochs(), pass.plan.uses_totals());
        if epochs.end != view.state.end || (plan.uses_bars && !is_one_piece(pass)) {
            return None;
        }
        let forms =
            view.moments.steps.get()?.strides.get((epochs.end - epochs.start).checked_sub(1)? as usize)?;
        let filter = (!plan.uses_bars).then_some(&plan.filter);
        Some(Self { view, shared: &forms[usize::from(by_totals)], from: epochs.start, by_totals, filter })
    }

    /// The step of a lane that the walk wants, if it has been made and serves.
    #[inline]
    pub fn step(&self, place: u32) -> Option<&'a [u8]> {
        self.shared.get(place, self.filter)
    }

    /// Notes that such a step has been made singly.
    pub fn count(&self, place: u32) {
        self.shared
            .count(place, self.view.state.lanes(), SINGLE_STEPS, |places, run| self.make_steps(places, run));
    }

    /// Each kind of memory is fetched for the whole run before any is read, so that the cache misses overlap.
    #[inline(never)]
    fn make_steps(&self, places: Range<u32>, run: &mut Run) {
        let (view, end, before) = (self.view, self.view.state.end, self.view.moments.at(self.from));
        let (flat, earlier) = (view.moments.steps.get().map(|it| it.flat.get()), self.earlier(places.start));
        let has_places = |moment: &Moment| moment.directory.places.is(&view.state.directory.places);
        let unmoved = self.from.checked_sub(1).and_then(|edge| view.moments.at(edge)).is_some_and(has_places);
        let same_run = earlier.and_then(|(steps, _)| steps.run(places.start)).inspect(|run| run.fetch());

        let mut sources = SmallVec::<[_; RUN_PLACES]>::new();
        for place in places.clone() {
            let changes = flat.unwrap_or_default().changes(0, place);
            let has_same_ends = unmoved && changes.is_same_for(1) && changes.was_same_before(end - self.from);
            sources.push(match same_run.filter(|_| has_same_ends) {
                _ if before.is_none() => Source::Bytes(&[], &Passed::NOTHING),
                _ if changes.is_same_for(end - self.from) => Source::Bytes(&[SAME], &Passed::NOTHING),
                Some(run) => Source::Bytes(run.piece(place), run.passed(place).unwrap_or(&Passed::NOTHING)),
                None => {
                    let leaf = view.state.directory.at(place);
                    fetch(leaf);
                    before
                        .filter(|it| has_places(it) && place < it.signed.head.lanes)
                        .inspect(|it| fetch(it.directory.at(place)));
                    Source::Leaf(leaf, None, 0)
                }
            });
        }
        let mut links = SmallVec::<[_; 10 * RUN_PLACES]>::new();
        for source in sources.iter_mut().filter(|_| !self.by_totals) {
            let Source::Leaf(leaf, slid, count) = source else { continue };
            *slid = earlier.and_then(|(steps, places)| {
                let place = places.of(leaf.lane);
                steps.run(place).and_then(|run| {
                    run.passed(place).unwrap_or(&Passed::NOTHING).slid(run.piece(place), leaf)
                })
            });
            let link =
                |epoch| Some(((epoch - self.from) as u32, view.moments.at(epoch + 1)?.link(leaf.lane)?));
            let found = (if slid.is_some() { end - 1 } else { self.from }..end).filter_map(link);
            *count = found.inspect(|(_, link)| fetch(*link)).map(|link| links.push(link)).count();
        }
        let mut links = &links[..];
        for (place, source) in places.zip(&sources) {
            run.put(place, |out| match source {
                Source::Bytes(step, passed) => {
                    out.extend_from_slice(step);
                    passed.an_epoch_later()
                }
                Source::Leaf(leaf, slid, count) => {
                    let later = links.split_off(..*count).unwrap_or_default();
                    let Some(old) = before.and_then(|before| self.old(before, leaf)) else {
                        return Passed::NOTHING;
                    };
                    if self.by_totals {
                        put_held_totals(leaf, old, out);
                        return Passed::NOTHING;
                    }
                    let (passed, bytes) = slid.unwrap_or((Passed::NOTHING, &[]));
                    passed.put_step(
                        [old, leaf],
                        bytes,
                        later.iter().map(|(at, link)| (*at, link.prices())),
                        out,
                    )
                }
            });
        }
    }

    /// A lane's leaf at the moment `before` the step, if the step from there is the same for every query.
    #[inline]
    fn old(&self, before: &'a Moment, leaf: &Leaf) -> Option<&'a Leaf> {
        // What a notice of amendments shows depends on the query.
        if self.view.state.directory.logs.after(self.from, leaf.lane).is_some() {
            return None;
        }
        Some(before.directory.find(leaf.lane)?.1).filter(|old| old.next == leaf.next)
    }

    /// The like steps that ended an epoch earlier, and their lanes' places, if the run from `place` on is to use them.
    fn earlier(&self, place: u32) -> Option<(&'a Runs, &'a Places)> {
        let (moments, end) = (&self.view.moments, self.view.state.end);
        let is_anew =
            end - self.from == 1 || (end + u64::from(place) / RUN_PLACES as u64).is_multiple_of(SLIDES);
        let forms =
            &moments.earlier_steps.get().filter(|_| !is_anew)?.strides[(end - self.from - 1) as usize];
        Some((&forms[usize::from(self.by_totals)], &moments.at(end - 1)?.directory.places))
    }
}

/// What a step is made from.
enum Source<'a> {
    Bytes(&'a [u8], &'a Passed),
    /// With what it keeps of the step that ended an epoch earlier, and how many links it adds.
    Leaf(&'a Leaf, Option<(Passed, &'a [u8])>, usize),
}

impl Stream {
    /// Its stride and its lanes, if it is due and its next update may be nothing but their steps, as most are.
    #[inline]
    pub(super) fn stride<'a>(&'a self, view: &'a View) -> Option<(Stride<'a>, &'a [Opened])> {
        let (&Self { ref plan, schedule, known, .. }, end) = (self, view.state.end);
        let is_next =
            self.holds && self.stints_since.is_none() && end <= self.stop && schedule.next_end(known) == end;
        let lanes = self
            .lanes
            .named(&view.state, plan)
            .filter(|_| is_next && !self.renews() && !self.may_need_words(view.standing()))?;
        if !plan.lists_trades
            && self.held.is_cut(schedule.start_of(end))
            && Pass::leaving(plan, schedule, known, end).is_some()
        {
            return None;
        }
        Some((Stride::of(view, &Pass::entering(plan, schedule, known, end))?, lanes))
    }
}

impl Prover {
    /// Proves the stream's next update if that is nothing but steps which have been made.
    #[inline]
    pub(super) fn step(&mut self, view: &View, stream: &mut Stream, id: u32) -> Option<()> {
        let (stride, lanes) = stream.stride(view)?;
        let places =
            lanes.iter().map(|&(lane, is_wanted)| is_wanted.then(|| view.state.directory.places.of(lane)));
        self.add_steps(&stride, places, id)?;
        stream.known = view.state.end;
        Some(())
    }

    /// Adds an update of the steps at some places, unless a place or its step is lacking.
    #[inline]
    pub(super) fn add_steps(
        &mut self,
        stride: &Stride<'_>,
        places: impl Iterator<Item = Option<u32>>,
        id: u32,
    ) -> Option<()> {
        let (start, first_place, end) = (self.proofs.len(), self.places.len(), stride.view.state.end);
        let mut is_quiet = false;
        for place in places {
            let Some((place, step)) = place.and_then(|place| Some((place, stride.step(place)?))) else {
                self.proofs.truncate(start);
                self.places.truncate(first_place);
                return None;
            };
            self.proofs.extend_from_slice(step);
            self.places.push(place);
            is_quiet |= step == [SAME];
        }
        self.updates.push(Proven {
            id,
            stream: 0,
            holds: true,
            is_quiet,
            method: Method::Held,
            epochs: stride.from..end,
            edge: end,
            is_alone: false,
            has_words: false,
            proof: [start..self.proofs.len(), 0..0],
            places: Some(first_place..self.places.len()),
        });
        Some(())
    }
}

impl View {
    /// Lets the live updates that are proven from this view share their pieces, and makes those that are expected. That
    /// changes no update.
    pub fn share_steps(&self) {
        let (Some(earlier), lanes) = (self.moments.earlier_steps.get(), self.state.lanes()) else {
            self.moments.steps.get_or_init(Steps::default);
            return;
        };
        let mut is_new = false;
        let steps = self.moments.steps.get_or_init(|| {
            is_new = true;
            let strides =
                earlier.strides.each_ref().map(|forms| forms.each_ref().map(|runs| runs.next(lanes)));
            Steps { strides, flat: earlier.flat.next(&self.state.directory) }
        });
        let mut strides = Vec::new();
        for (forms, from) in steps.strides.iter().zip((0..self.state.end).rev()).filter(|_| is_new) {
            let used = forms.iter().zip([false, true]).filter(|(runs, _)| runs.is_used());
            strides.extend(used.map(|(shared, by_totals)| Stride {
                view: self,
                shared,
                from,
                by_totals,
                filter: None,
            }));
        }
        // All strides read the same leaves, so each run's are fetched once.
        let firsts = (0..lanes.min(PLACES) as u32).step_by(RUN_PLACES);
        let runs = firsts.flat_map(|first| strides.iter().map(move |stride| (stride, first)));
        for (stride, first) in
            runs.filter(|(stride, first)| stride.shared.expects(*first)).take(MAX_EXPECTED_RUNS)
        {
            stride.shared.make(first, lanes, |places, run| stride.make_steps(places, run));
        }
    }
}
