//! The prices of the last few seconds, from which each lane's bars are made.
//!
//! Every list is in the order of lanes, so one pass over a few of them finds all the bars, and reads memory only in order.

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tickproof_core::Price;
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::quote::{Bar, HORIZONS, LONGEST_HORIZON};
use tickproof_core::proof::totals::Totals;

use crate::fetch::fetch_all;
use crate::integers::sorted_by_number;

/// The epochs of a *stretch*. Each horizon but the first is a whole number of them.
const STRETCH_EPOCHS: usize = HORIZONS[1] as usize;
/// The lanes that a pass takes at a time.
pub(super) const GROUP_LANES: usize = u64::BITS as usize;

/// A [share](Trail::shares) has about this many lanes that traded in the newest epoch.
pub(super) const SHARE_LANES: usize = 512;

/// One lane's trades in some epochs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Move {
    pub lane: u32,
    pub bar: Bar,
    /// The last price before them, or the first of them if there was none.
    pub before: Price,
}

impl Move {
    const NONE: Self = Self {
        lane: 0,
        bar: Bar { open: Price(0), high: Price(i64::MIN), low: Price(i64::MAX) },
        before: Price(0),
    };
}

/// One lane's trades in the newest epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trading {
    pub lane: u32,
    pub prices: Prices,
    /// The lane's last price before them, if it had traded.
    pub before: Option<Price>,
    /// Its totals after them.
    pub totals: Totals,
}

/// One epoch's.
#[derive(Debug)]
pub(super) struct Moves {
    own: Vec<Move>,
    /// Those of the stretch that it ends, once they have been needed.
    stretch: OnceLock<Vec<Move>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Trail {
    /// The newest first, and up to one more than the longest horizon has.
    epochs: VecDeque<Arc<Moves>>,
    /// The totals of each lane that traded in the newest.
    totals: Arc<Vec<Totals>>,
    /// Each lane whose next name has changed in it, and the lane of that name. A later entry overrides an earlier one.
    pub(super) renamed: Arc<[(u32, u32)]>,
}

impl Trail {
    /// Adds an epoch.
    pub fn push<'a>(&mut self, traded: impl Iterator<Item = &'a Trading>, renamed: Vec<(u32, u32)>) {
        let order = sorted_by_number(traded, |it| it.lane);
        let sorted = order.iter().copied();
        let own = sorted.clone().map(
            |&Trading { lane, prices: Prices { open, high, low, .. }, before, .. }| Move {
                lane,
                bar: Bar { open, high, low },
                before: before.unwrap_or(open),
            },
        );
        self.epochs.truncate(LONGEST_HORIZON as usize);
        self.epochs.push_front(Arc::new(Moves { own: own.collect(), stretch: OnceLock::new() }));
        (self.totals, self.renamed) = (Arc::new(sorted.map(|it| it.totals).collect()), renamed.into());
    }

    /// Whether it has every epoch that the bars at its `edge` cover.
    pub(super) fn is_whole(&self, edge: u64) -> bool {
        self.epochs.len() as u64 >= edge.clamp(1, LONGEST_HORIZON)
    }

    /// What stands for the epoch that is so many before the newest. No other history has it.
    pub(super) fn epoch(&self, age: usize) -> Option<&Arc<Moves>> {
        self.epochs.get(age)
    }

    fn own(&self, age: usize) -> &[Move] {
        self.epochs.get(age).map_or(&[], |moves| &moves.own)
    }

    /// The moves of the stretch whose last epoch has this age.
    fn stretch(&self, age: usize) -> &[Move] {
        let join = || {
            let mut lists: [_; STRETCH_EPOCHS] = std::array::from_fn(|older| self.own(age + older));
            let (mut joined, mut group) = (Vec::with_capacity(3 * lists[0].len()), Group::default());
            while let Some(first) = first_group(&lists) {
                lists.iter_mut().for_each(|list| group.join(take_group(list, first)));
                joined.extend(members(group.traded).map(|index| group.moves[index]));
                group.clear();
            }
            joined.shrink_to_fit();
            joined
        };
        self.epochs.get(age).map_or(&[], |moves| moves.stretch.get_or_init(join))
    }

    /// Cuts the lanes into ranges of whole groups, which threads can [pass](Self::pass) over side by side.
    pub(super) fn shares(&self) -> Vec<Range<u32>> {
        // Otherwise every thread would wait for the one that makes it.
        self.stretch(0);
        let firsts = self.own(0).iter().step_by(SHARE_LANES).skip(1).map(|it| group_of(&it.lane));
        let edges = Vec::from_iter([0].into_iter().chain(firsts).chain([u32::MAX]));
        edges.array_windows().map(|[start, end]| *start..*end).collect()
    }

