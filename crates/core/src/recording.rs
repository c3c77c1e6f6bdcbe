//! A file of the evidence for a subscriber's results, which anyone with the feed's public file can check.
//!
//! It opens with [`MAGIC`] and the feed's id. Then come frames as on the wire: the delegations, heads and updates
//! that verified, a frame that introduces each query, and one for each result that the application took. A
//! recording proves its results, and neither when they arrived nor that no more followed. Recordings
//! of one feed may be joined end to end.

use std::collections::{BTreeMap, VecDeque};

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::evidence::{Evidence, MAX_FRAME_BYTES, Update, put_frame, split_frame};
use crate::{
    Answer, Delegation, Digest, Epoch, Feed, Keyring, Query, QueryError, Rejection, SignedHead, Subscription,
    Tag, VerifiedHead,
};

/// A recording's first bytes, which end in the format's version.
pub const MAGIC: [u8; 4] = *b"TPR1";
const HEADER_BYTES: usize = MAGIC.len() + 32;
/// The kinds of frame that no relay sends.
const QUERY: u8 = 128;
const DELIVERED: u8 = 129;
/// Results that may be proven ahead of their delivery: more than a subscriber ever holds.
const MAX_UNDELIVERED: usize = 8192;

/// How a recording of `feed` starts.
pub fn header(feed: &Feed) -> Vec<u8> {
    [&MAGIC[..], &feed.id.0].concat()
}

/// How many of `bytes` are whole headers and frames, with no check of what those hold.
pub fn whole_frames(bytes: &[u8]) -> Result<usize, Malformed> {
    let mut used = 0;
    loop {
        let rest = &bytes[used..];
        let length = match rest.starts_with(&MAGIC) {
            true => rest.get(..HEADER_BYTES).map(<[u8]>::len),
            false => split_frame(rest, MAX_FRAME_BYTES)?.map(|(_, length)| length),
        };
        let Some(length) = length else { return Ok(used) };
        used += length;
    }
}

/// Writes a recording.
#[derive(Debug)]
pub(crate) struct Recorder {
    out: Vec<u8>,
    delegations: Vec<Delegation>,
    head: Option<SignedHead>,
}

/// Any query may be proven, so an edited one can verify too. This only catches damage.
fn checksum(id: u32, first: Epoch, text: &str) -> Digest {
    Digest::of(Tag::Name, &[&id.to_le_bytes(), &first.to_bytes()[..], text.as_bytes()].concat())
}

impl Recorder {
    pub fn new(feed: &Feed) -> Self {
        Self { out: header(feed), delegations: Vec::new(), head: None }
    }

    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.out)
    }

    pub fn query(&mut self, id: u32, first: Epoch, text: &str) {
        put_frame(&mut self.out, QUERY, |out| {
            out.put_varint(id.into());
            first.encode(out);
            out.put_blob(text.as_bytes());
            checksum(id, first, text).encode(out);
        });
    }

    pub fn delegation(&mut self, delegation: &Delegation) {
        if !self.delegations.contains(delegation) {
            self.delegations.push(*delegation);
            Evidence::Delegation(*delegation).encode(&mut self.out);
        }
    }

    pub fn update(&mut self, head: &SignedHead, update: Update<'_>) {
        if self.head.replace(*head) != Some(*head) {
            Evidence::Head(*head).encode(&mut self.out);
        }
        Evidence::Update(update).encode(&mut self.out);
    }

    pub fn delivered(&mut self, id: u32, epoch: Epoch) {
        put_frame(&mut self.out, DELIVERED, |out| {
            out.put_varint(id.into());
            epoch.encode(out);
        });
    }
}

/// What a recording holds, in the order in which its subscriber met it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The query with this number. Whoever checks a recording must see that it is the one they mean.
    Query(u32, Query),
    /// A verified result of the query with this number.
    Result(u32, Answer),
}

/// Why a recording does not check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordingError {
    /// It does not start with [`MAGIC`].
    #[error("it is no recording, or one of another format version")]
    NotRecording,
    /// It names another feed.
    #[error("it was recorded from another feed")]
    OtherFeed,
    /// It ends inside a frame.
    #[error("it is cut short")]
    CutShort,
    /// One of its queries is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// One of its frames does not verify.
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl From<Malformed> for RecordingError {
    fn from(malformed: Malformed) -> Self {
        Self::Rejected(malformed.into())
    }
}

