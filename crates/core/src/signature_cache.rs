//! Lets a simulated crowd check a byte-identical key, message and signature once.

use std::fmt;
use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use sha2::{Digest, Sha256};

use crate::{PublicKey, Rejection};

const DIGEST_WORDS: usize = 4;
/// A digest can lie in one set, which holds the newest four of its kind.
const SET_WORDS: usize = 4 * DIGEST_WORDS;
/// Enough for some seconds of heads and their cuts.
const SETS: usize = 4096;

type Words = [AtomicU64; SignatureCache::WORDS];

/// The digests of keys, signatures and messages that have verified together.
///
/// It takes no lock. Writers that race can lose a digest, which costs another check, or mix the words of two, which
/// leaves a value for which nobody knows an input.
pub struct SignatureCache(Box<dyn Deref<Target = Words> + Send + Sync>);

impl SignatureCache {
    /// The size of its memory.
    pub const WORDS: usize = SETS * SET_WORDS;

    /// A cache in memory that several processes may share. It trusts whoever can write there.
    pub fn within(words: &'static Words) -> Self {
        Self(Box::new(words))
    }

    pub(crate) fn verify(
        &self,
        key: PublicKey,
        message: &[u8],
        signature: [u8; 64],
    ) -> Result<(), Rejection> {
        let digest = Sha256::new_with_prefix(key.0).chain_update(signature).chain_update(message).finalize();
        let digest: [u64; DIGEST_WORDS] =
            std::array::from_fn(|at| u64::from_le_bytes(digest.as_chunks().0[at]));
        let set = &self.0.as_chunks::<SET_WORDS>().0[digest[0] as usize % SETS];
        let known = set.each_ref().map(|word| word.load(Relaxed));
        if !known.as_chunks().0.contains(&digest) {
            key.verify(message, &signature)?;
            set.iter().zip(digest.iter().chain(&known)).for_each(|(word, value)| word.store(*value, Relaxed));
        }
        Ok(())
    }
}

impl Default for SignatureCache {
    fn default() -> Self {
        let words: Box<[_]> = (0..Self::WORDS).map(|_| AtomicU64::new(0)).collect();
        Self(Box::new(Box::<Words>::try_from(words).expect("it has that length")))
    }
}

impl fmt::Debug for SignatureCache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let held = self.0.iter().step_by(DIGEST_WORDS).filter(|word| word.load(Relaxed) != 0);
        f.debug_struct("SignatureCache").field("signatures", &held.count()).finish()
    }
}
