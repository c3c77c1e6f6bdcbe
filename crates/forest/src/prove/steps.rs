//! The commonest steps of the busiest lanes, encoded once for all who take them.
//!
//! A lane's step is some tens of bytes, but it is made from ten cache lines that another core has just written. Here it
//! is one or two. See `journal/relay-cost.md`.

use tickproof_core::evidence::{Anchor, Method};
use tickproof_core::proof::lane::{ON_SIBLINGS, SAME};
use tickproof_core::proof::pass::Pass;
use tickproof_core::query::{Bounds, Overlap};
use tickproof_core::{Price, Qty, SECOND};

use super::Stream;
use super::bundle::{put_paths, put_update, signed_node};
use super::lanes::{is_one_piece, put_held_links, put_held_totals};
use crate::View;
use crate::directory::Paths;
use crate::fetch::fetch;
use crate::moment::Moment;

/// The places that have steps. Later lanes seldom trade.
const PLACES: usize = 2048;
/// The most lanes of one stream that are fetched ahead. More would push out those of the streams before it.
const FETCHED_LANES: usize = 64;
/// The bounds of no trade, which every filter leaves out.
const NO_TRADES: Bounds = Bounds { price: (Price(0), Price(-1)), qty: (Qty(0), Qty(0)) };

/// Steps to a view's newest edge, by place.
#[derive(Default)]
pub(crate) struct Steps {
    /// By totals, over one epoch and over a second, each with the edge that it starts from.
    totals: [(u64, Vec<Step<(), 63>>); 2],
    /// By the chain of prices, over one epoch, each with the bounds of its trades.
    links: Vec<Step<Bounds, 95>>,
    /// The signed node above each place, and then the path to that for a subscriber who holds one sibling.
    anchors: Vec<Step<Anchored, 253>>,
    /// If those paths refer to a stamp, the edge after which subscribers hold it.
    resumed: Option<u64>,
}

