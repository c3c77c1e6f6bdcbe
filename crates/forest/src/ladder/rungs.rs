//! A ladder's rungs: merged, written and read.
//!
//! Turnovers have 128 bits here, which is several times faster than a verifier's 256. Trades that could pass that get
//! no ladder.

use std::cmp::Reverse;

use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::stats::Scale;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{I256, Price};

use super::extremes::{self, Extremes, Fill, Marks};
use crate::unit::Unit;

/// The most rungs by price, of which publishers could make one for each trade. With more there is no such ladder.
pub(super) const MAX_PRICE_RUNGS: usize = 1024;
/// The most that a ladder's volume times its furthest price from zero may be: 4 × 10<sup>19</sup> in whole units.
const MAX_TURNOVER: u128 = 1 << 125;
/// A quantity of 1.
const LOT: u64 = 1_000_000_000;

/// Names the rung of a value. Each price has its own. So have quantities of two significant digits, and whole ones under
/// 1,000, and all that lies between two of them. So no bound at such a number cuts a rung, whether it is strict or not.
#[inline]
pub(super) fn key(axis: Axis, value: u64) -> u64 {
    if axis == Axis::Price || (value < 1000 * LOT && value.is_multiple_of(LOT)) {
        return value;
    }
    let unit = if (100 * LOT..1000 * LOT).contains(&value) {
        LOT
    } else {
        10u64.pow(value.ilog10().saturating_sub(1))
    };
    value - value % unit + u64::from(!value.is_multiple_of(unit))
}

/// The sums of one side of a rung.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(8))]
pub(crate) struct Amounts {
    pub count: u64,
    pub volume: u128,
    pub turnover: i128,
}

impl Amounts {
    pub const ZERO: Self = Self { count: 0, volume: 0, turnover: 0 };

    #[inline]
    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.volume += other.volume;
        self.turnover = self.turnover.wrapping_add(other.turnover);
    }
}

/// The trades with values from `low` to `high`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rung {
    pub low: u64,
    pub high: u64,
    pub sides: [Amounts; 3],
}

impl Rung {
    pub const EMPTY: Self = Self { low: u64::MAX, high: 0, sides: [Amounts::ZERO; 3] };

    /// Fills an empty one as [`Coding::read`] would, and returns its highest value.
    #[inline]
    fn read(&mut self, coding: &Coding, floor: u64, reader: &mut Reader<'_>) -> Result<u64, Malformed> {
        let (Coding { axis, scale, sides, .. }, code) = (*coding, reader.wide()?.as_u128());
        let (is_wide, lot) = (code & 1 == 1, scale.qty_unit());
        self.low = floor.wrapping_add(((code >> 1) as u64).wrapping_mul(coding.unit()));
        self.high =
            self.low.wrapping_add(if is_wide { reader.varint()?.wrapping_mul(coding.unit()) } else { 0 });
        for (side, _) in self.sides.iter_mut().zip(sides).filter(|(_, present)| *present) {
            let count @ 1.. = reader.varint()? else { continue };
            let volume = match is_wide || axis == Axis::Price {
                true => reader.wide()?.as_u128().wrapping_mul(lot.into()),
                false => u128::from(count) * u128::from(self.low),
            };
            let excess = if is_wide || axis == Axis::Qty { reader.wide_signed()?.as_i128() } else { 0 };
            let at_base = volume.cast_signed().wrapping_mul(coding.base(self.low).0.into());
            let turnover = at_base.wrapping_add(excess.wrapping_mul(scale.turnover_unit().as_i128()));
            *side = Amounts { count, volume, turnover };
        }
        Ok(self.high)
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        (self.low, self.high) = (self.low.min(other.low), self.high.max(other.high));
        self.sides.iter_mut().zip(&other.sides).for_each(|(ours, theirs)| ours.add(theirs));
    }
}

/// A ladder's rungs, rising.
#[derive(Clone, Debug)]
pub(crate) struct Rungs {
    pub(super) coding: Coding,
    /// How far the furthest price is from zero.
    reach: u64,
    pub(super) rungs: Vec<Rung>,
    /// None by price.
    pub(super) extremes: Vec<Fill>,
}

impl Rungs {
    /// `None` if the trades that `summary` stands for get no ladder.
    pub(super) fn new(axis: Axis, summary: &Summary, rungs: Vec<Rung>, extremes: Vec<Fill>) -> Option<Self> {
        let all = summary.total();
        let reach = all.low.0.unsigned_abs().max(all.high.0.unsigned_abs());
        Self { coding: Coding::new(axis, summary), reach, rungs, extremes }.within_limits()
    }

    /// How many trades it has.
    pub fn count(&self) -> u64 {
        self.rungs.iter().flat_map(|rung| &rung.sides).map(|side| side.count).sum()
    }

    fn within_limits(self) -> Option<Self> {
        let volume: u128 = self.rungs.iter().flat_map(|rung| &rung.sides).map(|side| side.volume).sum();
        let is_short = self.coding.axis == Axis::Qty || self.rungs.len() <= MAX_PRICE_RUNGS;
        (is_short && !self.rungs.is_empty() && volume.saturating_mul(self.reach.into()) <= MAX_TURNOVER)
            .then_some(self)
    }

