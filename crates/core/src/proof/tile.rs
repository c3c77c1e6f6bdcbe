//! Tiles: the open, high and low of every symbol that traded in an aligned run of 2<sup>n</sup> epochs.

use std::ops::Range;

use super::stats::Scale;
use super::totals::Totals;
use crate::codec::{Malformed, Reader};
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
    bars(reader, |lane| table(lane).map(|row| (row.close, row.scale)))?.collect()
}

/// The same one at a time, given each lane's last price and scale.
pub(crate) fn bars(
    reader: &mut Reader<'_>,
    base: impl Fn(u32) -> Option<(Price, Scale)>,
) -> Result<impl Iterator<Item = Result<Bar, Malformed>>, Malformed> {
    let mut next = 0u32;
    let count = reader.length()?;
    let read = move |_| {
        let code = reader.varint()?;
        let lane = next.wrapping_add((code >> 3) as u32);
        let (close, unit) = match code & 4 {
            0 => base(lane)
                .map(|(close, scale)| (close, scale.price_unit()))
                .ok_or(Malformed("no such lane"))?,
            _ => (Price(0), 1),
        };
        let low = close.stepped(reader.signed()?, unit);
        let mut above = || reader.varint().map(|steps| low.stepped(steps.cast_signed(), unit));
        let high = if code & 3 == 0 { low } else { above()? };
        let open = if code & 3 == 3 { above()? } else { [low, low, high][code as usize & 3] };
        next = lane.wrapping_add(1);
        Ok(Bar { lane, open, high, low })
    };
    Ok((0..count).map(read))
}
