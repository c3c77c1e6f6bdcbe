//! Stats epoch by epoch, which answer aggregates that have no filter without touching a segment.
//!
//! The open page has a chain of bars. A finished page has three columns, of which a query reads as many as
//! it needs: sums, prices, and the sequence numbers that order the opens and closes of different symbols.

use super::stats::{Mark, Scale, Stats, Sums};
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Epoch, Price, Seq};

/// Columns in a finished page.
pub const COLUMNS: usize = 3;

/// Appends the label of a [`crate::Tag::Bar`].
pub fn put_bar(epoch: u64, scale: Scale, stats: &Stats, out: &mut Vec<u8>) {
    out.put_varint(epoch);
    out.push(scale.0);
    stats.encode(scale, Mark::default(), out);
}

/// The epoch and the stats in the label of a [`crate::Tag::Bar`].
pub fn read_bar(label: &[u8]) -> Result<(u64, Stats), Malformed> {
    let reader = &mut Reader::new(label);
    let (Epoch(epoch), scale) = (Epoch::decode(reader)?, Scale(reader.byte()?));
    let stats = Stats::decode(scale, Mark::default(), reader)?;
    reader.finish().map(|()| (epoch, stats))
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

    /// The labels of the page's [`crate::Tag::Column`] nodes.
    pub fn labels(&self) -> &[Vec<u8>; COLUMNS] {
        &self.labels
    }

    /// Starts another page in the same memory.
    pub fn clear(&mut self) {
        self.labels.iter_mut().for_each(Vec::clear);
        (self.rows, self.scale, self.last) = Default::default();
    }
}

/// Passes `each` the offset and stats of each epoch with trades, oldest first. A column that was not opened
/// is empty, and the fields that it would fill mean nothing.
pub fn read_columns(labels: [&[u8]; COLUMNS], mut each: impl FnMut(u64, &Stats)) -> Result<(), Malformed> {
    let [sums, prices, seqs] = &mut labels.map(Reader::new);
    let (mut scale, mut base, mut stats) = (Scale::COARSEST, Price(0), Stats::EMPTY);
    stats.open.seq = Seq(0);
    for offset in 0.. {
        if sums.is_empty() {
            break;
        }
        let code = sums.varint()?;
        if code == 0 {
            continue;
        } else if code & 1 == 1 {
            scale = Scale(sums.byte()?);
            base = Price(sums.signed()?.wrapping_mul(scale.price_unit()));
            stats.low = base;
        }
        stats.sums = Sums::read_amounts(code >> 1, scale, base, sums)?;
        if !prices.is_empty() {
            let plus = |price: Price, steps: i64| {
                Price(price.0.wrapping_add(steps.wrapping_mul(scale.price_unit())))
            };
            stats.low = plus(stats.low, prices.signed()?);
            for price in [&mut stats.high, &mut stats.open.price, &mut stats.close.price] {
                *price = plus(stats.low, prices.varint()?.cast_signed());
            }
        }
        if !seqs.is_empty() {
            stats.open.seq.0 = stats.open.seq.0.wrapping_add(seqs.varint()?);
            stats.close.seq.0 = stats.open.seq.0.wrapping_add(seqs.varint()?);
        }
        each(offset, &stats);
    }
    Ok(())
}
