//! Sums, stats, and the labels that hold them.

use tickproof_core::codec::Put;
use tickproof_core::proof::node::{PAGE_EPOCHS, SpanLabel};
use tickproof_core::proof::stats::{Mark, Scale, Stats, Sums};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{I256, Price};

/// Appends how many `unit`s `price` lies above `base`. The unit divides both.
#[inline]
pub(super) fn put_steps(price: Price, base: Price, unit: i64, out: &mut Vec<u8>) {
    out.put_signed((price.0 / unit).wrapping_sub(base.0 / unit));
}

/// Writes the volume, and the turnover beyond that volume at the price `base`. The caller writes the count.
pub(super) fn put_amounts(sums: &Sums, scale: Scale, base: Price, out: &mut Vec<u8>) {
    put_volume(sums, scale, out);
    put_turnover(sums, scale, base, out);
}

pub(super) fn put_volume(sums: &Sums, scale: Scale, out: &mut Vec<u8>) {
    match u64::try_from(sums.volume) {
        Ok(volume) => out.put_varint(volume / scale.qty_unit()),
        Err(_) => out.put_wide(I256::from(sums.volume / u128::from(scale.qty_unit())).as_u256()),
    }
}

pub(super) fn put_turnover(sums: &Sums, scale: Scale, base: Price, out: &mut Vec<u8>) {
    // Rebuilding does this four times for each segment, and the usual sizes are much faster in 128 bits.
    let narrow = || {
        let at_base = i128::from(u64::try_from(sums.volume).ok()?) * i128::from(base.0);
        let excess = i128::try_from(sums.turnover).ok()?.checked_sub(at_base)?;
        i64::try_from(excess / scale.turnover_unit().as_i128()).ok()
    };
    if let Some(excess) = narrow() {
        return out.put_signed(excess);
    }
    let excess = sums.turnover.wrapping_sub(I256::from(sums.volume).wrapping_mul(base.0.into()));
    out.put_wide_signed(excess / scale.turnover_unit());
}

/// Writes non-empty stats as differences from `base`.
pub(super) fn put_stats(stats: &Stats, scale: Scale, base: Mark, out: &mut Vec<u8>) {
    let steps = |price: Price| price.0 / scale.price_unit();
    out.put_varint(stats.sums.count);
    out.put_signed(steps(stats.low).wrapping_sub(steps(base.price)));
    for price in [stats.high, stats.open.price, stats.close.price] {
        out.put_varint(steps(price).abs_diff(steps(stats.low)));
    }
    out.put_varint(stats.min_qty.0 / scale.qty_unit());
    out.put_varint(stats.max_qty.0 / scale.qty_unit());
    out.put_signed(stats.open.seq.0.wrapping_sub(base.seq.0).cast_signed());
    out.put_varint(stats.close.seq.0.wrapping_sub(stats.open.seq.0));
    put_amounts(&stats.sums, scale, stats.low, out);
}

/// Appends what [`Summary::from_bytes`] reads.
pub fn put_summary(summary: &Summary, out: &mut Vec<u8>) {
    let present = summary.sides.iter().rev().fold(0, |mask, stats| mask << 1 | u8::from(!stats.is_empty()));
    out.extend([summary.scale.0, present]);
    let mut base = Mark::default();
    for stats in summary.sides.iter().filter(|stats| !stats.is_empty()) {
        put_stats(stats, summary.scale, base, out);
        base = stats.base();
    }
}

pub fn put_span_label(label: &SpanLabel<'_>, out: &mut Vec<u8>) {
    out.push(label.height);
    out.put_varint(label.epochs.start / PAGE_EPOCHS);
    out.put_varint((label.epochs.end - label.epochs.start) / PAGE_EPOCHS);
    out.extend_from_slice(label.summary);
}
