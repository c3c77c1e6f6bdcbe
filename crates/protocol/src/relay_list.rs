//! The operator's signed list of relays.

use std::num::NonZeroU32;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Access, Feed, FeedFile, Label, ListSignature, Rejection, RootKey, Site, Sites, Tag};

/// Added to the count of a list that has sites. A program that cannot read those takes it for too many relays.
const HAS_SITES: u64 = 4096;
/// The same for a list that closes the feed.
const IS_CLOSED: u64 = 8192;

/// Where a feed's relays listen. It says nothing about their honesty.
///
/// The list with the highest serial is the current one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayList {
    /// Rises with each change.
    pub serial: u64,
    /// Each relay, as `host:port` or a URL.
    pub relays: Vec<String>,
    /// Their sites, if the operator has given any.
    pub sited: Option<Box<Sited>>,
    /// Who may read the feed, if it is closed.
    pub closed: Option<Box<Access>>,
    /// The root key's, over all the rest.
    pub signature: [u8; 64],
}

/// The part that only a list with sites has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sited {
    /// One for each relay.
    sites: Vec<Site>,
    /// That of the [plain form](RelayList::plain).
    plain_signature: [u8; 64],
}

impl RelayList {
    /// The most relays on a list, which every subscriber downloads.
    pub const MAX_RELAYS: usize = 2048;
    /// The longest address: a full DNS name, a colon and a port.
    pub const MAX_ADDRESS_BYTES: usize = 259;
    /// The most that an encoded list takes.
    pub const MAX_BYTES: usize =
        Self::MAX_RELAYS * (Self::MAX_ADDRESS_BYTES + 2 * Label::MAX_BYTES + 9) + Access::MAX_BYTES + 192;

    /// Signs a list. One past the limits above will not decode.
    pub fn sign(feed: &Feed, root: &RootKey, serial: u64, relays: Vec<String>) -> Self {
        Self { serial, relays, sited: None, closed: None, signature: [0; 64] }.signed(feed, root)
    }

    /// Signs a list with `sites`, unless there are none. Its plain form takes the serial before, which no other list may have.
    pub fn sign_with_sites(
        feed: &Feed,
        root: &RootKey,
        serial: u64,
        relays: Vec<String>,
        sites: &Sites,
    ) -> Self {
        let file = FeedFile { sites: sites.clone(), ..FeedFile::new(*feed, Vec::new(), relays) };
        Self::sign_file(&file, root, serial)
    }

    /// The same for the relays and sites of `file`, and for what it says of who may read the feed.
    pub fn sign_file(file: &FeedFile, root: &RootKey, serial: u64) -> Self {
        let (FeedFile { feed, sites, .. }, closed) = (file, file.closed.clone().map(Box::new));
        let (relays, before) = (file.relays.clone(), serial.saturating_sub(1));
        let plain =
            Self { serial: before, relays, sited: None, closed, signature: [0; 64] }.signed(feed, root);
        let sited = (!sites.is_empty()).then(|| Sited::new(&plain.relays, sites, plain.signature));
        Self { serial, sited, ..plain }.signed(feed, root)
    }

    /// The same relays without their sites, which anyone can make of this list. It counts as the list before this one, so a
    /// relay that shows it in this one's place has only shown an old list.
    pub fn plain(&self) -> Self {
        let Some(sited) = &self.sited else { return self.clone() };
        let (serial, signature) = (self.serial.saturating_sub(1), sited.plain_signature);
        Self { serial, relays: self.relays.clone(), sited: None, closed: self.closed.clone(), signature }
    }

    /// The site of every relay, or of none.
    pub fn sites(&self) -> Sites {
        self.relays.iter().cloned().zip(self.sited.iter().flat_map(|sited| sited.sites.clone())).collect()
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
            sited: file.plain_list_signature.map(|plain| Sited::new(&file.relays, &file.sites, plain.0)),
            closed: file.closed.clone().map(Box::new),
            signature: file.list_signature?.0,
        })
    }

    /// Makes it the list of `file`.
    pub fn copy_into(self, file: &mut FeedFile) {
        file.sites = self.sites();
        file.closed = self.closed.map(|access| *access);
        file.plain_list_signature = self.sited.map(|sited| ListSignature(sited.plain_signature));
        (file.relays, file.list_serial) = (self.relays, Some(self.serial));
        file.list_signature = Some(ListSignature(self.signature));
    }

    fn signed(self, feed: &Feed, root: &RootKey) -> Self {
        Self { signature: root.sign(&self.message(feed)), ..self }
    }

    fn message(&self, feed: &Feed) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::RelayList);
        self.encode(&mut out);
        out.truncate(out.len() - self.signature.len());
        out
    }
}

impl Sited {
    fn new(relays: &[String], sites: &Sites, plain_signature: [u8; 64]) -> Box<Self> {
        let sites = relays.iter().map(|relay| sites.get(relay).cloned().unwrap_or_default()).collect();
        Box::new(Self { sites, plain_signature })
    }

    fn encode(&self, out: &mut Vec<u8>) {
        for Site { region, company, weight } in &self.sites {
            for label in [region, company] {
                out.put_blob(label.as_ref().map_or("", Label::as_str).as_bytes());
            }
            out.put_varint(weight.get().into());
        }
        out.extend_from_slice(&self.plain_signature);
    }

