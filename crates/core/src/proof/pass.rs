//! Which nodes a proof opens. Prover and verifier both ask here, so a proof carries no hints of its shape.

use std::ops::Range;

use super::ahead::Form;
use super::amending::Amending;
use super::ladder::Axis;
use super::node::PAGE_EPOCHS;
use super::plan::{Plan, Scope};
use super::schedule::Schedule;
use super::stats::Stats;
use super::stretch::Stretch;
use super::summary::Summary;
use crate::Epoch;
use crate::codec::Malformed;
use crate::query::{Bounds, Filter, Overlap};

/// A leaving edge starts with this, unless it is empty, if it opens no span that is [moot](Pass::is_moot). No node does.
pub const PRUNED: u8 = 0x82;

/// What a summary could be used for, going by its place alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Nothing: its epochs are not wanted.
    Skip,
    /// It lies between two edges, so it can stand for its trades.
    Take,
    /// It can stand for its trades until the start of the window comes near.
    Hold,
    /// An earlier update met it as [`Self::Hold`]. That took it whole, unless the filter cuts it.
    Begun,
    /// Only to show that nothing beneath matches.
    Prune,
}

impl Use {
    /// Whether a wanted node must be opened.
    fn opens(self, overlap: Overlap) -> bool {
        overlap == Overlap::Cut || (overlap == Overlap::Inside && self == Self::Prune)
    }
}

/// What becomes of a node with a summary.
#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// It stays closed and adds nothing.
    Skip,
    /// It stays closed and adds these stats.
    Count(Stats),
    /// Its child follows.
    Open,
}

/// One walk over the trees, for one query and a run of epochs.
#[derive(Clone, Copy, Debug)]
pub struct Pass<'a> {
    /// The query.
    pub plan: &'a Plan,
    /// The lanes to open.
    pub scope: Scope<'a>,
    /// How many of a finished page's columns it reads.
    pub columns: usize,
    /// Whether it reads its lanes' trades, and not only their logs of amendments.
    pub reads_trades: bool,
    /// Whether the node that is being judged lies over a [hole](super::amending::Holes), and so cannot stand for its trades.
    pub is_over_hole: bool,
    schedule: Schedule,
    from: u64,
    to: u64,
    /// Where the subscriber's window starts, which decides how far the first window's nodes are cut.
    horizon: u64,
    /// Whether it also finds each lane's last trade before `from`.
    looks_back: bool,
    /// See [`Self::recalling_from`].
    recalled: Option<u64>,
    /// See [`Amending::is_piece`].
    is_piece: bool,
}

impl<'a> Pass<'a> {
    /// The walk that brings the epochs from edge `from` to edge `to`.
    pub fn entering(plan: &'a Plan, schedule: Schedule, from: u64, to: u64) -> Self {
        Self {
            plan,
            scope: plan.scope(from < schedule.first),
            columns: plan.columns,
            reads_trades: true,
            is_over_hole: false,
            is_piece: false,
            schedule,
            from,
            to,
            horizon: schedule.horizon(from),
            recalled: None,
            looks_back: plan.looks_back
                && from < schedule.first
                && (schedule.grows || from == schedule.start_of(schedule.first)),
        }
    }

    /// The walk that splits held nodes for the results of the same update, if any can need it.
    pub fn leaving(plan: &'a Plan, schedule: Schedule, from: u64, to: u64) -> Option<Self> {
        let (next, horizon) = (schedule.next_start(schedule.horizon(from)), schedule.horizon(to));
        let moves = !plan.lists_trades && next <= horizon && next < schedule.first;
        moves.then(|| Self {
            plan,
            scope: plan.scope(true),
            // The last price is that of the last trade to enter, whatever leaves.
            columns: if plan.uses_totals() && !plan.reads_prev_close { 1 } else { plan.columns },
            reads_trades: true,
            is_over_hole: false,
            is_piece: false,
            schedule,
            // This is `next`, unless the update's first windows still reach back to the genesis.
            // `prev_close` lies in what leaves, so then none of that stays closed.
            from: if plan.reads_prev_close {
                schedule.horizon(from)
            } else {
                schedule.start_of(schedule.next_end(from))
            },
            to: schedule.first,
            horizon,
            looks_back: false,
            recalled: None,
        })
    }

    /// The same for an update in this form.
    #[inline]
    pub fn in_form(self, form: Form) -> Self {
        if form.by_market { Self { scope: Scope::Market(&self.plan.markets), ..self } } else { self }
    }

    /// The walk that reads only the logs of its markets.
    pub fn of_market_logs(self) -> Self {
        Self { scope: Scope::Market(&self.plan.markets), reads_trades: false, ..self }
    }

