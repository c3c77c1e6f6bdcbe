//! The steps of held lanes to a view's newest edge, encoded once for all who take them.
//!
//! A lane's step is some tens of bytes, but it is made from cache lines in every epoch that it spans. Those of neighbouring
//! lanes lie together, so steps are made for a *run* of places at once, when that has been asked for often enough. See
//! `journal/cohorts.md`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tickproof_core::evidence::Method;
use tickproof_core::proof::lane::{Prices, SAME};
use tickproof_core::proof::pass::Pass;
use tickproof_core::query::{Bounds, Filter, Overlap};

use super::lanes::{is_one_piece, links_of, put_held_links, put_held_totals};
use super::{Proven, Prover, Stream};
use crate::View;
use crate::fetch::fetch;

/// The places that can have steps. Later lanes seldom trade.
const PLACES: usize = 1 << 14;
/// The places in a run.
const RUN_PLACES: usize = 32;
/// A run is made once this many of its steps have been made singly, which has cost about as much.
const SINGLE_STEPS: u32 = 2;
/// The most epochs in a step, each of which takes up to 51 bytes. Few subscribers with a longer one are due together.
const MAX_EPOCHS: usize = 32;

/// By the epochs in a step: the runs that follow lanes by their chains of prices, and those that do by their totals.
#[derive(Default)]
pub(crate) struct Steps([[OnceLock<Box<[Slot]>>; 2]; MAX_EPOCHS]);

#[derive(Default)]
struct Slot {
    asked: AtomicU32,
    /// Nobody waits while it is made, since that thread may have a lower priority.
    run: OnceLock<Run>,
}

struct Run {
    /// Each place's step, end to end. A lane that the subscriber cannot hold unchanged has an empty one.
    bytes: Vec<u8>,
    /// By the chain of prices, the bounds of each step's trades.
    bounds: Vec<Option<Bounds>>,
    starts: [u16; RUN_PLACES + 1],
}

/// The steps that suit one walk.
#[derive(Clone, Copy)]
pub(super) struct Table<'a> {
    view: &'a View,
    slots: &'a [Slot],
    /// The edge that they start from.
    from: u64,
    by_totals: bool,
    /// If there is one, a step serves only if this leaves out all its trades.
    filter: Option<&'a Filter>,
}

impl<'a> Table<'a> {
    /// That for a walk over held lanes, if it ends at the newest edge and can do without trees.
    #[inline]
    pub fn of(view: &'a View, pass: &Pass<'a>) -> Option<Self> {
        let (plan, epochs, by_totals) = (pass.plan, pass.epochs(), pass.plan.uses_totals());
        if epochs.end != view.state.end || (plan.uses_bars && !is_one_piece(pass)) {
            return None;
        }
        let tables = view.moments.steps.get()?.0.get((epochs.end - epochs.start).checked_sub(1)? as usize)?;
        let runs = || 0..view.state.lanes().min(PLACES).div_ceil(RUN_PLACES);
        let slots = tables[usize::from(by_totals)].get_or_init(|| runs().map(|_| Slot::default()).collect());
        let filter = (!plan.uses_bars).then_some(&plan.filter);
        Some(Self { view, slots, from: epochs.start, by_totals, filter })
    }

