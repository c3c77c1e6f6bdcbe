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
pub struct SignatureCache {
    words: Box<dyn Deref<Target = Words> + Send + Sync>,
    check: Check,
}

/// What checks a signature that the cache does not hold.
type Check = fn(&PublicKey, &[u8], &[u8; 64]) -> Result<(), Rejection>;

impl SignatureCache {
    /// The size of its memory.
    pub const WORDS: usize = SETS * SET_WORDS;

    /// A cache in memory that several processes may share. It trusts whoever can write there, and that `check`
    /// gives the verdicts of [`PublicKey::verify`].
    pub fn within(words: &'static Words, check: Check) -> Self {
        Self { words: Box::new(words), check }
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
        let set = &self.words.as_chunks::<SET_WORDS>().0[digest[0] as usize % SETS];
        let known = set.each_ref().map(|word| word.load(Relaxed));
        if !known.as_chunks().0.contains(&digest) {
            (self.check)(&key, message, &signature)?;
            set.iter().zip(digest.iter().chain(&known)).for_each(|(word, value)| word.store(*value, Relaxed));
        }
        Ok(())
    }
}

impl Default for SignatureCache {
    fn default() -> Self {
        let words: Box<[_]> = (0..Self::WORDS).map(|_| AtomicU64::new(0)).collect();
        let words = Box::<Words>::try_from(words).expect("it has that length");
        Self { words: Box::new(words), check: PublicKey::verify }
    }
}

impl fmt::Debug for SignatureCache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let held = self.words.iter().step_by(DIGEST_WORDS).filter(|word| word.load(Relaxed) != 0);
        f.debug_struct("SignatureCache").field("signatures", &held.count()).finish()
    }
}
