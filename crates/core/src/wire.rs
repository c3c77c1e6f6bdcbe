//! The messages between a subscriber and a relay.
//!
//! A connection opens with [`PREAMBLE`]. Then each frame is a varint length, a kind byte and a payload.
//!
//! A subscriber may also ask for small updates by datagram. Nothing acknowledges those: one that is lost
//! shows as a gap or a late result, and a [`Repair`] or a [`Request::Resend`] asks for it again.

use std::time::Duration;

pub use crate::Refusal;
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::evidence::Evidence;
pub use crate::evidence::{MAX_FRAME_BYTES as MAX_REPLY_BYTES, Method, Update, put_frame, split_frame};
use crate::{Cursor, Delegation, Digest, Epoch, Nonce, RelayList, SignedHead, TimeProof};

/// A subscriber's first bytes, which end in the protocol's version.
pub const PREAMBLE: [u8; 4] = *b"TPS1";
/// The longest frame from a subscriber: the longest query and its cursor.
pub const MAX_REQUEST_BYTES: usize = crate::query::MAX_QUERY_BYTES + 64;

/// The longest datagram, which fits a jumbo frame. A relay sends none longer than its path takes in one packet.
pub const MAX_DATAGRAM_BYTES: usize = 8900;
/// How often a subscriber repeats its [`knock`]: within the 30 s that NATs commonly remember a port.
pub const KNOCK_EVERY: Duration = Duration::from_secs(20);
const KNOCK_PREAMBLE: [u8; 4] = *b"TPU1";
const REPAIR_PREAMBLE: [u8; 4] = *b"TPR1";
const PING_PREAMBLE: [u8; 4] = *b"TPP1";
/// Makes a knock longer than its answer, so that a forged one amplifies nothing.
const KNOCK_PADDING: [u8; 12] = [0; 12];

/// Starts every datagram to a subscriber, who picks it at random so that strangers cannot forge one.
pub type DatagramTag = [u8; 8];
/// A relay's secret, which a subscriber receives by one route and returns by the other.
pub type Ticket = [u8; 16];

/// The datagram that shows a relay which port a connection's datagrams go to.
pub fn knock(ticket: &Ticket) -> Vec<u8> {
    [&KNOCK_PREAMBLE[..], ticket, &KNOCK_PADDING].concat()
}

/// The ticket in a [`knock`].
pub fn read_knock(datagram: &[u8]) -> Option<Ticket> {
    datagram.strip_prefix(&KNOCK_PREAMBLE)?.strip_suffix(&KNOCK_PADDING)?.try_into().ok()
}

/// [`Request::Resend`] as a datagram, which is answered by datagram: with the update, or with [`Reply::Late`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repair {
    /// What the connection knocks with.
    pub ticket: Ticket,
    /// The query.
    pub id: u32,
    /// Its [`Cursor::known`].
    pub known: Epoch,
}

impl Repair {
    /// The datagram.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = [&REPAIR_PREAMBLE[..], &self.ticket].concat();
        out.put_varint(self.id.into());
        self.known.encode(&mut out);
        out
    }

    /// Reads a datagram.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let reader = &mut Reader::new(datagram.strip_prefix(&REPAIR_PREAMBLE)?);
        let (ticket, id, known) =
            (reader.array().ok()?, reader.varint32().ok()?, Epoch::decode(reader).ok()?);
        reader.finish().ok().map(|()| Self { ticket, id, known })
    }
}

/// A datagram that asks a relay whether to connect. Its answer is shorter, and is unproven advice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ping {
    /// Starts the answer.
    pub tag: DatagramTag,
    /// Whether the subscriber is new. A relay keeps more room for those who resume.
    pub joins: bool,
    /// An epoch that the relay must have. With none, its feed must be moving.
    pub needed: Option<Epoch>,
}

