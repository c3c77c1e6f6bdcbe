//! Sorts trades into rungs.

use tickproof_core::codec::Reader;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::leaf::read_leaf;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Qty, Side};

use super::Both;
use super::alike::{Alike, SCATTER};
use super::extremes::{Extremes, Fill, Marks, SIGN};
use super::rungs::{Amounts, MAX_PRICE_RUNGS, Rung, Rungs, key};
use crate::GENUINE;
use crate::fetch::fetch_all;

/// Enough for most lanes' pages.
const USUAL_RUNGS: usize = 24;
/// A run of trades remembers 2 to this power of the rungs that it has found, by their keys times this.
const FOUND_BITS: u32 = 5;
/// In place of a side's cell.
const NO_CELL: u16 = u16::MAX;

/// What a tally keeps of one side of a rung, which depends on its axis.
pub(crate) trait Cell: Copy {
    const AXIS: Axis;
    /// With this many rungs it has too many.
    const MAX_RUNGS: usize;
    /// That of no trades.
    const NONE: Self;

    fn of(trades: &Alike) -> Self;
    fn add(&mut self, other: &Self);
    /// Its least and greatest value, and its sums, in the rung with this key.
    fn open(&self, key: u64) -> (u64, u64, Amounts);
    /// A quantity of its rung, and its candidates for extremes.
    fn marks(&self) -> Option<(Qty, &Marks)>;
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct QtyCell {
    low: u64,
    high: u64,
    amounts: Amounts,
    marks: Marks,
}

impl Cell for QtyCell {
    const AXIS: Axis = Axis::Qty;
    /// No quantities make so many.
    const MAX_RUNGS: usize = NO_CELL as usize / Side::ALL.len();
    const NONE: Self = Self { low: u64::MAX, high: 0, amounts: Amounts::ZERO, marks: Marks::NONE };

    #[inline(always)]
    fn of(trades @ &Alike { price, qty: Qty(qty), count, first, last, .. }: &Alike) -> Self {
        let volume = trades.volume();
        let amounts = Amounts { count, volume, turnover: volume.cast_signed().wrapping_mul(price.0.into()) };
        Self { low: qty, high: qty, amounts, marks: Marks::between(first, last, price) }
    }

    #[inline(always)]
    fn add(&mut self, other: &Self) {
        (self.low, self.high) = (self.low.min(other.low), self.high.max(other.high));
        self.amounts.add(&other.amounts);
        self.marks.merge(&other.marks);
    }

    fn open(&self, _: u64) -> (u64, u64, Amounts) {
        (self.low, self.high, self.amounts)
    }

    fn marks(&self) -> Option<(Qty, &Marks)> {
        Some((Qty(self.low), &self.marks))
    }
}

/// Its rung has one price, which gives the turnover.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(8))]
pub(crate) struct PriceCell {
    count: u64,
    volume: u128,
}

impl Cell for PriceCell {
    const AXIS: Axis = Axis::Price;
    const MAX_RUNGS: usize = MAX_PRICE_RUNGS + 1;
    const NONE: Self = Self { count: 0, volume: 0 };

    #[inline(always)]
    fn of(trades: &Alike) -> Self {
        Self { count: trades.count, volume: trades.volume() }
    }

    #[inline(always)]
    fn add(&mut self, other: &Self) {
        *self = Self { count: self.count + other.count, volume: self.volume + other.volume };
    }

    fn open(&self, key: u64) -> (u64, u64, Amounts) {
        let (Self { count, volume }, price) = (*self, (key ^ SIGN).cast_signed());
        (key, key, Amounts { count, volume, turnover: volume.cast_signed().wrapping_mul(price.into()) })
    }

    fn marks(&self) -> Option<(Qty, &Marks)> {
        None
    }
}

pub(crate) type QtyTally = Tally<QtyCell>;
pub(crate) type PriceTally = Tally<PriceCell>;

/// A ladder in the making, to which trades are added in any order.
#[derive(Debug)]
pub(crate) struct Tally<C> {
    /// Rising, which leaves nothing to sort at a page's end.
    rungs: Vec<Cells>,
    cells: Vec<C>,
}

/// A rung's key, and where the cell of each of its sides is.
#[derive(Clone, Copy, Debug)]
struct Cells {
    key: u64,
    sides: [u16; 3],
}

impl<C: Cell> Tally<C> {
    pub fn new() -> Self {
        Self { rungs: Vec::new(), cells: Vec::new() }
    }

    #[inline]
    pub fn fetch(&self) {
        fetch_all(&self.rungs[..]);
        fetch_all(&self.cells[..]);
    }

