//! From a relay to a subscriber.

use crate::{Challenge, Cookie, Extensions, Plain, RelayList, extensions};
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::evidence::{MAX_FRAME_BYTES, put_frame};
use tickproof_core::{Epoch, Refusal};

/// The longest frame from a relay: one epoch of a very busy market, or a page of every symbol.
pub const MAX_REPLY_BYTES: usize = MAX_FRAME_BYTES;

/// How much of a refusal's reason is sent and kept. It may quote a long query, and many must fit a train.
pub const MAX_REASON_BYTES: usize = 300;

/// A refusal has this kind and one layout in every version, so that any peer can read why it is turned away.
const REFUSED: u8 = 6;
/// Every kind of refusal. Its place here is its byte on the wire.
pub const REFUSALS: [Refusal; 7] = [
    Refusal::Busy,
    Refusal::OverLimit,
    Refusal::HistoryGone,
    Refusal::Invalid,
    Refusal::Draining,
    Refusal::Congested,
    Refusal::Unauthorized,
];
const EXTENSIONS: u8 = 7;
const RELAYS: u8 = 9;
const CALL: u8 = 10;
const PONG: u8 = 8;
const LARGE: u8 = 11;
const MARK: u8 = 12;
const BYE: u8 = 13;
const LATE: u8 = 14;
const WAIT: u8 = 15;
/// The low bits hold the [`Advice`].
const EVIDENCE: u8 = 16;

/// One frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// Bytes for the verifier: a delegation, a time proof, or a bundle of updates.
    Evidence(Advice, &'a [u8]),
    /// The relay declines a query, or with no id the subscriber.
    Refused {
        /// The query.
        id: Option<u32>,
        /// The kind of reason.
        refusal: Refusal,
        /// The reason, in the relay's own untrusted words.
        reason: &'a str,
    },
    /// The operator's list of relays.
    Relays(Box<RelayList>),
    /// This query's next update fits no train. The relay has dropped the query, and will serve it on a stream.
    Large(u32),
    /// On a stream, asks for an [echo](crate::Request::Echo) of this number.
    Mark(u8),
    /// On a stream, the relay closes it with nothing to report, where it would have ignored a datagram.
    Bye,
    /// The relay lacks an epoch that is overdue, or that a request [needs](crate::Want::needs). It will send the update
    /// unasked.
    Late,
    /// The relay has no seat yet. A stranger whose address is proven has a place in its queue, and will be served unasked.
    Wait {
        /// If it has heard nothing more after so many milliseconds, it should repeat its Want to keep the place.
        millis: u32,
    },
    /// The turn has come of a stranger that waited with a nonce. That is old by now, so it should ask again with a new one.
    Call,
    /// Answers a [ping](crate::Request::Ping).
    Pong(Pong),
    /// All that releases after 0.5.0 have added. It is a frame of its own, since evidence runs to the end of its frame.
    Extensions(ReplyExtensions),
}

extensions! {
    /// A subscriber of 0.5.0 cannot read these, so a relay sends each only to one whose [`Want`](crate::Want) has shown that it
    /// can, by an extension or by its revision.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ReplyExtensions in Plain {
        /// How much later than its best the relay often is. It follows each update while that is more than jitter.
        1 spread: Millis,
        /// The feed is closed, and the relay asks for a token.
        2 challenge: Challenge,
    }
}

/// A span of time on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Millis(pub u32);

impl Encoded for Millis {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.0.into());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.varint32().map(Self)
    }
}

/// What a relay says of itself to a subscriber that may come to it. None of it is proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pong {
    /// The ping's, so that a relay cannot seem nearer by answering in advance.
    pub number: u16,
    /// The epoch before which it has served everybody, and usually would have by now, or 0 if it takes nobody.
    pub end: Epoch,
    /// The serial of its list of relays, or 0.
    pub list_serial: u64,
    /// By datagram, the cookie for a later Want with the same tag. On a closed feed, also one for a [`Show`](crate::Show).
    pub cookie: Option<Cookie>,
}

/// What a relay says about its evidence. None of it is proven.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// It is a repair or a catch-up, so its lateness says nothing of the next update's.
    pub resent: bool,
    /// More is due, and waits to be asked for.
    pub more: bool,
    /// The relay is short of capacity, so the next updates may come late and cover several epochs, without being lost.
    pub full: bool,
    /// The results of the next epoch come with those of the one after it, unless they change something.
    pub lingers: bool,
}

impl Advice {
    /// The kind of a frame of evidence with this advice, for a writer that proves straight into the frame.
    #[inline]
    pub fn kind(self) -> u8 {
        let Self { resent, more, full, lingers } = self;
        EVIDENCE | u8::from(resent) | u8::from(more) << 1 | u8::from(full) << 2 | u8::from(lingers) << 3
    }
}