/// Checks a recording, a piece at a time.
#[derive(Debug)]
pub struct Replay {
    keyring: Keyring,
    head: Option<VerifiedHead>,
    /// With the results that are proven and not yet delivered.
    queries: BTreeMap<u32, (Subscription, VecDeque<Answer>)>,
    unread: Vec<u8>,
    checked_bytes: u64,
}

impl Replay {
    /// Trusts what `keyring` trusts.
    pub fn new(keyring: Keyring) -> Self {
        Self { keyring, head: None, queries: BTreeMap::new(), unread: Vec::new(), checked_bytes: 0 }
    }

    /// Checks the next bytes, cut anywhere, and appends their entries. Those before an error are sound.
    pub fn read(&mut self, bytes: &[u8], entries: &mut Vec<Entry>) -> Result<(), RecordingError> {
        let mut unread = std::mem::take(&mut self.unread);
        unread.extend_from_slice(bytes);
        let mut used = 0;
        while let Some(length) = self.read_next(&unread[used..], entries)? {
            used += length;
            self.checked_bytes += length as u64;
        }
        unread.drain(..used);
        self.unread = unread;
        Ok(())
    }

    /// How far it has checked, which after an error is where the bad frame starts.
    pub fn checked_bytes(&self) -> u64 {
        self.checked_bytes
    }

    /// Fails unless the recording ended with a whole frame.
    pub fn finish(&self) -> Result<(), RecordingError> {
        match self.checked_bytes {
            0 => Err(RecordingError::NotRecording),
            _ if self.unread.is_empty() => Ok(()),
            _ => Err(RecordingError::CutShort),
        }
    }

    fn read_next(&mut self, bytes: &[u8], entries: &mut Vec<Entry>) -> Result<Option<usize>, RecordingError> {
        // No frame starts like a header, since there is no kind `P`.
        if self.checked_bytes == 0 || bytes.starts_with(&MAGIC) {
            self.queries.clear();
            let Some(header) = bytes.get(..HEADER_BYTES) else { return Ok(None) };
            let feed = header.strip_prefix(&MAGIC).ok_or(RecordingError::NotRecording)?;
            return if feed == self.keyring.feed().id.0 {
                Ok(Some(HEADER_BYTES))
            } else {
                Err(RecordingError::OtherFeed)
            };
        }
        let Some((frame, length)) = split_frame(bytes, MAX_FRAME_BYTES)? else { return Ok(None) };
        match frame.split_first() {
            Some((&QUERY, payload)) => entries.push(self.read_query(&mut Reader::new(payload))?),
            Some((&DELIVERED, payload)) => entries.push(self.read_delivery(&mut Reader::new(payload))?),
            _ => self.read_evidence(frame)?,
        }
        Ok(Some(length))
    }

    fn read_query(&mut self, reader: &mut Reader<'_>) -> Result<Entry, RecordingError> {
        let (id, first, text) = (reader.varint32()?, Epoch::decode(reader)?, reader.text()?);
        if Digest::from_bytes(reader.rest())? != checksum(id, first, text) || self.queries.contains_key(&id) {
            return Err(Malformed("a damaged query").into());
        }
        let query = text.parse()?;
        self.queries.insert(id, (Subscription::new(self.keyring.feed(), &query, first)?, VecDeque::new()));
        Ok(Entry::Query(id, query))
    }

    fn read_delivery(&mut self, reader: &mut Reader<'_>) -> Result<Entry, Malformed> {
        let (id, epoch) = (reader.varint32()?, Epoch::from_bytes(reader.rest())?);
        let proven = self.queries.get_mut(&id).and_then(|(_, proven)| proven.pop_front());
        let answer =
            proven.filter(|answer| answer.epoch() == epoch).ok_or(Malformed("a result without proof"))?;
        Ok(Entry::Result(id, answer))
    }

    fn read_evidence(&mut self, frame: &[u8]) -> Result<(), Rejection> {
        match Evidence::decode(frame)? {
            Evidence::Delegation(delegation) => self.keyring.admit(&delegation)?,
            Evidence::Head(head) => self.head = Some(self.keyring.verify(&head)?),
            Evidence::Update(update) => {
                let head = self.head.as_ref().ok_or(Malformed("an update before any head"))?;
                let (subscription, proven) =
                    self.queries.get_mut(&update.id).ok_or(Malformed("no such query"))?;
                proven.extend(subscription.apply(head, &update)?);
                if proven.len() > MAX_UNDELIVERED {
                    return Err(Malformed("too many results that were never delivered").into());
                }
            }
            Evidence::Time { .. } => return Err(Malformed("a proof of time in a recording").into()),
        }
        Ok(())
    }
}
