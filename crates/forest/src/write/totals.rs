//! Changes of a lane's totals, and of a table's.

use tickproof_core::codec::Put;
use tickproof_core::proof::table::IDLE_RUN;
use tickproof_core::proof::totals::{Depth, Totals};

use super::stats::put_steps;

/// Appends what turns the earlier totals `old` into `new`. It is a zero byte if nothing has traded.
#[inline]
pub fn put_change(new: &Totals, old: &Totals, depth: Depth, out: &mut Vec<u8>) {
    let (added, rescaled) = (new.sums.minus(&old.sums), new.scale != old.scale);
    out.put_varint(added.count << 1 | u64::from(rescaled));
    if added.count == 0 {
        return;
    }
    out.extend(rescaled.then_some(new.scale.0));
    added.put_volume(new.scale, out);
    if depth >= Depth::Close {
        put_steps(new.close, old.close, new.scale.price_unit(), out);
    }
    if depth == Depth::Turnover {
        added.put_turnover(new.scale, new.close, out);
    }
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
