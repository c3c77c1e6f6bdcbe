//! One epoch as the feed carries it.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::merkle::Tree;
use tickproof_core::{
    Delegation, Details, Epoch, Keyring, Nonce, Rejection, SignedHead, TimeProof, VerifiedHead,
};

use crate::Body;

/// The most nonce roots in an epoch: many for each of hundreds of relays.
pub const MAX_NONCE_ROOTS: usize = 4096;

/// Everything that a relay needs of an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedEpoch {
    /// The grant to the key that signed it.
    pub delegation: Delegation,
    /// Its head.
    pub head: SignedHead,
    /// The head's details.
    pub details: Details,
    /// The roots of the nonce batches that arrived during it.
    pub nonces: Vec<Nonce>,
    /// Its trades.
    pub body: Body,
}

impl SignedEpoch {
    /// Its number.
    pub fn epoch(&self) -> Epoch {
        self.head.head.epoch
    }

    /// Checks that the exchange signed every byte of it, which makes it safe to pass on.
    pub fn check(&self, keyring: &mut Keyring) -> Result<VerifiedHead, Rejection> {
        let head = self.check_head(keyring)?;
        if self.body.digest() == self.details.body { Ok(head) } else { Err(Rejection::WrongRoot) }
    }

    /// Checks all but the body.
    pub(crate) fn check_head(&self, keyring: &mut Keyring) -> Result<VerifiedHead, Rejection> {
        if self.details.digest() != self.head.head.details || self.nonce_tree().root() != self.details.nonces
        {
            return Err(Rejection::WrongRoot);
        }
        if self.delegation.serial != self.head.head.serial || !self.delegation.covers(self.epoch()) {
            return Err(Rejection::KeyOutsideSpan(self.delegation.serial, self.epoch()));
        }
        keyring.admit(&self.delegation)?;
        keyring.verify(&self.head)
    }

    /// The proof that this epoch holds `root`, if it does.
    pub fn time_proof(&self, root: &Nonce) -> Option<TimeProof> {
        let index = self.nonces.iter().position(|nonce| nonce == root)?;
        Some(TimeProof { head: self.head, details: self.details, path: self.nonce_tree().path(index) })
    }

    fn nonce_tree(&self) -> Tree {
        Tree::new(self.nonces.iter().copied())
    }
}

impl Encoded for SignedEpoch {
    fn encode(&self, out: &mut Vec<u8>) {
        self.delegation.encode(out);
        self.head.encode(out);
        self.details.encode(out);
        self.nonces.encode(out);
        out.put_blob(self.body.bytes());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            delegation: Delegation::decode(reader)?,
            head: SignedHead::decode(reader)?,
            details: Details::decode(reader)?,
            nonces: Vec::decode(reader)?,
            body: reader.blob()?.to_vec().into(),
        })
    }
}
