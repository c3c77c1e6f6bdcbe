//! A page's stats epoch by epoch, which answer unfiltered aggregates without a hash for each epoch.
//!
//! A page has them twice: in full, and as *tallies*, which hold only the sums and are a quarter as long.

use super::stats::{Mark, Scale, Stats, Sums};
use crate::Price;
use crate::codec::{Malformed, Put, Reader};

/// Added to a tally's offset if a scale and a base price follow. They hold for the later tallies too.
const REBASED: u8 = 0x80;

/// Appends the bar of the epoch at `offset` in its page. `base` comes from the bar before, or is zero.
pub fn put_bar(offset: u8, scale: Scale, stats: &Stats, base: Mark, out: &mut Vec<u8>) {
    out.extend([offset, scale.0]);
    stats.encode(scale, base, out);
}

/// Passes each bar's offset and stats to `each`, oldest first.
pub fn read_bars(label: &[u8], mut each: impl FnMut(u8, &Stats)) -> Result<(), Malformed> {
    let mut reader = Reader::new(label);
    let mut base = Mark::default();
    while !reader.is_empty() {
        let [offset, scale] = reader.array()?;
        let stats = Stats::decode(Scale(scale), base, &mut reader)?;
        base = stats.base();
        each(offset, &stats);
    }
    Ok(())
}

/// Appends the tally of the epoch at `offset` in its page. `base` is what the tally before left, if any.
pub fn put_tally(
    offset: u8,
    scale: Scale,
    stats: &Stats,
    base: &mut Option<(Scale, Price)>,
    out: &mut Vec<u8>,
) {
    let kept = base.filter(|(old, _)| old.common(scale) == *old);
    let (scale, price) = kept.unwrap_or((base.map_or(scale, |(old, _)| old.common(scale)), stats.low));
    if kept.is_some() {
        out.push(offset);
    } else {
        out.extend([offset | REBASED, scale.0]);
        out.put_signed(price.0 / scale.price_unit());
    }
    out.put_varint(stats.sums.count);
    stats.sums.put_amounts(scale, price, out);
    *base = Some((scale, price));
}

/// Like [`read_bars`], but the stats hold only sums.
pub fn read_tallies(label: &[u8], mut each: impl FnMut(u8, &Stats)) -> Result<(), Malformed> {
    let reader = &mut Reader::new(label);
    let (mut scale, mut price) = (Scale::COARSEST, Price(0));
    while !reader.is_empty() {
        let code = reader.byte()?;
        if code & REBASED != 0 {
            scale = Scale(reader.byte()?);
            price = Price(reader.signed()?.wrapping_mul(scale.price_unit()));
        }
        let sums = Sums::read_amounts(reader.varint()?, scale, price, reader)?;
        each(code & !REBASED, &Stats { sums, ..Stats::EMPTY });
    }
    Ok(())
}
