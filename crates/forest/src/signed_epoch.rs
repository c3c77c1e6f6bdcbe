//! One epoch as the feed carries it.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, Details, Epoch, Keyring, Nonce, Rejection, SignedHead, VerifiedHead};

use crate::{Attestation, Body, Cut};

/// The most nonce roots in an epoch: many for each of hundreds of relays.
pub const MAX_NONCE_ROOTS: usize = 4096;

/// Everything that a relay needs of an epoch.
///
/// The roots of its nonce batches are no part of it. They are the untagged leaves of a plain tree, so many lists
/// lead to the one signed root, and an epoch that carried a list would have many encodings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedEpoch {
    /// The grant to the key that signed it.
    pub delegation: Delegation,
    /// Its head.
    pub head: SignedHead,
    /// The head's details.
    pub details: Details,
    /// Its trades.
    pub body: Body,
    /// More signatures, which make proofs smaller. An epoch is whole without them, and one from a file has none.
    pub cut: Option<Cut>,
    /// The signatures of its quotes, which it is whole without too. They are no part of its encoding, which logs hold and
    /// older nodes read, so the feed carries them behind that.
    pub attestation: Option<Arc<Attestation>>,
}

impl SignedEpoch {
    /// Its number.
    pub fn epoch(&self) -> Epoch {
        self.head.head.epoch
    }

    /// Checks that the exchange signed every byte of it, which makes it safe to pass on.
    pub fn check(&self, keyring: &mut Keyring) -> Result<VerifiedHead, Rejection> {
        if self.details.digest() != self.head.head.details {
            return Err(Rejection::WrongRoot);
        }
        if self.delegation.serial != self.head.head.serial || !self.delegation.covers(self.epoch()) {
            return Err(Rejection::KeyOutsideSpan(self.delegation.serial, self.epoch()));
        }
        keyring.admit(&self.delegation)?;
        let head = keyring.verify(&self.head)?;
        self.cut.iter().try_for_each(|cut| cut.check(head.head(), keyring))?;
        self.attestation.iter().try_for_each(|attestation| attestation.check(head.head(), keyring))?;
        if self.body.digest() == self.details.body { Ok(head) } else { Err(Rejection::WrongRoot) }
    }

    /// Reads an epoch from a file, where the first release stored a list of nonce roots. That is dropped.
    pub(crate) fn read_stored(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Self::read(reader, MAX_NONCE_ROOTS)
    }

    /// Appends it as a file holds it, which is without its cut.
    pub(crate) fn put_stored(&self, out: &mut Vec<u8>) {
        self.delegation.encode(out);
        self.head.encode(out);
        self.details.encode(out);
        out.put_varint(0);
        out.put_blob(self.body.bytes());
    }

    pub(crate) fn read_front(
        reader: &mut Reader<'_>,
    ) -> Result<(Delegation, SignedHead, Details), Malformed> {
        Ok((Delegation::decode(reader)?, SignedHead::decode(reader)?, Details::decode(reader)?))
    }

    fn read(reader: &mut Reader<'_>, most_roots: usize) -> Result<Self, Malformed> {
        let (delegation, head, details) = Self::read_front(reader)?;
        let roots = Some(reader.length()?).filter(|roots| *roots <= most_roots);
        reader.take(roots.ok_or(Malformed("a list of nonce roots"))? * size_of::<Nonce>())?;
        let body = reader.blob()?.to_vec().into();
        Ok(Self { delegation, head, details, body, cut: None, attestation: None })
    }
}

impl Encoded for SignedEpoch {
    fn encode(&self, out: &mut Vec<u8>) {
        self.put_stored(out);
        out.push(self.cut.is_some().into());
        self.cut.iter().for_each(|cut| cut.encode(out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let epoch = Self::read(reader, 0)?;
        let has_cut: bool = reader.byte()?.try_into().map_err(|_| Malformed("neither a cut nor none"))?;
        Ok(Self { cut: has_cut.then(|| Cut::decode(reader)).transpose()?, ..epoch })
    }
}
