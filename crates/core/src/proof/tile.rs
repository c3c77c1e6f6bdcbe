//! Tiles: the open, high and low of every symbol that traded in an aligned run of 2<sup>n</sup> epochs.

use std::ops::Range;

use super::stats::Scale;
use super::totals::Totals;
use crate::codec::{Malformed, Put, Reader};
use crate::{Digest, Hasher, Price, Tag};

/// The longest tile has 2 to this power of epochs: about an hour.
pub const MAX_TILE_HEIGHT: u32 = 15;

/// One symbol's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bar {
    /// The number of its lane.
    pub lane: u32,
    /// Its first price.
    pub open: Price,
    /// Its highest.
    pub high: Price,
    /// Its lowest.
    pub low: Price,
}

impl Bar {
    /// The bytes that it is hashed as.
    #[inline]
    pub(crate) fn hashed(&self) -> [u8; 28] {
        let mut bytes = [0; 28];
        bytes[..4].copy_from_slice(&self.lane.to_le_bytes());
        bytes[4..].copy_from_slice(
            [self.open, self.high, self.low].map(|price| price.0.to_le_bytes()).as_flattened(),
        );
        bytes
    }
}

/// A bar as it is written, in units of its lane's scale in a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Steps {
    /// Whether it is in billionths instead, with no last price.
    pub is_in_billionths: bool,
    /// Its low, less the lane's last price in that table.
    pub low: i64,
    /// Its high, less the low.
    pub high: i64,
    /// Its open, less the low.
    pub open: i64,
}

impl Steps {
    /// Reads how many lanes have no bar before this one, and the bar.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'_>) -> Result<(u64, Self), Malformed> {
        let (code, low) = (reader.varint()?, reader.signed()?);
        let high = if code & 3 == 0 { 0 } else { reader.varint()?.cast_signed() };
        let open =
            if code & 3 == 3 { reader.varint()?.cast_signed() } else { [0, 0, high][code as usize & 3] };
        Ok((code >> 3, Self { is_in_billionths: code & 4 > 0, low, high, open }))
    }

    /// Appends that.
    #[inline(always)]
    pub fn put(&self, skipped: u64, out: &mut Vec<u8>) {
        let &Self { is_in_billionths, low, high, open } = self;
        let shape = [high == 0, open == 0, open == high].iter().position(|fits| *fits).unwrap_or(3);
        out.put_varint(skipped << 3 | u64::from(is_in_billionths) << 2 | shape as u64);
        out.put_signed(low);
        [high, open][..shape.div_ceil(2)].iter().for_each(|steps| out.put_varint(steps.cast_unsigned()));
    }
}

/// The fewest tiles that make up `epochs`, oldest first.
pub fn tiling(epochs: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let tile = move |start: u64| {
        let height = (epochs.end - start).checked_ilog2()?.min(start.trailing_zeros()).min(MAX_TILE_HEIGHT);
        Some(start..start + (1 << height))
    };
    std::iter::successors(tile(epochs.start), move |before| tile(before.end))
}

/// The digest of the tile over `epochs`, whose bars are in the order of their lanes.
pub fn tile_digest(epochs: &Range<u64>, bars: &[Bar]) -> Digest {
    tile_hasher(epochs).put(Vec::from_iter(bars.iter().map(Bar::hashed)).as_flattened()).finish()
}

/// That digest before its bars.
pub(crate) fn tile_hasher(epochs: &Range<u64>) -> Hasher {
    let mut hasher = Hasher::new(Tag::Tile);
    hasher.put(&epochs.start.to_le_bytes()).put(&epochs.end.to_le_bytes());
    hasher
}

/// Reads bars, each against its lane's last price and scale in `table` unless it says otherwise.
pub fn read_bars<'a>(
    reader: &mut Reader<'_>,
    table: impl Fn(u32) -> Option<&'a Totals>,
) -> Result<Vec<Bar>, Malformed> {
    let mut all = Vec::with_capacity(reader.clone().length()?);
    for bar in bars(reader, |lane| table(lane).map(|row| (row.close, row.scale)))? {
        all.push(bar?);
    }
    Ok(all)
}

/// The same one at a time, given each lane's last price and scale.
pub(crate) fn bars(
    reader: &mut Reader<'_>,
    mut base: impl FnMut(u32) -> Option<(Price, Scale)>,
) -> Result<impl Iterator<Item = Result<Bar, Malformed>>, Malformed> {
    let mut next = 0u32;
    let count = reader.length()?;
    let read = move |_| {
        let (skipped, steps) = Steps::read(reader)?;
        let lane = next.wrapping_add(skipped as u32);
        let (close, unit) = match steps.is_in_billionths {
            false => base(lane)
                .map(|(close, scale)| (close, scale.price_unit()))
                .ok_or(Malformed("no such lane"))?,
            true => (Price(0), 1),
        };
        let low = close.stepped(steps.low, unit);
        let (high, open) = (low.stepped(steps.high, unit), low.stepped(steps.open, unit));
        next = lane.wrapping_add(1);
        Ok(Bar { lane, open, high, low })
    };
    Ok((0..count).map(read))
}
