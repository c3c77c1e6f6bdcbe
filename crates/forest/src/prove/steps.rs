//! The steps of held lanes to a view's newest edge, encoded once for all who take them.
//!
//! A lane's step is some tens of bytes, but it is made from cache lines in every epoch that it spans. See
//! `journal/cohorts.md`.

use std::ops::Range;

use smallvec::SmallVec;
use tickproof_core::evidence::Method;
use tickproof_core::proof::lane::SAME;
use tickproof_core::proof::pass::Pass;
use tickproof_core::query::Filter;

use super::flat::LazyFlat;
use super::lanes::{Opened, is_one_piece, put_held_totals};
use super::passed::Passed;
use super::runs::{RUN_PLACES, Run, Runs};
use super::{Proven, Prover, Stream};
use crate::View;
use crate::directory::Places;
use crate::fetch::fetch;

/// The steps that cost as much singly as a whole run of them.
const SINGLE_STEPS: u32 = 8;
/// The most epochs in a step. Few subscribers with a longer one are due together.
const MAX_EPOCHS: usize = 32;
/// One view in so many makes a run without the one before. Until then its bounds only widen, and suit fewer filters.
const SLIDES: u64 = 16;

/// All that one view's live updates share.
#[derive(Default)]
pub(crate) struct Steps {
    /// By the epochs in a step: for those who follow chains of prices, and for those who follow totals.
    strides: [[Shared; 2]; MAX_EPOCHS],
    pub(super) flat: LazyFlat,
}

/// What is shared by those who take steps of one length and form.
#[derive(Default)]
pub(super) struct Shared {
    pub steps: Runs,
    /// See [`super::cohorts`].
    pub updates: Runs,
}

/// The steps that suit one walk.
#[derive(Clone, Copy)]
pub(super) struct Stride<'a> {
    pub view: &'a View,
    pub shared: &'a Shared,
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
        self.shared.steps.get(place, self.filter)
    }

    /// Notes that such a step has been made singly.
    pub fn count(&self, place: u32) {
        self.shared
            .steps
            .count(place, self.view.state.lanes(), SINGLE_STEPS, |places, run| self.make_steps(places, run));
    }

    /// Each kind of memory is fetched for the whole run before any is read, so that the cache misses overlap.
    #[inline(never)]
    fn make_steps(&self, places: Range<u32>, run: &mut Run) {
        let (view, before) = (self.view, self.view.moments.at(self.from));
        let leaves = places.clone().map(|place| view.state.directory.at(place));
        leaves.clone().for_each(fetch);
        let olds =
            leaves.clone().map(|leaf| Some(before?.directory.find(leaf.lane)?.1).inspect(|old| fetch(*old)));
        let olds = SmallVec::<[_; RUN_PLACES]>::from_iter(olds);
        let (mut links, mut starts) =
            (SmallVec::<[_; 10 * RUN_PLACES]>::new(), SmallVec::<[_; RUN_PLACES]>::new());
        let (end, earlier) = (view.state.end, self.earlier(places.start));
        for (leaf, old) in leaves.clone().zip(&olds).filter(|_| !self.by_totals) {
            let slid = earlier.and_then(|(steps, places)| {
                let place = places.of(leaf.lane);
                steps.run(place).and_then(|run| run.passed(place).slid(run.piece(place), leaf))
            });
            let from = match old {
                Some(old) if old.totals.sums.count == leaf.totals.sums.count => end,
                _ if slid.is_some() => end - 1,
                _ => self.from,
            };
            let link =
                |epoch| Some(((epoch - self.from) as u32, view.moments.at(epoch + 1)?.link(leaf.lane)?));
            let found = (from..end).filter_map(link).inspect(|(_, link)| fetch(*link));
            starts.push((slid, found.map(|link| links.push(link)).count()));
        }
        let (mut links, mut starts) = (&links[..], starts.iter());
        for ((place, leaf), old) in places.zip(leaves).zip(olds) {
            let (slid, count) = starts.next().unwrap_or(&(None, 0));
            let later = links.split_off(..*count).unwrap_or_default();
            run.put(place, |out| match old.filter(|old| old.next == leaf.next) {
                Some(old) if !self.by_totals => {
                    let (passed, bytes) = slid.unwrap_or_else(|| (Passed::at(old), &[]));
                    passed.put_step(
                        [old, leaf],
                        bytes,
                        later.iter().map(|(at, link)| (*at, link.prices())),
                        out,
                    )
                }
                old => {
                    old.inspect(|old| put_held_totals(leaf, old, out));
                    Passed::NOTHING
                }
            });
        }
    }

    /// The steps by links that ended an epoch earlier, and their lanes' places, if the run from `place` on is to use them.
    fn earlier(&self, place: u32) -> Option<(&'a Runs, &'a Places)> {
        let (moments, end) = (&self.view.moments, self.view.state.end);
        let is_anew =
            end - self.from == 1 || (end + u64::from(place) / RUN_PLACES as u64).is_multiple_of(SLIDES);
        let [by_links, _] =
            &moments.earlier_steps.get().filter(|_| !is_anew)?.strides[(end - self.from - 1) as usize];
        Some((&by_links.steps, &moments.at(end - 1)?.directory.places))
    }
}

impl Stream {
    /// Its stride and its lanes, if it is due and its next update may be nothing but their steps, as most are.
    #[inline]
    pub(super) fn stride<'a>(&'a self, view: &'a View) -> Option<(Stride<'a>, &'a [Opened])> {
        let (&Self { ref plan, schedule, known, .. }, end) = (self, view.state.end);
        let is_next =
            self.holds && self.stints_since.is_none() && end <= self.stop && schedule.next_end(known) == end;
        let lanes = self.lanes.named(&view.state, plan).filter(|_| is_next && !self.renews())?;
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
            proof: [start..self.proofs.len(), 0..0],
            places: Some(first_place..self.places.len()),
        });
        Some(())
    }
}

impl View {
    /// Lets the live updates that are proven from this view share their pieces. That changes no update.
    pub fn share_steps(&self) {
        let (Some(earlier), lanes) = (self.moments.earlier_steps.get(), self.state.lanes()) else {
            self.moments.steps.get_or_init(Steps::default);
            return;
        };
        let next = |old: &Shared| Shared { steps: old.steps.next(lanes), updates: old.updates.next(lanes) };
        let mut is_new = false;
        let steps = self.moments.steps.get_or_init(|| {
            is_new = true;
            let strides = earlier.strides.each_ref().map(|forms| forms.each_ref().map(next));
            Steps { strides, flat: earlier.flat.next(&self.state.directory) }
        });
        let mut prover = Prover::default();
        for (forms, from) in steps.strides.iter().zip((0..self.state.end).rev()).filter(|_| is_new) {
            for (shared, by_totals) in forms.iter().zip([false, true]) {
                let stride = Stride { view: self, shared, from, by_totals, filter: None };
                shared.steps.make_expected(lanes, |places, run| stride.make_steps(places, run));
                shared.updates.make_expected(lanes, |places, run| prover.make_updates(stride, places, run));
            }
        }
    }
}
