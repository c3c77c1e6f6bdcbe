//! What only the first format has.

use tickproof_core::Price;
use tickproof_core::codec::Put;
use tickproof_core::format1::LaneLabel;
use tickproof_core::proof::totals::Totals;

pub fn put_lane_label(label: &LaneLabel<'_>, out: &mut Vec<u8>) {
    out.put_blob(label.name.as_bytes());
    out.put_blob(label.next.as_bytes());
    out.push(label.totals.scale.0);
    out.put_varint(label.totals.sums.count);
    label.totals.sums.put_amounts(label.totals.scale, Price(0), out);
}

/// Appends what turns the table `old` into the later table `new`.
pub fn put_difference(old: &[Totals], new: &[Totals], out: &mut Vec<u8>) {
    out.put_varint(new.len() as u64);
    for (new, old) in new.iter().zip(old.iter().chain(std::iter::repeat(&Totals::ZERO))) {
        let added = new.sums.minus(&old.sums);
        let rescaled = new.scale != old.scale;
        out.put_varint(added.count << 1 | u64::from(rescaled));
        if rescaled {
            out.push(new.scale.0);
        }
        if added.count > 0 {
            added.put_amounts(new.scale, Price(0), out);
        }
    }
}