    fn decode(reader: &mut Reader<'_>, count: u64) -> Result<Box<Self>, Malformed> {
        let label = |text: &str| {
            (!text.is_empty()).then(|| text.parse()).transpose().or(Err(Malformed("bad region or company")))
        };
        let site = |_| {
            Ok(Site {
                region: label(reader.text()?)?,
                company: label(reader.text()?)?,
                weight: NonZeroU32::new(reader.varint32()?).ok_or(Malformed("a weight of 0"))?,
            })
        };
        let sites = (0..count).map(site).collect::<Result<_, _>>()?;
        Ok(Box::new(Self { sites, plain_signature: reader.array()? }))
    }
}

impl Encoded for RelayList {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.serial);
        let flags =
            self.sited.as_ref().map_or(0, |_| HAS_SITES) + self.closed.as_ref().map_or(0, |_| IS_CLOSED);
        out.put_varint(self.relays.len() as u64 + flags);
        self.relays.iter().for_each(|relay| out.put_blob(relay.as_bytes()));
        self.sited.as_ref().inspect(|sited| sited.encode(out));
        self.closed.as_ref().inspect(|access| access.encode(out));
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (serial, count) = (reader.varint()?, reader.varint()?);
        let (has_sites, is_closed) = (count & HAS_SITES != 0, count & IS_CLOSED != 0);
        let count = count & !(HAS_SITES | IS_CLOSED);
        if count > Self::MAX_RELAYS as u64 {
            return Err(Malformed("too many relays"));
        }
        let address = |_| match reader.text()? {
            address if address.len() > Self::MAX_ADDRESS_BYTES => Err(Malformed("relay address too long")),
            address => Ok(address.to_owned()),
        };
        let relays = (0..count).map(address).collect::<Result<_, _>>()?;
        let sited = has_sites.then(|| Sited::decode(reader, count)).transpose()?;
        let closed = is_closed.then(|| Access::decode(reader).map(Box::new)).transpose()?;
        Ok(Self { serial, relays, sited, closed, signature: reader.array()? })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use tickproof_core::Digest;

    pub fn feed(root: &RootKey) -> Feed {
        Feed { id: Digest([1; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 1_000_000 }
    }

    pub fn in_region(relay: &str, region: &str) -> Sites {
        [(relay.into(), Site { region: region.parse().ok(), ..Site::default() })].into()
    }

    #[test]
    fn a_list_past_its_limits_does_not_decode() {
        let (root, label) = (RootKey::new(&[7; 32]), "x".repeat(Label::MAX_BYTES).parse::<Label>().ok());
        let site = Site { region: label.clone(), company: label, weight: NonZeroU32::MAX };
        let encoded = |count, bytes| {
            let (relays, sites) =
                (vec!["a".repeat(bytes); count], [("a".repeat(bytes), site.clone())].into());
            RelayList::sign_with_sites(&feed(&root), &root, u64::MAX, relays, &sites).to_bytes()
        };
        let decodes = |count, bytes| RelayList::from_bytes(&encoded(count, bytes)).is_ok();
        assert!(decodes(RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES));
        assert!(encoded(RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES).len() <= RelayList::MAX_BYTES);
        assert!(!decodes(RelayList::MAX_RELAYS + 1, 1) && !decodes(1, RelayList::MAX_ADDRESS_BYTES + 1));
    }

    #[test]
    fn no_changed_byte_and_no_other_feed_verifies() {
        let root = RootKey::new(&[7; 32]);
        let (feed, relays) = (feed(&root), vec!["a.example:7101".into(), "b.example:7101".into()]);
        let list = RelayList::sign_with_sites(&feed, &root, 3, relays, &in_region("b.example:7101", "east"));
        let mut file = FeedFile::new(feed, Vec::new(), Vec::new());
        list.clone().copy_into(&mut file);
        file.closed =
            Some(Access { members_key: root.public(), issuers: [("a".into(), root.public())].into() });
        let closed = RelayList::sign_file(&file, &root, 5);
        closed.clone().copy_into(&mut file);
        assert_eq!(RelayList::of_file(&file.to_string().parse().unwrap()).as_ref(), Some(&closed));
        assert_eq!(closed.plain().closed.as_deref(), file.closed.as_ref());
        for list in [list.plain(), list, closed.plain(), closed] {
            let bytes = list.to_bytes();
            assert_eq!((RelayList::from_bytes(&bytes).as_ref(), list.verify(&feed)), (Ok(&list), Ok(())));
            assert!(list.verify(&Feed { id: Digest([2; 32]), ..feed }).is_err());
            for index in 0..bytes.len() {
                let mut changed = bytes.clone();
                changed[index] ^= 1;
                assert!(!RelayList::from_bytes(&changed).is_ok_and(|list| list.verify(&feed).is_ok()));
            }
        }
    }

    #[test]
    fn the_plain_form_is_laid_out_as_earlier_releases_stored_and_read_it() {
        let root = RootKey::new(&[7; 32]);
        let sign = |serial, sites| {
            RelayList::sign_with_sites(&feed(&root), &root, serial, vec!["a:1".into()], &sites)
        };
        let fields = [&[2, 1, 3][..], b"a:1"].concat();
        let signature = root.sign(&[feed(&root).signing_prefix(Tag::RelayList), fields.clone()].concat());
        for list in [sign(2, Sites::new()), sign(3, in_region("a:1", "east")).plain()] {
            assert_eq!(list.to_bytes(), [&fields[..], &signature].concat());
        }
    }
}
