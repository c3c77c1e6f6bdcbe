//! What a node says about itself.

use std::fmt;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, SignedHead};
use tickproof_protocol::RelayList;

use super::codec::{optional, put_optional};

/// A node's public state. Only the heads and the list are signed; the rest is the node's own word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The newest head that it has checked, and the delegation of its key.
    pub newest: Option<(Delegation, SignedHead)>,
    /// Hops from the exchange: 0 for an exchange node, and `None` for a relay that nobody feeds.
    pub depth: Option<u8>,
    /// Followers that it sends live epochs to.
    pub followers: u64,
    /// History files that it has yet to fetch.
    pub missing_files: u64,
    /// The newest signed relay list that it holds.
    pub relays: Option<RelayList>,
    /// Why it no longer follows an upstream, if that has shown another history.
    pub fork: Option<Fork>,
    /// What its operator should look into.
    pub warnings: Vec<String>,
}

/// Two signed heads that no one history holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// A head of the history that the node has checked, and keeps.
    pub held: SignedHead,
    /// A head of the same epoch, or one of the next that names another before it.
    pub other: SignedHead,
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [held, other] = [self.held, self.other]
            .map(|SignedHead { head, .. }| format!("epoch {} with details {:?}", head.epoch, head.details));
        write!(f, "the exchange has signed two histories: this node holds {held}, and was shown {other}")
    }
}

impl Encoded for Report {
    fn encode(&self, out: &mut Vec<u8>) {
        put_optional(out, self.newest.as_ref(), |(delegation, head), out| {
            delegation.encode(out);
            head.encode(out);
        });
        put_optional(out, self.depth, |depth, out| out.push(depth));
        out.put_varint(self.followers);
        out.put_varint(self.missing_files);
        put_optional(out, self.relays.as_ref(), RelayList::encode);
        put_optional(out, self.fork, |fork, out| {
            [fork.held, fork.other].iter().for_each(|head| head.encode(out))
        });
        out.put_varint(self.warnings.len() as u64);
        self.warnings.iter().for_each(|warning| out.put_blob(warning.as_bytes()));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            newest: optional(reader, |reader| {
                Ok((Delegation::decode(reader)?, SignedHead::decode(reader)?))
            })?,
            depth: optional(reader, Reader::byte)?,
            followers: reader.varint()?,
            missing_files: reader.varint()?,
            relays: optional(reader, RelayList::decode)?,
            fork: optional(reader, |reader| {
                Ok(Fork { held: SignedHead::decode(reader)?, other: SignedHead::decode(reader)? })
            })?,
            warnings: (0..reader.length()?)
                .map(|_| reader.text().map(str::to_owned))
                .collect::<Result<_, _>>()?,
        })
    }
}
