//! The trades of a leaf.

use tickproof_core::codec::Put;
use tickproof_core::proof::leaf::{Entry, HAS_REFERENCE, LARGE_MOVE};
use tickproof_core::proof::stats::{Scale, ten_to};

/// Appends a leaf's label. `scale` and 10<sup>`time_power`</sup> must divide every entry's values.
pub fn put_leaf<'a>(
    scale: Scale,
    time_power: u8,
    entries: impl Iterator<Item = Entry<'a>>,
    out: &mut Vec<u8>,
) {
    out.extend([scale.0, time_power]);
    let (price_unit, qty_unit, time_unit) = (scale.price_unit(), scale.qty_unit(), ten_to(time_power));
    let mut last = Entry::default();
    let mut last_steps = 0i64;
    for entry in entries {
        let steps = if entry.price == last.price { last_steps } else { entry.price.0 / price_unit };
        let change = steps.wrapping_sub(last_steps);
        let small = if (-15..=15).contains(&change) { change as i8 } else { LARGE_MOVE };
        let has_reference = if entry.reference.is_empty() { 0 } else { HAS_REFERENCE };
        out.push((small << 3).cast_unsigned() | has_reference | entry.side as u8);
        if small == LARGE_MOVE {
            out.put_signed(change);
        }
        out.put_varint(entry.seq.0.wrapping_sub(last.seq.0));
        out.put_varint(entry.offset_ns.wrapping_sub(last.offset_ns) / time_unit);
        out.put_varint(entry.qty.0 / qty_unit);
        if has_reference != 0 {
            out.put_blob(entry.reference.as_bytes());
        }
        (last, last_steps) = (entry, steps);
    }
}