    /// The walks of the piece that leaves its subscriber with `stretch`. They open every log that an update can show: the
    /// markets' unless the query names symbols, and the symbols' unless it needs only markets or tables.
    pub fn of_piece(
        plan: &'a Plan,
        schedule: Schedule,
        stretch: &Stretch,
    ) -> impl Iterator<Item = Self> + use<'a> {
        let pass = Self::entering(plan, schedule, stretch.from, stretch.until);
        let markets = plan.symbols.is_none().then_some(Scope::Market(&plan.markets));
        let symbols =
            Some(plan.scope(true)).filter(|it| !it.is_market() && (plan.nets || !plan.needs_table()));
        markets.into_iter().chain(symbols).map(move |scope| Self {
            scope,
            reads_trades: false,
            is_piece: true,
            ..pass
        })
    }

    /// Whether it looks back under `amended_trades`. Each lane with a log then states its [page](Self::recalling_from).
    pub fn nets_lasts(&self) -> bool {
        self.looks_back && self.plan.nets && self.reads_trades
    }

    /// The same walk in a lane whose last trade before the walk, busted ones aside, lies in the page that starts at `edge`.
    /// That is 0 if there is no such trade. It looks back to that page, and nets the amendments from there on.
    pub fn recalling_from(self, edge: Option<u64>) -> Self {
        Self { recalled: edge, ..self }
    }

    /// The edge from which it looks back.
    #[inline]
    pub fn recalled(&self) -> u64 {
        self.recalled.unwrap_or(self.from - self.from % PAGE_EPOCHS)
    }

    /// The amendments that matter to it.
    pub fn amending(&self) -> Amending<'a> {
        Amending {
            plan: self.plan,
            schedule: self.schedule,
            from: self.from,
            to: self.to,
            is_market: self.scope.is_market(),
            reads_trades: self.reads_trades,
            is_recalled: false,
            oldest: self.recalled.unwrap_or(u64::MAX),
            is_piece: self.is_piece,
        }
    }

    /// The edge at which this walk ends.
    pub fn to(&self) -> u64 {
        self.to
    }

    /// The epochs that it brings.
    pub fn epochs(&self) -> Range<u64> {
        self.from..self.to
    }

    /// Whether the subscriber keeps its lanes for the next update, if they are signed for just its end.
    pub fn keeps_lanes(&self) -> bool {
        !self.plan.is_board() && !self.scope.is_every()
    }

    /// Ends this walk at `edge`, if that is earlier.
    pub fn end_at(&mut self, edge: u64) {
        self.to = self.to.min(edge);
    }

    /// Whether any of `epochs` is in this walk, and matters to some window.
    #[inline]
    pub fn wants(&self, epochs: &Range<u64>) -> bool {
        let (start, end) = (epochs.start.max(self.from), epochs.end.min(self.to));
        let gapless = self.schedule.step <= self.schedule.window || self.plan.looks_back;
        start < end && (gapless || self.schedule.start_of(self.schedule.next_end(start)) < end)
    }

    /// Whether a proof shows the top of a subtree whose trades all lie in `epochs`.
    ///
    /// To look back, that includes the page that the walk starts in, and the way to the epoch before that page. The way
    /// ends at the lane's newest earlier span, whose summary has its last price. So no older page is read, unless it has
    /// a hole.
    #[inline]
    pub fn reaches(&self, epochs: &Range<u64>) -> bool {
        let is_near = || epochs.start < epochs.end.min(self.from) && epochs.end >= self.recalled();
        self.wants(epochs) || self.looks_back && is_near()
    }

    /// Whether these epochs lie before this walk, and are read for their last price where a proof shows them.
    #[inline]
    pub fn recalls(&self, epochs: &Range<u64>) -> bool {
        self.looks_back && epochs.end <= self.from
    }

    /// Whether an epoch's bar is read.
    #[inline]
    pub fn reads_bar(&self, epoch: u64) -> bool {
        self.wants(&(epoch..epoch + 1)) || self.recalls(&(epoch..epoch + 1))
    }

    /// How many epochs before a window starts in it a held node of `length` epochs is opened.
    ///
    /// With none, every level above a page would open in the update that reaches it. With half the length, the
    /// levels take turns. A filter opens a page's segments, beside which that gain would be small.
    ///
    /// But a node that opens with its parent spares its digest. So a long list has no lead, and holds no single page.
    #[inline]
    pub fn lead(&self, length: u64) -> u64 {
        match self.plan.is_long_list {
            true if length == PAGE_EPOCHS => Epoch::MAX.0,
            false if self.plan.uses_bars => length / 2,
            _ => 0,
        }
    }

    /// The horizon from which a node over `epochs` is not held, if any window starts strictly inside it.
    /// Until its parent's horizon has come, the parent is held in its place.
    #[inline]
    pub fn cut_at(&self, epochs: &Range<u64>) -> Option<u64> {
        let start = self.schedule.next_start(epochs.start);
        (start < epochs.end).then(|| start.saturating_sub(self.lead(epochs.end - epochs.start)))
    }

    /// Whether this walk's horizon has come to [`Self::cut_at`].
    #[inline]
    pub fn has_cut(&self, epochs: &Range<u64>) -> bool {
        self.cut_at(epochs).is_some_and(|horizon| horizon <= self.horizon)
    }

    /// Whether a held span cannot matter, if the lane's next trade after it lies in the page of the epoch `next`. That trade
    /// is in every window that the span reaches into.
    #[inline]
    pub fn is_moot(&self, next: u64) -> bool {
        self.plan.reads_only_newest() && next / PAGE_EPOCHS < self.schedule.first / PAGE_EPOCHS
    }

    /// Judges a node of the trees over time by its place.
    pub fn span_use(&self, epochs: &Range<u64>) -> Use {
        let Range { start, end } = *epochs;
        if self.recalls(epochs) {
            if self.is_over_hole { Use::Prune } else { Use::Take }
        } else if !self.wants(epochs) {
            Use::Skip
        } else if self.sum_use(!self.scope.is_market()) == Use::Prune {
            Use::Prune
        } else if self.schedule.grows {
            let is_within = start >= self.from && end <= self.to.min(self.schedule.next_end(start));
            if is_within { Use::Take } else { Use::Prune }
        } else if end <= self.schedule.first && !self.has_cut(epochs) {
            // Whatever pieces the first window comes in, a held node belongs to the piece that it starts
            // in. So no relay can leave a subscriber holding nodes that another relay does not expect.
            if start >= self.from { Use::Hold } else { Use::Begun }
        } else if start >= self.from.max(self.schedule.first)
            && end <= self.to.min(self.schedule.next_end(start)).min(self.schedule.next_start(start))
        {
            Use::Take
        } else {
            Use::Prune
        }
    }

    /// Judges a node inside a segment, whose trades may be of several symbols.
    #[inline]
    pub fn sum_use(&self, one_symbol: bool) -> Use {
        let needs_parts = self.is_over_hole || self.plan.lists_trades || (self.plan.grouped && !one_symbol);
        if needs_parts { Use::Prune } else { Use::Take }
    }

    /// Judges a node by its encoded summary.
    #[inline]
    pub fn verdict(&self, usable: Use, summary: &[u8]) -> Result<Verdict, Malformed> {
        if usable == Use::Skip {
            return Ok(Verdict::Skip);
        }
        let mut matching = Stats::EMPTY;
        let overlap = Summary::overlap(summary, &self.plan.filter, |stats| matching.merge(stats))?;
        Ok(match overlap {
            _ if usable.opens(overlap) => Verdict::Open,
            Overlap::Inside if usable != Use::Begun => Verdict::Count(matching),
            _ => Verdict::Skip,
        })
    }

    /// The ladder that may settle a node which the filter cuts, if it cuts the node's `bounds` in one direction alone.
    /// Single prices come only with a ladder by quantity, and only for all trades from some quantity up.
    pub fn axis(&self, usable: Use, bounds: &Bounds) -> Option<Axis> {
        let (filter, needs_prices) = (&self.plan.filter, self.plan.columns > 1);
        let holds = |bounds: Bounds| filter.overlap(&bounds) == Overlap::Inside;
        if matches!(usable, Use::Skip | Use::Prune) {
            None
        } else if holds(Bounds { qty: filter.qty, ..*bounds }) {
            (!needs_prices || bounds.qty.1 <= filter.qty.1).then_some(Axis::Qty)
        } else {
            (!needs_prices && holds(Bounds { price: filter.price, ..*bounds })).then_some(Axis::Price)
        }
    }

    /// Whether the verdict on a genuine node is to open it.
    #[inline]
    pub fn opens(&self, usable: Use, summary: &[u8]) -> Result<bool, Malformed> {
        Ok(usable != Use::Skip && usable.opens(self.overlap(summary)?))
    }

    /// Judges a genuine summary. None is empty, so without a filter this need not read it.
    pub fn overlap(&self, summary: &[u8]) -> Result<Overlap, Malformed> {
        if self.plan.filter == Filter::ALL {
            Ok(Overlap::Inside)
        } else {
            Summary::overlap(summary, &self.plan.filter, |_| {})
        }
    }
}
