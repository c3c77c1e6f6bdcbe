//! Steps of price, and the labels of spans.

use tickproof_core::Price;
use tickproof_core::codec::Put;
use tickproof_core::proof::node::{PAGE_EPOCHS, SpanLabel};

/// Appends how many `unit`s `price` lies above `base`. The unit divides both.
#[inline]
pub(super) fn put_steps(price: Price, base: Price, unit: i64, out: &mut Vec<u8>) {
    out.put_signed((price.0 / unit).wrapping_sub(base.0 / unit));
}

pub fn put_span_label(label: &SpanLabel<'_>, out: &mut Vec<u8>) {
    out.push(label.height);
    out.put_varint(label.epochs.start / PAGE_EPOCHS);
    out.put_varint((label.epochs.end - label.epochs.start) / PAGE_EPOCHS);
    out.extend_from_slice(label.summary);
}
