//! Makes the updates that `tickproof_core::Subscription` checks.

mod ahead;
mod amendments;
mod bundle;
mod cut;
mod early;
mod flat;
mod held;
mod lanes;
mod logs;
mod market;
mod once;
mod openings;
mod packed;
mod passed;
mod quiet;
mod quoted;
mod route;
mod runs;
mod sample;
mod segment;
mod single;
mod steps;
mod stream;
mod stretch;
mod table;
mod tree;
mod words;

use std::ops::Range;
use std::sync::Weak;

pub use bundle::{Packed, Packing};
pub use cut::Room;
pub(crate) use flat::Flat;
pub(crate) use once::CostlyBundles;
pub(crate) use openings::{Openings, Print};
pub use quiet::Quiet;
pub(crate) use steps::Steps;
pub use stream::{Estimate, Stream, StreamKey};
use tickproof_core::Cursor;
use tickproof_core::evidence::Method;
use tickproof_core::proof::ahead::Leaving;
use tickproof_core::proof::lane::RESTATES;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::schedule::Schedule;

use self::cut::{Attempt, Tried};
use self::held::Held;
use self::tree::Walk;
use crate::directory::{Siblings, Wanted};
use crate::moment::Moment;
use crate::{Unavailable, Unproven, View};

/// What an update of one lane aims to stay under, so that a failover or a live result waits for little.
const TARGET_BYTES: usize = 256 << 10;
/// The most results times lanes in one update, which bounds what its leaving edges take.
const MAX_LANE_RESULTS: u64 = 1024;
/// The same where only the leaving edge has every lane, of which few are cut at each result.
const MAX_LEAVING_LANE_RESULTS: u64 = 16 * MAX_LANE_RESULTS;
/// Missed updates with a step of at least this many epochs are proven one by one, as they would have been sent.
/// With a shorter step, one walk of the trees is smaller.
const REPLAYED_STEP: u64 = 5;

/// Scratch space. Keep one for each thread.
#[derive(Default)]
pub struct Prover {
    room: Room,
    /// The updates of the bundle in the making, and their proofs and leaves end to end.
    updates: Vec<Proven>,
    proofs: Vec<u8>,
    places: Vec<u32>,
    wanted: Vec<Wanted>,
    siblings: Siblings,
    splitting: held::Scratch,
    coming: Vec<ahead::Coming>,
    /// Holds what is read from disk.
    buffer: Vec<u8>,
    tables: table::TablePaths,
    waiter: Option<Weak<()>>,
    surplus: sample::Surplus,
    quoting: quoted::Scratch,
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
    /// Whether it shows words of the sources, which no signed node is above.
    has_words: bool,
    /// What of its proof goes before the paths, and what after.
    proof: [Range<usize>; 2],
    /// Where its leaves are in the directory. A table has none there, and has its paths already.
    places: Option<Range<usize>>,
}

impl Proven {
    /// One whose `proof` has its paths already.
    fn with_paths(id: u32, method: Method, epochs: Range<u64>, edge: u64, proof: Range<usize>) -> Self {
        let proof = [proof, 0..0];
        Self {
            id,
            stream: 0,
            holds: false,
            is_quiet: false,
            method,
            epochs,
            edge,
            is_alone: true,
            has_words: false,
            proof,
            places: None,
        }
    }
}

/// What an update by lanes is to be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    /// The usual one, cut near this size.
    Bytes(usize),
    /// The whole window of a result that an amendment has disturbed.
    Restatement,
}

impl Prover {
    /// One that cuts its updates at other sizes than the default's.
    pub fn with_room(room: Room) -> Self {
        Self { room, ..Self::default() }
    }

    /// Has it give up whatever it proves from now on, once `waiter` has been dropped.
    pub fn work_for(&mut self, waiter: Weak<()>) {
        self.waiter = Some(waiter);
    }

