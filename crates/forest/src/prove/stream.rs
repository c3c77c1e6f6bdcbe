//! A relay's place in one subscription.

use tickproof_core::codec::Malformed;
use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::stretch::Stretch;
use tickproof_core::query::MAX_NAMED_LANES;
use tickproof_core::{Cursor, Epoch};

use super::early::Ahead;
use super::held::Held;
use super::lanes::Lanes;
use super::quoted::Holding;
use super::route::Route;
use super::{MAX_LANE_RESULTS, MAX_LEAVING_LANE_RESULTS};
use crate::{PAGE_EPOCHS, View};

/// Streams with equal keys get the same bytes from one view, if they are bundled alike and under the same id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StreamKey {
    plan: Plan,
    /// The end of the first window while that still shapes proofs, and otherwise the next window's.
    first: (bool, u64),
    known: u64,
    holds: bool,
    holding: Holding,
    siblings: u32,
    stints_since: Option<Epoch>,
    by_board: Option<bool>,
    stretch: Option<Stretch>,
    stop: u64,
    ahead: Ahead,
    reads_quotes: bool,
}

/// A guess at what it takes to bring a stream up to date, made without proving anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// The order of magnitude of its bytes.
    pub bytes: u64,
    /// Whether it is a first window or reaches back past the epochs in memory, and so may wait for the disk.
    pub reads_history: bool,
}

/// A cursor, and what a relay has worked out from it. Any relay can make it again from the cursor.
///
/// All the views that it is advanced by must be of one history.
#[derive(Clone, Debug)]
pub struct Stream {
    /// A copy, so that a live step reads one run of memory.
    pub(super) plan: Plan,
    pub(super) route: Route,
    pub(super) schedule: Schedule,
    pub(super) known: u64,
    /// See [`Cursor::held`].
    pub(super) holds: bool,
    /// See [`Cursor::quoted`].
    pub(super) holding: Holding,
    /// See [`Cursor::siblings`].
    pub(super) siblings: u32,
    /// See [`Cursor::stints_since`].
    pub(super) stints_since: Option<Epoch>,
    /// See [`Self::held_stretch`].
    pub(super) stretch: Option<Box<Stretch>>,
    /// Whether its subscriber [begins anew](Plan::begins_anew) here, or has been shown a disturbing amendment.
    /// Nothing more is due until it has said so.
    pub(super) is_left: bool,
    /// The edge from which nothing more is due.
    pub(super) stop: u64,
    pub(super) ahead: Ahead,
    /// See [`Self::reading_quotes`].
    pub(super) reads_quotes: bool,
    pub(super) lanes: Lanes,
    pub(super) held: Held,
}

impl Stream {
    /// Fails for a cursor that no subscription to this plan can reach.
    pub fn new(plan: Plan, cursor: Cursor) -> Result<Self, Malformed> {
        let (schedule, known) = (plan.schedule(cursor.first), cursor.known.0);
        let Cursor { held: holds, siblings, stints_since, .. } = cursor;
        let mut stream = Self {
            holding: Holding::at(&plan, &cursor),
            plan,
            route: Route::Fixed,
            schedule,
            known,
            holds,
            siblings,
            stints_since,
            stretch: cursor.stretch.map(Box::new),
            is_left: false,
            stop: u64::MAX,
            ahead: Ahead::Never,
            reads_quotes: false,
            lanes: Lanes::default(),
            held: Held::default(),
        };
        // What is held is checked below against one route, so the choice cannot stay open.
        stream.take_route(cursor.by_board.or(holds.then_some(false)));
        let plan = &stream.plan;
        // Tables are held at a result, or between the pieces of a first window.
        let has_tables = schedule.last_end(known).map_or(known % PAGE_EPOCHS == 0, |last| last == known);
        let may_hold =
            if plan.is_board() { plan.uses_table() && has_tables } else { known >= schedule.first };
        let is_odd = |it: Stretch| it.from >= it.to || it.until > it.to || !it.serves(&schedule, known);
        if known < schedule.start_of(schedule.first)
            || (cursor.held && !may_hold)
            || cursor.stretch.is_some_and(is_odd)
        {
            return Err(Malformed("the cursor does not fit the query"));
        }
        Ok(stream)
    }

    /// The same, but ending before the epoch `stop`. It then reads none of the history from there to the present.
    pub fn until(self, stop: Epoch) -> Self {
        Self { stop: stop.0, ..self }
    }