    /// The step of a lane that the walk wants. After a `None` the caller makes it singly.
    #[inline]
    pub fn get(&self, place: u32) -> Option<&'a [u8]> {
        let slot = self.slots.get(place as usize / RUN_PLACES)?;
        if slot.run.get().is_none() && slot.asked.fetch_add(1, Relaxed) == SINGLE_STEPS {
            slot.run.get_or_init(|| self.make_run(place - place % RUN_PLACES as u32));
        }
        self.made(place)
    }

    /// That step, if its run has been made.
    #[inline]
    fn made(&self, place: u32) -> Option<&'a [u8]> {
        let (run, index) =
            (self.slots.get(place as usize / RUN_PLACES)?.run.get()?, place as usize % RUN_PLACES);
        let is_left_out =
            |filter: &Filter| run.bounds[index].is_none_or(|it| filter.overlap(&it) == Overlap::Outside);
        Some(run.step(index)).filter(|step| !step.is_empty() && self.filter.is_none_or(is_left_out))
    }

    /// Fetches that step, and says whether it has been made.
    #[inline]
    pub fn fetch(&self, place: u32) -> bool {
        let (slot, index) = (self.slots.get(place as usize / RUN_PLACES), place as usize % RUN_PLACES);
        let Some(run) = slot.and_then(|slot| slot.run.get()) else { return false };
        fetch(run.step(index));
        self.filter.inspect(|_| fetch(&run.bounds[index]));
        true
    }

    #[cold]
    fn make_run(&self, first: u32) -> Run {
        let (view, directory) = (self.view, &self.view.state.directory);
        let (before, mut links) = (view.moments.at(self.from), Vec::new());
        let leaves = (first..directory.len() as u32).take(RUN_PLACES).map(|place| directory.at(place));
        leaves.clone().for_each(fetch);
        let pairs =
            leaves.map(|leaf| (leaf, before.and_then(|before| Some(before.directory.find(leaf.lane)?.1))));
        pairs.clone().filter_map(|(_, old)| old).for_each(fetch);
        let bounds = Vec::with_capacity(if self.by_totals { 0 } else { RUN_PLACES });
        let mut run = Run { bytes: Vec::with_capacity(128 * RUN_PLACES), bounds, starts: [0; _] };
        for ((leaf, old), end) in pairs.zip(&mut run.starts[1..]) {
            let old = old.filter(|old| old.next == leaf.next);
            if self.by_totals {
                old.inspect(|old| put_held_totals(leaf, old, &mut run.bytes));
            } else {
                links.clear();
                old.inspect(|old| links.extend(links_of(view, leaf, old, self.from..view.state.end)));
                old.inspect(|old| put_held_links(leaf, old, &links, &mut run.bytes));
                run.bounds.push(links.iter().map(Prices::bounds).reduce(union));
            }
            *end = run.bytes.len().try_into().expect("a step takes under 2 KiB");
        }
        run
    }
}

impl Prover {
    /// Proves the stream's next update if it is nothing but steps that are here, as most are.
    #[inline]
    pub(super) fn step(&mut self, view: &View, stream: &mut Stream, id: u32) -> Option<()> {
        let (Stream { plan, schedule, known, .. }, end) = (&*stream, view.state.end);
        let is_next = stream.holds
            && stream.stints_since.is_none()
            && end <= stream.stop
            && schedule.next_end(*known) == end;
        let lanes = stream.lanes.named(&view.state, plan).filter(|_| is_next && !stream.renews())?;
        if Pass::leaving(plan, *schedule, *known, end).is_some() && stream.held.is_cut(schedule.horizon(end))
        {
            return None;
        }
        let table = Table::of(view, &Pass::entering(plan, *schedule, *known, end))?;
        let (start, places, mut is_quiet) = (self.proofs.len(), self.places.len(), false);
        for &(lane, is_wanted) in lanes {
            let place = view.state.directory.places.of(lane);
            let Some(step) = table.made(place).filter(|_| is_wanted) else {
                self.proofs.truncate(start);
                self.places.truncate(places);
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
            epochs: std::mem::replace(&mut stream.known, end)..end,
            edge: end,
            is_alone: false,
            proof: [start..self.proofs.len(), 0..0],
            places: Some(places..self.places.len()),
        });
        Some(())
    }
}

impl Run {
    #[inline]
    fn step(&self, index: usize) -> &[u8] {
        &self.bytes[self.starts[index] as usize..self.starts[index + 1] as usize]
    }
}

fn union(a: Bounds, b: Bounds) -> Bounds {
    Bounds {
        price: (a.price.0.min(b.price.0), a.price.1.max(b.price.1)),
        qty: (a.qty.0.min(b.qty.0), a.qty.1.max(b.qty.1)),
    }
}

impl View {
    /// Lets the live updates that are proven from this view share their lanes' steps. That changes no update.
    pub fn prepare_steps(&self) {
        self.moments.steps.get_or_init(Steps::default);
    }
}
