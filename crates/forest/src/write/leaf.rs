//! The trades of a leaf.

use tickproof_core::codec::Put;
use tickproof_core::proof::leaf::{Entry, HAS_REFERENCE, LARGE_MOVE};
use tickproof_core::proof::stats::Scale;

use crate::unit::Unit;

/// Appends a leaf's label. `scale` and 10<sup>`time_power`</sup> must divide every entry's values.
#[inline]
pub fn put_leaf<'a>(
    scale: Scale,
    time_power: u8,
    entries: impl Iterator<Item = Entry<'a>>,
    out: &mut Vec<u8>,
) {
    out.extend([scale.0, time_power]);
    let ([price_unit, qty_unit], time_unit) = (Unit::of(scale), Unit::new(time_power));
    let (mut last_seq, mut last_ns, mut last_steps) = (0, 0, 0);
    for Entry { seq, offset_ns, price, qty, side, reference } in entries {
        let steps = price_unit.count_signed(price.0);
        let change = steps.wrapping_sub(last_steps);
        let small = if (-15..=15).contains(&change) { change as i8 } else { LARGE_MOVE };
        let has_reference = if reference.is_empty() { 0 } else { HAS_REFERENCE };
        let flags = (small << 3).cast_unsigned() | has_reference | side as u8;
        let numbers = [
            seq.0.wrapping_sub(last_seq),
            time_unit.count(offset_ns.wrapping_sub(last_ns)),
            qty_unit.count(qty.0),
        ];
        put_trade(flags, change, numbers, out);
        if has_reference != 0 {
            out.put_blob(reference.as_bytes());
        }
        (last_seq, last_ns, last_steps) = (seq.0, offset_ns, steps);
    }
}

/// Appends a trade but for its `ref`: its flags, its change of price if they say so, and its three numbers.
#[inline(always)]
pub fn put_trade(flags: u8, change: i64, numbers: [u64; 3], out: &mut Vec<u8>) {
    let is_large = flags.cast_signed() >> 3 == LARGE_MOVE;
    match in_one_word(flags, numbers).filter(|_| !is_large) {
        Some((word, bytes)) => {
            let end = out.len() + bytes;
            out.extend_from_slice(&word.to_le_bytes());
            out.truncate(end);
        }
        None => put_singly(flags, is_large.then_some(change), numbers, out),
    }
}

/// A byte and three varints with their length, if those have at most three, two and two bytes. Most trades' have.
#[inline(always)]
fn in_one_word(flags: u8, [seqs, time, qty]: [u64; 3]) -> Option<(u64, usize)> {
    let short = |value: u64| {
        let more = u64::from(value >= 1 << 7);
        ((value + (value & 0x3f80)) | more << 7, 8 + 8 * more)
    };
    (seqs >> 21 | (time | qty) >> 14 == 0).then(|| {
        let ((high, high_bits), more) = (short(seqs >> 7), u64::from(seqs >= 1 << 7));
        let ((time, time_bits), (qty, qty_bits), bits) = (short(time), short(qty), 16 + high_bits * more);
        let word =
            u64::from(flags) | (seqs & 0x7f | more << 7 | high << 8) << 8 | (time | qty << time_bits) << bits;
        (word, (bits + time_bits + qty_bits) as usize / 8)
    })
}

fn put_singly(flags: u8, change: Option<i64>, numbers: [u64; 3], out: &mut Vec<u8>) {
    out.push(flags);
    change.into_iter().for_each(|change| out.put_signed(change));
    numbers.into_iter().for_each(|number| out.put_varint(number));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_holds_what_is_written_singly() {
        let edges = [0, 1, 127, 128, 0x2aaa, 16_383, 16_384, 0x15_5555, (1 << 21) - 1, 1 << 21];
        let mut words = 0;
        for pattern in 0..edges.len().pow(3) {
            let (numbers, mut singly) = ([1, 10, 100].map(|place| edges[pattern / place % 10]), Vec::new());
            put_singly(0xfd, None, numbers, &mut singly);
            if let Some((word, bytes)) = in_one_word(0xfd, numbers) {
                assert_eq!(word.to_le_bytes()[..bytes], singly);
                words += 1;
            }
        }
        assert_eq!(words, 9 * 6 * 6);
    }
}
