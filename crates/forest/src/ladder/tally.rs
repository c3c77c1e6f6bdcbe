//! Sorts trades into rungs.

use tickproof_core::codec::Reader;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::leaf::read_leaf;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Qty, Side};

use super::Both;
use super::extremes::{Extremes, Fill, Marks, SIGN};
use super::rungs::{Amounts, MAX_PRICE_RUNGS, Rung, Rungs, key};
use crate::GENUINE;
use crate::fetch::fetch_all;

/// Enough for most lanes' pages.
const USUAL_RUNGS: usize = 24;
/// A run of trades remembers 2 to this power of the rungs that it has found, by their keys times this.
const FOUND_BITS: u32 = 5;
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
/// In place of a side's cell.
const NO_CELL: u16 = u16::MAX;

/// What a tally keeps of one side of a rung, which depends on its axis.
pub(crate) trait Cell: Copy {
    const AXIS: Axis;
    /// With this many rungs it has too many.
    const MAX_RUNGS: usize;
    /// That of no trades.
    const NONE: Self;

    fn of(trade: &Fill) -> Self;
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
    fn of(&Fill { qty: Qty(qty), mark, .. }: &Fill) -> Self {
        let amounts =
            Amounts { count: 1, volume: qty.into(), turnover: i128::from(mark.price.0) * i128::from(qty) };
        Self { low: qty, high: qty, amounts, marks: Marks::of(mark) }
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
    fn of(trade: &Fill) -> Self {
        Self { count: 1, volume: trade.qty.0.into() }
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

    pub fn add(&mut self, trades: &[Fill]) {
        // Most trades fall in a rung that one before them has found.
        let mut found = [Cells { key: 0, sides: [NO_CELL; 3] }; 1 << FOUND_BITS];
        for trade in trades {
            let key = key(C::AXIS, C::AXIS.value(trade.mark.price, trade.qty));
            let rung = &mut found[(key.wrapping_mul(SCATTER) >> (u64::BITS - FOUND_BITS)) as usize];
            if rung.key != key || rung.sides[trade.side as usize] == NO_CELL {
                let Some(own) = self.find(key, trade.side) else { continue };
                *rung = own;
            }
            self.cells[usize::from(rung.sides[trade.side as usize])].add(&C::of(trade));
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        for theirs in &other.rungs {
            for (side, added) in other.sides(theirs) {
                let Some(rung) = self.find(theirs.key, side) else { continue };
                self.cells[usize::from(rung.sides[side as usize])].add(added);
            }
        }
    }

    /// The rung with this key, which then has a cell for `side`, unless that makes too many rungs.
    #[inline]
    fn find(&mut self, key: u64, side: Side) -> Option<Cells> {
        let index = self.rungs.partition_point(|rung| rung.key < key);
        if self.rungs.get(index).is_none_or(|rung| rung.key != key) {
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
        let rung = &mut self.rungs[index];
        if rung.sides[side as usize] == NO_CELL {
            rung.sides[side as usize] = self.cells.len() as u16;
            self.cells.push(C::NONE);
        }
        Some(*rung)
    }

    #[inline]
    fn sides(&self, rung: &Cells) -> impl Iterator<Item = (Side, &C)> {
        let cell = |(side, cell)| Some((side, self.cells.get(usize::from(cell))?));
        Side::ALL.into_iter().zip(rung.sides).filter_map(cell)
    }

    /// The rungs of the trades that `summary` stands for, if those can have a ladder.
    pub fn rungs(&self, summary: &Summary) -> Option<Rungs> {
        let (mut rungs, mut extremes) = (vec![Rung::EMPTY; self.rungs.len()], Extremes::new());
        for (rung, cells) in rungs.iter_mut().zip(&self.rungs).rev() {
            for (side, cell) in self.sides(cells) {
                let (low, high, amounts) = cell.open(cells.key);
                (rung.low, rung.high, rung.sides[side as usize]) =
                    (rung.low.min(low), rung.high.max(high), amounts);
                cell.marks().into_iter().for_each(|(qty, marks)| extremes.offer(qty, side, marks));
            }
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
            trades.push(trade.into());
        });
        summary.scale = summary.scale.common(scale.expect(GENUINE));
    }
    let (mut by_qty, mut by_price) = (QtyTally::new(), PriceTally::new());
    by_qty.add(&trades);
    by_price.add(&trades);
    if blobs.is_empty() { Both::default() } else { [by_qty.rungs(&summary), by_price.rungs(&summary)] }
}
