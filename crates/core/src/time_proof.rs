//! Proof that a head was signed after a subscriber made a nonce.

use crate::codec::{Encoded, Malformed, Reader};
use crate::merkle::Path;
use crate::{Details, Digest, Keyring, Rejection, SignedHead, VerifiedHead};

/// 32 fresh random bytes, or the root of a batch of nonces.
pub type Nonce = Digest;

/// Shows which epoch was current when a nonce reached the exchange.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeProof {
    /// That epoch's head.
    pub head: SignedHead,
    /// Its details, which hold the root of its nonces.
    pub details: Details,
    /// From the nonce to that root.
    pub path: Path,
}

impl TimeProof {
    /// The head, if it commits to `nonce`.
    pub fn verify(&self, keyring: &mut Keyring, nonce: Nonce) -> Result<VerifiedHead, Rejection> {
        if self.details.digest() != self.head.head.details {
            return Err(Rejection::WrongRoot);
        }
        if self.path.root(nonce) != self.details.nonces {
            return Err(Rejection::WrongNonce);
        }
        keyring.verify(&self.head)
    }

    /// Turns the proof for a batch's root into the proof for the member that `inner` starts at.
    pub fn nested(&self, mut inner: Path) -> Self {
        inner.0.extend_from_slice(&self.path.0);
        Self { path: inner, ..*self }
    }
}

impl Encoded for TimeProof {
    fn encode(&self, out: &mut Vec<u8>) {
        self.head.encode(out);
        self.details.encode(out);
        self.path.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            head: SignedHead::decode(reader)?,
            details: Details::decode(reader)?,
            path: Path::decode(reader)?,
        })
    }
}
