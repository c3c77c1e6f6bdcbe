//! The writing side of [`Coder`].

use tickproof_core::proof::packed::bits::Coder;

#[derive(Default)]
pub(super) struct BitWriter {
    bytes: Vec<u8>,
    /// The bits that follow those, and how many they are.
    word: u64,
    count: u32,
}

impl BitWriter {
    pub fn with_room(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// One that writes in the memory of these `bytes`.
    pub fn reusing(mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        Self { bytes, ..Self::default() }
    }

    /// Writes `bytes` as they are.
    pub fn copy(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|word| self.put(64, u64::from_le_bytes(*word)));
        rest.iter().for_each(|byte| self.put(8, (*byte).into()));
    }

    /// Writes a `value` of at most `count` bits.
    #[inline(always)]
    fn put(&mut self, count: u32, value: u64) {
        self.word |= value << self.count;
        if self.count + count >= 64 {
            self.bytes.extend_from_slice(&self.word.to_le_bytes());
            self.word = value >> 1 >> (63 - self.count);
        }
        self.count = (self.count + count) % 64;
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend_from_slice(&self.word.to_le_bytes()[..self.count.div_ceil(8) as usize]);
        self.bytes
    }
}

impl Coder for BitWriter {
    #[inline(always)]
    fn bits(&mut self, count: u32, value: impl FnOnce() -> u64) -> u64 {
        let value = value() & ((1 << count) - 1);
        self.put(count, value);
        value
    }

    #[inline(always)]
    fn unary(&mut self, value: impl FnOnce() -> u32) -> u32 {
        let zeros = value();
        if zeros == 64 {
            self.put(1, 0);
        }
        self.put(zeros.min(63) + 1, 1 << zeros.min(63));
        zeros
    }

    #[inline(always)]
    fn given(&self, value: impl FnOnce() -> u64) -> u64 {
        value()
    }
}