    /// The same for a subscriber that may or may not read quotes, and the other forms that release 0.5.0 lacks.
    pub fn reading_quotes(self, reads_quotes: bool) -> Self {
        Self { reads_quotes, ..self }
    }

    /// Whether its subscriber [reads quotes](Self::reading_quotes).
    pub fn reads_quotes(&self) -> bool {
        self.reads_quotes
    }

    /// Goes back or ahead to where the subscriber says that it is. On an error nothing changes.
    pub fn rewind(&mut self, cursor: Cursor) -> Result<(), Malformed> {
        if cursor != self.cursor() {
            let new = self.anew_at(cursor)?;
            let lanes = if new.plan.is_prefix == self.plan.is_prefix {
                std::mem::take(&mut self.lanes)
            } else {
                Lanes::default()
            };
            *self = Self { lanes: lanes.doubted(), ..new };
        }
        Ok(())
    }

    /// The same subscription at `cursor`, without anything that has been worked out.
    pub fn anew_at(&self, cursor: Cursor) -> Result<Self, Malformed> {
        let mut new = Self::new(self.plan().clone(), cursor)?.until(Epoch(self.stop));
        new.reads_quotes = self.reads_quotes;
        if self.ahead != Ahead::Never {
            new.send_ahead();
        }
        Ok(new)
    }

    /// What its next bundle depends on.
    pub fn key(&self) -> StreamKey {
        let Self { schedule, known, holds, siblings, stints_since, stop, ahead, reads_quotes, .. } = *self;
        let is_past = self.plan.lists_trades || schedule.shaping_first(known) == 0;
        let passed = known >= schedule.first && is_past;
        let first = (passed, if passed { schedule.next_end(known) } else { schedule.first });
        StreamKey {
            plan: self.plan.clone(),
            first,
            known,
            holds,
            holding: self.holding.clone(),
            siblings,
            stints_since,
            by_board: self.route.by_board(),
            stretch: self.held_stretch(),
            stop,
            ahead,
            reads_quotes,
        }
    }

    /// Moves as `proven` has, which had the same [key](Self::key) before the bundle that both subscribers get.
    pub fn share(&mut self, proven: &Self) {
        if matches!(self.route, Route::Open) {
            self.take_route(proven.route.by_board());
        }
        if self.plan.is_prefix && self.lanes.len() != proven.lanes.len() {
            self.lanes = proven.lanes.clone().doubted();
        }
        if proven.schedule.first > self.known {
            self.schedule = proven.schedule;
        }
        (self.known, self.holds, self.siblings) = (proven.known, proven.holds, proven.siblings);
        (self.is_left, self.stints_since) = (proven.is_left, proven.stints_since);
        self.stretch.clone_from(&proven.stretch);
        self.holding.clone_from(&proven.holding);
        (self.ahead, self.held) = (proven.ahead, proven.held.without_spans());
    }

    /// What bringing it up to the view will take.
    pub fn estimate(&self, view: &View) -> Estimate {
        let (plan, end, joins) = (&self.plan, view.state.end, self.known < self.schedule.first);
        let every =
            if plan.grouped || self.leaves_every_lane() { view.state.lanes() } else { plan.markets.len() };
        let lanes = self.lanes.named_count(&view.state, plan).unwrap_or(every) as u64;
        let epochs = if self.goes_ahead() { self.furthest_cut(end) } else { end }.saturating_sub(self.known);
        let lane_bytes = match () {
            () if plan.uses_table() => {
                10 * epochs.div_ceil(plan.step).clamp(1, if joins { 2 } else { u64::MAX })
            }
            () if plan.uses_bars => 200 + 10 * epochs.min(8 * PAGE_EPOCHS),
            () if self.goes_ahead() && self.owes_edge() => 100 * (PAGE_EPOCHS / 2 + epochs),
            () if self.goes_ahead() && epochs < PAGE_EPOCHS => 50 * epochs,
            () => 200 + 100 * epochs,
        };
        let (bytes, reads_history) =
            (100 + lanes * lane_bytes, joins || (epochs > PAGE_EPOCHS && (plan.is_board() || view.moments.at(self.known).is_none())) || self.held_stretch().is_some());
        if reads_history || view.state.directory.logs.edge <= self.known {
            return Estimate { bytes, reads_history };
        }
        Estimate { bytes: bytes + self.record_bytes(view), reads_history: self.disturbance(view) != Ok(None) }
    }

