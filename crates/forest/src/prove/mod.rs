//! Makes the updates that `tickproof_core::Subscription` checks.

mod ahead;
mod bundle;
mod held;
mod lanes;
mod market;
mod segment;
mod steps;
mod stream;
mod table;
mod tree;

use std::ops::Range;

pub use bundle::{Packed, Packing};
pub(crate) use steps::Steps;
pub use stream::{Estimate, Stream, StreamKey};
use tickproof_core::evidence::Method;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::schedule::Schedule;

use self::held::Held;
use self::tree::Walk;
use crate::directory::{Siblings, Wanted};
use crate::moment::Moment;
use crate::{Unavailable, View};

/// What an update of one lane aims to stay under, so that a failover or a live result waits for little.
const TARGET_BYTES: usize = 256 << 10;
/// Each piece of a first window opens every lane again, which takes up to some kilobytes. So each of several lanes
/// may write this much, whatever the budget, unless all of them together pass the second number: then they share that evenly.
const LANE_BYTES: (usize, usize) = (32 << 10, 24 << 20);
/// The most results times lanes in one update, which bounds what its leaving edges take.
const MAX_LANE_RESULTS: u64 = 1024;
/// Missed updates with a step of at least this many epochs are proven one by one, as they would have been sent.
/// With a shorter step, one walk of the trees is smaller.
const REPLAYED_STEP: u64 = 5;

/// Scratch space. Keep one for each thread.
#[derive(Default)]
pub struct Prover {
    /// The updates of the bundle in the making, and their proofs and leaves end to end.
    updates: Vec<Proven>,
    proofs: Vec<u8>,
    places: Vec<u32>,
    wanted: Vec<Wanted>,
    siblings: Siblings,
    pending: Vec<held::Pending>,
    coming: Vec<ahead::Coming>,
    /// Holds what is read from disk.
    buffer: Vec<u8>,
    tables: table::TablePaths,
}

/// An update that lacks only its paths through the directory.
#[derive(Clone)]
struct Proven {
    id: u32,
    /// Its stream's place among those of its bundle.
    stream: usize,
    /// Whether the subscriber will hold its lanes.
    holds: bool,
    /// Whether it has a held lane that has not changed, whose neighbours may well not have either.
    is_quiet: bool,
    method: Method,
    epochs: Range<u64>,
    /// The edge of the moment that it is proven against.
    edge: u64,
    /// Whether it has too many leaves to share its paths, or none in the directory.
    is_alone: bool,
    /// What of its proof goes before the paths, and what after.
    proof: [Range<usize>; 2],
    /// Where its leaves are in the directory. A table has none there, and has its paths already.
    places: Option<Range<usize>>,
}

impl Prover {
    /// Proves the stream's next update by following its lanes to a remembered moment, if that is possible and smallest.
    fn replay(&mut self, view: &View, stream: &mut Stream, id: u32) -> Result<bool, Unavailable> {
        let Stream { ref plan, schedule, known: from, .. } = *stream;
        let last = schedule.last_end(view.state.end).expect("a result is due");
        // Totals cannot be divided, so they are followed from each start or end of a window to the next.
        let to = if plan.uses_bars {
            schedule.next_end(from).min(schedule.next_start(from))
        } else {
            last.min(stream.furthest(view))
        };
        let is_worth = !plan.uses_bars || schedule.step >= REPLAYED_STEP || last == schedule.next_end(from);
        if !stream.holds || plan.is_board() || to >= view.state.end || !is_worth || stream.renews() {
            return Ok(false);
        }
        // A subscriber that has met a newer key refuses the old.
        let serial = view.latest().map(|latest| latest.head.head.serial);
        match view.moments.at(to).filter(|moment| Some(moment.signed.head.serial) == serial) {
            Some(moment) => self.prove_lanes(view, moment, stream, id, to, usize::MAX),
            None => Ok(false),
        }
    }

