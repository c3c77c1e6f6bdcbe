//! Prices epoch by epoch: bars, columns, links of a chain, and tiles.

use tickproof_core::Price;
use tickproof_core::codec::Put;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::lane::{NARROW_TICKS, Prices, WIDE};
use tickproof_core::proof::stats::{Mark, Scale, Stats};
use tickproof_core::proof::tile::{Bar, Steps};
use tickproof_core::proof::totals::Totals;

use super::stats::put_steps;
use crate::unit::Unit;

/// About what a row takes in a column.
const ROW_BYTES: usize = 5;

/// Appends the label of a [`tickproof_core::Tag::Bar`].
pub fn put_bar(epoch: u64, scale: Scale, stats: &Stats, out: &mut Vec<u8>) {
    out.put_varint(epoch);
    out.push(scale.0);
    stats.encode(scale, Mark::default(), out);
}

/// One lane's columns in the making.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    labels: [Vec<u8>; COLUMNS],
    rows: u8,
    /// Divides everything so far.
    scale: Option<Scale>,
    /// The low and the open's sequence number of the last row with trades.
    last: Mark,
    /// The low of the last row that stated a scale.
    base: Price,
}

impl Columns {
    /// With room for so many rows.
    pub fn with_room(rows: usize) -> Self {
        Self { labels: std::array::from_fn(|_| Vec::with_capacity(rows * ROW_BYTES)), ..Self::default() }
    }

    /// Adds the epoch at `offset` in the page, which is later than all before it and has trades.
    pub fn push(&mut self, offset: u8, scale: Scale, stats: &Stats) {
        let [sums, prices, seqs] = &mut self.labels;
        sums.resize(sums.len() + usize::from(offset - self.rows), 0);
        let scale = self.scale.map_or(scale, |old| old.common(scale));
        let (rescaled, steps) = (self.scale != Some(scale), |price: Price| price.0 / scale.price_unit());
        let low = steps(stats.low);
        sums.put_varint(stats.sums.count << 1 | u64::from(rescaled));
        if rescaled {
            sums.push(scale.0);
            sums.put_signed(low);
            (self.base, self.last.price) = (stats.low, stats.low);
        }
        stats.sums.put_amounts(scale, self.base, sums);
        prices.put_signed(low.wrapping_sub(steps(self.last.price)));
        for price in [stats.high, stats.open.price, stats.close.price] {
            prices.put_varint(steps(price).abs_diff(low));
        }
        seqs.put_varint(stats.open.seq.0.wrapping_sub(self.last.seq.0));
        seqs.put_varint(stats.close.seq.0.wrapping_sub(stats.open.seq.0));
        (self.rows, self.scale, self.last) = (offset + 1, Some(scale), stats.base());
    }

    /// The labels of the page's [`tickproof_core::Tag::Column`] nodes.
    pub fn labels(&self) -> &[Vec<u8>; COLUMNS] {
        &self.labels
    }
}

/// Appends a link after one that closed at `last`. `tick` divides every price, and `lot` the quantity.
#[inline]
pub fn put_prices(link: &Prices, last: Price, tick: i64, lot: u64, out: &mut Vec<u8>) {
    put_steps(link.low, last, tick, out);
    let above =
        [link.high, link.open, link.close].map(|price| price.0.abs_diff(link.low.0) / tick.cast_unsigned());
    if above[0] <= NARROW_TICKS {
        out.push(above.iter().fold(0, |code, ticks| code * (NARROW_TICKS + 1) + ticks) as u8);
    } else {
        out.push(WIDE);
        above.into_iter().for_each(|ticks| out.put_varint(ticks));
    }
    out.put_varint(link.max_qty.0 / lot);
}

/// Appends bars, each against its lane's last price and scale in `table` if they serve.
pub fn put_bars<'a>(bars: &[Bar], table: impl Fn(u32) -> Option<&'a Totals>, out: &mut Vec<u8>) {
    out.put_varint(bars.len() as u64);
    let mut next = 0;
    // Rows lie all over a large table, so all are read first, where their cache misses overlap.
    let bases = Vec::from_iter(bars.iter().map(|bar| table(bar.lane).map(|row| (row.close, row.scale))));
    for (bar, base) in bars.iter().zip(bases) {
        bar_steps(bar, base).put((bar.lane - next).into(), out);
        next = bar.lane + 1;
    }
}

/// A bar against its lane's last price and scale, if they serve.
#[inline(always)]
pub(super) fn bar_steps(&Bar { open, high, low, .. }: &Bar, base: Option<(Price, Scale)>) -> Steps {
    let base = base.map(|(close, scale)| (close, Unit::of(scale)[0]));
    let base = base.filter(|(_, unit)| [open, high, low].iter().all(|it| unit.divides(it.0.unsigned_abs())));
    let (close, unit) = base.unwrap_or((Price(0), Unit::new(0)));
    let [high, open] = [high, open].map(|price| unit.count(price.0.abs_diff(low.0)).cast_signed());
    let low = unit.count_signed(low.0).wrapping_sub(unit.count_signed(close.0));
    Steps { is_in_billionths: base.is_none(), low, high, open }
}
