//! How far quotes or movers take a stream next, if they can and are likely to be smaller than the directory.

use smallvec::SmallVec;
use tickproof_core::Cursor;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::movers::{Drift, Fingerprint, MOVER_EPOCHS};
use tickproof_core::proof::pass::{Pass, Use};
use tickproof_core::proof::plan::Plan;
use tickproof_core::proof::quote::HORIZONS;
use tickproof_core::proof::quoted::entered;
use tickproof_core::query::{Bounds, Filter, Overlap};

use super::super::{REPLAYED_STEP, Stream};
use crate::View;
use crate::fetch::fetch;
use crate::quotes::{Quotes, RECENT_EDGES};

/// With a step under [`REPLAYED_STEP`], one walk of the trees is smaller than more frames than this.
const MAX_SHORT_STEPS: u64 = 3;
/// With fewer lanes it is smaller than a long catch-up's frames at any step, since each query then has frames of its own.
const LEAST_REPLAYED_LANES: usize = 3;

/// What quotes and movers have left a subscriber with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::prove) enum Holding {
    /// Its last update was not theirs.
    #[default]
    No,
    /// Its lanes' totals.
    Totals,
    /// Only these bounds of its lanes' last prices.
    Drifts(Box<[Drift]>),
    /// Either, since a cursor does not say which. Only a query with a filter can have drifts.
    Unsure,
}

impl Holding {
    /// That of a subscriber with this `cursor`.
    pub fn at(plan: &Plan, cursor: &Cursor) -> Self {
        match cursor.is_quoted() && !cursor.held && plan.takes_quotes() {
            true if plan.uses_bars => Self::Totals,
            true => Self::Unsure,
            false => Self::No,
        }
    }

    #[inline]
    pub fn fetch(&self) {
        if let Self::Drifts(drifts) = self {
            fetch(&**drifts);
        }
    }

    pub fn heap_bytes(&self) -> usize {
        if let Self::Drifts(drifts) = self { size_of_val(&**drifts) } else { 0 }
    }

    /// What that may come to.
    pub fn most_heap_bytes(plan: &Plan) -> usize {
        let names = plan.symbols.as_ref().filter(|_| plan.filter.price != Filter::ALL.price);
        names.map_or(0, |names| names.len() * size_of::<Drift>())
    }
}

/// A stream's next update.
pub(super) struct Update<'a> {
    /// Those of the edge at which it ends.
    pub quotes: &'a Quotes,
    /// Those of the edge at which it starts, if they are remembered and the subscriber holds their totals.
    pub base: Option<&'a Quotes>,
    /// If the movers prove it, what they leave.
    pub drifts: Option<SmallVec<[Drift; 1]>>,
}

/// Whether quotes can prove all the usual updates of an aggregate without a filter, however its lanes trade. If not, each
/// return to the directory would cost more than they had saved.
fn suits_quotes(plan: &Plan) -> bool {
    let after_start = if plan.grows { 0 } else { plan.window % plan.step };
    let before_start = if plan.window < plan.step && !plan.looks_back { 0 } else { plan.step - after_start };
    let has_bar = |epochs| epochs == 0 || HORIZONS.contains(&epochs);
    plan.columns < COLUMNS && (!plan.reads_range || has_bar(before_start) && has_bar(after_start))
}

