//! Changes of a lane's totals, and of a table's.

use tickproof_core::codec::Put;
use tickproof_core::proof::table::IDLE_RUN;
use tickproof_core::proof::totals::{Depth, Totals};

/// Appends what turns the earlier totals `old` into `new`. It is a zero byte if nothing has traded.
#[inline]
pub fn put_change(new: &Totals, old: &Totals, depth: Depth, out: &mut Vec<u8>) {
    new.put_change(old, depth, out);
}

/// Appends what turns the rows `old` into the later rows `new`.
pub fn put_changes(old: &[Totals], new: &[Totals], depth: Depth, out: &mut Vec<u8>) {
    let mut row = 0;
    while row < new.len() {
        let pairs = new[row..].iter().zip(old.get(row..).unwrap_or_default());
        let idle = pairs.take_while(|(new, old)| new.sums.count == old.sums.count).count();
        if idle > 2 {
            out.put_varint(IDLE_RUN);
            out.put_varint(idle as u64 - 1);
            row += idle;
        } else {
            put_change(&new[row], old.get(row).unwrap_or(&Totals::ZERO), depth, out);
            row += 1;
        }
    }
}
