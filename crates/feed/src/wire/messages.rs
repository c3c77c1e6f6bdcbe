//! The frames of both directions.

use std::ops::Range;

use bytes::Bytes;
use tickproof_core::codec::Malformed;
use tickproof_core::{Delegation, Digest, Epoch, Head, Nonce, TimeProof, Vouch};
use tickproof_forest::FileId;
use tickproof_protocol::RelayList;

use super::codec::{KeyedHead, fields, frame, unframe, variants};
use super::credentials::{Answer, Revocation};
use super::datagram::Receipt;
use super::edge::Edge;
use super::extensions::HelloExtensions;
use super::kept::{SignedHoldings, SignedKept};
use super::lineup::SignedLineup;
use super::parcel::Label;
use super::report::Report;
use super::stored::{Stored, Synced};
use super::testimony::Testimony;

/// The longest request but for a relay list.
pub const MAX_REQUEST_BYTES: usize = 4096;
/// The longest request with one.
pub const MAX_LIST_BYTES: usize = RelayList::MAX_BYTES + 16;
/// The most roots in one [`Request::Nonces`].
pub const MAX_ROOTS: usize = 64;
/// The pages of one [`Request::Heads`].
pub const HEADS_PAGES: u64 = 32;

/// From a follower to a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens a connection.
    Hello(Hello),
    /// Answers a [`Reply::Challenge`].
    Answer(Box<Answer>),
    /// Says how the server's datagrams fare, and keeps a link alive.
    Receipt(Receipt),
    /// Asks on a link for these epochs and no others. One that the request before had asked for too is not sent twice.
    Follow(Range<Epoch>),
    /// Asks on a link for so many more pieces of an epoch.
    Repair(Label, u32),
    /// Asks on a link for a [`Reply::Time`] for each root.
    Nonces(Vec<Nonce>),
    /// Offers a relay list, and calls for a [`Report`].
    Relays(RelayList),
    /// Calls for the newest checkpoint.
    Checkpoint,
    /// Calls for a history file.
    File(FileId),
    /// Calls for a [`Report`].
    Report,
    /// Calls for epochs, each in a reply of its own, up to the first that is lacking.
    Epochs(Range<Epoch>),
    /// Offers revocations, and calls for all that the server has.
    Revocations(Vec<Revocation>),
    /// Calls for the feed's upstreams, as far as the server knows them.
    Upstreams,
    /// Calls for a [`Report`], unless the relay is [busy](Lack::Busy) catching up with one that no list names.
    FinalReport,
    /// Offers a lineup, and calls for the server's.
    Lineup(Option<Box<SignedLineup>>),
    /// Shows the caller's newest head, and calls for a [`Report`].
    Holds(Box<KeyedHead>),
    /// Tells a member what a relay of the operator's has synced, and calls for [`Reply::Noted`].
    Synced(Box<Synced>),
    /// Calls for what a relay has stored, once that reaches this epoch or a second has passed.
    Stored(Epoch),
    /// Calls for what a relay knows, signed together with this challenge.
    Testify(Digest),
    /// Calls for the server's state as the archive.
    Archive,
    /// Calls on a member for the last page before the gap with which this run of pages ends.
    Edge(Range<FileId>),
    /// Calls for the exchange's word on what witnesses must keep.
    Kept,
    /// Calls for what a relay holds before this page, signed together with this challenge.
    Holdings(u64, Digest),
    /// Calls on a member for its word on each head that comes before a gap: in its own files, or one of these in the caller's.
    Vouches(Vec<Head>),
    /// Calls for the brink that ends with this epoch.
    Brink(Epoch),
    /// Calls for the keys that have started timelines.
    Branches,
    /// Calls for the heads of [`HEADS_PAGES`] pages from this one on, as far as the server holds them.
    Heads(u64),
}

/// Who is connecting, and what for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The feed's id.
    pub feed: Digest,
    /// Random for each start, so that a relay notices when it dials itself.
    pub node: u64,
    /// A link carries the live feed. Any other connection carries calls.
    pub link: bool,
    /// Whether the caller has credentials, and so awaits a [`Reply::Challenge`].
    pub certified: bool,
    /// All that releases after 0.5.0 have added.
    pub extensions: HelloExtensions,
}

impl Hello {
    /// One with no credentials and no extensions.
    pub fn new(feed: Digest, node: u64, link: bool) -> Self {
        Self { feed, node, link, certified: false, extensions: HelloExtensions::default() }
    }

    /// The same from a caller that may know the feed to be closed.
    pub fn knowing(mut self, is_closed: bool) -> Self {
        self.extensions.checks_tokens = is_closed.then_some(true);
        self
    }
}

