//! Every slot's quote at one edge. An edge holds only the totals and bars that have changed with it, and refers to the rest.

use std::sync::Arc;

use tickproof_core::proof::movers::Movers;
use tickproof_core::proof::quote::{Bars, LONGEST_HORIZON, Quote, put_bars};
use tickproof_core::proof::totals::Totals;
use tickproof_core::{Digest, Stint};

use super::movers::Furthest;
use super::trail::{GROUP_LANES, Moves, Pass, SHARE_LANES, Trail, members};
use super::tree::MAX_SLOTS;
use crate::PAGE_EPOCHS;
use crate::directory::{Directory, Places};
use crate::fetch::{ROWS_AHEAD, fetch};
use crate::hashes::Hashes;
use crate::logs::Logs;
use crate::names::Names;
use crate::state::State;
use crate::threads::Threads;

/// The edges whose changes a sheet holds. A lane that has not changed for so long is idle.
const EDGES: usize = LONGEST_HORIZON as usize + 1;
/// What [`put_bars`] writes for a lane that has none.
const NO_BARS: &[u8] = &[0];

/// What changed at one edge.
#[derive(Default)]
struct Changes {
    totals: Vec<Totals>,
    /// Each behind a byte of length.
    bars: Vec<u8>,
}

/// Where something lies among the [`Changes`]: its edge modulo [`EDGES`], and its index there.
#[derive(Clone, Copy, PartialEq, Eq)]
struct At(u32);

impl At {
    /// Stands for the totals or bars of an *idle* lane, which has no trade in the longest horizon.
    const IDLE: Self = Self(u32::MAX);
    const INDEX_BITS: u32 = 26;

    fn new(edge: u64, index: usize) -> Self {
        Self(((edge % EDGES as u64) as u32) << Self::INDEX_BITS | index as u32)
    }

    /// The same once so many entries come before those of `edge`.
    fn behind(self, edge: u64, entries: usize) -> Self {
        let is_of_edge = self.0 >> Self::INDEX_BITS == Self::new(edge, 0).0 >> Self::INDEX_BITS;
        Self(self.0 + if is_of_edge { entries as u32 } else { 0 })
    }

    /// Its changes and its index, unless it is idle.
    #[inline]
    fn among(self, all: &[Arc<Changes>; EDGES]) -> Option<(&Changes, usize)> {
        let index = self.0 & ((1 << Self::INDEX_BITS) - 1);
        Some((all.get((self.0 >> Self::INDEX_BITS) as usize)?, index as usize))
    }
}

/// One slot's.
#[derive(Clone, Copy)]
struct Row {
    totals: At,
    bars: At,
    /// The lane whose name sorts next, or 0.
    next: u32,
}

impl Row {
    const IDLE: Self = Self { totals: At::IDLE, bars: At::IDLE, next: 0 };
}

pub(crate) struct Sheet {
    pub edge: u64,
    pub names: Arc<Names>,
    pub logs: Logs,
    /// Those that lanes had during the edge's epoch. The first are the slots.
    places: Places,
    rows: Vec<Row>,
    changes: [Arc<Changes>; EDGES],
    /// That of an edge less than a page ago, which has the totals of every idle lane.
    idle: Arc<Directory>,
}

impl Sheet {
    #[inline]
    pub fn slot(&self, lane: u32) -> Option<u32> {
        Some(self.places.of(lane)).filter(|place| (*place as usize) < self.rows.len())
    }

