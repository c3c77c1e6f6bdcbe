//! An epoch's body, sent ahead of its head so that relays rebuild it while the exchange does.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, Epoch, Feed, Keyring, Rejection, SignedNode, Signer};

use crate::Body;

/// One exchange node's word that it has laid out an epoch's committed trades so. That makes the body worth rebuilding
/// and passing on, and no more: it is served and stored only under a head that names it.
///
/// The signature is of the body's digest, whose tag no node of a directory has, so it proves nothing to a subscriber.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedBody {
    delegation: Delegation,
    signed: SignedNode,
    /// The trades.
    pub body: Body,
}

impl SignedBody {
    /// Signs the body of a committed epoch.
    pub fn new(feed: &Feed, epoch: Epoch, body: Body, signer: &Signer) -> Self {
        Self { delegation: *signer.delegation(), signed: signer.sign_node(feed, epoch, &body.digest()), body }
    }

    /// Its epoch.
    pub fn epoch(&self) -> Epoch {
        self.signed.epoch
    }

    /// Checks that the exchange signed every byte of it.
    pub fn check(&self, keyring: &mut Keyring) -> Result<(), Rejection> {
        if self.delegation.serial != self.signed.serial {
            return Err(Rejection::UnknownKey(self.signed.serial));
        }
        keyring.admit(&self.delegation)?;
        keyring.verify_node(&self.signed, &self.body.digest())
    }
}

impl Encoded for SignedBody {
    fn encode(&self, out: &mut Vec<u8>) {
        self.delegation.encode(out);
        self.signed.encode(out);
        out.put_blob(self.body.bytes());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (delegation, signed) = (Delegation::decode(reader)?, SignedNode::decode(reader)?);
        Ok(Self { delegation, signed, body: reader.blob()?.to_vec().into() })
    }
}