/// From a server to a follower.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The connection ends, for this reason.
    Refused(Refusal),
    /// Random bytes for a caller with credentials to sign.
    Challenge(Digest),
    /// Opens a link.
    Welcome(Welcome),
    /// Announces each epoch, and keeps a link alive while none comes.
    Beat(Box<Beat>),
    /// The server has sent all the pieces of an epoch that it will send unless it is asked again.
    Sent(Label),
    /// An epoch or a portion of one, [packed](super::Signed::pack), or on a link what the [`Self::Part`]s since the last have left of it.
    Epoch(Label, Bytes),
    /// Answers a nonce root.
    Time(Box<Time>),
    /// Declines a [`Request::Follow`], since strangers hold all the slots.
    NoSlot,
    /// A checkpoint, a brink or a history file, [packed](super::pack).
    Data(Bytes),
    /// The server cannot give what was called for, or on a link the epoch that it was asked to start from.
    Lacking(Lack),
    /// Answers [`Request::Report`].
    Report(Box<Report>),
    /// Some of a long [`Self::Epoch`], so that other followers and other frames need not wait for all of it.
    Part(Bytes),
    /// Answers [`Request::Revocations`].
    Revocations(Vec<Revocation>),
    /// Answers [`Request::Upstreams`].
    Upstreams(Vec<String>),
    /// Answers [`Request::Lineup`].
    Lineup(Option<Box<SignedLineup>>),
    /// Answers [`Request::Synced`].
    Noted,
    /// Answers [`Request::Stored`].
    Stored(Option<Stored>),
    /// Answers [`Request::Testify`].
    Testimony(Box<Testimony>),
    /// Answers [`Request::Archive`], with nothing from any node but the archive.
    Archive(Option<ArchiveState>),
    /// Answers [`Request::Edge`].
    Edge(Box<Edge>),
    /// Answers [`Request::Kept`].
    Kept(Option<Box<SignedKept>>),
    /// Answers [`Request::Holdings`].
    Holdings(Box<SignedHoldings>),
    /// Answers [`Request::Vouches`].
    Vouches(Vec<Vouch>),
    /// Answers [`Request::Branches`].
    Branches(Vec<Delegation>),
}

/// How the archive is doing, beyond what its [`Report`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveState {
    /// The first epoch that a loss of power could take from it.
    pub synced_end: Epoch,
    /// Whether it lacks files, and the members have said that they lack those too.
    pub has_all_that_is_left: bool,
}

/// Why a server ends a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The hello names another feed.
    #[error("it serves another feed")]
    OtherFeed,
    /// A limit on connections is reached.
    #[error("it takes no more connections")]
    Full,
    /// The hello came from the server's own process.
    #[error("it is this node itself")]
    Itself,
    /// The server cannot read the preamble, the hello or a call.
    #[error("it is of a release that cannot read this request, so the older of the two must be upgraded")]
    Version,
    /// A newer link has shown the same credentials.
    #[error("another relay has linked with the same credentials")]
    Replaced,
    /// The caller has no credentials that count here.
    #[error("the feed is closed, and only a listed relay with its newest credentials gets it")]
    Closed,
}

/// Why a server does not give an epoch, a file or a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It is past the server's retention.
    Expired,
    /// The server does not have it yet.
    Missing,
    /// The caller's allowance is in use.
    Busy,
}

/// What a follower needs for datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Welcome {
    /// A secret that starts each datagram of this link, in both directions.
    pub key: u64,
    /// The server's UDP port, or 0 if it has none.
    pub port: u16,
    /// Whether the follower counts as a stranger.
    pub stranger: bool,
}

/// A server's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    /// The newest epoch that it can send.
    pub newest: Option<KeyedHead>,
    /// See [`Report::depth`].
    pub depth: Option<u8>,
    /// The serial of its relay list.
    pub list_serial: u64,
}

/// The answer to a nonce root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Time {
    /// The root that was offered.
    pub root: Nonce,
    /// Of the proof's key.
    pub delegation: Delegation,
    /// From the root to a signed head.
    pub proof: TimeProof,
}

variants!(Request: 0 Hello(hello), 1 Answer(answer), 2 Receipt(receipt), 3 Follow(range), 4 Repair(label, pieces),
    5 Nonces(roots), 6 Relays(list), 7 Checkpoint, 8 File(id), 9 Report, 10 Epochs(range),
    11 Revocations(revocations), 12 Upstreams, 13 FinalReport, 14 Lineup(lineup), 20 Archive, 22 Edge(run),
    26 Holds(head), 40 Synced(synced), 41 Stored(epoch), 43 Testify(challenge), 50 Kept, 51 Holdings(end, challenge),
    60 Vouches(brought), 61 Brink(last), 62 Branches, 63 Heads(page));
variants!(Reply: 0 Refused(refusal), 1 Challenge(challenge), 2 Welcome(welcome), 3 Beat(beat), 4 Sent(label),
    5 Epoch(label, packed), 6 Time(time), 7 NoSlot, 8 Data(packed), 9 Lacking(lack), 10 Report(report), 11 Part(packed),
    12 Revocations(revocations), 13 Upstreams(addresses), 14 Lineup(lineup), 20 Archive(state), 22 Edge(edge),
    40 Noted, 41 Stored(stored), 43 Testimony(testimony), 50 Kept(word), 51 Holdings(holdings), 60 Vouches(vouches),
    62 Branches(keys));
variants!(Refusal: 0 OtherFeed, 1 Full, 2 Itself, 3 Version, 4 Replaced, 5 Closed);
variants!(Lack: 0 Expired, 1 Missing, 2 Busy);
fields!(ArchiveState: synced_end, has_all_that_is_left);
fields!(Hello: feed, node, link, certified, extensions);
fields!(Receipt: received, through);
fields!(Welcome: key, port, stranger);
fields!(Beat: newest, depth, list_serial);
fields!(Time: root, delegation, proof);

impl Request {
    /// This as a frame.
    pub fn frame(&self) -> Bytes {
        frame(self)
    }

    /// Reads a whole frame.
    pub fn decode(frame: &Bytes) -> Result<Self, Malformed> {
        match unframe(frame)? {
            Self::Nonces(roots) if roots.len() > MAX_ROOTS => Err(Malformed("too many roots")),
            request => Ok(request),
        }
    }
}

impl Reply {
    /// This as a frame.
    pub fn frame(&self) -> Bytes {
        frame(self)
    }

    /// Reads a whole frame, without copying its bulk.
    pub fn decode(frame: &Bytes) -> Result<Self, Malformed> {
        unframe(frame)
    }
}
