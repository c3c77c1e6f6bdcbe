//! SHA-256 of sixteen inputs at once. Each vector holds the same word of all sixteen. Names are those of FIPS 180-4.

use std::arch::x86_64::{
    __m128i, __m512i, _mm_add_epi32, _mm_alignr_epi8, _mm_sha256msg1_epu32, _mm_sha256msg2_epu32,
    _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32, _mm512_add_epi32 as add,
    _mm512_mask_add_epi32 as add_where, _mm512_ror_epi32 as rotate, _mm512_set1_epi32 as splat,
    _mm512_srli_epi32 as shift, _mm512_ternarylogic_epi32 as logic,
};

use fearless_simd::prelude::*;
use fearless_simd::{Avx512, Level, kernel, u8x16, u8x32, u8x64, u32x4, u32x16};
use tickproof_core::Digest;
use tickproof_core::proof::quote::Short;

use super::{Block, FIRST_STATE, GROUP};

/// One block of all sixteen takes about as long as this many blocks take singly.
const STEP_BLOCKS: usize = 6;

const K: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// Truth tables of functions of three bits.
const XOR: i32 = 0x96;
const CH: i32 = 0xca;
const MAJ: i32 = 0xe8;

/// The digests of padded inputs, if the processor can make them together and that is quicker. An input may be missing.
pub(super) fn digests(inputs: &[&[Block]; GROUP]) -> Option<[Digest; GROUP]> {
    let (steps, blocks) = inputs.iter().fold((0, 0), |(most, all), it| (it.len().max(most), all + it.len()));
    let simd = Level::new().as_avx512().filter(|_| blocks >= STEP_BLOCKS * steps)?;
    Some(hash(simd, inputs, steps))
}

kernel!(
    fn hash(simd: Avx512, inputs: &[&[Block]; GROUP], steps: usize) -> [Digest; GROUP] {
        let (mut state, mut words) =
            (FIRST_STATE.map(|word| u32x16::splat(simd, word).into()), [splat(0); 16]);
        for step in 0..steps {
            let mut unfinished = 0;
            for (index, input) in inputs.iter().enumerate() {
                if let Some(block) = input.get(step) {
                    words[index] = swap_bytes(simd, u8x64::from_slice(simd, block).into());
                    unfinished |= 1 << index;
                }
            }
            let added = rounds(simd, state, transpose(simd, words));
            for (word, added) in state.iter_mut().zip(added) {
                *word = add_where(*word, unfinished, *word, added);
            }
        }
        for (word, state) in words.iter_mut().zip(state) {
            *word = swap_bytes(simd, state);
        }
        let mut digests = [Digest::default(); GROUP];
        for (Digest(digest), row) in digests.iter_mut().zip(transpose(simd, words)) {
            digest.copy_from_slice(&u8x64::simd_from(simd, row).as_slice()[..size_of::<Digest>()]);
        }
        digests
    }
);

/// Nodes of a tree of quotes, if the processor can make them together. Each input is a word, the salt and its content.
/// That word is `first_word` in the first, and rises by one.
#[inline]
pub(super) fn salted(first_word: u32, salt: &Short, contents: &[&[u8; 32]; GROUP]) -> Option<[Short; GROUP]> {
    Some(hash_salted(Level::new().as_avx512()?, first_word, salt, contents))
}

kernel!(
    fn hash_salted(
        simd: Avx512,
        first_word: u32,
        salt: &Short,
        contents: &[&[u8; 32]; GROUP],
    ) -> [Short; GROUP] {
        const INPUT_BITS: i32 = 8 * (4 + 16 + 32);
        let mut words = [splat(0); 16];
        words[0] = u32x16::from_fn(simd, |index| first_word + index as u32).into();
        for (word, bytes) in words[1..5].iter_mut().zip(salt.as_chunks().0) {
            *word = splat(i32::from_be_bytes(*bytes));
        }
        let mut rows = [splat(0); 8];
        for (row, [one, other]) in rows.iter_mut().zip(contents.as_chunks().0) {
            let both = u8x32::from_slice(simd, *one).combine(u8x32::from_slice(simd, *other));
            *row = swap_bytes(simd, both.into());
        }
        words[5..13].copy_from_slice(&transpose(simd, rows));
        (words[13], words[15]) = (splat(i32::MIN), splat(INPUT_BITS));

        let first = FIRST_STATE.map(|word| u32x16::splat(simd, word).into());
        let (added, mut halves) = (rounds(simd, first, words), [splat(0); 4]);
        for (at, word) in halves.iter_mut().enumerate() {
            *word = swap_bytes(simd, add(first[at], added[at]));
        }
        let mut nodes = [Short::default(); GROUP];
        let rows = shuffle(simd, shuffle(simd, halves));
        for (four, row) in nodes.as_flattened_mut().chunks_exact_mut(64).zip(rows) {
            four.copy_from_slice(u8x64::simd_from(simd, row).as_slice());
        }
        nodes
    }
);

