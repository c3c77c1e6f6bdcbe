//! Finds a query's lanes, and writes each in the shortest form that its subscriber can check.

use std::ops::Range;

use smallvec::SmallVec;
use tickproof_core::Price;
use tickproof_core::codec::{Encoded, Put};
use tickproof_core::kind::{Naming, market_of};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::lane::{AMENDED, NAMED, Prices, SAME, WALKED};
use tickproof_core::proof::pass::{Pass, Use};
use tickproof_core::proof::plan::{Plan, Scope};
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::query::{MAX_NAMED_LANES, Overlap};

use super::logs::put_closed;
use super::steps::Stride;
use super::tree::Walk;
use crate::directory::Leaf;
use crate::fetch::fetch;
use crate::links::Link;
use crate::moment::Moment;
use crate::quotes::Quotes;
use crate::state::State;
use crate::write::{put_change, put_prices};
use crate::{Unproven, View};

/// A lane to open, and whether the query wants its trades or only the absence that it proves.
pub(super) type Opened = (u32, bool);

/// Which lanes cover a query's named symbols or its prefix, or else its markets. That changes only when the feed gains a symbol.
#[derive(Clone, Debug, Default)]
pub(super) struct Lanes {
    /// How many lanes the feed had when these were looked up, or 0 if they are not to be used.
    resolved_at: u32,
    /// Whether a prefix matches more than a query may name. `opened` then lacks some, and each walk finds them anew.
    pub is_wide: bool,
    /// An edge since which the feed has had all of `opened`.
    listed_by: u64,
    /// In the order of names.
    opened: SmallVec<[Opened; 2]>,
}

impl Lanes {
    pub fn resolve(&mut self, state: &State, plan: &Plan) {
        if self.resolved_at == state.lanes() as u32 {
            return;
        }
        let symbols = plan.symbols.as_ref().unwrap_or(&plan.markets);
        let is_own =
            |lane: u32, name: &str| (lane as usize) < state.lanes() && **state.names.get(lane) == *name;
        let scope = if plan.symbols.is_some() { Scope::Named(symbols) } else { Scope::Market(symbols) };
        let (guesses, mut naming) = (std::mem::take(&mut self.opened), Naming::default());
        let mut matches = 0;
        for kind in symbols.chunk_by(|one, other| market_of(one) == market_of(other)) {
            let market = Some(market_of(&kind[0])).filter(|market| !market.is_empty() && !naming.has_kinds);
            for name in market.into_iter().chain(kind.iter().map(|name| &**name)) {
                // A search of a million names takes microseconds, and such a market gains some in every epoch.
                let guess =
                    guesses.get(self.opened.len()).map(|(lane, _)| *lane).filter(|lane| is_own(*lane, name));
                let lane = guess.unwrap_or_else(|| state.names.cover(name));
                naming.has_kinds |= state.names.of_leaf(lane).is_fenced;
                self.opened.push((lane, is_own(lane, name) && scope.wants(name, naming)));
            }
            if plan.is_prefix {
                let lanes =
                    state.names.with_prefix(&kind[0]).take(MAX_NAMED_LANES + 1).inspect(|_| matches += 1);
                let is_wanted = scope.wants(&kind[0], naming);
                self.opened.extend(lanes.map(|lane| (lane, is_wanted)));
            }
        }
        // A symbol comes before the absent ones that its lane also covers, so it is the one that stays.
        self.opened.dedup_by_key(|(lane, _)| *lane);
        if self.opened != guesses {
            self.listed_by = state.end;
        }
        self.is_wide = matches > MAX_NAMED_LANES;
        self.resolved_at = if self.is_wide { 0 } else { state.lanes() as u32 };
    }

    /// About how many lanes the query names, if it names any. A prefix that has not been looked up counts as the most.
    #[inline]
    pub fn named_count(&self, state: &State, plan: &Plan) -> Option<usize> {
        match (plan.is_prefix, self.opened.len()) {
            (true, 0) => Some(state.lanes().min(MAX_NAMED_LANES)),
            (true, opened) => Some(opened),
            (false, _) => plan.symbols.as_ref().map(|symbols| symbols.len()),
        }
    }

    /// Whether the feed surely had all of them at `edge`, whose `quotes` these are.
    #[inline]
    pub fn were_listed(&self, edge: u64, quotes: Option<&Quotes>) -> bool {
        self.listed_by <= edge || quotes.is_some_and(|quotes| self.have_slots(quotes))
    }

    #[inline]
    pub fn have_slots(&self, quotes: &Quotes) -> bool {
        self.opened.iter().all(|(lane, _)| quotes.has_slot(*lane))
    }

    pub fn len(&self) -> usize {
        self.opened.len()
    }

