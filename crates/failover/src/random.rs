//! Tags and jitter, hashed from the driver's seed.

use std::fmt;

use sha2::{Digest as _, Sha256};

use super::timing::{Backoff, Nanos};

pub(crate) struct Random {
    seed: [u8; 32],
    drawn: u64,
}

impl Random {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, drawn: 0 }
    }

    /// Up to 32 bytes, which tell nothing of the seed or of any other draw.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.drawn += 1;
        let digest = Sha256::new_with_prefix(self.seed).chain_update(self.drawn.to_le_bytes()).finalize();
        std::array::from_fn(|index| digest[index])
    }

    /// From zero up to but not including `limit`, or zero if there is no such number.
    pub fn below(&mut self, limit: i64) -> i64 {
        i64::from_le_bytes(self.bytes()).rem_euclid(limit.max(1))
    }

    /// From half of `span` to all of it.
    pub fn about(&mut self, span: Nanos) -> Nanos {
        span - self.below(span / 2)
    }

    /// The wait after `tries` earlier tries.
    pub fn wait(&mut self, backoff: Backoff, tries: u8) -> Nanos {
        self.about((backoff.first << tries.min(16)).min(backoff.longest))
    }
}

impl fmt::Debug for Random {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Random").finish_non_exhaustive()
    }
}