    #[inline]
    pub fn quote(&self, lane: u32) -> Option<Quote<'_>> {
        let row = self.row(lane)?;
        Some(self.quote_of(lane, row, self.totals_of(lane, row), self.bars(row)))
    }

    /// A lane's totals in an `earlier` sheet, and its totals and bars in this one, unless more of its quote has changed.
    #[inline]
    pub fn change_since<'a>(&'a self, earlier: &'a Self, lane: u32) -> Option<([&'a Totals; 2], &'a [u8])> {
        let (old, row) = (earlier.row(lane)?, self.row(lane)?);
        let is_alike = old.next == row.next
            && earlier.names.has_kinds == self.names.has_kinds
            && self.logs.after(earlier.edge, lane).is_none();
        is_alike.then(|| ([earlier.totals_of(lane, old), self.totals_of(lane, row)], self.bars(row)))
    }

    /// Fetches where a lane's numbers lie.
    #[inline]
    pub fn fetch_row(&self, lane: u32) {
        self.row(lane).inspect(|row| fetch(*row));
    }

    /// After that, fetches its totals, and its bars if they are wanted.
    #[inline]
    pub fn fetch_numbers(&self, lane: u32, with_bars: bool) {
        if let Some(row) = self.row(lane) {
            self.totals(row).inspect(|totals| fetch(*totals));
            let bars = row.bars.among(&self.changes).filter(|_| with_bars);
            bars.inspect(|(changes, at)| fetch(&changes.bars[*at]));
        }
    }

    #[inline]
    fn row(&self, lane: u32) -> Option<&Row> {
        self.rows.get(self.places.of(lane) as usize)
    }

    #[inline]
    fn bars(&self, row: &Row) -> &[u8] {
        let bars = row.bars.among(&self.changes);
        bars.map_or(NO_BARS, |(changes, at)| &changes.bars[at + 1..][..changes.bars[at].into()])
    }

    #[inline]
    fn totals_of(&self, lane: u32, row: &Row) -> &Totals {
        self.totals(row).unwrap_or_else(|| totals_in(&self.idle, lane))
    }

    /// Those of a row that is not idle.
    #[inline]
    fn totals(&self, row: &Row) -> Option<&Totals> {
        row.totals.among(&self.changes).map(|(changes, at)| &changes.totals[at])
    }

    #[inline]
    fn quote_of<'a>(&'a self, lane: u32, row: &Row, totals: &Totals, bars: &'a [u8]) -> Quote<'a> {
        let (name, next) = (self.names.of_leaf(lane), self.names.get(row.next));
        Quote { name, next, totals: *totals, amended_at: self.logs.of(lane).edge, bars }
    }

    /// The memory that it does not share with the sheet before.
    pub fn memory_bytes(&self) -> usize {
        let Changes { totals, bars } = &*self.changes[self.edge as usize % EDGES];
        size_of_val(&self.rows[..]) + totals.capacity() * size_of::<Totals>() + bars.capacity()
    }
}

#[inline]
fn totals_in(directory: &Directory, lane: u32) -> &Totals {
    &directory.find(lane).expect("a lane that has not just traded is not new").1.totals
}

/// What quotes need of a state. That is settled once its epoch's trades are added, so they are derived beside the rest.
pub(crate) struct Basis {
    edge: u64,
    trail: Trail,
    names: Arc<Names>,
    logs: Logs,
    stint: Stint,
    threads: Threads,
}

impl Basis {
    /// They are to be derived on these `threads`.
    pub fn of(state: &State, threads: Threads) -> Self {
        let State { end, trail, names, directory, .. } = state;
        let logs = directory.logs.clone();
        Self { edge: *end, trail: trail.clone(), names: names.clone(), logs, stint: state.stint(), threads }
    }
}

/// All of an edge's quotes that does not depend on the salt.
#[derive(Clone)]
pub(crate) struct Unsalted {
    pub(super) sheet: Arc<Sheet>,
    /// By slot.
    pub(super) digests: Vec<Digest>,
    pub(super) movers: Movers,
    pub(super) stint: Stint,
    /// Names its history.
    epoch: Arc<Moves>,
}