    /// The memory that it takes, with what it points to, but for the query's names.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + 12 * self.plan.symbols.as_ref().map_or(0, |names| names.len().max(self.lanes.len()))
            + self.held.heap_bytes()
            + self.holding.heap_bytes()
    }

    /// About the most that its names, its lanes and its held spans will take. Look its prefix up first.
    pub fn most_heap_bytes(&self) -> usize {
        /// A name's pointer, its counts and the allocator's rounding, and its lane.
        const NAME_BYTES: usize = 56;
        let plan = self.plan();
        let names = plan.symbols.as_deref().unwrap_or(&plan.markets);
        let lanes =
            if self.leaves_every_lane() { MAX_NAMED_LANES } else { names.len().max(self.lanes.len()) };
        let has_tables = plan.uses_table() || matches!(self.route, Route::Open | Route::Board(_));
        let has_spans = !(plan.lists_trades || plan.grows || has_tables);
        names.iter().map(|name| NAME_BYTES + name.len()).sum::<usize>()
            + size_of_val(self.lanes.known())
            + Holding::most_heap_bytes(plan)
            + if has_spans { Held::most_heap_bytes(lanes, plan.window) } else { 0 }
    }

    /// Whether its first window opens every lane, and has yet to leave.
    fn leaves_every_lane(&self) -> bool {
        self.plan.scope(true).is_every() && self.schedule.shaping_first(self.known) > 0
    }

    /// Whether its next update must prove a long window anew.
    pub(super) fn renews(&self) -> bool {
        self.renewal().is_some_and(|last| self.known >= last)
    }

    fn renewal(&self) -> Option<u64> {
        self.plan.renewal(&self.schedule).filter(|_| !(self.plan.is_board() && self.holds))
    }

    /// The edge that its next update by lanes may not pass.
    pub(super) fn furthest(&self, view: &View) -> u64 {
        let Self { plan, schedule, known, .. } = self;
        let every = if plan.grouped { view.state.lanes() } else { 1 };
        let lanes = self.lanes.named_count(&view.state, plan).unwrap_or(if plan.filter.has_bounds() {
            1
        } else {
            every
        });
        // Only a head says how many lanes there are, and it is the anchor of every query that this bounds.
        let leaving = if self.leaves_every_lane() { view.state.lanes() } else { 1 };
        let results = (MAX_LANE_RESULTS / lanes.max(1) as u64)
            .min(MAX_LEAVING_LANE_RESULTS / leaving as u64)
            .clamp(1, plan.max_results(view.state.lanes() as u32));
        let results = if self.ahead == Ahead::EpochsAndEdge { 1 } else { results };
        let furthest =
            schedule.last_end(*known).map_or(schedule.first, |last| last + results * schedule.step);
        furthest.min(self.renewal().unwrap_or(u64::MAX))
    }

    /// The query.
    pub fn plan(&self) -> &Plan {
        if let Route::Board(own) = &self.route { own } else { &self.plan }
    }

    /// Streams with equal or close values read the same memory, so they are cheapest to prove in this order.
    pub fn locality(&self) -> u32 {
        self.lanes.first()
    }

    /// The epoch of the next result or of the next part that is [sent ahead](Self::send_ahead), or that of `AS OF`
    /// or of the last piece of its logs. A view that holds it has something to send.
    pub fn due(&self) -> Epoch {
        if self.is_left || self.known >= self.stop {
            return Epoch::MAX;
        }
        let due =
            if self.goes_ahead() { Epoch(self.nearest_cut() - 1) } else { self.schedule.due(self.known) };
        due.max(Epoch(self.plan.as_of.max(self.held_stretch().map_or(0, |it| it.to)).saturating_sub(1)))
    }

    /// Where the subscriber will be once it has all that was sent.
    pub fn cursor(&self) -> Cursor {
        let Self { siblings, stints_since, .. } = *self;
        let cursor = Cursor {
            siblings,
            stints_since,
            by_board: self.route.by_board(),
            stretch: self.held_stretch(),
            ..self.schedule.cursor(self.known, self.holds)
        };
        if self.holding == Holding::No { cursor } else { cursor.quoted() }
    }
}