    /// Proves the stream's next update against the newest head, up to edge `limit` and near `target_bytes`.
    /// Returns false if the view has nothing for it.
    fn prove(
        &mut self,
        view: &View,
        stream: &mut Stream,
        id: u32,
        limit: u64,
        target_bytes: usize,
    ) -> Result<bool, Unavailable> {
        let (from, schedule, end) = (stream.known, stream.schedule, view.state.end);
        let (next, start) = (schedule.next_end(from), self.proofs.len());
        // Tables from before an upgrade have no prices.
        let has_tables = stream.plan.columns == 1 || schedule.start_of(next) >= view.state.market.upgraded;
        let by_table = stream.plan.uses_table() && has_tables;
        if stream.holds && stream.plan.is_board() && !by_table {
            return Err(Unavailable::Expired);
        }
        let to = if by_table || stream.renews() { next } else { limit.min(end).min(stream.furthest(view)) };
        let Some(newest) = view.moments.newest().filter(|_| from < to && to.max(schedule.first) <= end)
        else {
            return Ok(false);
        };
        if !by_table {
            return self.prove_lanes(view, newest, stream, id, to, target_bytes);
        }
        let schedule = if stream.holds { schedule } else { Schedule { first: to, ..schedule } };
        self.tables.prove(view, &stream.plan, &schedule, to, &mut self.proofs)?;
        let proof = [start..self.proofs.len(), 0..0];
        let method = if stream.holds { Method::Held } else { Method::Table };
        self.updates.push(Proven {
            id,
            stream: 0,
            holds: false,
            is_quiet: false,
            method,
            epochs: from..to,
            edge: end,
            is_alone: true,
            proof,
            places: None,
        });
        (stream.schedule, stream.known, stream.holds, stream.held) = (schedule, to, true, Held::default());
        Ok(true)
    }

    /// Proves an update by lanes as they are `at` a moment, which ends at edge `to` unless it runs out of room.
    fn prove_lanes(
        &mut self,
        view: &View,
        at: &Moment,
        stream: &mut Stream,
        id: u32,
        to: u64,
        target_bytes: usize,
    ) -> Result<bool, Unavailable> {
        let renews = stream.renews();
        let Stream { plan, schedule, known, holds, lanes, held, .. } = stream;
        let (own, from) = if renews {
            (Schedule { first: to, ..*schedule }, schedule.start_of(to))
        } else {
            (*schedule, *known)
        };
        lanes.resolve(&view.state, plan);
        let (pass, start, places) =
            (Pass::entering(plan, own, from, to), self.proofs.len(), self.places.len());
        let (count, is_held) =
            (lanes.count(&view.state, pass.scope).max(1), *holds && !renews && !plan.is_board());

        let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer);
        if !renews {
            walk.lane_bytes = (target_bytes / count.isqrt()).max(if count > 1 { LANE_BYTES.0 } else { 0 });
            walk.full_at = start + LANE_BYTES.1;
        }
        loop {
            let (end, opened) = (walk.pass.to(), lanes.open(&mut walk, at, is_held, &mut self.places)?);
            if opened && (walk.pass.to() == end || count == 1) {
                break;
            }
            let is_full = walk.out.len() > std::mem::replace(&mut walk.full_at, usize::MAX);
            walk.out.truncate(start);
            self.places.truncate(places);
            if !opened {
                return Ok(false);
            } else if is_full {
                (walk.pass, walk.lane_bytes) = (pass, LANE_BYTES.1 / count);
            } else {
                // A lane that ran out of room ended the update early, after others had been proven to the old end.
                walk.lane_bytes = usize::MAX;
            }
        }
        let (to, is_quiet, paths_at) = (walk.pass.to(), walk.met_idle_lane, self.proofs.len());
        if renews {
            *held = Held::default();
        } else if let Some(pass) = Pass::leaving(plan, own, from, to) {
            let mut walk = Walk::new(view, pass, &mut self.proofs, &mut self.buffer);
            held.split(&mut walk, lanes, own.first, own.horizon(from)..own.horizon(to), &mut self.pending)?;
        }
        let (proof, places) =
            ([start..paths_at, paths_at..self.proofs.len()], Some(places..self.places.len()));
        let (epochs, edge, is_alone) = (*known..to, at.end(), !pass.keeps_lanes());
        let method = if is_held { Method::Held } else { Method::Trees };
        (*schedule, *known, *holds) = (own, to, to == edge && pass.keeps_lanes());
        let holds = *holds;
        self.updates.push(Proven {
            id,
            stream: 0,
            holds,
            is_quiet,
            method,
            epochs,
            edge,
            is_alone,
            proof,
            places,
        });
        Ok(true)
    }
}
