//! The operator's signed list of relays.

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Feed, Rejection, RootKey, Tag};

/// Where a feed's relays listen. It says nothing about their honesty.
///
/// The list with the highest serial is the current one, and the feed file's own list counts as serial 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayList {
    /// Rises with each change.
    pub serial: u64,
    /// Each relay, as `host:port`.
    pub relays: Vec<String>,
    /// The root key's, over all the rest.
    pub signature: [u8; 64],
}

impl RelayList {
    /// The most relays on a list, which every subscriber downloads.
    pub const MAX_RELAYS: usize = 2048;
    /// The longest address: a full DNS name, a colon and a port.
    pub const MAX_ADDRESS_BYTES: usize = 259;

    /// Signs a list. One past the limits above will not decode.
    pub fn sign(feed: &Feed, root: &RootKey, serial: u64, relays: Vec<String>) -> Self {
        let unsigned = Self { serial, relays, signature: [0; 64] };
        Self { signature: root.sign(&unsigned.message(feed)), ..unsigned }
    }

    /// Checks that the feed's root key signed it.
    pub fn verify(&self, feed: &Feed) -> Result<(), Rejection> {
        feed.root_key.verify(&self.message(feed), &self.signature)
    }

    fn message(&self, feed: &Feed) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::RelayList);
        self.encode(&mut out);
        out.truncate(out.len() - self.signature.len());
        out
    }
}

impl Encoded for RelayList {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.serial);
        out.put_varint(self.relays.len() as u64);
        self.relays.iter().for_each(|relay| out.put_blob(relay.as_bytes()));
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (serial, count) = (reader.varint()?, reader.length()?);
        if count > Self::MAX_RELAYS {
            return Err(Malformed("too many relays"));
        }
        let address = |_| match reader.text()? {
            address if address.len() > Self::MAX_ADDRESS_BYTES => Err(Malformed("relay address too long")),
            address => Ok(address.to_owned()),
        };
        let relays = (0..count).map(address).collect::<Result<_, _>>()?;
        Ok(Self { serial, relays, signature: reader.array()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    #[test]
    fn no_changed_byte_and_no_other_feed_verifies() {
        let root = RootKey::new(&[7; 32]);
        let feed = Feed { id: Digest([1; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 1_000_000 };
        let list = RelayList::sign(&feed, &root, 3, vec!["a.example:7101".into(), "b.example:7101".into()]);
        let bytes = list.to_bytes();
        assert_eq!(RelayList::from_bytes(&bytes).map(|list| list.verify(&feed)), Ok(Ok(())));
        assert!(list.verify(&Feed { id: Digest([2; 32]), ..feed }).is_err());
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(!RelayList::from_bytes(&changed).is_ok_and(|list| list.verify(&feed).is_ok()));
        }
    }
}
