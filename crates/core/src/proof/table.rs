//! Tables: the totals, from the start of an *era* to some edge, of the symbols that have traded in it.
//!
//! A new era starts when most rows have fallen idle, so a table's cost follows the symbols that trade.

use super::stats::Sums;
use super::totals::{Depth, Totals};
use crate::codec::{Malformed, Reader};
use crate::{Digest, Hasher, Tag};

/// An era ends with a page once its table has more rows than this, beyond twice the lanes that traded in the page.
/// So a market of up to this many symbols has one era, and any window of it takes two tables.
pub const SPARE_ROWS: usize = 16_384;

/// The eras that one window spans must have fewer symbols than this. With the head's lanes, it bounds the memory of a
/// false update.
pub const MAX_BOARD_SYMBOLS: usize = 1 << 20;

/// In place of a row's change: a varint follows, of how many more rows than this one are unchanged.
pub const IDLE_RUN: u64 = 1;

/// Extends the hash chain of a table's lane numbers and names, which starts at zeros.
pub fn chain_name(chain: &Digest, lane: u32, name: &str) -> Digest {
    Hasher::new(Tag::Name).put(&chain.0).put(&lane.to_le_bytes()).put(name.as_bytes()).finish()
}

/// The digest of one column of all the rows.
pub fn column_digest(rows: &[Totals], column: Depth) -> Digest {
    let (mut hasher, mut bytes) = (Hasher::new(Tag::Values), Vec::with_capacity(32 * rows.len().min(256)));
    for rows in rows.chunks(256) {
        bytes.clear();
        rows.iter().for_each(|row| row.column(column, |field| bytes.extend_from_slice(field)));
        hasher.put(&bytes);
    }
    hasher.finish()
}

/// The digest of the table of the trades from edge `era` to edge `end`.
pub fn table_digest(era: u64, end: u64, names: &Digest, columns: &[Digest; 3]) -> Digest {
    let mut hasher = Hasher::new(Tag::Era);
    hasher.put(&era.to_le_bytes()).put(&end.to_le_bytes()).put(&names.0);
    columns.iter().for_each(|column| _ = hasher.put(&column.0));
    hasher.finish()
}

/// Applies changes to all the rows, and passes `each` the index of each that gains sums, and those sums.
pub fn read_changes(
    rows: &mut [Totals],
    depth: Depth,
    reader: &mut Reader<'_>,
    mut each: impl FnMut(usize, &Sums),
) -> Result<(), Malformed> {
    let mut row = 0;
    while row < rows.len() {
        match reader.varint()? {
            0 => {}
            IDLE_RUN => row += (reader.varint32()? as usize).min(rows.len()),
            code => each(row, &rows[row].read_change(code, depth, reader)?),
        }
        row += 1;
    }
    if row == rows.len() { Ok(()) } else { Err(Malformed("changes past the last row")) }
}
