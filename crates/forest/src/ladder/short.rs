//! Writes what [`Coding::lengthen`] reads.

use smallvec::SmallVec;
use tickproof_core::codec::{Put, Reader};
use tickproof_core::proof::ladder::{Axis, Coding, SHORT_COUNTS, SHORT_RUNGS};
use tickproof_core::proof::node::Node;

use crate::integers::gcd;

/// Appends a node of rungs from `floor` on in its short form, unless they are by price or a number is too large.
pub(super) fn put_short(coding: &Coding, floor: u64, node: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let reader =
        &mut Reader::new(Node::read(&mut Reader::new(node)).ok().filter(|_| coding.axis == Axis::Qty)?.label);
    let (sides, mut lots) =
        (coding.sides.iter().filter(|present| **present).count(), floor / coding.scale.qty_unit());
    // Each number to be written, and whether it is a turnover.
    let (mut numbers, mut tick) = (SmallVec::<[(u64, bool); 64]>::new(), 0);
    while !reader.is_empty() {
        let (rise, first) = (reader.varint().ok()?, numbers.len());
        numbers.push((rise.checked_mul(1 << (2 * sides))?, false));
        let width = (rise & 1 == 1).then(|| reader.varint()).transpose().ok()?;
        numbers.extend(width.map(|width| (width, false)));
        lots += (rise >> 1) + width.unwrap_or(0);
        for side in 0..sides {
            let count @ 1.. = reader.varint().ok()? else { continue };
            numbers[first].0 |= count.min(SHORT_COUNTS) << (2 * side);
            numbers.extend((count >= SHORT_COUNTS).then_some((count, false)));
            numbers.extend(width.map(|_| reader.varint()).transpose().ok()?.map(|volume| (volume, false)));
            // No price lies below the base, and one quantity divides its turnover.
            let steps = u64::try_from(reader.signed().ok()?).ok()?.checked_div(width.map_or(lots, |_| 1))?;
            tick = gcd(steps, tick);
            numbers.push((steps, true));
        }
    }
    out.push(SHORT_RUNGS);
    let (start, tick) = (out.len(), tick.max(1));
    out.put_signed(tick.cast_signed());
    numbers
        .into_iter()
        .for_each(|(number, is_turnover)| out.put_varint(if is_turnover { number / tick } else { number }));
    out.close_blob(start);
    Some(())
}