impl<'a> Reply<'a> {
    /// Appends this as a frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Evidence(advice, bytes) => {
                out.put_varint(bytes.len() as u64 + 1);
                out.push(advice.kind());
                out.extend_from_slice(bytes);
            }
            Self::Refused { id, refusal, reason } => put_frame(out, REFUSED, |out| {
                out.put_varint(id.map_or(0, |id| u64::from(id) + 1));
                out.extend(
                    (0..).zip(REFUSALS).filter(|(_, one)| one == refusal).map(|(code, _): (u8, _)| code),
                );
                out.put_blob(reason.as_bytes());
            }),
            Self::Relays(list) => put_frame(out, RELAYS, |out| list.encode(out)),
            Self::Large(id) => put_frame(out, LARGE, |out| out.put_varint((*id).into())),
            Self::Mark(number) => put_frame(out, MARK, |out| out.push(*number)),
            Self::Bye => put_frame(out, BYE, |_| {}),
            Self::Late => put_frame(out, LATE, |_| {}),
            Self::Wait { millis } => put_frame(out, WAIT, |out| out.put_varint((*millis).into())),
            Self::Call => put_frame(out, CALL, |_| {}),
            Self::Extensions(extensions) => put_frame(out, EXTENSIONS, |out| extensions.put(out)),
            Self::Pong(pong) => put_frame(out, PONG, |out| {
                out.extend(pong.number.to_le_bytes());
                pong.end.encode(out);
                out.put_varint(pong.list_serial);
                out.extend(pong.cookie.iter().flat_map(|cookie| cookie.0));
            }),
        }
    }

    /// Reads a frame, without its length.
    #[inline]
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        let reply = match reader.byte()? {
            kind if kind & !15 == EVIDENCE => {
                let [resent, more, full, lingers] = [1, 2, 4, 8].map(|bit| kind & bit != 0);
                return Ok(Self::Evidence(Advice { resent, more, full, lingers }, reader.rest()));
            }
            REFUSED => Self::Refused {
                id: reader.varint32()?.checked_sub(1),
                refusal: *REFUSALS.get(usize::from(reader.byte()?)).ok_or(Malformed("unknown refusal"))?,
                reason: reader.text()?,
            },
            RELAYS => Self::Relays(Box::new(RelayList::decode(reader)?)),
            LARGE => Self::Large(reader.varint32()?),
            MARK => Self::Mark(reader.byte()?),
            BYE => Self::Bye,
            LATE => Self::Late,
            WAIT => Self::Wait { millis: reader.varint32()? },
            CALL => Self::Call,
            EXTENSIONS => return ReplyExtensions::read(reader.rest()).map(Self::Extensions),
            PONG => Self::Pong(Pong {
                number: u16::from_le_bytes(reader.array()?),
                end: Epoch::decode(reader)?,
                list_serial: reader.varint()?,
                cookie: (!reader.is_empty()).then(|| reader.array().map(Cookie)).transpose()?,
            }),
            _ => return Err(Malformed("unknown reply")),
        };
        reader.finish().map(|()| reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_round_trip() {
        let refusals = REFUSALS.map(|refusal| Reply::Refused { id: Some(3), refusal, reason: "no" });
        let others = [
            Reply::Evidence(Advice { resent: true, more: false, full: true, lingers: true }, b"proof"),
            Reply::Evidence(Advice { more: true, ..Advice::default() }, b""),
            Reply::Relays(Box::new(RelayList {
                serial: 2,
                relays: vec!["a:1".into()],
                sited: None,
                closed: None,
                signature: [1; 64],
            })),
            Reply::Large(300),
            Reply::Mark(7),
            Reply::Bye,
            Reply::Late,
            Reply::Wait { millis: 4000 },
            Reply::Call,
            Reply::Extensions(ReplyExtensions::default()),
            Reply::Extensions(ReplyExtensions { spread: Some(Millis(300)), challenge: None }),
            Reply::Pong(Pong { number: 700, end: Epoch(9), list_serial: 4, cookie: Some(Cookie([3; 12])) }),
        ];
        for reply in refusals.into_iter().chain(others) {
            let mut out = Vec::new();
            reply.encode(&mut out);
            assert_eq!(Reply::decode(Reader::new(&out).blob().unwrap()), Ok(reply));
        }
    }

    #[test]
    fn a_refusal_is_laid_out_as_in_the_first_version() {
        let mut out = Vec::new();
        Reply::Refused { id: None, refusal: Refusal::Invalid, reason: "no" }.encode(&mut out);
        assert_eq!(out, [6, 6, 0, 3, 2, b'n', b'o']);
    }
}
