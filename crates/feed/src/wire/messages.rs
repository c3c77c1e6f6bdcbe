//! The frames of both directions.

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, Digest, Epoch, Nonce, TimeProof};
use tickproof_forest::FileId;
use tickproof_protocol::RelayList;

use super::codec::{KeyedHead, choice, flag, frame, optional, put_optional};
use super::datagram::Receipt;
use super::parcel::Label;
use super::report::Report;
use crate::credentials::Answer;

/// The longest request but for a relay list.
pub const MAX_REQUEST_BYTES: usize = 4096;
/// The longest request with one.
pub const MAX_LIST_BYTES: usize = RelayList::MAX_RELAYS * (RelayList::MAX_ADDRESS_BYTES + 2) + 128;
/// The most roots in one [`Request::Nonces`].
pub const MAX_ROOTS: usize = 64;

/// From a follower to a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens a connection.
    Hello(Hello),
    /// Answers a [`Reply::Challenge`].
    Answer(Box<Answer>),
    /// Says how the server's datagrams fare, and keeps a link alive.
    Receipt(Receipt),
    /// Asks on a link for every epoch from this one on, or for no more.
    Follow(Option<Epoch>),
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
    Epochs(std::ops::Range<Epoch>),
}

/// Who is connecting, and what for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The feed's id.
    pub feed: Digest,
    /// Random for each start, so that a relay notices when it dials itself.
    pub node: u64,
    /// A link carries the live feed. Any other connection carries calls.
    pub link: bool,
    /// Whether the caller has credentials, and so awaits a [`Reply::Challenge`].
    pub certified: bool,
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
    /// An epoch or a portion of one, [packed](super::pack), or on a link what the [`Self::Part`]s since the last have left of it.
    Epoch(Label, Bytes),
    /// Answers a nonce root.
    Time(Box<Time>),
    /// Declines a [`Request::Follow`], since strangers hold all the slots.
    NoSlot,
    /// A checkpoint or a history file, [packed](super::pack).
    Data(Bytes),
    /// The server cannot give what was called for, or on a link the epoch that it was asked to start from.
    Lacking(Lack),
    /// Answers [`Request::Report`].
    Report(Box<Report>),
    /// Some of a long [`Self::Epoch`], so that other followers and other frames need not wait for all of it.
    Part(Bytes),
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
    /// The preamble names another version.
    #[error("it speaks another version of the feed's protocol, so one of the two must be upgraded")]
    Version,
    /// A newer link has shown the same credentials.
    #[error("another relay has linked with the same credentials")]
    Replaced,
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

impl Request {
    /// This as a frame.
    pub fn frame(&self) -> Bytes {
        match self {
            Self::Hello(hello) => frame(0, |out| {
                hello.feed.encode(out);
                out.put_varint(hello.node);
                out.extend([u8::from(hello.link), hello.certified.into()]);
            }),
            Self::Answer(answer) => frame(1, |out| answer.encode(out)),
            Self::Receipt(receipt) => frame(2, |out| {
                out.put_varint(receipt.received);
                out.put_varint(receipt.through);
            }),
            Self::Follow(from) => frame(3, |out| put_optional(out, from.as_ref(), Epoch::encode)),
            Self::Repair(label, pieces) => frame(4, |out| {
                label.encode(out);
                out.put_varint((*pieces).into());
            }),
            Self::Nonces(roots) => frame(5, |out| roots.encode(out)),
            Self::Relays(list) => frame(6, |out| list.encode(out)),
            Self::Checkpoint => frame(7, |_| {}),
            Self::File(id) => frame(8, |out| id.encode(out)),
            Self::Report => frame(9, |_| {}),
            Self::Epochs(range) => {
                frame(10, |out| [range.start, range.end].iter().for_each(|edge| edge.encode(out)))
            }
        }
    }

