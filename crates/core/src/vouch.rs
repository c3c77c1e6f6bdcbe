//! The exchange's present word for an old head.
//!
//! The way from a later head down to old trades leads through the files in between, so a gap in those blocks it. A head
//! from before the gap still leads there, but its key may have been retired, and its signature does not show that its history
//! still holds. A vouch shows both. See `journal/proving-across-a-gap.md`.

use crate::codec::{Encoded, Malformed, Reader};
use crate::{
    Digest, Feed, Format, Hasher, Head, Keyring, Rejection, SignedNode, Signer, Standing, Stint, Tag,
};

/// Says that a head is part of the history which a later epoch continues. It is not yet checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vouch {
    /// The old head.
    pub head: Head,
    /// The stint of the later epoch.
    pub stint: Stint,
    /// Of both, with the later epoch's number, key and standing.
    pub signed: SignedNode,
}

impl Vouch {
    /// Vouches for `head`, in the history whose `newest` head is of this `stint`.
    pub fn sign(feed: &Feed, head: Head, (newest, stint): (&Head, Stint), signer: &Signer) -> Self {
        Self { head, stint, signed: signer.sign_node_under(feed, newest, &digest(feed, &head, stint)) }
    }

    /// Checks the signature, and retires every older key as a head does. Gives the old head as if the later key had signed
    /// it, since that key names the history to which its results belong.
    pub fn verify(&self, keyring: &mut Keyring) -> Result<Head, Rejection> {
        keyring.verify_node(&self.signed, &digest(keyring.feed(), &self.head, self.stint))?;
        Ok(Head { serial: self.signed.serial, ..self.head })
    }
}

/// No leaf or pair has this tag, so the signature cannot pass for that of a node of the later epoch.
fn digest(feed: &Feed, head: &Head, stint: Stint) -> Digest {
    let mut hasher = Hasher::new(Tag::Stint);
    hasher.put(&stint.stamp().unwrap_or_default().0).put(&head.digest(feed).0);
    hasher.finish()
}

impl Encoded for Vouch {
    fn encode(&self, out: &mut Vec<u8>) {
        self.head.encode(out);
        self.stint.stamp().unwrap_or_default().encode(out);
        self.signed.encode(out);
        out.push(self.signed.standing.is_some().into());
        self.signed.standing.inspect(|standing| standing.put(self.signed.epoch, out));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (head, stamp, signed) =
            (Head::decode(reader)?, Digest::decode(reader)?, SignedNode::decode(reader)?);
        let stint = Stint::from_stamp(&stamp.0).unwrap_or_default();
        if head.format == Format::One || stint.stamp().unwrap_or_default() != stamp {
            return Err(Malformed("a vouch that no exchange gives"));
        }
        let has_standing: bool = reader.byte()?.try_into().or(Err(Malformed("no flag")))?;
        let standing = has_standing.then(|| Standing::read(signed.epoch, reader)).transpose()?;
        Ok(Self { head, stint, signed: SignedNode { standing, ..signed } })
    }
}
