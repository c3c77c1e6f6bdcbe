//! The messages between a node and those that follow it.
//!
//! A connection opens with [`PREAMBLE`]. Then each frame is a 4-byte little-endian length, a kind byte and a
//! payload. The first frame is a [`Request::Hello`].

mod socket;

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Delegation, Digest, Epoch, Nonce, RelayList, SignedHead, TimeProof};
use tickproof_forest::{FileId, SignedEpoch};

use crate::Report;
pub(crate) use socket::hasten;
pub use socket::{SILENCE, connect, endpoint, invalid, read_frame, write_frame};

/// A follower's first bytes, which end in the protocol's version.
pub const PREAMBLE: [u8; 4] = *b"TPF1";
/// The longest request: the longest relay list.
pub const MAX_REQUEST_BYTES: usize = RelayList::MAX_RELAYS * (RelayList::MAX_ADDRESS_BYTES + 2) + 128;
/// The longest reply on a link: the longest epoch, with its nonces and head.
pub const MAX_LINK_BYTES: usize = tickproof_forest::MAX_BODY_BYTES + (1 << 20);
/// The most roots in one [`Request::Nonces`].
pub const MAX_ROOTS: usize = 64;
/// The most followers that one [`Standing`] names.
pub const MAX_REFERRALS: usize = 16;

/// From a follower to a server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Opens a connection.
    Hello(Hello),
    /// Shows that the link is alive.
    Ping,
    /// Asks for a slot. An urgent follower has found nobody else that delivers.
    Follow {
        /// Whether it may displace another.
        urgent: bool,
    },
    /// Gives the slot back.
    Unfollow,
    /// Asks for some epochs, in place of any asked for before.
    Want {
        /// The first.
        from: Epoch,
        /// The first not wanted.
        to: Epoch,
    },
    /// Asks for a [`Reply::Time`] for each root.
    Nonces(Vec<Nonce>),
    /// Offers a relay list. On a call, the answer is a [`Reply::Report`].
    Relays(RelayList),
    /// Calls for the newest checkpoint.
    Checkpoint,
    /// Calls for a history file.
    File(FileId),
    /// Calls for a [`Report`].
    Report,
}

/// Who is connecting, and what for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The feed's id.
    pub feed: Digest,
    /// Random for each start, so that a relay notices when it dials itself.
    pub node: u64,
    /// The port that the caller listens on, or 0. With its IP address, that finds it on the relay list.
    pub port: u16,
    /// A link carries the live feed. Otherwise the connection carries calls, each with one reply.
    pub link: bool,
}

/// From a server to a follower.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The connection ends, for this reason.
    Refused(Refusal),
    /// Shows that the link is alive while no epoch comes.
    Ping,
    /// The server's place in the tree, whenever that changes.
    Standing(Standing),
    /// Whether the follower holds a slot: the answer to [`Request::Follow`], and the notice of losing one.
    Slot(bool),
    /// The server has the epochs up to this head's.
    Have(Box<Have>),
    /// A whole epoch. The bytes are an encoded [`SignedEpoch`].
    Epoch(Epoch, Bytes),
    /// Answers a nonce root.
    Time(Box<Time>),
    /// A newer relay list.
    Relays(RelayList),
    /// An encoded checkpoint, or a history file.
    Data(Bytes),
    /// The server cannot give what was asked.
    Lacking(Lack),
    /// Answers [`Request::Report`].
    Report(Box<Report>),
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
}

/// Why a server does not give an epoch, a file or a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// It is past the server's retention.
    Expired,
    /// The server does not have it yet.
    Missing,
    /// The server is sending too much else.
    Busy,
}

/// A server's place in the tree, in its own word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// See [`Report::depth`].
    pub depth: Option<u8>,
    /// Whether a slot is to be had.
    pub free: bool,
    /// The serial of its relay list.
    pub list_serial: u64,
    /// Listed relays that it pushes to, which are the next to ask.
    pub followers: Vec<String>,
}

/// The announcement of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Have {
    /// Of the head's key.
    pub delegation: Delegation,
    /// The epoch's head.
    pub head: SignedHead,
    /// The whole epoch's length, unsigned. It only sets how long a follower waits.
    pub bytes: u64,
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
                out.extend_from_slice(&hello.port.to_le_bytes());
                out.push(hello.link.into());
            }),
            Self::Ping => frame(1, |_| {}),
            Self::Follow { urgent } => frame(2, |out| out.push((*urgent).into())),
            Self::Unfollow => frame(3, |_| {}),
            Self::Want { from, to } => frame(4, |out| [from, to].iter().for_each(|epoch| epoch.encode(out))),
            Self::Nonces(roots) => frame(5, |out| roots.encode(out)),
            Self::Relays(list) => frame(6, |out| list.encode(out)),
            Self::Checkpoint => frame(7, |_| {}),
            Self::File(id) => frame(8, |out| id.encode(out)),
            Self::Report => frame(9, |_| {}),
        }
    }

    /// Reads a frame from [`read_frame`].
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        reader.take(4)?;
        let request = match reader.byte()? {
            0 => Self::Hello(Hello {
                feed: Digest::decode(reader)?,
                node: reader.varint()?,
                port: u16::from_le_bytes(reader.array()?),
                link: flag(reader)?,
            }),
            1 => Self::Ping,
            2 => Self::Follow { urgent: flag(reader)? },
            3 => Self::Unfollow,
            4 => Self::Want { from: Epoch::decode(reader)?, to: Epoch::decode(reader)? },
            5 => Self::Nonces(several(reader, MAX_ROOTS, Nonce::decode)?),
            6 => Self::Relays(RelayList::decode(reader)?),
            7 => Self::Checkpoint,
            8 => Self::File(FileId::decode(reader)?),
            9 => Self::Report,
            _ => return Err(Malformed("unknown request")),
        };
        reader.finish().map(|()| request)
    }
}