    pub fn clear(&mut self) {
        self.rungs.clear();
        self.cells.clear();
    }

    pub fn add<T: Copy + Into<Alike>>(&mut self, trades: &[T]) {
        // Most trades fall in a cell that one before them has found.
        let mut found = [(0, [NO_CELL; 3]); 1 << FOUND_BITS];
        for trades in trades.iter().map(|trades| (*trades).into()) {
            let (key, side) = (key(C::AXIS, C::AXIS.value(trades.price, trades.qty)), trades.side as usize);
            let (known, sides) = &mut found[(key.wrapping_mul(SCATTER) >> (u64::BITS - FOUND_BITS)) as usize];
            if *known != key || sides[side] == NO_CELL {
                let Some(rung) = self.rung(key, 0) else { continue };
                (*known, *sides) = (key, self.rungs[rung].sides);
                sides[side] = self.cell(rung, side);
            }
            self.cells[usize::from(sides[side])].add(&C::of(&trades));
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        let mut from = 0;
        for theirs in &other.rungs {
            let Some(rung) = self.rung(theirs.key, from) else { continue };
            other.each_side(theirs, |side, added| {
                let cell = self.cell(rung, side as usize);
                self.cells[usize::from(cell)].add(added);
            });
            from = rung + 1;
        }
    }

    /// Where the rung with this key is, unless adding it makes too many. Those before `from` have lower keys.
    #[inline]
    fn rung(&mut self, key: u64, from: usize) -> Option<usize> {
        let is_at = |index: usize| self.rungs.get(index).is_some_and(|rung| rung.key == key);
        if is_at(from) {
            return Some(from);
        }
        let index = from + self.rungs[from..].partition_point(|rung| rung.key < key);
        if !is_at(index) {
            match self.rungs.len() {
                0 => {
                    self.rungs.reserve(USUAL_RUNGS);
                    self.cells.reserve(2 * USUAL_RUNGS);
                }
                rungs if rungs == C::MAX_RUNGS => return None,
                _ => {}
            }
            self.rungs.insert(index, Cells { key, sides: [NO_CELL; 3] });
        }
        Some(index)
    }

    /// Where the cell of a rung's side is, which is added if need be.
    #[inline]
    fn cell(&mut self, rung: usize, side: usize) -> u16 {
        let cell = &mut self.rungs[rung].sides[side];
        if *cell == NO_CELL {
            *cell = self.cells.len() as u16;
            self.cells.push(C::NONE);
        }
        *cell
    }

    #[inline(always)]
    fn each_side(&self, rung: &Cells, mut each: impl FnMut(Side, &C)) {
        for (side, cell) in Side::ALL.iter().zip(&rung.sides) {
            self.cells.get(usize::from(*cell)).inspect(|cell| each(*side, cell));
        }
    }

    /// The rungs of the trades that `summary` stands for, if those can have a ladder.
    pub fn rungs(&self, summary: &Summary) -> Option<Rungs> {
        let (mut rungs, mut extremes) = (vec![Rung::EMPTY; self.rungs.len()], Extremes::new());
        for (rung, cells) in rungs.iter_mut().zip(&self.rungs).rev() {
            self.each_side(cells, |side, cell| {
                let (low, high, amounts) = cell.open(cells.key);
                (rung.low, rung.high, rung.sides[side as usize]) =
                    (rung.low.min(low), rung.high.max(high), amounts);
                cell.marks().into_iter().for_each(|(qty, marks)| extremes.offer(qty, side, marks));
            });
        }
        Rungs::new(C::AXIS, summary, rungs, extremes.finish())
    }
}

/// The rungs of *loose* trades: blobs in the form of extremes.
pub(crate) fn tally_loose(blobs: &[u8]) -> Both {
    let (mut reader, mut summary) = (Reader::new(blobs), Summary::EMPTY);
    let mut trades = Vec::with_capacity(blobs.len() / 4);
    while let Ok(label) = reader.blob() {
        let scale = read_leaf(label, |trade| {
            summary.sides[trade.side as usize].merge(&trade.stats());
            trades.push(Fill::from(trade));
        });
        summary.scale = summary.scale.common(scale.expect(GENUINE));
    }
    let (mut by_qty, mut by_price) = (QtyTally::new(), PriceTally::new());
    by_qty.add(&trades);
    by_price.add(&trades);
    if blobs.is_empty() { Both::default() } else { [by_qty.rungs(&summary), by_price.rungs(&summary)] }
}