    /// Reads a whole frame.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        reader.take(4)?;
        let request = match reader.byte()? {
            0 => Self::Hello(Hello {
                feed: Digest::decode(reader)?,
                node: reader.varint()?,
                link: flag(reader)?,
                certified: flag(reader)?,
            }),
            1 => Self::Answer(Box::new(Answer::decode(reader)?)),
            2 => Self::Receipt(Receipt { received: reader.varint()?, through: reader.varint()? }),
            3 => Self::Follow(optional(reader, Epoch::decode)?),
            4 => Self::Repair(Label::decode(reader)?, reader.varint32()?),
            5 if reader.clone().length()? <= MAX_ROOTS => Self::Nonces(Vec::decode(reader)?),
            6 => Self::Relays(RelayList::decode(reader)?),
            7 => Self::Checkpoint,
            8 => Self::File(FileId::decode(reader)?),
            9 => Self::Report,
            10 => Self::Epochs(Epoch::decode(reader)?..Epoch::decode(reader)?),
            _ => return Err(Malformed("unknown request")),
        };
        reader.finish().map(|()| request)
    }
}

impl Reply {
    /// This as a frame.
    pub fn frame(&self) -> Bytes {
        match self {
            Self::Refused(refusal) => frame(0, |out| out.push(*refusal as u8)),
            Self::Challenge(challenge) => frame(1, |out| challenge.encode(out)),
            Self::Welcome(welcome) => frame(2, |out| {
                out.extend(welcome.key.to_le_bytes());
                out.extend(welcome.port.to_le_bytes());
                out.push(welcome.stranger.into());
            }),
            Self::Beat(beat) => frame(3, |out| {
                put_optional(out, beat.newest.as_ref(), KeyedHead::encode);
                put_optional(out, beat.depth, |depth, out| out.push(depth));
                out.put_varint(beat.list_serial);
            }),
            Self::Sent(label) => frame(4, |out| label.encode(out)),
            Self::Epoch(label, packed) => frame(5, |out| {
                label.encode(out);
                out.extend_from_slice(packed);
            }),
            Self::Time(time) => frame(6, |out| {
                time.root.encode(out);
                time.delegation.encode(out);
                time.proof.encode(out);
            }),
            Self::NoSlot => frame(7, |_| {}),
            Self::Data(packed) => frame(8, |out| out.extend_from_slice(packed)),
            Self::Lacking(lack) => frame(9, |out| out.push(*lack as u8)),
            Self::Report(report) => frame(10, |out| report.encode(out)),
            Self::Part(packed) => frame(11, |out| out.extend_from_slice(packed)),
        }
    }

    /// Reads a whole frame, without copying its bulk.
    pub fn decode(frame: &Bytes) -> Result<Self, Malformed> {
        use Refusal::{Full, Itself, OtherFeed, Replaced, Version};
        let reader = &mut Reader::new(frame);
        reader.take(4)?;
        let reply = match reader.byte()? {
            0 => Self::Refused(choice(reader, [OtherFeed, Full, Itself, Version, Replaced])?),
            1 => Self::Challenge(Digest::decode(reader)?),
            2 => Self::Welcome(Welcome {
                key: u64::from_le_bytes(reader.array()?),
                port: u16::from_le_bytes(reader.array()?),
                stranger: flag(reader)?,
            }),
            3 => Self::Beat(Box::new(Beat {
                newest: optional(reader, KeyedHead::decode)?,
                depth: optional(reader, Reader::byte)?,
                list_serial: reader.varint()?,
            })),
            4 => Self::Sent(Label::decode(reader)?),
            5 => return Ok(Self::Epoch(Label::decode(reader)?, frame.slice_ref(reader.rest()))),
            6 => Self::Time(Box::new(Time {
                root: Nonce::decode(reader)?,
                delegation: Delegation::decode(reader)?,
                proof: TimeProof::decode(reader)?,
            })),
            7 => Self::NoSlot,
            8 => return Ok(Self::Data(frame.slice_ref(reader.rest()))),
            9 => Self::Lacking(choice(reader, [Lack::Expired, Lack::Missing, Lack::Busy])?),
            10 => Self::Report(Box::new(Report::decode(reader)?)),
            11 => return Ok(Self::Part(frame.slice_ref(reader.rest()))),
            _ => return Err(Malformed("unknown reply")),
        };
        reader.finish().map(|()| reply)
    }
}
