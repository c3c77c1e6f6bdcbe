//! Builds ladders from trades, and proves from them.
//!
//! Which summaries have ladders, and their rungs and shape, are part of the format that relays rebuild. A verifier
//! takes any.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::merkle::pair;
use tickproof_core::proof::ladder::{Axis, Coding, Rung};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::stats::{Mark, Scale, Stats};
use tickproof_core::query::{Filter, Overlap};
use tickproof_core::{Digest, Price, Qty, Side, Tag};

use crate::body::Place;
use crate::extremes::{self, Fill, Marks};

/// A segment of more trades than this has a ladder by quantity. A smaller one is a single leaf.
pub(crate) const SEGMENT_TRADES: u64 = 48;
/// A lane's page of at least this many trades has both ladders.
pub(crate) const PAGE_TRADES: u64 = 96;
/// So has a span of this height or of twice it, if all its pages have.
pub(crate) const SPAN_HEIGHT: u8 = 3;
/// The most rungs by price, of which publishers could make one for each trade. With more there is no such ladder.
const MAX_PRICE_RUNGS: usize = 1024;
const LEAF_RUNGS: usize = 6;
/// Past this depth forks halve by position, so that no choice of trades makes a ladder deep.
const MAX_WEIGHED_DEPTH: u32 = 24;
/// A quantity of 1.
const LOT: u64 = 1_000_000_000;

/// Names the rung of a quantity. Numbers of two significant digits, and whole ones under 1,000, have a rung each, as
/// has all that lies between two of them. So no bound at such a number cuts a rung, whether it is strict or not.
#[inline]
fn qty_key(qty: u64) -> u64 {
    if qty < 1000 * LOT && qty.is_multiple_of(LOT) {
        return qty;
    }
    let unit =
        if (100 * LOT..1000 * LOT).contains(&qty) { LOT } else { 10u64.pow(qty.ilog10().saturating_sub(1)) };
    qty - qty % unit + u64::from(!qty.is_multiple_of(unit))
}

/// A ladder in the making, to which trades are added in any order.
#[derive(Debug)]
pub(crate) struct Tally {
    axis: Axis,
    /// Where each key's rung is.
    places: FxHashMap<u64, u32>,
    rungs: Vec<Rung>,
    /// For each rung by quantity, each side's.
    marks: Vec<[Option<Marks>; 3]>,
}

impl Tally {
    pub fn new(axis: Axis) -> Self {
        Self { axis, places: FxHashMap::default(), rungs: Vec::new(), marks: Vec::new() }
    }

    /// Which rung takes the values from `low` to `high`, which have one key. There is none once it has too many.
    #[inline]
    fn rung(&mut self, low: u64, high: u64) -> Option<usize> {
        let place = match self.places.entry(key(self.axis, low)) {
            Entry::Occupied(place) => *place.get(),
            Entry::Vacant(_) if !fits(self.axis, self.rungs.len()) => return None,
            Entry::Vacant(place) => {
                self.rungs.push(Rung { low, high, sides: Default::default() });
                self.marks.extend((self.axis == Axis::Qty).then_some([None; 3]));
                *place.insert(self.rungs.len() as u32 - 1)
            }
        };
        let rung = &mut self.rungs[place as usize];
        (rung.low, rung.high) = (rung.low.min(low), rung.high.max(high));
        Some(place as usize)
    }

    #[inline]
    pub fn add(&mut self, Fill { qty, side, mark }: Fill) {
        let value = self.axis.value(mark.price, qty);
        if let Some(place) = self.rung(value, value) {
            let sums = &mut self.rungs[place].sides[side as usize];
            *sums = sums.plus(&Stats::of(mark.seq, mark.price, qty).sums);
            self.mark(place, side, mark);
        }
    }

    #[inline]
    fn mark(&mut self, place: usize, side: Side, mark: Mark) {
        self.marks
            .get_mut(place)
            .into_iter()
            .for_each(|sides| _ = Marks::add(&mut sides[side as usize], mark));
    }

    pub fn add_rungs(&mut self, Rungs { rungs, extremes, .. }: &Rungs) {
        for other in rungs {
            self.rung(other.low, other.high)
                .into_iter()
                .for_each(|place| add_sides(&mut self.rungs[place], other));
        }
        for Fill { qty, side, mark } in extremes {
            self.rung(qty.0, qty.0).into_iter().for_each(|place| self.mark(place, *side, *mark));
        }
    }