impl Stream {
    /// Its next update, if that is due and should not go by the directory.
    #[inline]
    pub(super) fn quoted_step<'a>(&mut self, view: &'a View) -> Option<Update<'a>> {
        let is_plain = self.stints_since.is_none() && self.stretch.is_none() && view.end().0 <= self.stop;
        let may_build = self.reads_quotes && (self.holds || self.holding != Holding::No);
        if !(may_build && is_plain && self.plan.takes_quotes() && self.due() < view.end()) {
            return None;
        }
        self.lanes.resolve(&view.state, &self.plan);
        let has_totals = self.holds || self.holding == Holding::Totals;
        let (start, last) = (view.held_quotes(self.known), self.schedule.last_end(view.end().0)?);
        if !self.lanes.were_listed(self.known, start) {
            return None;
        }
        let step = |quotes, drifts| Update { quotes, base: start.filter(|_| has_totals), drifts };
        if self.plan.uses_bars {
            return self.aggregate_step(view, start, last).map(|quotes| step(quotes, None));
        }
        let quotes = self.quotes_at(view, self.schedule.last_end(last.min(self.known + MOVER_EPOCHS))?)?;
        let base = start.filter(|_| has_totals);
        match self.drifts(view, base, quotes) {
            Some(drifts) => Some(step(quotes, Some(drifts))),
            // Held leaves cost about as much as quotes, and much less once a trade may match.
            None if self.holds => None,
            None => self.is_entered(view, base, quotes).then(|| step(quotes, None)),
        }
    }

    /// Whether movers show that no trade matches its filter up to the edge `to`, which spares a search of its lanes.
    #[inline]
    pub(in crate::prove) fn is_clear_to(&self, view: &View, to: u64) -> bool {
        matches!(self.holding, Holding::Drifts(_))
            && view.quotes(to).is_some_and(|quotes| self.drifts(view, None, quotes).is_some())
    }

    /// Moves it to the end of that update.
    #[inline]
    pub(super) fn take_step(&mut self, step: Update<'_>) {
        (self.known, self.holds, self.siblings) = (step.quotes.edge(), false, 0);
        match (&mut self.holding, step.drifts) {
            (Holding::Drifts(old), Some(new)) => old.copy_from_slice(&new),
            (holding, Some(new)) => *holding = Holding::Drifts(new.into_boxed_slice()),
            (holding, None) => *holding = Holding::Totals,
        }
    }

    /// The quotes of the edge `to`, if their statement can prove its update to there.
    #[inline]
    fn quotes_at<'a>(&self, view: &'a View, to: u64) -> Option<&'a Quotes> {
        let quotes = view.quotes(to)?;
        let statement = &quotes.signed(true, true).statement;
        // A subscriber can work out only the stint that follows its own.
        let is_near = || view.state.stints.iter().rev().nth(1).is_none_or(|last| last.first().0 < self.known);
        let serves = (statement.stint[0].0 < self.known || is_near())
            && statement.serves(&self.plan, &self.schedule, self.known);
        (serves && self.lanes.have_slots(quotes)).then_some(quotes)
    }

    /// Where the update of an aggregate without a filter ends. Totals cannot be divided, so that is the next start or end
    /// of a window, unless nothing has traded for longer.
    #[inline]
    fn aggregate_step<'a>(&self, view: &'a View, start: Option<&Quotes>, last: u64) -> Option<&'a Quotes> {
        let Self { ref plan, schedule, known: from, .. } = *self;
        let next = schedule.next_end(from).min(schedule.next_start(from));
        if !suits_quotes(plan) {
            return None;
        } else if next < last && start.is_some() {
            let last = last.min(self.furthest(view));
            let later = [last, last.saturating_sub(plan.step)].into_iter().filter(|to| *to > next);
            let idle =
                later.filter_map(|to| self.quotes_at(view, to)).find(|it| self.is_entered(view, start, it));
            if idle.is_some() {
                return idle;
            }
        }
        if plan.step < REPLAYED_STEP && last - next >= MAX_SHORT_STEPS * plan.step
            || self.lanes.len() < LEAST_REPLAYED_LANES && last - next >= RECENT_EDGES
        {
            return None;
        }
        let (quotes, pass) = (self.quotes_at(view, next)?, Pass::entering(plan, schedule, from, next));
        // Most updates are proven whatever the lanes have done, which spares reading them.
        let suits_any_lane = quotes.signed(true, true).statement.amended_at <= from
            && match pass.span_use(&(from..next)) {
                Use::Take => !plan.reads_range || HORIZONS.contains(&(next - from)),
                other => other == Use::Skip,
            };
        (suits_any_lane || self.is_entered(view, start, quotes)).then_some(quotes)
    }

    /// Whether these `quotes` show what has entered each of its lanes since `start`.
    fn is_entered(&self, view: &View, start: Option<&Quotes>, quotes: &Quotes) -> bool {
        let pass = Pass::entering(&self.plan, self.schedule, self.known, quotes.edge());
        self.lanes.wanted(&view.state, &self.plan).all(|lane| {
            let before = start.and_then(|start| start.quote(lane)).map(|quote| quote.totals);
            quotes.quote(lane).and_then(|quote| entered(&pass, before.as_ref(), &quote)).is_some()
        })
    }

    /// What the movers of these `quotes` leave it with, if they show that nothing has matched its filter.
    #[inline]
    fn drifts(&self, view: &View, base: Option<&Quotes>, quotes: &Quotes) -> Option<SmallVec<[Drift; 1]>> {
        let (Self { plan, schedule, known: from, .. }, statement) =
            (self, &quotes.signed(true, true).statement);
        if plan.filter.price == Filter::ALL.price || !statement.serves_by_movers(plan, schedule, *from) {
            return None;
        }
        let (movers, mut drifts) = (statement.movers.as_ref()?, SmallVec::new());
        if let Holding::Drifts(held) = &self.holding {
            for drift in held {
                drifts.push(drift.advanced(quotes.edge(), movers, &plan.filter)?);
            }
            return Some(drifts);
        }
        for lane in self.lanes.wanted(&view.state, plan) {
            let totals = base?.totals(lane).filter(|totals| totals.sums.count > 0)?;
            // An alert near its price comes here in every epoch, and is spared the lane's name and its hash.
            let bounds =
                Bounds { price: movers.widen_unlisted((totals.close, totals.close))?, qty: Filter::ALL.qty };
            let name =
                (plan.filter.overlap(&bounds) == Overlap::Outside).then(|| view.state.names.get(lane))?;
            let drift = Drift::at(Fingerprint::of(name), *from, totals.close);
            drifts.push(drift.advanced(quotes.edge(), movers, &plan.filter)?);
        }
        (drifts.len() == plan.symbols.as_ref()?.len()).then_some(drifts)
    }
}
