//! Tables: the totals, from the start of an *era* to some edge, of the symbols that have traded in it.
//!
//! A new era starts when most rows have fallen idle, so a table's cost follows the symbols that trade.

use super::name::SignedName;
use super::stats::{Scale, Sums};
use super::totals::{Depth, Totals};
use crate::codec::{Malformed, Reader};
use crate::{Digest, Hasher, Tag};

/// An era ends with a page once its table has more rows than this, beyond twice the lanes that traded in the page.
/// So a market of up to this many symbols has one era, and any window of it takes two tables.
pub const SPARE_ROWS: usize = 16_384;

/// The rows that are read or hashed at a time.
pub(crate) const CHUNK_ROWS: usize = 256;

/// In place of a row's change: a varint follows, of how many more rows than this one are unchanged.
pub const IDLE_RUN: u64 = 1;

/// An update starts with this if its hops read [`Columns::Prices`], and the start's table does not move. No varint
/// starts so.
pub const PRICES_ONLY: [u8; 2] = [0x82, 0];
/// In place of a row's count, in a hop that reads only prices.
pub const PRICE_CHANGE: u64 = 2;

/// What a hop reads of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Columns {
    /// This column and those before it.
    UpTo(Depth),
    /// The last prices alone. Nothing signed vouches for the scales that they are written in.
    Prices,
}

impl Columns {
    /// Every choice.
    pub const ALL: [Self; 4] =
        [Self::UpTo(Depth::Volume), Self::UpTo(Depth::Close), Self::UpTo(Depth::Turnover), Self::Prices];

    /// Whether they include `column`.
    #[inline]
    pub fn has(self, column: Depth) -> bool {
        match self {
            Self::UpTo(depth) => column <= depth,
            Self::Prices => column == Depth::Close,
        }
    }

    /// What the digests take that end a hop.
    pub fn digest_bytes(self) -> usize {
        let unread = Depth::ALL.into_iter().filter(|column| !self.has(*column)).count();
        size_of::<Digest>() * (unread + usize::from(self == Self::Prices))
    }
}

/// Extends the hash chain of a table's lane numbers and names, which starts at zeros.
pub fn chain_name(chain: &Digest, lane: u32, name: SignedName<'_>) -> Digest {
    name.hash(Hasher::new(Tag::Name).put(&chain.0).put(&lane.to_le_bytes())).finish()
}

/// Hashes some columns of each row in turn.
#[inline]
pub(crate) fn hash_rows<const N: usize>(hasher: &mut Hasher, rows: &[Totals], columns: [Depth; N]) {
    let mut bytes = Vec::with_capacity(32 * N * rows.len().min(CHUNK_ROWS));
    for rows in rows.chunks(CHUNK_ROWS) {
        bytes.clear();
        for row in rows {
            columns.into_iter().for_each(|column| row.column(column, |field| bytes.extend_from_slice(field)));
        }
        hasher.put(&bytes);
    }
}

/// Hashes the scale of each row. A hop of prices ends with that digest, which tells a false scale that another relay has
/// left from a lie of its own.
pub fn hash_scales<'a>(hasher: &'a mut Hasher, rows: &[Totals]) -> &'a mut Hasher {
    hasher.put(&Vec::from_iter(rows.iter().map(|row| row.scale.0)))
}

/// The digest of one column of all the rows.
pub fn column_digest(rows: &[Totals], column: Depth) -> Digest {
    let mut hasher = Hasher::new(Tag::Values);
    hash_rows(&mut hasher, rows, [column]);
    hasher.finish()
}

/// The digest of the table of the trades from edge `era` to edge `end`.
pub fn table_digest(era: u64, end: u64, names: &Digest, columns: &[Digest; 3]) -> Digest {
    let mut hasher = Hasher::new(Tag::Era);
    hasher.put(&era.to_le_bytes()).put(&end.to_le_bytes()).put(&names.0);
    columns.iter().for_each(|column| _ = hasher.put(&column.0));
    hasher.finish()
}

/// The changes of a table's rows, as far as they have not been applied.
pub(crate) struct Changes<'a> {
    pub reader: Reader<'a>,
    columns: Columns,
    /// The rows that are left, and how many of the next are known to be unchanged.
    left: usize,
    idle: usize,
}

impl<'a> Changes<'a> {
    pub fn new(rows: usize, columns: Columns, reader: Reader<'a>) -> Self {
        Self { reader, columns, left: rows, idle: 0 }
    }

    /// Applies them to the next `rows`, and passes `each` the index of each that gains sums, and those sums. Rows past
    /// the table's last stay as they are.
    pub fn apply(
        &mut self,
        rows: &mut [Totals],
        mut each: impl FnMut(usize, &Sums),
    ) -> Result<(), Malformed> {
        let (count, mut row) = (rows.len().min(self.left), self.idle);
        while row < count {
            match (self.reader.varint()?, self.columns) {
                (0, _) => {}
                (IDLE_RUN, _) => row += (self.reader.varint32()? as usize).min(self.left),
                (code, Columns::UpTo(depth)) => {
                    each(row, &rows[row].read_change(code, depth, &mut self.reader)?)
                }
                (code, Columns::Prices) if code & !1 == PRICE_CHANGE => {
                    let Totals { scale, close, .. } = &mut rows[row];
                    if code & 1 == 1 {
                        *scale = Scale(self.reader.byte()?);
                    }
                    *close = close.stepped(self.reader.signed()?, scale.price_unit());
                }
                (_, Columns::Prices) => return Err(Malformed("a change of prices has a count")),
            }
            row += 1;
        }
        if row > self.left {
            return Err(Malformed("changes past the last row"));
        }
        (self.left, self.idle) = (self.left - count, row - count);
        Ok(())
    }
}

/// Applies changes to all the rows.
pub fn read_changes(rows: &mut [Totals], depth: Depth, reader: &mut Reader<'_>) -> Result<(), Malformed> {
    let mut changes = Changes::new(rows.len(), Columns::UpTo(depth), reader.clone());
    changes.apply(rows, |_, _| {}).map(|()| *reader = changes.reader)
}