impl Ping {
    /// The datagram.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = [&PING_PREAMBLE[..], &self.tag, &[self.joins.into()]].concat();
        self.needed.inspect(|epoch| epoch.encode(&mut out));
        out
    }

    /// Reads a datagram.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let reader = &mut Reader::new(datagram.strip_prefix(&PING_PREAMBLE)?);
        let (tag, joins) = (reader.array().ok()?, reader.byte().ok()?.try_into().ok()?);
        let needed = if reader.rest().is_empty() { None } else { Some(Epoch::decode(reader).ok()?) };
        reader.finish().ok().map(|()| Self { tag, joins, needed })
    }

    /// The datagram that answers it.
    pub fn answer(&self, verdict: Verdict) -> Vec<u8> {
        [&self.tag[..], &[verdict as u8]].concat()
    }

    /// The tag and the verdict of an [`Self::answer`].
    pub fn read_answer(datagram: &[u8]) -> Option<(DatagramTag, Verdict)> {
        let (verdict, tag) = datagram.split_last()?;
        Some((
            tag.try_into().ok()?,
            *[Verdict::Yes, Verdict::No, Verdict::Elsewhere].get(usize::from(*verdict))?,
        ))
    }
}

/// What a relay says to a [`Ping`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has the epoch, and room.
    Yes,
    /// It lacks the epoch, or its link or processor is full. Others may well be the same.
    No,
    /// It has no seat, or is about to stop. That says nothing of others.
    Elsewhere,
}

/// From a subscriber to a relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// The first frame.
    Hello {
        /// The id of the feed that the subscriber expects.
        feed: Digest,
        /// The oldest signing key that it accepts. A relay that has not reached that key must refuse.
        lowest_serial: u32,
    },
    /// Starts or resumes a query. An id is never used twice on a connection.
    Subscribe {
        /// Names the query in replies.
        id: u32,
        /// Where to start.
        cursor: Cursor,
        /// The query's text.
        query: &'a str,
    },
    /// Ends the query with this id.
    Unsubscribe(u32),
    /// Asks for a [`Reply::Time`].
    Nonce(Nonce),
    /// Asks for the relay's newest head.
    Probe,
    /// Asks for small updates by datagram: this tag, then a head and updates against that head alone.
    Datagrams(DatagramTag),
    /// Returns a ticket that came by datagram, which proves that the subscriber receives there.
    Confirm(Ticket),
    /// Asks for a query's next update over the connection, since a datagram may have been lost.
    Resend {
        /// The query.
        id: u32,
        /// Its [`Cursor::known`].
        known: Epoch,
    },
    /// Asks for any [`Reply::Relays`] with a serial above this, now and from now on.
    Relays(u64),
}

/// From a relay to a subscriber.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// Precedes the first head that its key signed.
    Delegation(Delegation),
    /// The head that the following updates are proven against.
    Head(SignedHead),
    /// Advances one query.
    Update(Update<'a>),
    /// Answers a nonce.
    Time {
        /// Over how many epochs the relay asks new queries to spread their first results. Unproven advice.
        spread: u8,
        /// The proof.
        proof: Box<TimeProof>,
    },
    /// The relay declines a query, or with no id the whole connection.
    Refused {
        /// The query.
        id: Option<u32>,
        /// The kind of reason.
        refusal: Refusal,
        /// The reason, in the relay's own untrusted words.
        reason: &'a str,
    },
    /// The relay's upstream has gone quiet. Unproven advice.
    Stalled,
    /// Updates may come this many milliseconds late, so one that has not come is not lost yet. Unproven advice.
    Late(u32),
    /// Over the connection, what to [`knock`] with. By datagram, what to [`Request::Confirm`].
    Ticket(Ticket),
    /// The operator's list of relays.
    Relays(Box<RelayList>),
}

