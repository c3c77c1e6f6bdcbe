//! The nonces that await an answer, and the secret that they come from.

use std::fmt;

use super::clock::Nanos;
use crate::{Hasher, Nonce, Tag, TimeProof};

/// Each answer is tried against all of them. A further one replaces the oldest.
const MAX_OUTSTANDING: usize = 16;

pub(super) struct Nonces {
    seed: [u8; 32],
    drawn: u64,
    /// With when each was made, the oldest first.
    outstanding: Vec<(Nonce, Nanos)>,
}

impl Nonces {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, drawn: 0, outstanding: Vec::new() }
    }

    pub fn make(&mut self, now: Nanos) -> Nonce {
        if self.outstanding.len() == MAX_OUTSTANDING {
            self.outstanding.remove(0);
        }
        // With the time in it, copies of one process that run on do not repeat each other.
        let nonce = self.draw(now);
        self.outstanding.reserve_exact(1);
        self.outstanding.push((nonce, now));
        nonce
    }

    /// The one that `proof` claims to answer, and when it was made.
    pub fn find(&self, proof: &TimeProof) -> Option<(Nonce, Nanos)> {
        self.outstanding.iter().rfind(|(nonce, _)| proof.path.root(*nonce) == proof.details.nonces).copied()
    }

    pub fn answered(&mut self, nonce: Nonce) {
        self.outstanding.retain(|(other, _)| *other != nonce);
    }

    pub fn forget(&mut self) {
        self.outstanding.clear();
    }

    /// Tells nothing of the seed or of any other draw.
    fn draw(&mut self, salt: Nanos) -> Nonce {
        self.drawn += 1;
        Hasher::new(Tag::Nonce)
            .put(&self.seed)
            .put(&self.drawn.to_le_bytes())
            .put(&salt.to_le_bytes())
            .finish()
    }
}

impl fmt::Debug for Nonces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Nonces").finish_non_exhaustive()
    }
}
