//! The commonest steps of the busiest lanes, encoded once for all who take them.
//!
//! A lane's step is some tens of bytes, but it is made from ten cache lines that another core has just written. Here it
//! is one or two. See `journal/relay-cost.md`.

use tickproof_core::proof::pass::Pass;
use tickproof_core::query::{Bounds, Overlap};
use tickproof_core::{Price, Qty, SECOND};

use super::lanes::{is_one_piece, put_held_links, put_held_totals};
use crate::View;
use crate::directory::Leaf;
use crate::moment::Moment;

/// The places that have steps. Later lanes seldom trade.
const PLACES: usize = 2048;
/// The bounds of no trade, which every filter leaves out.
const NO_TRADES: Bounds = Bounds { price: (Price(0), Price(-1)), qty: (Qty(0), Qty(0)) };

/// Steps to a view's newest edge, by place.
#[derive(Default)]
pub(crate) struct Steps {
    /// By totals, over one epoch and over a second, each with the edge that it starts from.
    totals: [(u64, Vec<Step<(), 63>>); 2],
    /// By the chain of prices, over one epoch, each with the bounds of its trades.
    links: Vec<Step<Bounds, 95>>,
}

/// What a proof has for one lane. It is empty if the lane has no such step, or that is too long.
#[repr(C, align(64))]
pub(super) struct Step<T, const BYTES: usize> {
    about: T,
    length: u8,
    bytes: [u8; BYTES],
}

/// The steps that suit one walk.
#[derive(Clone, Copy)]
pub(super) enum Table<'a> {
    None,
    Totals(&'a [Step<(), 63>]),
    Links(&'a [Step<Bounds, 95>]),
}

impl<T, const BYTES: usize> Step<T, BYTES> {
    /// One for each place. `put` writes that from an old leaf to a new, and says something of it.
    fn all(
        before: Option<&Moment>,
        at: &Moment,
        mut put: impl FnMut(&Leaf, Option<&Leaf>, &mut Vec<u8>) -> T,
    ) -> Vec<Self> {
        let (Some(before), mut out) = (before, Vec::with_capacity(BYTES)) else { return Vec::new() };
        let step = |place| {
            let leaf = at.directory.at(place as u32);
            let old =
                before.directory.find(leaf.lane).map(|(_, old)| old).filter(|old| old.next == leaf.next);
            out.clear();
            let about = put(leaf, old, &mut out);
            let length = if out.len() <= BYTES { out.len() as u8 } else { 0 };
            out.resize(BYTES, 0);
            Self { about, length, bytes: out[..].try_into().expect("it has that length") }
        };
        (0..at.directory.len().min(PLACES)).map(step).collect()
    }

    #[inline]
    fn put(&self, out: &mut Vec<u8>) -> bool {
        // A copy of a fixed length is a few instructions.
        let end = out.len() + usize::from(self.length);
        out.extend_from_slice(&self.bytes);
        out.truncate(end);
        self.length > 0
    }
}

impl Steps {
    fn new(view: &View, at: &Moment) -> Self {
        let from = [1, SECOND as u64 / view.feed().epoch_ns].map(|epochs| at.end().saturating_sub(epochs));
        let totals = |leaf: &Leaf, old: Option<&Leaf>, out: &mut Vec<u8>| {
            old.into_iter().for_each(|old| put_held_totals(leaf, old, out))
        };
        let links = Step::all(view.moments.at(from[0]), at, |leaf, old, out| {
            let prices = at.prices(leaf.lane);
            old.inspect(|old| put_held_links(leaf, old, prices.as_slice(), out));
            prices.map_or(NO_TRADES, |prices| prices.bounds())
        });
        Self { totals: from.map(|from| (from, Step::all(view.moments.at(from), at, totals))), links }
    }

    /// Those for a walk over held lanes that ends at the newest edge.
    #[inline]
    pub(super) fn table(&self, pass: &Pass<'_>) -> Table<'_> {
        let (plan, from) = (pass.plan, pass.epochs().start);
        match self.totals.iter().find(|(edge, _)| *edge == from) {
            _ if plan.uses_bars && !is_one_piece(pass) => Table::None,
            Some((_, steps)) if plan.uses_totals() => Table::Totals(steps),
            Some(_) if from + 1 == pass.to() => Table::Links(&self.links),
            _ => Table::None,
        }
    }
}

impl Table<'_> {
    /// Writes the step of a lane that the walk wants, if it is here.
    #[inline]
    pub fn put(self, place: u32, pass: &Pass<'_>, out: &mut Vec<u8>) -> bool {
        let suits = |bounds| pass.plan.uses_bars || pass.plan.filter.overlap(bounds) == Overlap::Outside;
        match self {
            Self::None => false,
            Self::Totals(steps) => steps.get(place as usize).is_some_and(|step| step.put(out)),
            Self::Links(steps) => {
                steps.get(place as usize).is_some_and(|step| suits(&step.about) && step.put(out))
            }
        }
    }
}

impl View {
    /// Makes live updates cheaper to prove, and changes none. Call it on the thread that has just made the view.
    pub fn prepare_steps(&self) {
        self.moments.newest().inspect(|at| _ = self.moments.steps.get_or_init(|| Steps::new(self, at)));
    }
}