impl Unsalted {
    /// Those at the edge of `basis`, unless it lacks the epochs for that. `before` is the directory at the edge before.
    /// They are the same with or without the `earlier` ones, which save work if they are of that edge.
    pub fn new(basis: &Basis, before: &Arc<Directory>, earlier: Option<&Self>) -> Option<Self> {
        let (trail, edge) = (&basis.trail, basis.edge);
        let epoch = trail.epoch(0).filter(|_| trail.is_whole(edge))?.clone();
        let earlier = earlier.filter(|it| trail.epoch(1).is_some_and(|own| Arc::ptr_eq(own, &it.epoch)));
        let ((mut builder, mut due), shares) =
            basis.threads.join(|| Builder::new(basis, before, earlier), || trail.shares());
        for &(lane, next) in &*trail.renamed {
            builder.sheet.slot(lane).into_iter().for_each(|it| builder.sheet.rows[it as usize].next = next);
            due.push(lane);
        }
        due.extend(builder.sheet.logs.lanes_after(edge - 1));
        due.sort_unstable();

        let shares = basis.threads.map(shares, |lanes| {
            let mut share = Share::new();
            Hashes::with(|hashes| {
                trail.pass(&lanes, &due, |pass| {
                    let lanes = builder.fetch(pass);
                    for index in members(pass.active()) {
                        share.furthest.add(pass.first + index as u32, pass.range(index), &basis.names);
                    }
                    builder.add(pass, lanes, &mut share, hashes);
                });
                share.digests.extend(hashes.finish());
            });
            share
        });
        let (movers, stint) = (builder.take_in(shares).movers(&basis.names), basis.stint);
        Some(Self { sheet: Arc::new(builder.sheet), digests: builder.digests, movers, stint, epoch })
    }
}

/// What has changed in one thread's share of the lanes.
struct Share {
    /// Slots, with rows that count from the start of these `changes`.
    rows: Vec<(u32, Row)>,
    /// One for each of those.
    digests: Vec<Digest>,
    changes: Changes,
    furthest: Furthest,
}

impl Share {
    /// With the room that is usually enough.
    fn new() -> Self {
        const CHANGED_LANES: usize = 5 * SHARE_LANES;
        let (totals, bars) =
            (Vec::with_capacity(SHARE_LANES + GROUP_LANES), Vec::with_capacity(8 * CHANGED_LANES));
        let (rows, changes) = (Vec::with_capacity(CHANGED_LANES), Changes { totals, bars });
        Self { rows, digests: Vec::new(), changes, furthest: Furthest::default() }
    }
}

/// A sheet that still lacks its own edge's changes.
struct Builder<'a> {
    before: &'a Directory,
    sheet: Sheet,
    digests: Vec<Digest>,
}

impl<'a> Builder<'a> {
    /// With the rows that can be taken over. Also returns the lanes that have a slot and no such row, but for new ones.
    fn new(basis: &Basis, before: &'a Arc<Directory>, earlier: Option<&Unsalted>) -> (Self, Vec<u32>) {
        let (slots, places) = (basis.names.len().min(MAX_SLOTS), before.places.clone());
        let kept = earlier.filter(|it| it.sheet.places.is(&places));
        let (mut rows, mut digests) =
            kept.map(|it| (it.sheet.rows.clone(), it.digests.clone())).unwrap_or_default();
        rows.resize(slots, Row::IDLE);
        digests.resize(slots, Digest::default());
        let mut fresh = Vec::new();
        for lane in 0..if kept.is_some() { 0 } else { before.len() as u32 } {
            let slot = places.of(lane) as usize;
            match earlier.and_then(|it| Some((it, it.sheet.slot(lane)? as usize))) {
                _ if slot >= slots => {}
                Some((it, old)) => (rows[slot], digests[slot]) = (it.sheet.rows[old], it.digests[old]),
                None => {
                    rows[slot].next = before.at(slot as u32).next;
                    fresh.push(lane);
                }
            }
        }
        let same_page = earlier.filter(|_| !(basis.edge - 1).is_multiple_of(PAGE_EPOCHS));
        let sheet = Sheet {
            edge: basis.edge,
            names: basis.names.clone(),
            logs: basis.logs.clone(),
            places,
            rows,
            changes: earlier
                .map_or_else(|| [(); EDGES].map(|()| Arc::default()), |it| it.sheet.changes.clone()),
            idle: same_page.map_or(before, |it| &it.sheet.idle).clone(),
        };
        (Self { before, sheet, digests }, fresh)
    }

