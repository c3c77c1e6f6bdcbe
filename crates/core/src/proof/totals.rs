//! Running totals and the last price, as lanes and tables hold them. They are hashed in fixed widths and sent as changes.

use super::stats::{Scale, Stats, Sums};
use crate::Price;
use crate::codec::{Malformed, Put, Reader};

/// The last of the columns that a change covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Depth {
    /// The scale, the count and the volume.
    Volume,
    /// The last price.
    Close,
    /// The turnover.
    Turnover,
}

impl Depth {
    /// Every column.
    pub const ALL: [Self; 3] = [Self::Volume, Self::Close, Self::Turnover];
}

/// Some trades of one lane, up to an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Totals {
    /// Their sums.
    pub sums: Sums,
    /// Divides every price and quantity so far.
    pub scale: Scale,
    /// The price of the last of them, or zero.
    pub close: Price,
}

impl Totals {
    /// Before the first trade.
    pub const ZERO: Self = Self { sums: Stats::EMPTY.sums, scale: Scale::COARSEST, close: Price(0) };

    /// Passes `put` the bytes that one column is hashed as.
    #[inline]
    pub fn column(&self, column: Depth, mut put: impl FnMut(&[u8])) {
        match column {
            Depth::Volume => {
                put(&[self.scale.0]);
                put(&self.sums.count.to_le_bytes());
                put(&self.sums.volume.to_le_bytes());
            }
            Depth::Close => put(&self.close.0.to_le_bytes()),
            Depth::Turnover => put(&self.sums.turnover.to_le_bytes()),
        }
    }

    /// Appends what turns the earlier totals `old` into these, up to the column `depth`.
    #[inline]
    pub fn put_change(&self, old: &Self, depth: Depth, out: &mut Vec<u8>) {
        let (added, rescaled) = (self.sums.minus(&old.sums), self.scale != old.scale);
        out.put_varint(added.count << 1 | u64::from(rescaled));
        if added.count == 0 {
            return;
        }
        out.extend(rescaled.then_some(self.scale.0));
        added.put_volume(self.scale, out);
        if depth >= Depth::Close {
            let unit = self.scale.price_unit();
            out.put_signed((self.close.0 / unit).wrapping_sub(old.close.0 / unit));
        }
        if depth == Depth::Turnover {
            added.put_turnover(self.scale, self.close, out);
        }
    }

    /// Applies a change that starts with the varint `code`, and returns the sums that it adds.
    #[inline]
    pub fn read_change(
        &mut self,
        code: u64,
        depth: Depth,
        reader: &mut Reader<'_>,
    ) -> Result<Sums, Malformed> {
        let mut added = Sums { count: code >> 1, ..Sums::default() };
        if code == 0 {
            return Ok(added);
        } else if code & 1 == 1 {
            self.scale = Scale(reader.byte()?);
        }
        added.volume = Sums::read_volume(self.scale, reader)?;
        if depth >= Depth::Close {
            self.close = self.close.stepped(reader.signed()?, self.scale.price_unit());
        }
        if depth == Depth::Turnover {
            added.turnover = Sums::read_turnover(added.volume, self.scale, self.close, reader)?;
        }
        self.sums = self.sums.plus(&added);
        Ok(added)
    }
}