    /// Passes `each` every group of a `share` in which a lane has a bar, has just lost its last, or is among the rising `others`.
    pub(super) fn pass(&self, share: &Range<u32>, others: &[u32], mut each: impl FnMut(&Pass<'_>)) {
        let part = |list: &[Move]| within(share, list, |it| it.lane);
        let mut stretches: [_; LONGEST_HORIZON as usize / STRETCH_EPOCHS] =
            std::array::from_fn(|older| self.stretch(older * STRETCH_EPOCHS)).map(|list| &list[part(list)]);
        let (mut newest, mut totals) = (&self.own(0)[part(self.own(0))], &self.totals[part(self.own(0))]);
        let mut leaving = HORIZONS.map(|horizon| self.own(horizon as usize)).map(|list| &list[part(list)]);
        let mut others = &others[within(share, others, |lane| *lane)];
        let mut pass = Pass { first: 0, changed: 0, horizons: Default::default(), totals: &[] };
        while let Some(first) = [first_group(&stretches), first_group(&leaving), others.first().map(group_of)]
            .into_iter()
            .flatten()
            .min()
        {
            let own = take_group(&mut newest, first);
            (pass.first, pass.totals) = (first, totals.split_off(..own.len()).expect("each has its totals"));
            pass.horizons.iter_mut().for_each(Group::clear);
            pass.horizons[0].join(own);
            for (at, stretch) in stretches.iter_mut().enumerate() {
                let horizon = HORIZONS.iter().position(|it| *it as usize > at * STRETCH_EPOCHS + 1);
                pass.horizons[horizon.expect("the longest has them all")].join(take_group(stretch, first));
            }
            let count = others.iter().take_while(|lane| group_of(lane) == first).count();
            let others = others.split_off(..count).into_iter().flatten().copied();
            let left = leaving.iter_mut().flat_map(|list| take_group(list, first)).map(|it| it.lane);
            pass.changed = others.chain(left).fold(pass.horizons[0].traded, |all, lane| all | bit(lane));
            each(&pass);
        }
    }
}

/// Where the items of some `lanes` lie in a `list` that rises by `lane`.
fn within<T>(lanes: &Range<u32>, list: &[T], lane: fn(&T) -> u32) -> Range<usize> {
    list.partition_point(|it| lane(it) < lanes.start)..list.partition_point(|it| lane(it) < lanes.end)
}

/// The first lane of the group of `lane`.
fn group_of(lane: &u32) -> u32 {
    lane - lane % GROUP_LANES as u32
}

fn bit(lane: u32) -> u64 {
    1 << (lane as usize % GROUP_LANES)
}

/// The first group in which any of the `lists` has a lane.
fn first_group(lists: &[&[Move]]) -> Option<u32> {
    lists.iter().filter_map(|list| list.first()).map(|it| group_of(&it.lane)).min()
}

/// Takes the moves of the group from lane `first` on from the front of a `list`.
#[inline]
fn take_group<'a>(list: &mut &'a [Move], first: u32) -> &'a [Move] {
    let count = list.iter().take_while(|it| it.lane < first + GROUP_LANES as u32).count();
    let group = list.split_off(..count).expect("they were counted");
    // The processor does not follow so many lists at once.
    fetch_all(&list[..list.len().min(count + 1)]);
    group
}

/// The positions of the bits that are set, lowest first.
#[inline]
pub(super) fn members(mut bits: u64) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// The moves of one group's lanes in some epochs.
struct Group {
    /// A bit for each lane that has one.
    traded: u64,
    moves: [Move; GROUP_LANES],
}

impl Default for Group {
    fn default() -> Self {
        Self { traded: 0, moves: [Move::NONE; GROUP_LANES] }
    }
}

impl Group {
    /// Adds moves that are older than all before.
    #[inline]
    fn join(&mut self, older: &[Move]) {
        for older in older {
            let own = &mut self.moves[older.lane as usize % GROUP_LANES];
            *own = Move { bar: joined(&older.bar, &own.bar), ..*older };
            self.traded |= bit(older.lane);
        }
    }

    fn clear(&mut self) {
        members(std::mem::take(&mut self.traded)).for_each(|index| self.moves[index] = Move::NONE);
    }
}

#[inline]
fn joined(older: &Bar, newer: &Bar) -> Bar {
    Bar { open: older.open, high: older.high.max(newer.high), low: older.low.min(newer.low) }
}

/// One group of lanes at the trail's edge.
pub(super) struct Pass<'a> {
    /// The number of its first lane.
    pub first: u32,
    /// A bit for each lane whose bars may differ from those at the edge before, or that was named as well.
    pub changed: u64,
    /// The first horizon's moves and the second's, and then what each further one adds.
    horizons: [Group; HORIZONS.len()],
    /// Those of its lanes that traded in the newest epoch.
    pub totals: &'a [Totals],
}

impl Pass<'_> {
    /// A bit for each lane that traded in the newest epoch.
    pub fn traded(&self) -> u64 {
        self.horizons[0].traded
    }

    /// A bit for each lane that has a bar.
    pub fn active(&self) -> u64 {
        self.horizons.iter().fold(0, |all, horizon| all | horizon.traded)
    }

    /// The bars of the lane with this index in the group.
    #[inline]
    pub fn bars(&self, index: usize) -> [Option<Bar>; HORIZONS.len()] {
        let (mut bar, mut bars, mut empty) = (Move::NONE.bar, [None; HORIZONS.len()], 0);
        // Which horizons have trades cannot be foreseen, so this loop does not branch on it.
        for (own, Group { traded, moves }) in bars.iter_mut().zip(&self.horizons) {
            let open = select_unpredictable(traded >> index & 1 == 1, moves[index].bar.open, bar.open);
            bar = Bar { open, ..joined(&moves[index].bar, &bar) };
            (*own, empty) = (Some(bar), empty + usize::from(bar.low > bar.high));
        }
        bars[..empty].fill(None);
        bars
    }

    /// What an active lane's trades of the longest horizon lie within, and its last price before them.
    #[inline]
    pub fn range(&self, index: usize) -> (Price, Price) {
        let (mut bar, mut before) = (Move::NONE.bar, Price(0));
        for Group { traded, moves } in &self.horizons[1..] {
            bar = joined(&moves[index].bar, &bar);
            before = select_unpredictable(traded >> index & 1 == 1, moves[index].before, before);
        }
        (bar.low.min(before), bar.high.max(before))
    }
}