    /// Its rungs, unless they are too many.
    pub fn finish(self) -> Option<Rungs> {
        let (Self { axis, mut rungs, marks, .. }, mut trades) = (self, Vec::new());
        for (rung, sides) in rungs.iter().zip(marks) {
            let marked = Side::ALL.into_iter().zip(sides).filter_map(|(side, marks)| Some((side, marks?)));
            trades.extend(marked.flat_map(|(side, marks)| marks.trades(Qty(rung.low), side)));
        }
        rungs.sort_by_cached_key(|rung| rung.low);
        fits(axis, rungs.len()).then(|| Rungs { axis, rungs, extremes: extremes::select(trades) })
    }
}

#[inline]
fn key(axis: Axis, value: u64) -> u64 {
    if axis == Axis::Qty { qty_key(value) } else { value }
}

fn fits(axis: Axis, rungs: usize) -> bool {
    axis == Axis::Qty || rungs <= MAX_PRICE_RUNGS
}

/// A ladder's rungs, rising.
#[derive(Clone, Debug)]
pub(crate) struct Rungs {
    axis: Axis,
    rungs: Vec<Rung>,
    /// None by price.
    extremes: Vec<Fill>,
}

impl Rungs {
    /// Those of both ladders' trades, unless they are too many.
    pub fn merged(&self, other: &Self) -> Option<Self> {
        let (axis, mut others) = (self.axis, other.rungs.iter().peekable());
        let mut rungs = Vec::with_capacity(self.rungs.len() + other.rungs.len() / 4);
        for rung in &self.rungs {
            let (own, mut rung) = (key(axis, rung.low), *rung);
            rungs.extend(std::iter::from_fn(|| others.next_if(|other| key(axis, other.low) < own)));
            if let Some(same) = others.next_if(|other| key(axis, other.low) == own) {
                (rung.low, rung.high) = (rung.low.min(same.low), rung.high.max(same.high));
                add_sides(&mut rung, same);
            }
            rungs.push(rung);
        }
        rungs.extend(others);
        let extremes = extremes::select([&self.extremes[..], &other.extremes].concat());
        fits(axis, rungs.len()).then_some(Self { axis, rungs, extremes })
    }

    /// Appends it as it is stored: its coding, any extremes, and then its rungs.
    pub fn put(&self, coding: &Coding, out: &mut Vec<u8>) {
        out.extend([coding.scale.0, coding.sides.iter().rfold(0, |mask, side| mask << 1 | u8::from(*side))]);
        out.put_signed(coding.base.0 / coding.scale.price_unit());
        out.put_varint(self.rungs[0].low);
        if self.axis == Axis::Qty {
            let start = out.len();
            extremes::put(&self.extremes, coding.scale, out);
            out.close_blob(start);
        }
        put_rungs(&self.rungs, coding, self.rungs[0].low, out);
    }

    /// Reads what [`Self::put`] wrote.
    pub fn read(axis: Axis, bytes: &[u8]) -> Result<(Self, Coding), Malformed> {
        let (reader, mut read) = (
            &mut Reader::new(bytes),
            Self { axis, rungs: Vec::with_capacity(bytes.len() / 6), extremes: Vec::new() },
        );
        let (scale, mask) = (Scale(reader.byte()?), reader.byte()?);
        let (base, mut floor) = (Price(reader.signed()? * scale.price_unit()), reader.varint()?);
        let coding = Coding { axis, scale, base, sides: [0, 1, 2].map(|side| mask >> side & 1 == 1) };
        if axis == Axis::Qty {
            read.extremes = extremes::read(reader.blob()?)?;
        }
        while !reader.is_empty() {
            let rung = coding.read(floor, reader)?;
            read.rungs.push(rung);
            floor = rung.high;
        }
        Ok((read, coding))
    }
}

fn add_sides(rung: &mut Rung, other: &Rung) {
    rung.sides.iter_mut().zip(&other.sides).for_each(|(ours, theirs)| *ours = ours.plus(theirs));
}