#[derive(Default)]
struct Anchored {
    anchor_bytes: u8,
    siblings: u8,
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
    /// One for each place. `put` writes it, and says something of it.
    fn all(at: &Moment, mut put: impl FnMut(u32, &mut Vec<u8>) -> T) -> Vec<Self> {
        let mut out = Vec::with_capacity(BYTES);
        let step = |place| {
            out.clear();
            let about = put(place as u32, &mut out);
            let length = if out.len() <= BYTES { out.len() as u8 } else { 0 };
            out.resize(BYTES, 0);
            Self { about, length, bytes: out[..].try_into().expect("it has that length") }
        };
        (0..at.directory.len().min(PLACES)).map(step).collect()
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

impl Steps {
    fn new(view: &View, at: &Moment) -> Self {
        let from = [1, SECOND as u64 / view.feed().epoch_ns].map(|epochs| at.end().saturating_sub(epochs));
        let held = |from, place| {
            let leaf = at.directory.at(place);
            let (_, old) = view.moments.at(from)?.directory.find(leaf.lane)?;
            (old.next == leaf.next).then_some((leaf, old))
        };
        let totals = |from| {
            Step::all(at, |place, out| {
                held(from, place).into_iter().for_each(|(leaf, old)| put_held_totals(leaf, old, out))
            })
        };
        let links = Step::all(at, |place, out| {
            let prices = at.prices(at.directory.at(place).lane);
            held(from[0], place).inspect(|(leaf, old)| put_held_links(leaf, old, prices.as_slice(), out));
            prices.map_or(NO_TRADES, |prices| prices.bounds())
        });
        let anchors = Step::all(at, |place, out| {
            let Some((node, signed)) = signed_node(at, [place].into_iter()) else {
                return Anchored::default();
            };
            Anchor::Node(signed).encode(out);
            let (anchor_bytes, mut paths) = (out.len() as u8, Paths::new(out).building_on(1, None, 1));
            put_paths(at, Some(node), &[(place, Some(0))], &mut paths);
            Anchored { anchor_bytes, siblings: paths.finish() as u8 }
        });
        let resumed = at.stint.stamp().map(|_| at.stint.resumed().0);
        Self { totals: from.map(|from| (from, totals(from))), links, anchors, resumed }
    }

    /// Appends the bundle of a stream's only due update, and advances the stream, if that is one step of one lane
    /// that has traded, with nothing to open at the window's start. Most are.
    #[inline]
    pub(super) fn bundle(&self, view: &View, id: u32, stream: &mut Stream, out: &mut Vec<u8>) -> Option<()> {
        let Stream { ref plan, schedule, known, holds, .. } = *stream;
        let (end, place) = (view.state.end, view.state.directory.places.of(stream.lanes.only(&view.state)?));
        let is_next =
            holds && !plan.is_board() && schedule.next_end(known) == end && plan.renewal(&schedule).is_none();
        let anchor = self.anchors.get(place as usize).filter(|anchor| is_next && anchor.length > 0)?;
        if Pass::leaving(plan, schedule, known, end).is_some() && stream.held.is_cut(schedule.horizon(end)) {
            return None;
        }
        if self.resumed.is_some_and(|resumed| known <= resumed || !(1..0x80).contains(&stream.siblings)) {
            return None;
        }
        let pass = Pass::entering(plan, schedule, known, end);
        let step = self.table(&pass).get(place, &pass).filter(|step| *step != [SAME])?;
        let (signed, paths) = anchor.bytes().split_at(anchor.about.anchor_bytes.into());
        out.extend_from_slice(signed);
        put_update(Method::Held, id, &(known..end), out, |out| {
            out.extend_from_slice(step);
            let start = out.len();
            out.extend_from_slice(paths);
            if let [ON_SIBLINGS, count, .., stamp] = &mut out[start..] {
                // The stamp is the last sibling, and indices start with the one leaf.
                (*count, *stamp) = (stream.siblings as u8, stream.siblings as u8);
            }
        });
        (stream.known, stream.siblings) = (end, anchor.about.siblings.into());
        Some(())
    }

    /// Fetches the steps of a stream's lanes, and the foot of their paths.
    #[inline]
    pub(super) fn fetch(&self, view: &View, stream: &Stream) {
        let (state, directory) = (&*view.state, &*view.state.directory);
        let pass = Pass::entering(&stream.plan, stream.schedule, stream.known, state.end);
        let (table, is_alone) = (self.table(&pass), stream.lanes.only(state).is_some());
        for (lane, _) in stream.lanes.each(state, pass.scope).take(FETCHED_LANES) {
            let Some((place, leaf)) = directory.find(lane) else { continue };
            match table {
                Table::Totals(steps) => steps.get(place as usize).map_or_else(|| fetch(leaf), fetch),
                Table::Links(steps) => steps.get(place as usize).map_or_else(|| fetch(leaf), fetch),
                Table::None => fetch(leaf),
            }
            match self.anchors.get(place as usize).filter(|_| is_alone && !matches!(table, Table::None)) {
                Some(anchor) => fetch(anchor),
                None => directory.fetch_path(place),
            }
        }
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

impl<'a> Table<'a> {
    /// The step of a lane that the walk wants, if it is here.
    #[inline]
    pub fn get(self, place: u32, pass: &Pass<'_>) -> Option<&'a [u8]> {
        let suits = |bounds| pass.plan.uses_bars || pass.plan.filter.overlap(bounds) == Overlap::Outside;
        let bytes = match self {
            Self::None => return None,
            Self::Totals(steps) => steps.get(place as usize)?.bytes(),
            Self::Links(steps) => steps.get(place as usize).filter(|step| suits(&step.about))?.bytes(),
        };
        (!bytes.is_empty()).then_some(bytes)
    }
}

impl View {
    /// Makes live updates cheaper to prove, and changes none. Call it on the thread that has just made the view.
    pub fn prepare_steps(&self) {
        self.moments.newest().inspect(|at| _ = self.moments.steps.get_or_init(|| Steps::new(self, at)));
    }
}
