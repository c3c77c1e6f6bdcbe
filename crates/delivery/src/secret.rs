//! Secrets that derive from a driver's seed.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tickproof_core::{Hasher, Tag};

/// Bytes that tell nothing of the seed, or of those for another `purpose` or `number`.
pub(crate) fn derive<const N: usize>(seed: &[u8; 32], purpose: &str, number: u64) -> [u8; N] {
    let digest =
        Hasher::new(Tag::Nonce).put(seed).put(&number.to_le_bytes()).put(purpose.as_bytes()).finish();
    std::array::from_fn(|index| digest.0[index])
}

/// For jitter and other choices that need not be secret.
pub(crate) fn generator(seed: &[u8; 32]) -> SmallRng {
    SmallRng::seed_from_u64(u64::from_le_bytes(derive(seed, "jitter", 0)))
}