fn put_rungs(rungs: &[Rung], coding: &Coding, mut floor: u64, out: &mut Vec<u8>) {
    for rung in rungs {
        coding.put(rung, floor, out);
        floor = rung.high;
    }
}

/// A ladder as a tree.
#[derive(Debug)]
pub(crate) struct Ladder {
    axis: Axis,
    /// In pre-order.
    parts: Vec<Part>,
    nodes: Vec<u8>,
    /// The values of each rung that has several.
    wide: Vec<(u64, u64)>,
    /// The label of its extremes, and their digest.
    extremes: (Vec<u8>, Digest),
}

#[derive(Debug)]
struct Part {
    /// Its values, as a verifier knows them.
    values: (u64, u64),
    digest: Digest,
    /// Where its tag and label are.
    node: Place,
    /// Which part is its upper child, or 0 in a leaf.
    upper: u32,
}

impl Ladder {
    pub fn new(Rungs { rungs, extremes, .. }: &Rungs, coding: &Coding) -> Self {
        let wide =
            rungs.iter().filter(|rung| rung.low < rung.high).map(|rung| (rung.low, rung.high)).collect();
        let (parts, nodes) = (Vec::with_capacity(rungs.len() / 3 + 1), Vec::with_capacity(16 * rungs.len()));
        let mut ladder = Self { axis: coding.axis, parts, nodes, wide, extremes: Default::default() };
        if coding.axis == Axis::Qty {
            extremes::put(extremes, coding.scale, &mut ladder.extremes.0);
            ladder.extremes.1 = Digest::of(Tag::Extremes, &ladder.extremes.0);
        }
        ladder.build(rungs, coding, (rungs[0].low, rungs[rungs.len() - 1].high), 0);
        ladder
    }

    /// Adds the subtree of some rungs. A fork divides them near their median trade, since that is where most bounds fall.
    fn build(&mut self, rungs: &[Rung], coding: &Coding, values: (u64, u64), depth: u32) -> Digest {
        let count = |rung: &Rung| rung.sides.iter().map(|sums| sums.count).sum::<u64>();
        let (start, index, is_leaf) = (self.nodes.len(), self.parts.len(), rungs.len() <= LEAF_RUNGS);
        let mut half = rungs.iter().map(count).sum::<u64>() / 2;
        let median =
            rungs.iter().position(|rung| half.checked_sub(count(rung)).map(|left| half = left).is_none());
        let median = median.filter(|_| depth < MAX_WEIGHED_DEPTH).unwrap_or(rungs.len() / 2);
        let (lower, upper) = rungs.split_at(
            (median + 1).next_multiple_of(LEAF_RUNGS).min((rungs.len() - 1) / LEAF_RUNGS * LEAF_RUNGS),
        );
        let mut stated = Rung { high: rungs[rungs.len() - 1].high, ..upper[0] };
        upper[1..].iter().for_each(|rung| add_sides(&mut stated, rung));

        let tag = if is_leaf { Tag::Rungs } else { Tag::Fork };
        self.nodes.push(tag as u8);
        put_rungs(
            if is_leaf { rungs } else { std::slice::from_ref(&stated) },
            coding,
            values.0,
            &mut self.nodes,
        );
        let mut hasher = Node { tag, label: &self.nodes[start + 1..] }.hasher();
        self.nodes.close_blob(start + 1);
        let node = Place { offset: start as u32, len: (self.nodes.len() - start) as u32 };
        self.parts.push(Part { values, digest: Digest::default(), node, upper: 0 });
        if !is_leaf {
            hasher.put(&self.build(lower, coding, (values.0, stated.low - 1), depth + 1).0);
            self.parts[index].upper = self.parts.len() as u32;
            hasher.put(&self.build(upper, coding, (stated.low, stated.high), depth + 1).0);
        }
        self.parts[index].digest = hasher.finish();
        self.parts[index].digest
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<Part>()
            + self.nodes.capacity()
            + self.extremes.0.capacity()
            + 16 * self.wide.capacity()
    }

    /// Whether the filter cuts no rung.
    pub fn settles(&self, filter: &Filter) -> bool {
        self.wide.iter().all(|(low, high)| self.axis.overlap(filter, *low..=*high) != Overlap::Cut)
    }