    /// Completes the sheet and the digests, and returns the lanes that have reached furthest.
    fn take_in(&mut self, shares: Vec<Share>) -> Furthest {
        let (Self { sheet: Sheet { edge, rows, changes, .. }, digests, .. }, mut furthest) =
            (self, Furthest::default());
        let mut all = Changes {
            totals: Vec::with_capacity(shares.iter().map(|it| it.changes.totals.len()).sum()),
            bars: Vec::with_capacity(shares.iter().map(|it| it.changes.bars.len()).sum()),
        };
        for share in shares {
            for (nth, (&(slot, Row { totals, bars, next }), digest)) in
                share.rows.iter().zip(share.digests).enumerate()
            {
                if let Some((later, _)) = share.rows.get(nth + ROWS_AHEAD) {
                    fetch(&rows[*later as usize]);
                    fetch(&digests[*later as usize]);
                }
                let (totals, bars) =
                    (totals.behind(*edge, all.totals.len()), bars.behind(*edge, all.bars.len()));
                (rows[slot as usize], digests[slot as usize]) = (Row { totals, bars, next }, digest);
            }
            all.totals.extend(share.changes.totals);
            all.bars.extend(share.changes.bars);
            furthest.extend(share.furthest);
        }
        changes[*edge as usize % EDGES] = Arc::new(all);
        furthest
    }

    /// Fetches what adding a group reads, and gives a bit for each of its lanes that has changed and has a slot.
    fn fetch(&self, pass: &Pass<'_>) -> u64 {
        let (Self { sheet, .. }, mut lanes) = (self, 0);
        let row = |index: usize| &sheet.rows[sheet.places.of(pass.first + index as u32) as usize];
        for index in members(pass.changed).filter(|index| sheet.slot(pass.first + *index as u32).is_some()) {
            fetch(row(index));
            lanes |= 1 << index;
        }
        // Each step follows one pointer further, so that its cache misses overlap.
        for index in members(lanes) {
            fetch(sheet.names.get(row(index).next));
            fetch(&**sheet.names.get(pass.first + index as u32));
        }
        members(lanes & !pass.traded()).flat_map(|index| sheet.totals(row(index))).for_each(fetch);
        members(lanes).for_each(|index| fetch(&**sheet.names.get(row(index).next)));
        lanes
    }

    /// Makes the rows of those `lanes` of a group that have a bit, and gives `hashes` their quotes.
    fn add(&self, pass: &Pass<'_>, lanes: u64, Share { rows, changes, .. }: &mut Share, hashes: &mut Hashes) {
        let (Self { before, sheet, .. }, mut traded) = (self, [None; GROUP_LANES]);
        members(pass.traded()).zip(pass.totals).for_each(|(index, totals)| traded[index] = Some(totals));
        for index in members(lanes) {
            let (lane, bars): (_, Bars) = (pass.first + index as u32, pass.bars(index));
            let slot = sheet.places.of(lane);
            let mut row = sheet.rows[slot as usize];
            let held = sheet.totals(&row).filter(|_| traded[index].is_none());
            let totals = traded[index].or(held).unwrap_or_else(|| totals_in(before, lane));
            let mut written = NO_BARS;
            if let [.., None] = bars {
                row = Row { next: row.next, ..Row::IDLE };
            } else {
                if held.is_none() {
                    row.totals = At::new(sheet.edge, changes.totals.len());
                    changes.totals.push(*totals);
                }
                let start = changes.bars.len();
                changes.bars.push(0);
                put_bars(&bars, totals, &mut changes.bars);
                changes.bars[start] = (changes.bars.len() - start - 1) as u8;
                (row.bars, written) = (At::new(sheet.edge, start), &changes.bars[start + 1..]);
            }
            hashes.add(|input| sheet.quote_of(lane, &row, totals, written).put_hashed(input));
            rows.push((slot, row));
        }
    }
}