    /// The same as guesses, which the next [`Self::resolve`] checks.
    pub fn doubted(self) -> Self {
        Self { resolved_at: 0, ..self }
    }

    /// The first lane that the query names, as far as that is known.
    pub fn first(&self) -> u32 {
        self.opened.first().map_or(0, |(lane, _)| *lane)
    }

    /// Those of the named symbols, or else of the markets, that exist.
    pub fn wanted<'a>(&'a self, state: &'a State, plan: &'a Plan) -> impl Iterator<Item = u32> + use<'a> {
        let scope = if plan.symbols.is_some() { plan.scope(true) } else { Scope::Market(&plan.markets) };
        self.each(state, scope).filter(|(_, is_wanted)| *is_wanted).map(|(lane, _)| lane)
    }

    /// Those of the named symbols, if they have been looked up in this state.
    #[inline]
    pub fn named(&self, state: &State, plan: &Plan) -> Option<&[Opened]> {
        (plan.symbols.is_some() && self.resolved_at == state.lanes() as u32).then_some(&self.opened)
    }

    /// Those of the named symbols, or else of the markets, as they were last looked up.
    #[inline]
    pub fn known(&self) -> &[Opened] {
        &self.opened
    }

    pub fn count(&self, state: &State, scope: Scope<'_>) -> usize {
        if scope.is_every() || self.is_wide { state.lanes() } else { self.opened.len() }
    }

    /// The lanes of `scope`, in the order of names.
    #[inline]
    pub fn each<'a>(&'a self, state: &'a State, scope: Scope<'a>) -> impl Iterator<Item = Opened> + use<'a> {
        let is_unlisted = scope.is_every() || self.is_wide;
        let (names, listed) = (&*state.names, if is_unlisted { &[][..] } else { &self.opened });
        let mut naming = Naming::default();
        let opened = move |(lane, next): (u32, u32)| {
            let name = &**names.get(lane);
            let asked = scope.first_from(name, naming)?;
            let is_asked = asked == name;
            (is_asked || next == 0 || *asked < **names.get(next)).then(|| {
                naming.has_kinds |= names.of_leaf(lane).is_fenced;
                (lane, is_asked && scope.wants(name, naming))
            })
        };
        let every =
            is_unlisted.then(|| names.sorted().zip(names.sorted().skip(1).chain([0])).filter_map(opened));
        listed.iter().copied().chain(every.into_iter().flatten())
    }

    /// Writes the walk's lanes as they are `at` a moment, and appends their places. `held` says that the subscriber
    /// has them as they were where the walk starts. Returns false if that takes a tree, which only the newest has.
    pub fn open(
        &self,
        walk: &mut Walk<'_>,
        at: &Moment,
        held: bool,
        places: &mut Vec<u32>,
    ) -> Result<bool, Unproven> {
        let (view, epochs) = (walk.view, walk.pass.epochs());
        let before = view.moments.at(epochs.start).filter(|_| held);
        let stride = held.then(|| Stride::of(view, &walk.pass)).flatten();
        for (lane, wanted) in self.each(&view.state, walk.pass.scope) {
            walk.check_size()?;
            let Some((place, leaf)) = at.directory.find(lane) else { return Ok(false) };
            places.push(place);
            let form = walk.out.len();
            if wanted && let Some(step) = stride.and_then(|stride| stride.step(place)) {
                walk.out.extend_from_slice(step);
                walk.met_idle_lane |= step == [SAME];
                continue;
            }
            let old = before.and_then(|before| before.directory.find(lane)).map(|(_, old)| old);
            let old = old.filter(|old| old.next == leaf.next);
            let log = at.directory.logs.after(old.map_or(0, |_| epochs.start), lane);
            if let Some(old) = old {
                if !put_held(leaf, old, log.is_some(), walk.out) {
                    walk.met_idle_lane = true;
                    stride.inspect(|stride| stride.count(place));
                    continue;
                }
            } else {
                walk.out.push(NAMED);
                view.state.names.of_leaf(lane).put(walk.out);
                walk.out.put_blob(view.state.names.get(leaf.next).as_bytes());
                put_change(&leaf.totals, &Totals::ZERO, Depth::Turnover, walk.out);
            }
            (walk.holes, walk.pass) = (Default::default(), walk.pass.recalling_from(None));
            if let Some(log) = log {
                walk.out[form] |= AMENDED;
                if wanted { walk.open_log(lane, log) } else { put_closed(log, walk.out) }
            }
            if !wanted || !walk.pass.reads_trades {
                leaf.history.encode(walk.out);
            } else if held && walk.pass.to() == at.end() && follow(walk, leaf, old) {
                stride.inspect(|stride| stride.count(place));
            } else if at.end() == view.state.end {
                walk.out[form] |= WALKED;
                leaf.chain.encode(walk.out);
                walk.tree(place)?;
                if walk.pass.keeps_lanes() {
                    let results = (epochs.end - epochs.start).div_ceil(walk.pass.plan.step);
                    walk.surplus.count_lane(walk.out.len() - form, walk.met, results as usize);
                }
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Starts a lane that the subscriber holds as `old`. Says whether it has changed, and so needs more.
#[inline]
fn put_held(leaf: &Leaf, old: &Leaf, is_amended: bool, out: &mut Vec<u8>) -> bool {
    let has_changed = is_amended || old.history != leaf.history;
    out.push(if has_changed { 0 } else { SAME });
    if has_changed {
        put_change(&leaf.totals, &old.totals, Depth::Turnover, out);
    }
    has_changed
}

/// Writes all of a held lane that is followed by its totals.
pub(super) fn put_held_totals(leaf: &Leaf, old: &Leaf, out: &mut Vec<u8>) {
    if put_held(leaf, old, false, out) {
        leaf.history.encode(out);
    }
}

/// The first links of a step, in the form in which they are sent, and the last price that they leave.
pub(super) struct WrittenLinks<'a> {
    pub count: usize,
    pub bytes: &'a [u8],
    pub close: Price,
}

/// Writes all of a held lane that is followed by its links, and returns how many bytes those take.
#[inline]
pub(super) fn put_held_links(
    leaf: &Leaf,
    old: &Leaf,
    first: WrittenLinks<'_>,
    later: impl ExactSizeIterator<Item = Prices>,
    out: &mut Vec<u8>,
) -> usize {
    if put_held(leaf, old, false, out) { put_links(leaf, first, later, out) } else { 0 }
}

/// Whether the walk's bars may be taken as one.
#[inline]
pub(super) fn is_one_piece(pass: &Pass<'_>) -> bool {
    pass.plan.columns < COLUMNS && matches!(pass.span_use(&pass.epochs()), Use::Take | Use::Skip)
}

/// Writes what leads from a held lane, which was `old` if that is known, to `leaf` without its tree, if anything does.
#[inline]
fn follow(walk: &mut Walk<'_>, leaf: &Leaf, old: Option<&Leaf>) -> bool {
    let (plan, epochs) = (walk.pass.plan, walk.pass.epochs());
    walk.pass.is_over_hole = walk.holes.any_in(&epochs);
    let is_idle = old.is_some_and(|old| old.totals.sums.count == leaf.totals.sums.count);
    if plan.uses_bars && !is_idle && !is_one_piece(&walk.pass) {
        return false;
    } else if plan.uses_totals() {
        leaf.history.encode(walk.out);
        return true;
    }
    let (Some(old), mut links) = (old, SmallVec::<[Prices; 16]>::new()) else { return false };
    // All are found before any is read, so that their cache misses overlap.
    for prices in
        SmallVec::<[_; 16]>::from_iter(links_of(walk.view, leaf, old, epochs)).into_iter().map(Link::prices)
    {
        if !plan.uses_bars && plan.filter.overlap(&prices.bounds()) != Overlap::Outside {
            return false;
        }
        links.push(prices);
    }
    put_links(
        leaf,
        WrittenLinks { count: 0, bytes: &[], close: old.totals.close },
        links.iter().copied(),
        walk.out,
    );
    true
}

/// Fetches the links that some remembered `epochs` added to a lane's chain of prices, on its way from `old` to `leaf`.
#[inline]
fn links_of<'a>(
    view: &'a View,
    leaf: &Leaf,
    old: &Leaf,
    epochs: Range<u64>,
) -> impl Iterator<Item = &'a Link> {
    let epochs = if old.totals.sums.count == leaf.totals.sums.count { 0..0 } else { epochs };
    epochs.filter_map(|epoch| view.moments.at(epoch + 1)?.link(leaf.lane)).inspect(|link| fetch(*link))
}

fn put_links(
    leaf: &Leaf,
    WrittenLinks { count, bytes, mut close }: WrittenLinks<'_>,
    later: impl ExactSizeIterator<Item = Prices>,
    out: &mut Vec<u8>,
) -> usize {
    let (scale, count) = (leaf.totals.scale, count + later.len());
    let tick = i64::try_from(leaf.tick).ok().filter(|tick| *tick > 0).unwrap_or(scale.price_unit());
    out.put_varint(count as u64);
    if count > 0 {
        out.put_signed(tick / scale.price_unit());
    }
    let start = out.len();
    out.extend_from_slice(bytes);
    for prices in later {
        put_prices(&prices, std::mem::replace(&mut close, prices.close), tick, scale.qty_unit(), out);
    }
    let link_bytes = out.len() - start;
    leaf.tree.encode(out);
    link_bytes
}