    /// Those of both ladders' trades, if those can have a ladder.
    pub fn merged(&self, other: &Self) -> Option<Self> {
        let (Coding { axis, scale, base, sides }, mut others) = (self.coding, other.rungs.iter().peekable());
        let mut rungs = Vec::with_capacity(self.rungs.len() + other.rungs.len());
        for rung in &self.rungs {
            let own = key(axis, rung.low);
            rungs.extend(std::iter::from_fn(|| others.next_if(|other| key(axis, other.low) < own)));
            let rung = rungs.push_mut(*rung);
            others.next_if(|other| key(axis, other.low) == own).into_iter().for_each(|same| rung.add(same));
        }
        rungs.extend(others);
        let mut trades = [&self.extremes[..], &other.extremes].concat();
        trades.sort_unstable_by_key(|trade| (Reverse(trade.qty), trade.mark.seq));
        let mut extremes = Extremes::new();
        trades.iter().for_each(|trade| extremes.offer(trade.qty, trade.side, &Marks::of(trade.mark)));
        let sides = [0, 1, 2].map(|side| sides[side] | other.coding.sides[side]);
        let coding = Coding {
            axis,
            scale: scale.common(other.coding.scale),
            base: base.min(other.coding.base),
            sides,
        };
        Self { coding, reach: self.reach.max(other.reach), rungs, extremes: extremes.finish() }
            .within_limits()
    }

    /// Appends it as it is stored: its coding, any extremes, and then its rungs. Returns where the extremes are, and
    /// where each rung starts and then where the last one ends.
    pub fn put(&self, out: &mut Vec<u8>) -> (std::ops::Range<usize>, Vec<usize>) {
        let (Coding { axis, scale, base, sides }, mut floor) = (self.coding, self.rungs[0].low);
        out.reserve(64 + 6 * self.extremes.len() + 12 * self.rungs.len());
        out.extend([scale.0, sides.iter().rfold(0, |mask, side| mask << 1 | u8::from(*side))]);
        out.put_signed(base.0 / scale.price_unit());
        out.put_varint(self.reach / scale.price_unit().cast_unsigned());
        out.put_varint(floor);
        let (start, mut length) = (out.len(), 0);
        if axis == Axis::Qty {
            extremes::put(&self.extremes, scale, out);
            length = out.len() - start;
            out.close_blob(start);
        }
        let (writer, mut edges) = (Writer::new(self.coding), Vec::with_capacity(self.rungs.len() + 1));
        edges.push(out.len());
        for rung in &self.rungs {
            writer.put(rung, std::mem::replace(&mut floor, rung.high), out);
            edges.push(out.len());
        }
        (edges[0] - length..edges[0], edges)
    }

    /// Reads what [`Self::put`] wrote.
    pub fn read(axis: Axis, bytes: &[u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(bytes);
        let (scale, mask) = (Scale(reader.byte()?), reader.byte()?);
        let (base, reach) = (
            Price(reader.signed()? * scale.price_unit()),
            reader.varint()? * scale.price_unit().cast_unsigned(),
        );
        let (coding, mut floor) = (
            Coding { axis, scale, base, sides: [0, 1, 2].map(|side| mask >> side & 1 == 1) },
            reader.varint()?,
        );
        let extremes = if axis == Axis::Qty { extremes::read(reader.blob()?)? } else { Vec::new() };
        let mut rungs = Vec::with_capacity(reader.rest().len() / 3);
        while !reader.is_empty() {
            floor = rungs.push_mut(Rung::EMPTY).read(&coding, floor, reader)?;
        }
        Ok(Self { coding, reach, rungs, extremes })
    }
}

/// Writes what [`Coding::read`] reads.
pub(super) struct Writer {
    coding: Coding,
    value: Unit,
    volume: Unit,
    turnover: Unit,
}

impl Writer {
    pub fn new(coding: Coding) -> Self {
        let [price, qty] = Unit::of(coding.scale);
        let value = if coding.axis == Axis::Qty { qty } else { price };
        Self { coding, value, volume: qty, turnover: Unit::new(price.power + qty.power) }
    }

    /// Appends a rung whose values are at least `floor`, which is a multiple of the unit too.
    #[inline]
    pub fn put(&self, rung: &Rung, floor: u64, out: &mut Vec<u8>) {
        let (Coding { axis, sides, .. }, is_wide) = (self.coding, rung.low < rung.high);
        put_wide(i128::from(self.value.count(rung.low - floor)) << 1 | i128::from(is_wide), out);
        if is_wide {
            out.put_varint(self.value.count(rung.high - rung.low));
        }
        for (side, _) in rung.sides.iter().zip(sides).filter(|(_, present)| *present) {
            out.put_varint(side.count);
            // One quantity gives the volume, and one price the turnover.
            if side.count > 0 && (is_wide || axis == Axis::Price) {
                put_wide(self.volume.count_wide(side.volume.cast_signed()), out);
            }
            if side.count > 0 && (is_wide || axis == Axis::Qty) {
                let at_base = side.volume.cast_signed() * i128::from(self.coding.base(rung.low).0);
                let excess = self.turnover.count_wide(side.turnover - at_base);
                match i64::try_from(excess) {
                    Ok(excess) => out.put_signed(excess),
                    Err(_) => out.put_wide_signed(excess.into()),
                }
            }
        }
    }
}

#[inline(always)]
fn put_wide(value: i128, out: &mut Vec<u8>) {
    match u64::try_from(value) {
        Ok(value) => out.put_varint(value),
        Err(_) => out.put_wide(I256::from(value).as_u256()),
    }
}