    fn prove(&self, index: usize, filter: &Filter, out: &mut Vec<u8>) {
        let Part { values: (low, high), digest, node, upper } = &self.parts[index];
        if self.axis.overlap(filter, *low..=*high) != Overlap::Cut {
            return digest.encode(out);
        }
        out.extend_from_slice(&self.nodes[node.range()]);
        if *upper > 0 {
            self.prove(index + 1, filter, out);
            self.prove(*upper as usize, filter, out);
        }
    }
}

/// The digests of the ladders under one summary.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ladders {
    /// By axis.
    roots: [Option<Digest>; 2],
    /// If there is one by quantity.
    extremes: Option<Digest>,
}

impl Ladders {
    /// These and one more.
    pub fn with(mut self, ladder: &Ladder) -> Self {
        self.roots[ladder.axis as usize] = Some(ladder.parts[0].digest);
        Self { extremes: self.extremes.or((ladder.axis == Axis::Qty).then_some(ladder.extremes.1)), ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.roots == [None; 2]
    }

    fn label(&self) -> [u8; 1] {
        [u8::from(self.roots[0].is_some()) | u8::from(self.roots[1].is_some()) << 1]
    }

    fn last_child(&self, by_time: Digest) -> Digest {
        self.extremes.map_or(by_time, |extremes| pair(&extremes, &by_time))
    }

    /// The digest of their node, beside the subtree `by_time`. Without any there is no such node.
    pub fn digest(&self, by_time: Digest) -> Digest {
        if self.is_empty() {
            return by_time;
        }
        let mut hasher = Node { tag: Tag::Ladders, label: &self.label() }.hasher();
        self.roots.iter().flatten().for_each(|ladder| _ = hasher.put(&ladder.0));
        hasher.put(&self.last_child(by_time).0).finish()
    }

    /// Writes their node, climbing one of them if given. If that does not settle the filter it returns false, and the
    /// subtree with the digest `by_time` is still to be written.
    pub fn prove(
        &self,
        climbed: Option<&Ladder>,
        pass: &Pass<'_>,
        by_time: impl FnOnce() -> Digest,
        out: &mut Vec<u8>,
    ) -> bool {
        if !self.is_empty() {
            Node { tag: Tag::Ladders, label: &self.label() }.put(out);
        }
        for (axis, digest) in Axis::ALL.into_iter().zip(&self.roots) {
            match climbed.filter(|ladder| ladder.axis == axis) {
                Some(ladder) => ladder.prove(0, &pass.plan.filter, out),
                None => digest.iter().for_each(|digest| digest.encode(out)),
            }
        }
        let settled = climbed.filter(|ladder| ladder.settles(&pass.plan.filter));
        match settled {
            None => self.extremes.iter().for_each(|digest| digest.encode(out)),
            Some(_) if pass.plan.columns == 1 => self.last_child(by_time()).encode(out),
            Some(ladder) => {
                out.put_blob(&ladder.extremes.0);
                by_time().encode(out);
            }
        }
        settled.is_some()
    }
}

impl Encoded for Ladders {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.label());
        self.roots.iter().chain([&self.extremes]).flatten().for_each(|digest| digest.encode(out));
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mask = reader.byte()?;
        let mut read = |axis: Axis| (mask >> axis as u8 & 1 == 1).then(|| Digest::decode(reader)).transpose();
        Ok(Self { roots: [read(Axis::Qty)?, read(Axis::Price)?], extremes: read(Axis::Qty)? })
    }
}

/// Which of a lane's ladders in one page's file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Of {
    /// That of the segment at this offset in the page.
    Segment(u8),
    /// One of the span of this height that ends with the page.
    Span(u8, Axis),
}

impl Of {
    /// What it is stored under.
    pub fn key(self) -> u8 {
        match self {
            Self::Segment(offset) => 2 * offset,
            Self::Span(height, axis) => 2 * (crate::PAGE_EPOCHS as u8 + height) + axis as u8,
        }
    }

    /// Makes the ladder, and appends it to its lane's list in the page's file.
    pub fn build(self, rungs: &Rungs, coding: &Coding, stored: &mut Vec<u8>) -> Ladder {
        stored.push(self.key());
        let start = stored.len();
        rungs.put(coding, stored);
        stored.close_blob(start);
        Ladder::new(rungs, coding)
    }
}
