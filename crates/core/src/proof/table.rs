//! Tables: the totals, from the start of an *era* to some edge, of the symbols that have traded in it.
//!
//! A new era starts when most rows have fallen idle, so a table's cost follows the symbols that trade.

use super::name::SignedName;
use super::stats::Sums;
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
    depth: Depth,
    /// The rows that are left, and how many of the next are known to be unchanged.
    left: usize,
    idle: usize,
}

impl<'a> Changes<'a> {
    pub fn new(rows: usize, depth: Depth, reader: Reader<'a>) -> Self {
        Self { reader, depth, left: rows, idle: 0 }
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
            match self.reader.varint()? {
                0 => {}
                IDLE_RUN => row += (self.reader.varint32()? as usize).min(self.left),
                code => each(row, &rows[row].read_change(code, self.depth, &mut self.reader)?),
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
    let mut changes = Changes::new(rows.len(), depth, reader.clone());
    changes.apply(rows, |_, _| {}).map(|()| *reader = changes.reader)
}
