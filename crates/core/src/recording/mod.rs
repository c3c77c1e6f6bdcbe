//! A file of the evidence for a subscriber's results, which anyone with the feed's public file can check.
//!
//! It opens with [`MAGIC`] and the feed's id. Then come frames as on the wire: the delegations, anchors and updates
//! that verified, a frame that introduces each query, and one for each result that the application took. A
//! recording proves its results, and neither when they arrived nor that no more followed. Recordings
//! of one feed may be joined end to end, in any order.

mod extents;
mod replay;

pub use extents::Extent;
pub use replay::{Entry, RecordingError, Replay};

use crate::codec::{Encoded, Malformed, Put};
use crate::evidence::{Anchor, Evidence, MAX_FRAME_BYTES, Update, put_frame, split_frame};
use crate::{Delegation, Digest, Epoch, Feed, Tag};

/// A recording's first bytes, which end in the format's version.
pub const MAGIC: [u8; 4] = *b"TPR1";
const HEADER_BYTES: usize = MAGIC.len() + 32;
/// The kinds of frame that no relay sends.
const OLD_QUERY: u8 = 128;
const DELIVERED: u8 = 129;
const QUERY: u8 = 131;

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
    /// The last of each that was written.
    delegation: Option<Delegation>,
    anchor: Option<Anchor>,
}

/// Any query may be proven, so an edited one can verify too. This only catches damage.
fn checksum(id: u32, first: Epoch, text: &str) -> Digest {
    Digest::of(Tag::Name, &[&id.to_le_bytes(), &first.to_bytes()[..], text.as_bytes()].concat())
}

impl Recorder {
    pub fn new(feed: &Feed) -> Self {
        Self { out: header(feed), delegation: None, anchor: None }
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

    /// Only delegations that an update rests on are written, so a checker's keyring never lacks room for one.
    pub fn update(&mut self, delegation: Delegation, anchor: &Anchor, update: Update<'_>) {
        if self.delegation.replace(delegation) != Some(delegation) {
            Evidence::Delegation(delegation).encode(&mut self.out);
        }
        if self.anchor.replace(anchor.clone()).as_ref() != Some(anchor) {
            anchor.encode(&mut self.out);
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