const EPOCH: u8 = 5;
const DATA: u8 = 8;

impl Reply {
    /// This as a frame.
    pub fn frame(&self) -> Bytes {
        match self {
            Self::Refused(refusal) => frame(0, |out| out.push(*refusal as u8)),
            Self::Ping => frame(1, |_| {}),
            Self::Standing(standing) => frame(2, |out| {
                put_optional(out, standing.depth, |depth, out| out.push(depth));
                out.push(standing.free.into());
                out.put_varint(standing.list_serial);
                out.put_varint(standing.followers.len() as u64);
                standing.followers.iter().for_each(|address| out.put_blob(address.as_bytes()));
            }),
            Self::Slot(held) => frame(3, |out| out.push((*held).into())),
            Self::Have(have) => frame(4, |out| {
                have.delegation.encode(out);
                have.head.encode(out);
                out.put_varint(have.bytes);
            }),
            Self::Epoch(epoch, bytes) => frame(EPOCH, |out| {
                epoch.encode(out);
                out.extend_from_slice(bytes);
            }),
            Self::Time(time) => frame(6, |out| {
                time.root.encode(out);
                time.delegation.encode(out);
                time.proof.encode(out);
            }),
            Self::Relays(list) => frame(7, |out| list.encode(out)),
            Self::Data(bytes) => frame(DATA, |out| out.extend_from_slice(bytes)),
            Self::Lacking(lack) => frame(9, |out| out.push(*lack as u8)),
            Self::Report(report) => frame(10, |out| report.encode(out)),
        }
    }

    /// The frame of a [`Self::Epoch`], encoded in place.
    pub fn epoch_frame(signed: &SignedEpoch) -> Bytes {
        frame(EPOCH, |out| {
            signed.head.head.epoch.encode(out);
            signed.encode(out);
        })
    }

    /// Whether a frame from [`read_frame`] is of that kind.
    pub fn is_epoch(frame: &[u8]) -> bool {
        frame.get(4) == Some(&EPOCH)
    }

    /// Reads a frame from [`read_frame`], without copying its bulk.
    pub fn decode(frame: &Bytes) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        reader.take(4)?;
        let reply = match reader.byte()? {
            0 => Self::Refused(choice(reader, [Refusal::OtherFeed, Refusal::Full, Refusal::Itself])?),
            1 => Self::Ping,
            2 => Self::Standing(Standing {
                depth: optional(reader, Reader::byte)?,
                free: flag(reader)?,
                list_serial: reader.varint()?,
                followers: several(reader, MAX_REFERRALS, address)?,
            }),
            3 => Self::Slot(flag(reader)?),
            4 => Self::Have(Box::new(Have {
                delegation: Delegation::decode(reader)?,
                head: SignedHead::decode(reader)?,
                bytes: reader.varint()?,
            })),
            EPOCH => return Ok(Self::Epoch(Epoch::decode(reader)?, frame.slice_ref(reader.rest()))),
            6 => Self::Time(Box::new(Time {
                root: Nonce::decode(reader)?,
                delegation: Delegation::decode(reader)?,
                proof: TimeProof::decode(reader)?,
            })),
            7 => Self::Relays(RelayList::decode(reader)?),
            DATA => return Ok(Self::Data(frame.slice_ref(reader.rest()))),
            9 => Self::Lacking(choice(reader, [Lack::Expired, Lack::Missing, Lack::Busy])?),
            10 => Self::Report(Box::new(Report::decode(reader)?)),
            _ => return Err(Malformed("unknown reply")),
        };
        reader.finish().map(|()| reply)
    }
}

fn frame(kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut out = vec![0, 0, 0, 0, kind];
    fill(&mut out);
    let length = u32::try_from(out.len() - 4).expect("no file reaches 4 GiB");
    out[..4].copy_from_slice(&length.to_le_bytes());
    out.into()
}

fn choice<T: Copy, const N: usize>(reader: &mut Reader<'_>, choices: [T; N]) -> Result<T, Malformed> {
    choices.get(usize::from(reader.byte()?)).copied().ok_or(Malformed("unknown choice"))
}

fn flag(reader: &mut Reader<'_>) -> Result<bool, Malformed> {
    choice(reader, [false, true])
}

fn address(reader: &mut Reader<'_>) -> Result<String, Malformed> {
    let address = Some(reader.text()?).filter(|text| text.len() <= RelayList::MAX_ADDRESS_BYTES);
    address.map(str::to_owned).ok_or(Malformed("relay address too long"))
}

fn several<'a, T>(
    reader: &mut Reader<'a>,
    most: usize,
    decode: impl Fn(&mut Reader<'a>) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    let count = Some(reader.length()?).filter(|count| *count <= most).ok_or(Malformed("too many items"))?;
    (0..count).map(|_| decode(reader)).collect()
}

pub(crate) fn optional<'a, T>(
    reader: &mut Reader<'a>,
    decode: impl FnOnce(&mut Reader<'a>) -> Result<T, Malformed>,
) -> Result<Option<T>, Malformed> {
    flag(reader)?.then(|| decode(reader)).transpose()
}

pub(crate) fn put_optional<T>(out: &mut Vec<u8>, value: Option<T>, encode: impl FnOnce(T, &mut Vec<u8>)) {
    out.push(value.is_some().into());
    if let Some(value) = value {
        encode(value, out);
    }
}
