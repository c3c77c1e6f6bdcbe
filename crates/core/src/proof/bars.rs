//! Stats epoch by epoch, which answer aggregates that have no filter without touching a segment.
//!
//! The open page has a chain of bars. A finished page has three columns, of which a query reads as many as
//! it needs: sums, prices, and the sequence numbers that order the opens and closes of different symbols.

use super::stats::{Mark, Scale, Stats, Sums};
use crate::codec::{Encoded, Malformed, Reader};
use crate::{Epoch, Price, Seq};

/// Columns in a finished page.
pub const COLUMNS: usize = 3;

/// The epoch and the stats in the label of a [`crate::Tag::Bar`].
pub fn read_bar(label: &[u8]) -> Result<(u64, Stats), Malformed> {
    let reader = &mut Reader::new(label);
    let (Epoch(epoch), scale) = (Epoch::decode(reader)?, Scale(reader.byte()?));
    let stats = Stats::decode(scale, Mark::default(), reader)?;
    reader.finish().map(|()| (epoch, stats))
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
            stats.low = stats.low.stepped(prices.signed()?, scale.price_unit());
            for price in [&mut stats.high, &mut stats.open.price, &mut stats.close.price] {
                *price = stats.low.stepped(prices.varint()?.cast_signed(), scale.price_unit());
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
