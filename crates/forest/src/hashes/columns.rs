//! The digests of a table's three columns, which every epoch makes anew.
//!
//! Each block of SHA-256 waits for the one before, which leaves the processor's hashing unit half idle. So the blocks of
//! the widest column take turns with those of the two others, and the rows are read only once.

use sha2::block_api::compress256;
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Digest, Tag};

use super::{BLOCK_BYTES, Block, FIRST_STATE, digest_of, pad};
use crate::fetch::fetch_all;

/// The rows that are taken at a time. They make a whole number of blocks in each column.
const ROWS: usize = BLOCK_BYTES;
/// Room for so many rows of the widest column, behind the byte that was left over.
const ROOM_BYTES: usize = 1 + 32 * ROWS;

/// One column's hash in progress.
struct Column {
    state: [u32; 8],
    /// Its first byte is the tag, and later the last byte of the rows before.
    bytes: [u8; ROOM_BYTES],
    len: usize,
    hashed: usize,
}

impl Column {
    fn new() -> Self {
        Self { state: FIRST_STATE, bytes: [Tag::Values as u8; _], len: 1, hashed: 0 }
    }

    /// Takes the next rows, and gives its state with the blocks that they fill.
    #[inline(always)]
    fn fill(&mut self, rows: &[Totals], depth: Depth) -> (&mut [u32; 8], &[Block]) {
        (self.bytes[0], self.hashed) = (self.bytes[self.len - 1], self.hashed + self.len - 1);
        let mut len = 1;
        for row in rows {
            row.column(depth, |field| {
                self.bytes[len..len + field.len()].copy_from_slice(field);
                len += field.len();
            });
        }
        self.len = len;
        (&mut self.state, self.bytes[..len].as_chunks().0)
    }

    /// Takes the last rows, which are fewer than the usual.
    fn finish(mut self, rows: &[Totals], depth: Depth) -> Digest {
        self.fill(rows, depth);
        let mut rest = self.bytes[..self.len].to_vec();
        pad(&mut rest, self.hashed + self.len);
        compress256(&mut self.state, rest.as_chunks().0);
        digest_of(self.state)
    }
}

/// The [`column_digest`](tickproof_core::proof::table::column_digest) of each column.
pub(crate) fn column_digests(rows: &[Totals]) -> [Digest; 3] {
    let ([mut volumes, mut closes, mut turnovers], (chunks, rest)) =
        (Depth::ALL.map(|_| Column::new()), rows.as_chunks::<ROWS>());
    for (nth, rows) in chunks.iter().enumerate() {
        let (wide_state, wide) = turnovers.fill(rows, Depth::Turnover);
        let (mut wide, mut later) = (wide, chunks.get(nth + 1).map_or(&[][..], |next| next).chunks(2));
        for (state, narrow) in [volumes.fill(rows, Depth::Volume), closes.fill(rows, Depth::Close)] {
            let (paired, alone) = narrow.split_at(narrow.len().min(wide.len()));
            let beside = wide.split_off(..paired.len()).expect("it has so many");
            compress_both([&mut *state, &mut *wide_state], [paired, beside], || {
                later.next().into_iter().for_each(fetch_all)
            });
            compress256(state, alone);
        }
    }
    [
        volumes.finish(rest, Depth::Volume),
        closes.finish(rest, Depth::Close),
        turnovers.finish(rest, Depth::Turnover),
    ]
}

/// Adds equally many blocks to each of two hashes, and calls `meanwhile` once for each pair.
#[inline]
fn compress_both(states: [&mut [u32; 8]; 2], blocks: [&[Block]; 2], mut meanwhile: impl FnMut()) {
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = fearless_simd::Level::new().as_avx512() {
        return super::avx512::compress_both(simd, states, blocks, &mut meanwhile);
    }
    let [one, other] = states;
    for (first, second) in blocks[0].chunks(1).zip(blocks[1].chunks(1)) {
        meanwhile();
        compress256(one, first);
        compress256(other, second);
    }
}

#[test]
fn they_are_those_made_singly() {
    use tickproof_core::proof::stats::{Scale, Sums};
    let row = |nth: u64| {
        let wide = u128::from(nth + 1).wrapping_mul(u128::MAX / 257);
        let sums = Sums { count: !nth, volume: wide, turnover: wide.cast_signed().into() };
        Totals { sums, scale: Scale(nth as u8), close: tickproof_core::Price(wide as i64) }
    };
    let rows = Vec::from_iter((0..4 * ROWS as u64).map(row));
    for rows in (0..=rows.len()).map(|count| &rows[..count]) {
        let singly = Depth::ALL.map(|column| tickproof_core::proof::table::column_digest(rows, column));
        assert_eq!(column_digests(rows), singly);
    }
}
