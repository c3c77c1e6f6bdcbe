//! What a node says about itself.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, RelayList, SignedHead};

use crate::wire::{optional, put_optional};

/// A node's public state. Only the head and the list are signed; the rest is the node's own word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The newest head that it holds, and the delegation of its key.
    pub newest: Option<(Delegation, SignedHead)>,
    /// Hops from the exchange: 0 for an exchange node, and `None` for a relay that nobody pushes to.
    pub depth: Option<u8>,
    /// Followers that it pushes whole epochs to.
    pub followers: u64,
    /// History files that it has yet to fetch.
    pub missing_files: u64,
    /// The newest signed relay list that it holds.
    pub relays: Option<RelayList>,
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
        })
    }
}
