//! Many short digests that do not depend on each other, made together.
//!
//! A lone digest waits for its input to leave the store buffer, and then for each round. With all inputs written first,
//! the processor overlaps one digest with the next, and takes 55 ns for two blocks in place of 100. See
//! `journal/audience-account.md`.

use std::cell::RefCell;

use sha2::block_api::compress256;
use tickproof_core::{Digest, HashInput};

const BLOCK_BYTES: usize = 64;
/// SHA-256's, from FIPS 180-4.
const FIRST_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[derive(Default)]
pub(crate) struct Hashes {
    /// The padded inputs, end to end.
    bytes: Vec<u8>,
    /// Each one's count of blocks, and its state.
    states: Vec<(usize, [u32; 8])>,
}

impl HashInput for Hashes {
    #[inline]
    fn put(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }
}

impl Hashes {
    /// Calls `work` with this thread's own, whose memory is in the cache.
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        thread_local!(static OWN: RefCell<Hashes> = RefCell::default());
        OWN.with_borrow_mut(work)
    }

    /// Adds the input that `write` puts.
    #[inline]
    pub fn add(&mut self, write: impl FnOnce(&mut Self)) {
        let start = self.bytes.len();
        write(self);
        let length = self.bytes.len() - start;
        let blocks = (length + 1 + size_of::<u64>()).div_ceil(BLOCK_BYTES);
        self.put(&[0x80]).put(&[0; BLOCK_BYTES]);
        self.bytes.truncate(start + blocks * BLOCK_BYTES - size_of::<u64>());
        self.put(&(8 * length as u64).to_be_bytes());
        self.states.push((blocks, FIRST_STATE));
    }

    /// The digests of all that has been added, in order. It is then empty.
    pub fn finish(&mut self) -> impl Iterator<Item = Digest> {
        let mut rest = self.bytes.as_chunks().0;
        for (blocks, state) in &mut self.states {
            compress256(state, rest.split_off(..*blocks).expect("they were counted"));
        }
        self.bytes.clear();
        self.states.drain(..).map(|(_, state)| {
            Digest(state.map(u32::to_be_bytes).as_flattened().try_into().expect("it has 32 bytes"))
        })
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::Tag;

    use super::*;

    #[test]
    fn they_are_those_made_singly_at_every_length() {
        let inputs = Vec::from_iter((0..=255).map(|length| Vec::from_iter((0..length).rev())));
        Hashes::with(|hashes| {
            for inputs in inputs.chunks(100) {
                inputs
                    .iter()
                    .for_each(|bytes| hashes.add(|input| _ = input.put(&[Tag::Body as u8]).put(bytes)));
                assert!(hashes.finish().eq(inputs.iter().map(|bytes| Digest::of(Tag::Body, bytes))));
            }
        });
    }
}
