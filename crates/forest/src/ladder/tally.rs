//! Sorts trades into rungs.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tickproof_core::codec::Reader;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::leaf::read_leaf;
use tickproof_core::proof::stats::Mark;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Qty, Side};

use super::Both;
use super::extremes::{self, Fill, Marks};
use super::rungs::{Amounts, MAX_PRICE_RUNGS, Rung, Rungs, key};
use crate::GENUINE;

/// Enough for most lanes' pages.
const USUAL_CELLS: usize = 56;

/// What a tally keeps of each side of a rung beside its sums, which depends on its axis.
pub(crate) trait Beside: Copy {
    const AXIS: Axis;
    /// With this many cells it has too many rungs, whatever their sides.
    const MAX_CELLS: usize;

    fn of(trade: Mark) -> Self;
    fn add(&mut self, other: &Self);
    fn marks(self) -> Option<Marks>;
}

impl Beside for Marks {
    const AXIS: Axis = Axis::Qty;
    const MAX_CELLS: usize = usize::MAX;

    #[inline]
    fn of(trade: Mark) -> Self {
        Self::of(trade)
    }

    #[inline]
    fn add(&mut self, other: &Self) {
        self.merge(other);
    }

    fn marks(self) -> Option<Marks> {
        Some(self)
    }
}

impl Beside for () {
    const AXIS: Axis = Axis::Price;
    const MAX_CELLS: usize = Side::ALL.len() * MAX_PRICE_RUNGS + 1;

    fn of(_: Mark) {}

    fn add(&mut self, (): &()) {}

    fn marks(self) -> Option<Marks> {
        None
    }
}

pub(crate) type QtyTally = Tally<Marks>;
pub(crate) type PriceTally = Tally<()>;

/// A ladder in the making, to which trades are added in any order.
#[derive(Debug)]
pub(crate) struct Tally<B> {
    /// Where the cell of each rung's key and side is.
    places: FxHashMap<(u64, Side), u32>,
    cells: Vec<Cell<B>>,
}

/// One side of one rung.
#[derive(Clone, Copy, Debug)]
struct Cell<B> {
    side: Side,
    low: u64,
    high: u64,
    amounts: Amounts,
    beside: B,
}

impl<B: Beside> Tally<B> {
    pub fn new() -> Self {
        Self { places: FxHashMap::default(), cells: Vec::new() }
    }

    #[inline(always)]
    pub fn add(&mut self, Fill { qty, side, mark }: Fill) {
        let (value, turnover) =
            (B::AXIS.value(mark.price, qty), i128::from(mark.price.0) * i128::from(qty.0));
        let amounts = Amounts { count: 1, volume: qty.0.into(), turnover };
        self.add_cell(Cell { side, low: value, high: value, amounts, beside: B::of(mark) });
    }

    pub fn add_all(&mut self, other: &Self) {
        other.cells.iter().for_each(|cell| self.add_cell(*cell));
    }

    #[inline(always)]
    fn add_cell(&mut self, added: Cell<B>) {
        if self.cells.is_empty() {
            self.places.reserve(USUAL_CELLS);
            self.cells.reserve(USUAL_CELLS);
        }
        match self.places.entry((key(B::AXIS, added.low), added.side)) {
            Entry::Occupied(place) => {
                let cell = &mut self.cells[*place.get() as usize];
                (cell.low, cell.high) = (cell.low.min(added.low), cell.high.max(added.high));
                cell.amounts.add(&added.amounts);
                cell.beside.add(&added.beside);
            }
            Entry::Vacant(_) if self.cells.len() == B::MAX_CELLS => {}
            Entry::Vacant(place) => {
                place.insert(self.cells.len() as u32);
                self.cells.push(added);
            }
        }
    }

    /// The rungs of the trades that `summary` stands for, if those can have a ladder.
    pub fn rungs(&self, summary: &Summary) -> Option<Rungs> {
        let mut sorted = Vec::from_iter(self.cells.iter().map(|cell| (key(B::AXIS, cell.low), cell)));
        sorted.sort_unstable_by_key(|(key, _)| *key);
        let mut rungs = Vec::with_capacity(sorted.len());
        for cells in sorted.chunk_by(|a, b| a.0 == b.0) {
            let rung = rungs.push_mut(Rung::EMPTY);
            for (_, Cell { side, low, high, amounts, .. }) in cells {
                (rung.low, rung.high, rung.sides[*side as usize]) =
                    (rung.low.min(*low), rung.high.max(*high), *amounts);
            }
        }
        let marked =
            sorted.iter().rev().map_while(|(_, cell)| Some((Qty(cell.low), cell.side, cell.beside.marks()?)));
        Rungs::new(B::AXIS, summary, rungs, extremes::select(marked))
    }
}

/// The rungs of *loose* trades: blobs in the form of extremes.
pub(crate) fn tally_loose(blobs: &[u8]) -> Both {
    let (mut reader, mut summary) = (Reader::new(blobs), Summary::EMPTY);
    let (mut by_qty, mut by_price) = (QtyTally::new(), PriceTally::new());
    while let Ok(label) = reader.blob() {
        let scale = read_leaf(label, |trade| {
            summary.sides[trade.side as usize].merge(&trade.stats());
            by_qty.add(trade.into());
            by_price.add(trade.into());
        });
        summary.scale = summary.scale.common(scale.expect(GENUINE));
    }
    if blobs.is_empty() { Both::default() } else { [by_qty.rungs(&summary), by_price.rungs(&summary)] }
}