kernel!(
    /// Two hashes in turns, with the processor's own rounds. Those take a state as two halves, in this order.
    pub(super) fn compress_both(
        simd: Avx512,
        states: [&mut [u32; 8]; 2],
        blocks: [&[Block]; 2],
        meanwhile: &mut dyn FnMut(),
    ) {
        const HALVES: [[usize; 4]; 2] = [[5, 4, 1, 0], [7, 6, 3, 2]];
        let load = |words: [u32; 4]| -> __m128i { u32x4::from_slice(simd, &words).into() };
        let swapped = load([0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f]);
        let mut both = [0, 1].map(|nth| HALVES.map(|half| load(half.map(|word| states[nth][word]))));
        for (first, second) in blocks[0].iter().zip(blocks[1]) {
            meanwhile();
            let (before, mut words) = (both, [[swapped; 4]; 2]);
            for (words, block) in words.iter_mut().zip([first, second]) {
                for (four, bytes) in words.iter_mut().zip(block.chunks_exact(16)) {
                    *four = _mm_shuffle_epi8(u8x16::from_slice(simd, bytes).into(), swapped);
                }
            }
            // With constant indices the words stay in registers.
            macro_rules! four_rounds(($($t:literal)+) => {$(
                for ([abef, cdgh], w) in both.iter_mut().zip(&mut words) {
                    if $t >= 4 {
                        let older = _mm_sha256msg1_epu32(w[$t % 4], w[($t + 1) % 4]);
                        let newer = _mm_alignr_epi8::<4>(w[($t + 3) % 4], w[($t + 2) % 4]);
                        w[$t % 4] = _mm_sha256msg2_epu32(_mm_add_epi32(older, newer), w[($t + 3) % 4]);
                    }
                    let added = _mm_add_epi32(w[$t % 4], load(K.as_chunks().0[$t]));
                    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, added);
                    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(added));
                }
            )+});
            four_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
            for (half, before) in both.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
                *half = _mm_add_epi32(*half, *before);
            }
        }
        for (state, halves) in states.into_iter().zip(both) {
            for (places, half) in HALVES.iter().zip(halves) {
                places
                    .iter()
                    .zip(u32x4::simd_from(simd, half).as_slice())
                    .for_each(|(at, word)| state[*at] = *word);
            }
        }
    }
);

kernel!(
    #[inline]
    fn rounds(_simd: Avx512, state: [__m512i; 8], words: [__m512i; 16]) -> [__m512i; 8] {
        let ([mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h], mut w) = (state, words);
        // Left to itself the compiler orders the sums so that a round waits for five steps, where three are enough. It cannot
        // move one that has a mask which it does not know.
        let (k, all) = std::hint::black_box((&K, u16::MAX));
        let add_first = |x, y| add_where(x, all, x, y);
        // Each round waits for the one before, and its word is made meanwhile.
        macro_rules! round(($first:literal + $t:literal) => {
            if $first > 0 {
                let (x, y) = (w[($t + 1) % 16], w[($t + 14) % 16]);
                let sigma0 = logic::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                let sigma1 = logic::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                w[$t] = add(add(w[$t], sigma0), add(w[($t + 9) % 16], sigma1));
            }
            let sum0 = logic::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
            let sum1 = logic::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
            let early = add_first(add(h, add(w[$t], splat(k[$first + $t].cast_signed()))), logic::<CH>(e, f, g));
            let next_a = add(add_first(add(early, sum1), logic::<MAJ>(a, b, c)), sum0);
            (a, b, c, d, e, f, g, h) = (next_a, a, b, c, add(add_first(d, early), sum1), e, f, g);
        });
        // With constant indices the words stay in registers.
        macro_rules! sixteen_rounds(($first:literal: $($t:literal)+) => { $(round!($first + $t);)+ });
        macro_rules! all_rounds(($($first:literal)+) => {
            $(sixteen_rounds!($first: 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);)+
        });
        all_rounds!(0 16 32 48);
        [a, b, c, d, e, f, g, h]
    }
);

kernel!(
    #[inline]
    fn swap_bytes(_simd: Avx512, words: __m512i) -> __m512i {
        logic::<CH>(splat(0x00ff_00ff), rotate::<24>(words), rotate::<8>(words))
    }
);

/// Four perfect shuffles of sixteen rows of `N` words, which lie end to end, turn them into `N` columns.
#[inline(always)]
fn transpose<const N: usize>(simd: Avx512, rows: [__m512i; N]) -> [__m512i; N] {
    shuffle(simd, shuffle(simd, shuffle(simd, shuffle(simd, rows))))
}

#[inline(always)]
fn shuffle<const N: usize>(simd: Avx512, rows: [__m512i; N]) -> [__m512i; N] {
    let mut shuffled = rows;
    for index in 0..N / 2 {
        let (upper, lower) =
            (u32x16::simd_from(simd, rows[index]), u32x16::simd_from(simd, rows[index + N / 2]));
        (shuffled[2 * index], shuffled[2 * index + 1]) =
            (upper.zip_low(lower).into(), upper.zip_high(lower).into());
    }
    shuffled
}
