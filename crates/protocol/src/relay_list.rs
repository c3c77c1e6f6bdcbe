//! The operator's signed list of relays.

use std::fmt;
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::secret::Addresses;
use tickproof_core::{Feed, FeedFile, ListSignature, Rejection, RootKey, Tag};

/// Where a feed's relays listen. It says nothing about their honesty.
///
/// The list with the highest serial is the current one.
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

    /// The list that `file` was copied from, if it has the signature. Nothing is checked.
    pub fn of_file(file: &FeedFile) -> Option<Self> {
        Some(Self {
            serial: file.list_serial?,
            relays: file.relays.clone(),
            signature: file.list_signature?.0,
        })
    }

    /// Makes it the list of `file`.
    pub fn copy_into(self, file: &mut FeedFile) {
        (file.relays, file.list_serial) = (self.relays, Some(self.serial));
        file.list_signature = Some(ListSignature(self.signature));
    }

    fn message(&self, feed: &Feed) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::RelayList);
        self.encode(&mut out);
        out.truncate(out.len() - self.signature.len());
        out
    }
}

/// The relays that a subscriber may ask. Its list only moves forward.
#[derive(Clone)]
pub struct KnownRelays {
    relays: Arc<[Arc<str>]>,
    /// Only a signed list with a higher serial is taken. `None` takes none.
    serial: Option<u64>,
    /// How many at the front stay whatever is signed, since they may be newer than any list that a relay shows.
    undated: usize,
    /// Those of them that the signed list lacks.
    unlisted: Arc<[Arc<str>]>,
    /// The operator's archive, which is asked only for history that those have deleted.
    archive: Option<Arc<str>>,
}

impl fmt::Debug for KnownRelays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { relays, serial, .. } = self;
        f.debug_struct("KnownRelays")
            .field("relays", &Addresses(relays))
            .field("serial", serial)
            .finish_non_exhaustive()
    }
}

impl KnownRelays {
    /// A feed file's relays and its [`list_serial`](FeedFile::list_serial), which newer signed lists replace.
    pub fn new(relays: Arc<[Arc<str>]>, list_serial: Option<u64>) -> Self {
        let undated = list_serial.map_or(relays.len(), |_| 0);
        Self { undated, serial: list_serial.or(Some(0)), ..Self::fixed(relays) }
    }

    /// [`Self::new`] for those of `file`.
    pub fn listed(file: &FeedFile) -> Self {
        Self::new(file.relays.iter().map(|relay| relay.as_str().into()).collect(), file.list_serial)
            .with_archive(file.archive.as_deref())
    }

    /// The same with this archive.
    pub fn with_archive(self, archive: Option<&str>) -> Self {
        Self { archive: archive.map(Arc::from), ..self }
    }

    /// Where the archive is.
    pub fn archive(&self) -> Option<&Arc<str>> {
        self.archive.as_ref()
    }

    /// These, and never any other.
    pub fn fixed(relays: Arc<[Arc<str>]>) -> Self {
        Self { relays, serial: None, undated: 0, unlisted: Arc::default(), archive: None }
    }

    /// Their addresses.
    pub fn relays(&self) -> &Arc<[Arc<str>]> {
        &self.relays
    }

    /// Those that are kept only in case the signed list is older than the feed file. Most likely they were removed.
    pub fn unlisted(&self) -> &[Arc<str>] {
        &self.unlisted
    }

    /// The serial that a signed list must pass, unless they are fixed.
    pub fn serial(&self) -> Option<u64> {
        self.serial
    }

    /// Takes a list that the operator signed, if it is newer and leaves somewhere to go. Returns whether it did.
    pub fn offer(&mut self, list: &RelayList, feed: &Feed) -> Result<bool, Rejection> {
        if self.serial.is_none_or(|serial| list.serial <= serial) || list.relays.is_empty() {
            return Ok(false);
        }
        list.verify(feed)?;
        let kept = &self.relays[..self.undated];
        self.unlisted =
            kept.iter().filter(|relay| list.relays.iter().all(|it| **it != ***relay)).cloned().collect();
        let others =
            list.relays.iter().map(|relay| Arc::from(&**relay)).filter(|relay| !kept.contains(relay));
        (self.relays, self.serial) = (kept.iter().cloned().chain(others).collect(), Some(list.serial));
        Ok(true)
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
    use tickproof_core::Digest;

    fn feed(root: &RootKey) -> Feed {
        Feed { id: Digest([1; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 1_000_000 }
    }

    #[test]
    fn known_relays_only_move_forward_and_those_of_an_undated_file_stay() {
        let (root, file) = (RootKey::new(&[7; 32]), Arc::<[_]>::from(["a".into(), "b".into()]));
        let list = |serial, relays: &str| {
            RelayList::sign(&feed(&root), &root, serial, relays.chars().map(String::from).collect())
        };
        for (mut known, taken, relays, serial) in [
            (KnownRelays::new(file.clone(), Some(5)), [false, true, false, false], "db", Some(6)),
            (KnownRelays::new(file.clone(), None), [true, true, false, false], "abd", Some(6)),
            (KnownRelays::fixed(file), [false; 4], "ab", None),
        ] {
            let offers = [list(5, "c"), list(6, "db"), list(5, "c"), list(7, "")];
            assert_eq!(offers.map(|list| known.offer(&list, &feed(&root)).unwrap()), taken);
            assert_ne!(known.offer(&RelayList { serial: 9, ..list(8, "e") }, &feed(&root)), Ok(true));
            assert_eq!((known.relays().concat(), known.serial()), (relays.into(), serial));
        }
    }

    #[test]
    fn a_list_past_its_limits_does_not_decode() {
        let decodes = |count, bytes| {
            let list = RelayList { serial: 1, relays: vec!["a".repeat(bytes); count], signature: [0; 64] };
            RelayList::from_bytes(&list.to_bytes()).is_ok()
        };
        assert!(decodes(RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES));
        assert!(!decodes(RelayList::MAX_RELAYS + 1, 1) && !decodes(1, RelayList::MAX_ADDRESS_BYTES + 1));
    }

    #[test]
    fn no_changed_byte_and_no_other_feed_verifies() {
        let root = RootKey::new(&[7; 32]);
        let feed = feed(&root);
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
