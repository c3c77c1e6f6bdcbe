//! What a relay shows a [`Verifier`](crate::Verifier), and a recording keeps.
//!
//! Each frame is a varint length, a kind byte and a payload. A *bundle* is frames end to end, in which each update is
//! proven against the last head before it.

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Delegation, Epoch, QueryId, SignedHead, TimeProof};

/// The longest frame: one epoch of a very busy market, or a page of every symbol.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// The first frame of `bytes`, without its length, and how many bytes it took. `None` asks for more bytes.
pub fn split_frame(bytes: &[u8], limit: usize) -> Result<Option<(&[u8], usize)>, Malformed> {
    if bytes.len() < 5 && bytes.iter().all(|byte| *byte >= 0x80) {
        return Ok(None);
    }
    let mut reader = Reader::new(bytes);
    let length = reader.varint32()? as usize;
    if length > limit {
        return Err(Malformed("frame too long"));
    }
    Ok(reader.take(length).ok().map(|frame| (frame, bytes.len() - reader.rest().len())))
}

/// Appends a frame whose payload `fill` writes.
#[inline]
pub fn put_frame(out: &mut Vec<u8>, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(kind);
    fill(out);
    out.close_blob(start);
}

/// How an update proves its epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Method {
    /// By opening the trees over time.
    Trees,
    /// By the running totals of the query's lanes.
    Totals,
    /// By the table of every symbol's running totals.
    Table,
}

/// All that one query needs from a run of epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update<'a> {
    /// The query.
    pub id: u32,
    /// How to read `proof`.
    pub method: Method,
    /// The first epoch covered.
    pub from: Epoch,
    /// The first epoch not covered.
    pub to: Epoch,
    /// The proof.
    pub proof: &'a [u8],
}

/// One frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence<'a> {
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
}

impl<'a> Evidence<'a> {
    /// Appends this as a frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Update(update) => put_frame(out, update.method as u8, |out| {
                out.put_varint(update.id.into());
                update.from.encode(out);
                out.put_varint(update.to.0.wrapping_sub(update.from.0));
                out.extend_from_slice(update.proof);
            }),
            Self::Delegation(delegation) => put_frame(out, 3, |out| delegation.encode(out)),
            Self::Head(head) => put_frame(out, 4, |out| head.encode(out)),
            Self::Time { spread, proof } => put_frame(out, 5, |out| {
                out.push(*spread);
                proof.encode(out);
            }),
        }
    }

    /// Reads a frame from [`split_frame`].
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        let evidence = match reader.byte()? {
            kind @ 0..=2 => {
                let method = [Method::Trees, Method::Totals, Method::Table][usize::from(kind)];
                let (id, from) = (reader.varint32()?, Epoch::decode(reader)?);
                let to = Epoch(from.0 + Epoch::decode(reader)?.0);
                return Ok(Self::Update(Update { id, method, from, to, proof: reader.rest() }));
            }
            3 => Self::Delegation(Delegation::decode(reader)?),
            4 => Self::Head(SignedHead::decode(reader)?),
            5 => Self::Time { spread: reader.byte()?, proof: Box::new(TimeProof::decode(reader)?) },
            _ => return Err(Malformed("a frame that is no evidence")),
        };
        reader.finish().map(|()| evidence)
    }
}

/// One thing that a relay asserts, with all that is needed to check it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim<'a> {
    /// That the root key granted a signing key.
    Delegation(Delegation),
    /// What a run of epochs holds for a query.
    Update {
        /// What it is proven against.
        head: SignedHead,
        /// The run and its proof.
        update: Update<'a>,
        /// The length of its frame.
        bytes: usize,
    },
    /// Which epoch committed a nonce. See [`Evidence::Time`].
    Time {
        /// Advice for new queries.
        spread: u8,
        /// The proof.
        proof: Box<TimeProof>,
    },
}

/// Where an update says that it belongs. None of it is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The query.
    pub query: QueryId,
    /// The first epoch covered.
    pub from: Epoch,
    /// The first epoch not covered.
    pub to: Epoch,
    /// The epoch whose signature it rests on.
    pub head: Epoch,
}

impl Claim<'_> {
    /// Its place, if it is an update.
    pub fn place(&self) -> Option<Place> {
        let Self::Update { head, update: Update { id, from, to, .. }, .. } = *self else { return None };
        Some(Place { query: QueryId(id), from, to, head: head.head.epoch })
    }
}

/// The claims of a bundle, in order. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Bundle<'a> {
    rest: &'a [u8],
    head: Option<SignedHead>,
}

impl<'a> Bundle<'a> {
    /// Reads nothing yet.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, head: None }
    }

    fn read(&mut self) -> Result<Option<Claim<'a>>, Malformed> {
        while !self.rest.is_empty() {
            let (frame, bytes) = split_frame(self.rest, MAX_FRAME_BYTES)?.ok_or(Malformed("cut short"))?;
            self.rest = &self.rest[bytes..];
            match Evidence::decode(frame)? {
                Evidence::Head(head) => self.head = Some(head),
                Evidence::Delegation(delegation) => return Ok(Some(Claim::Delegation(delegation))),
                Evidence::Time { spread, proof } => return Ok(Some(Claim::Time { spread, proof })),
                Evidence::Update(update) => {
                    let head = self.head.ok_or(Malformed("an update before any head"))?;
                    return Ok(Some(Claim::Update { head, update, bytes }));
                }
            }
        }
        Ok(None)
    }
}

impl<'a> Iterator for Bundle<'a> {
    type Item = Result<Claim<'a>, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().inspect_err(|_| self.rest = &[]).transpose()
    }
}
