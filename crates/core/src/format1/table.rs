//! Every symbol's running totals at one epoch, hashed as one string and sent as differences.

use crate::codec::{Malformed, Reader};
use crate::proof::stats::{Scale, Sums};
use crate::proof::table::hash_rows;
use crate::proof::totals::{Depth, Totals};
use crate::{Digest, Hasher, Price, Tag};

/// The most symbols in a feed of this format.
pub(super) const MAX_SYMBOLS: usize = 50_000;
/// What is hashed of each row.
pub(crate) const COLUMNS: [Depth; 2] = [Depth::Volume, Depth::Turnover];

/// Extends the hash chain of symbol names, which starts at zeros.
pub fn chain_name(chain: &Digest, name: &str) -> Digest {
    Hasher::new(Tag::Name).put(&chain.0).put(name.as_bytes()).finish()
}

/// The digest of the table of all trades before epoch `end`. Symbols are in the order of their lanes.
pub fn table_digest(end: u64, names: &Digest, table: &[Totals]) -> Digest {
    let mut hasher = table_hasher(end, names);
    hash_rows(&mut hasher, table, COLUMNS);
    hasher.finish()
}

/// That digest before its rows.
pub(crate) fn table_hasher(end: u64, names: &Digest) -> Hasher {
    let mut hasher = Hasher::new(Tag::Table);
    hasher.put(&end.to_le_bytes()).put(&names.0);
    hasher
}

/// Applies a difference to `table`.
pub fn apply_difference(table: &mut Vec<Totals>, reader: &mut Reader<'_>) -> Result<(), Malformed> {
    let symbols = reader.length()?;
    if !(table.len()..=MAX_SYMBOLS).contains(&symbols) {
        return Err(Malformed("table of the wrong length"));
    }
    table.resize(symbols, Totals::ZERO);
    for totals in table {
        let code = reader.varint()?;
        if code & 1 == 1 {
            totals.scale = Scale(reader.byte()?);
        }
        if code > 1 {
            totals.sums = totals.sums.plus(&Sums::read_amounts(code >> 1, totals.scale, Price(0), reader)?);
        }
    }
    Ok(())
}