impl<'a> Request<'a> {
    /// Appends this as a frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Hello { feed, lowest_serial } => put_frame(out, 0, |out| {
                feed.encode(out);
                out.put_varint((*lowest_serial).into());
            }),
            Self::Subscribe { id, cursor, query } => put_frame(out, 1, |out| {
                out.put_varint((*id).into());
                cursor.encode(out);
                out.put_blob(query.as_bytes());
            }),
            Self::Unsubscribe(id) => put_frame(out, 2, |out| out.put_varint((*id).into())),
            Self::Nonce(nonce) => put_frame(out, 3, |out| nonce.encode(out)),
            Self::Probe => put_frame(out, 4, |_| {}),
            Self::Datagrams(tag) => put_frame(out, 5, |out| out.extend_from_slice(tag)),
            Self::Confirm(ticket) => put_frame(out, 6, |out| out.extend_from_slice(ticket)),
            Self::Resend { id, known } => put_frame(out, 7, |out| {
                out.put_varint((*id).into());
                known.encode(out);
            }),
            Self::Relays(serial) => put_frame(out, 8, |out| out.put_varint(*serial)),
        }
    }

    /// Reads a frame from [`split_frame`].
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        let request = match reader.byte()? {
            0 => Self::Hello { feed: Digest::decode(reader)?, lowest_serial: reader.varint32()? },
            1 => Self::Subscribe {
                id: reader.varint32()?,
                cursor: Cursor::decode(reader)?,
                query: reader.text()?,
            },
            2 => Self::Unsubscribe(reader.varint32()?),
            3 => Self::Nonce(Digest::decode(reader)?),
            4 => Self::Probe,
            5 => Self::Datagrams(reader.array()?),
            6 => Self::Confirm(reader.array()?),
            7 => Self::Resend { id: reader.varint32()?, known: Epoch::decode(reader)? },
            8 => Self::Relays(reader.varint()?),
            _ => return Err(Malformed("unknown request")),
        };
        reader.finish().map(|()| request)
    }
}

impl<'a> Reply<'a> {
    /// Appends this as a frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Update(update) => Evidence::Update(*update).encode(out),
            Self::Delegation(delegation) => Evidence::Delegation(*delegation).encode(out),
            Self::Head(head) => Evidence::Head(*head).encode(out),
            Self::Time { spread, proof } => {
                Evidence::Time { spread: *spread, proof: proof.clone() }.encode(out)
            }
            Self::Refused { id, refusal, reason } => put_frame(out, 6, |out| {
                out.put_varint(id.map_or(0, |id| u64::from(id) + 1));
                out.push(*refusal as u8);
                out.put_blob(reason.as_bytes());
            }),
            Self::Stalled => put_frame(out, 7, |_| {}),
            Self::Ticket(ticket) => put_frame(out, 8, |out| out.extend_from_slice(ticket)),
            Self::Relays(list) => put_frame(out, 9, |out| list.encode(out)),
            Self::Late(millis) => put_frame(out, 10, |out| out.put_varint((*millis).into())),
        }
    }

    /// Reads a frame from [`split_frame`].
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        use Refusal::{Busy, Congested, Draining, HistoryGone, Invalid, OverLimit};
        let reader = &mut Reader::new(frame);
        let reply = match reader.byte()? {
            0..=5 => {
                return Ok(match Evidence::decode(frame)? {
                    Evidence::Update(update) => Self::Update(update),
                    Evidence::Delegation(delegation) => Self::Delegation(delegation),
                    Evidence::Head(head) => Self::Head(head),
                    Evidence::Time { spread, proof } => Self::Time { spread, proof },
                });
            }
            6 => Self::Refused {
                id: reader.varint32()?.checked_sub(1),
                refusal: *[Busy, OverLimit, HistoryGone, Invalid, Draining, Congested]
                    .get(usize::from(reader.byte()?))
                    .ok_or(Malformed("unknown refusal"))?,
                reason: reader.text()?,
            },
            7 => Self::Stalled,
            8 => Self::Ticket(reader.array()?),
            9 => Self::Relays(Box::new(RelayList::decode(reader)?)),
            10 => Self::Late(reader.varint32()?),
            _ => return Err(Malformed("unknown reply")),
        };
        reader.finish().map(|()| reply)
    }
}
