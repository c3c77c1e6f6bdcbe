//! Changes of a lane's totals, and of a table's.

use tickproof_core::codec::Put;
use tickproof_core::proof::packed::hop::put_idle;
use tickproof_core::proof::table::PRICE_CHANGE;
use tickproof_core::proof::totals::{Depth, Totals};

use crate::fetch::{ROWS_AHEAD, fetch};

/// Appends what turns the earlier totals `old` into `new`. It is a zero byte if nothing has traded.
#[inline]
pub fn put_change(new: &Totals, old: &Totals, depth: Depth, out: &mut Vec<u8>) {
    new.put_change(old, depth, out);
}

/// Appends what turns the rows `old` into the later rows `new`.
pub fn put_changes(old: &[Totals], new: &[Totals], depth: Depth, out: &mut Vec<u8>) {
    put_rows(
        old,
        new,
        |old, new| new.sums.count == old.sums.count,
        |old, new, out| put_change(new, old, depth, out),
        out,
    );
}

/// The same in every column, given the rising rows that have `changed` or are new.
pub(crate) fn put_changed(old: &[Totals], new: &[Totals], changed: &[usize], out: &mut Vec<u8>) {
    let mut next = 0;
    for (nth, &row) in changed.iter().enumerate() {
        changed.get(nth + ROWS_AHEAD).and_then(|later| old.get(*later)).into_iter().for_each(fetch);
        put_idle((row - std::mem::replace(&mut next, row + 1)) as u64, out);
        put_change(&new[row], old.get(row).unwrap_or(&Totals::ZERO), Depth::Turnover, out);
    }
    put_idle((new.len() - next) as u64, out);
}

/// The same for their last prices and scales alone.
pub(crate) fn put_price_changes(old: &[Totals], new: &[Totals], out: &mut Vec<u8>) {
    let put = |old: &Totals, new: &Totals, out: &mut Vec<u8>| {
        out.put_varint(PRICE_CHANGE + u64::from(new.scale != old.scale));
        out.extend((new.scale != old.scale).then_some(new.scale.0));
        let [old, new] = [old, new].map(|row| row.close.0 / new.scale.price_unit());
        out.put_signed(new.wrapping_sub(old));
    };
    put_rows(old, new, |old, new| (new.close, new.scale) == (old.close, old.scale), put, out);
}

fn put_rows(
    old: &[Totals],
    new: &[Totals],
    is_idle: impl Fn(&Totals, &Totals) -> bool,
    put: impl Fn(&Totals, &Totals, &mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    let mut idle = 0;
    for (row, new) in new.iter().enumerate() {
        if old.get(row).is_some_and(|old| is_idle(old, new)) {
            idle += 1;
        } else {
            put_idle(std::mem::take(&mut idle), out);
            put(old.get(row).unwrap_or(&Totals::ZERO), new, out);
        }
    }
    put_idle(idle, out);
}
