//! The exchange's signed record of the operator's own relays. Relays keep it for members whose disks are rolled back.

use tickproof_core::{Delegation, Digest, Feed, Keyring, Rejection, SignedNode, Signer, Tag};

use super::codec::{Field, fields};
use crate::newest::Notice;

/// That record under the key that signs the heads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedWitnesses {
    /// Only members read it.
    pub record: String,
    /// Rises with each record that one key signs.
    pub signed_ms: u64,
    delegation: Delegation,
    signed: SignedNode,
}

fn digest(record: &String, signed_ms: u64) -> Digest {
    Digest::of(Tag::Witnesses, &[signed_ms.bytes(), Field::bytes(record)].concat())
}

impl SignedWitnesses {
    /// Signs a record.
    pub fn sign(feed: &Feed, signer: &Signer, record: String, signed_ms: u64) -> Self {
        let delegation = *signer.delegation();
        let signed = signer.sign_node(feed, delegation.first, &digest(&record, signed_ms));
        Self { record, signed_ms, delegation, signed }
    }

    /// The serial of its key.
    pub fn serial(&self) -> u32 {
        self.signed.serial
    }
}

impl Notice for SignedWitnesses {
    const FILE: &str = "witnesses.bin";
    const MAGIC: &[u8] = b"TPW1";

    fn rank(&self) -> impl Ord {
        (self.serial(), self.signed_ms)
    }

    fn verify(&self, mut keyring: Keyring) -> Result<(), Rejection> {
        keyring.admit(&self.delegation)?;
        keyring.verify_node(&self.signed, &digest(&self.record, self.signed_ms))
    }
}

fields!(SignedWitnesses: record, signed_ms, delegation, signed);
