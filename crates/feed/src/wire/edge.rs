//! A member's word for the last page before a gap, which no hash proves.

use bytes::Bytes;
use tickproof_core::codec::Encoded;
use tickproof_core::{Digest, Hasher, Keyring, Rejection, SignedNode, Signer, Tag};
use tickproof_forest::{FileId, View};

use super::codec::fields;

/// A file that a member says is of the present stint's history. The signature is of a digest whose tag no node of a
/// directory has, so it proves nothing to a subscriber.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edge {
    /// Which file it is.
    pub id: FileId,
    signed: SignedNode,
    /// Its contents, [packed](super::pack).
    pub packed: Bytes,
}

fields!(Edge: id, signed, packed);

impl Edge {
    pub(crate) fn sign(view: &View, id: FileId, packed: Bytes, signer: &Signer) -> Self {
        let signed = signer.sign_node(view.feed(), signer.delegation().first, &digest(view, id, &packed));
        Self { id, signed, packed }
    }

    /// Checks that the key of `view`'s head has signed it, in that head's stint.
    pub(crate) fn check(&self, view: &View) -> Result<(), Rejection> {
        let keyring = &mut Keyring::new(*view.feed(), 0);
        view.latest().iter().try_for_each(|latest| keyring.admit(&latest.delegation))?;
        keyring.verify_node(&self.signed, &digest(view, self.id, &self.packed))
    }
}

fn digest(view: &View, id: FileId, packed: &[u8]) -> Digest {
    let (mut hasher, stamp) = (Hasher::new(Tag::PageFile), view.tip().stint().stamp().unwrap_or_default());
    hasher.put(&stamp.0).put(&id.to_bytes()).put(packed);
    hasher.finish()
}