    /// Proves the stream's next update by following its lanes to a remembered moment, if that is possible and smallest.
    fn replay(&mut self, view: &View, stream: &mut Stream, id: u32) -> Result<bool, Unproven> {
        let Stream { ref plan, schedule, known: from, .. } = *stream;
        let last = schedule.last_end(view.state.end).expect("a result is due");
        // Totals cannot be divided, so they are followed from each start or end of a window to the next.
        let to = if plan.uses_bars {
            schedule.next_end(from).min(schedule.next_start(from))
        } else {
            last.min(stream.furthest(view))
        };
        let is_worth = !plan.uses_bars || schedule.step >= REPLAYED_STEP || last == schedule.next_end(from);
        if !stream.holds
            || plan.is_board()
            || to >= view.state.end
            || !is_worth
            || stream.renews()
            || stream.held_stretch().is_some()
        {
            return Ok(false);
        }
        stream.lanes.resolve(&view.state, &stream.plan);
        if stream.disturbance(view)?.is_some_and(|edge| schedule.last_end(edge - 1) < Some(to)) {
            return Ok(false);
        }
        match view.moments.current_at(to).filter(|it| !stream.may_need_words(it.signed.head.standing)) {
            Some(moment) => self.prove_lanes(view, moment, stream, id, to, Aim::Bytes(usize::MAX)),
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
    ) -> Result<bool, Unproven> {
        let (from, schedule, end) = (stream.known, stream.schedule, view.state.end);
        let (next, start) = (schedule.next_end(from), self.proofs.len());
        // Tables from before an upgrade have no prices.
        let oldest = if schedule.grows { from } else { schedule.start_of(next) };
        let has_tables = stream.plan.columns == 1 || oldest >= view.state.market.upgraded;
        let by_table = stream.plan.uses_table() && has_tables;
        if stream.plan.needs_table() && !has_tables {
            return Err(Unproven::OldTables);
        } else if stream.holds && stream.plan.is_board() && !by_table {
            return Err(Unavailable::Expired.into());
        }
        stream.lanes.resolve(&view.state, &stream.plan);
        let disturbance = stream.disturbance(view)?;
        let limit =
            disturbance.and_then(|edge| schedule.last_end(edge - 1)).map_or(limit, |last| last.min(limit));
        let limit = stream.stretch_under(view, end).map_or(limit, |stretch| stretch.until.min(limit));
        let disturbance = disturbance.filter(|edge| *edge <= next);
        let (is_one, restates) =
            (by_table || stream.renews() || disturbance.is_some(), disturbance.is_some() && !schedule.grows);
        let to = if is_one { next } else { limit.min(end).min(stream.furthest(view)) };
        let Some(newest) = view.moments.newest().filter(|_| from < to && to.max(schedule.first) <= end)
        else {
            return Ok(false);
        };
        if !by_table {
            if restates && !stream.renews() {
                match self.prove_lanes(view, newest, stream, id, to, Aim::Restatement) {
                    Err(Unproven::TooManyBytes | Unproven::TooManyAmendments) => {}
                    proven => return proven,
                }
            }
            let proven = self.prove_lanes(view, newest, stream, id, to, Aim::Bytes(target_bytes))?;
            stream.is_left |=
                disturbance.is_some_and(|edge| stream.schedule.first < edge && edge <= stream.known);
            return Ok(proven);
        }
        let mut prove = |anew| {
            self.proofs.truncate(start);
            stream.put_basis(stream.stretch_under(view, end), &mut self.proofs);
            let to = self.tables.prove(view, stream, anew, &mut self.proofs, &self.room)?;
            let is_whole = anew && !schedule.grows;
            let (own, from) =
                if is_whole { (Schedule { first: next, ..schedule }, oldest) } else { (schedule, from) };
            self.patch_board(view, (stream, own), from..to, start, disturbance.is_some() && !is_whole)
                .map(|()| to)
        };
        // To move its tables takes the window before too. A result needs only its own.
        let renews = stream.siblings == Cursor::RENEWABLE && from >= schedule.first;
        let (to, method) = match (stream.holds && !restates).then(|| prove(false)) {
            None => (prove(true)?, Method::Table),
            Some(Err(unmoved)) if renews => {
                // A file that the move lacks may yet come, whereas a refusal for size is for good.
                let why = |unproven| {
                    if matches!(unproven, Unproven::TooManyBytes | Unproven::TooManyAmendments) {
                        unmoved
                    } else {
                        unproven
                    }
                };
                (prove(true).map_err(why)?, Method::Table)
            }
            Some(moved) => (moved?, Method::Held),
        };
        if stream.packs() {
            self.tables.last.pack(view, &mut self.proofs)?;
        }
        if method == Method::Table {
            (stream.schedule.first, stream.siblings) = (next, Cursor::RENEWABLE);
        }
        self.updates.push(Proven::with_paths(id, method, from..to, end, start..self.proofs.len()));
        (stream.known, stream.holds, stream.held) = (to, true, Held::default());
        stream.is_left = disturbance.is_some() && !restates;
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
        aim: Aim,
    ) -> Result<bool, Unproven> {
        let renews = stream.renews() || aim == Aim::Restatement;
        let (chosen, owes_edge) = if stream.goes_ahead() && !renews {
            (stream.ahead, stream.owes_edge())
        } else {
            Default::default()
        };
        stream.lanes.resolve(&view.state, &stream.plan);
        let (stretch, mut basis) =
            (stream.stretch_under(view, at.end()).filter(|it| to <= it.until), Vec::new());
        stream.put_basis(stretch, &mut basis);
        let packs = stream.packs();
        let Stream { plan, schedule, known, holds, is_left, lanes, held, ahead, .. } = stream;
        let next = schedule.next_end(*known);
        let (own, from) = if renews {
            (Schedule { first: to, ..*schedule }, schedule.start_of(to))
        } else {
            (*schedule, *known)
        };
        let (pass, start, places) =
            (Pass::entering(plan, own, from, to), self.proofs.len(), self.places.len());
        let (count, is_held) =
            (lanes.count(&view.state, pass.scope).max(1), *holds && !renews && !plan.is_board());

        let (mut is_quiet, mut paths_at, mut has_split) = (false, start, renews);
        let (room, lane_bytes) = match aim {
            Aim::Bytes(target) => (self.room, (!renews).then(|| self.room.for_each_of(count, target))),
            Aim::Restatement => (Room { frame_bytes: self.room.piece_bytes, ..self.room }, None),
        };
        let (mut excess, mut surplus) = (Unproven::TooManyBytes, sample::Surplus::default());
        let fitted = room.fit(from..to, lane_bytes, |Attempt { to, lane_bytes, most_bytes }| {
            self.proofs.truncate(start);
            self.proofs.extend_from_slice(&basis);
            let form = chosen.form(to - from, to >= next, owes_edge);
            self.proofs.extend((aim == Aim::Restatement).then_some(RESTATES).or(form.byte()));
            self.places.truncate(places);
            if std::mem::take(&mut has_split) {
                *held = Held::default();
            }
            let mut walk = Walk::new(
                view,
                Pass::entering(plan, own, from, to).in_form(form),
                &mut self.proofs,
                &mut self.buffer,
                self.waiter.as_ref(),
            );
            (walk.lane_bytes, walk.full_at, walk.stretch) = (lane_bytes, start + most_bytes, stretch);
            let mut write = || {
                walk.prepare(lanes, at, &self.room, !renews && to > from + 1)?;
                let opened = lanes.open(&mut walk, at, is_held, &mut self.places)?;
                walk.check_size()?;
                walk.full_at = start + most_bytes;
                (is_quiet, paths_at, surplus) = (walk.met_idle_lane, walk.out.len(), walk.surplus);
                let leaves_to = if form.leaving == Leaving::Early { next } else { to };
                let leaving = Pass::leaving(plan, own, from, leaves_to)
                    .filter(|_| opened && !renews && form.leaving != Leaving::Sent);
                if let Some(leaving) = leaving.filter(|_| walk.pass.to() == to) {
                    (walk.pass, walk.lane_bytes, has_split) = (leaving, usize::MAX, true);
                    walk.packs = packs;
                    let horizons = own.horizon(from)..own.horizon(leaves_to);
                    held.split(&mut walk, lanes, own.first, horizons, &mut self.splitting)?;
                }
                walk.check_size().map(|()| opened)
            };
            match write() {
                Ok(false) => Ok(Tried::NeedsTrees),
                Ok(true) | Err(Unproven::TooManyBytes) if !has_split && walk.pass.to() < to => {
                    Ok(Tried::Cut(walk.pass.to()))
                }
                Ok(true) => Ok(Tried::Proven(walk.out.len() - start)),
                // However a first window is cut, some piece of it shows them all.
                Err(Unproven::TooManyAmendments) if from < own.first && !plan.lists_trades => {
                    Err(Unproven::TooManyAmendments)
                }
                Err(unproven @ (Unproven::TooManyBytes | Unproven::TooManyAmendments)) => {
                    excess = unproven;
                    Ok(Tried::Full)
                }
                Err(unproven) => Err(unproven),
            }
        });
        let Ok(Some(to)) = fitted else {
            self.proofs.truncate(start);
            self.places.truncate(places);
            if has_split {
                *held = Held::default();
            }
            return fitted
                .map(|_| false)
                .map_err(|why| if why == Unproven::TooManyBytes { excess } else { why });
        };
        self.surplus.add(surplus);
        let (proof, places) =
            ([start..paths_at, paths_at..self.proofs.len()], Some(places..self.places.len()));
        let (epochs, edge, is_alone) = (*known..to, at.end(), !pass.keeps_lanes());
        let method = if is_held { Method::Held } else { Method::Trees };
        (*schedule, *known, *holds) = (own, to, to == edge && pass.keeps_lanes());
        *ahead = ahead.after(to >= next, owes_edge);
        *is_left = plan.begins_anew(&own, to, at.signed.head.lanes);
        let holds = *holds;
        stream.holding = quoted::Holding::No;
        self.updates.push(Proven {
            id,
            stream: 0,
            holds,
            is_quiet,
            method,
            epochs,
            edge,
            is_alone,
            has_words: false,
            proof,
            places,
        });
        Ok(true)
    }
}
