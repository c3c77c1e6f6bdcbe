//! What a relay shows a [`Verifier`](crate::Verifier), and a recording keeps.
//!
//! Each frame is a varint length, a kind byte and a payload. A *bundle* is frames end to end, in which each update is
//! proven against the last [`Anchor`] before it.

use std::sync::Arc;

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::merkle::read_paths;
use crate::proof::quoted::{Entry, QUOTED};
pub use crate::verify::Quoted;
use crate::{
    Delegation, Digest, Epoch, Format, QueryId, SignedHead, SignedNode, Standing, Stint, TimeProof, Vouch,
};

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

/// How an update proves its epochs. Its number is the kind of the update's frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Method {
    /// By the query's lanes.
    Trees,
    /// By how the lanes or the tables that the subscriber holds have changed.
    Held,
    /// By tables of every symbol's totals.
    Table,
    /// By the quotes of its [anchor](Anchor::Quoted). The proof is only the leaving edge.
    Quotes = 15,
    /// The same by that anchor's movers.
    Movers = 16,
}

impl Method {
    /// Each one.
    pub const ALL: [Self; 5] = [Self::Trees, Self::Held, Self::Table, Self::Quotes, Self::Movers];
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

impl Update<'_> {
    /// Whether it brings no epoch, but a [piece](crate::proof::stretch) of long logs of amendments.
    pub fn is_piece(&self) -> bool {
        self.from == self.to
    }
}

/// What updates are proven against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Anchor {
    /// A head, to which each update has its own paths.
    Head(SignedHead),
    /// A node of the directory, which is nearer to a few lanes than its root.
    Node(SignedNode),
    /// A head with the paths of several updates.
    Shared(Arc<SharedPaths>),
    /// Quotes, movers or both. From a relay, the same frame holds the updates that they prove.
    Quoted(Arc<Quoted>),
    /// An old head under a present signature, to which each update has its own paths.
    Vouched(Arc<Vouch>),
}

impl Anchor {
    /// The epoch that it claims to be signed for.
    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Head(signed) => signed.head.epoch,
            Self::Node(node) => node.epoch,
            Self::Shared(shared) => shared.signed.head.epoch,
            Self::Quoted(frame) => frame.signed().statement.epoch,
            Self::Vouched(vouch) => vouch.signed.epoch,
        }
    }

    /// The key that it claims to be signed by.
    pub fn serial(&self) -> u32 {
        match self {
            Self::Head(signed) => signed.head.serial,
            Self::Node(node) => node.serial,
            Self::Shared(shared) => shared.signed.head.serial,
            Self::Quoted(frame) => frame.signed().statement.serial,
            Self::Vouched(vouch) => vouch.signed.serial,
        }
    }

    /// The standing of the sources that it claims to bind.
    pub fn standing(&self) -> Option<Standing> {
        match self {
            Self::Node(node) => node.standing,
            Self::Quoted(frame) => frame.signed().statement.standing,
            Self::Vouched(vouch) => vouch.signed.standing,
            _ => self.head()?.head.standing,
        }
    }

    /// How many lanes the head that its updates lead to has, if they lead to one.
    pub(crate) fn lanes(&self) -> Option<u32> {
        if let Self::Vouched(vouch) = self { Some(vouch.head.lanes) } else { Some(self.head()?.head.lanes) }
    }

    /// Its signed head, if it has one.
    pub fn head(&self) -> Option<&SignedHead> {
        match self {
            Self::Head(signed) => Some(signed),
            Self::Node(_) | Self::Quoted(_) | Self::Vouched(_) => None,
            Self::Shared(shared) => Some(&shared.signed),
        }
    }

    /// Appends this as a frame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Vouched(vouch) => put_frame(out, 20, |out| vouch.encode(out)),
            Self::Head(signed) => put_frame(out, 4, |out| signed.encode(out)),
            Self::Node(node) => put_frame(out, 11, |out| {
                node.encode(out);
                node.standing.inspect(|standing| standing.put(node.epoch, out));
            }),
            Self::Shared(shared) => SharedPaths::put(&shared.signed, &shared.paths, out),
            Self::Quoted(frame) => frame.put(out),
        }
    }
}

/// Nodes that lead to the root of a head, whose signature is not yet checked.
#[derive(Debug, PartialEq, Eq)]
pub struct SharedPaths {
    signed: SignedHead,
    paths: Box<[u8]>,
    /// Sorted.
    pub(crate) nodes: Vec<[u8; 32]>,
    /// The one whose stamp they end with.
    pub(crate) stint: Option<Stint>,
}

impl SharedPaths {
    /// Appends the frame of a head and paths in which every node is a digest.
    pub fn put(signed: &SignedHead, paths: &[u8], out: &mut Vec<u8>) {
        put_frame(out, 12, |out| {
            signed.encode(out);
            out.extend_from_slice(paths);
        });
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (signed, paths, mut nodes) = (SignedHead::decode(reader)?, reader.rest().into(), Vec::new());
        let root = read_paths(reader, &[], &[], |shown| nodes.extend(shown.err().map(|digest| digest.0)))?;
        let stint = nodes.last().and_then(|last| Stint::from_stamp(last));
        nodes.sort_unstable();
        let leads = root == signed.head.directory && signed.head.format == Format::Two;
        leads
            .then_some(Self { signed, paths, nodes, stint })
            .ok_or(Malformed("paths that do not lead to their head"))
    }

    pub(crate) fn signed(&self) -> &SignedHead {
        &self.signed
    }

    pub(crate) fn holds(&self, node: &Digest) -> bool {
        self.nodes.binary_search(&node.0).is_ok()
    }
}

/// One frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence<'a> {
    /// Precedes the first head that its key signed.
    Delegation(Delegation),
    /// What the following updates are proven against.
    Anchor(Anchor),
    /// A new head, for a subscriber whose next update would tell it too late that the sources' standing has changed.
    Standing(SignedHead),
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
            Self::Anchor(anchor) => anchor.encode(out),
            Self::Standing(signed) => put_frame(out, 13, |out| signed.encode(out)),
            Self::Time { spread, proof } => put_frame(out, 5, |out| {
                out.push(*spread);
                proof.encode(out);
            }),
        }
    }

    /// Reads a frame from [`split_frame`].
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        let kind = reader.byte()?;
        if let Some(method) = Method::ALL.into_iter().find(|method| *method as u8 == kind) {
            let (id, from) = (reader.varint32()?, Epoch::decode(reader)?);
            let to = Epoch(from.0 + Epoch::decode(reader)?.0);
            return Ok(Self::Update(Update { id, method, from, to, proof: reader.rest() }));
        }
        let evidence = match kind {
            QUOTED => return Ok(Self::Anchor(Anchor::Quoted(Arc::new(Quoted::read(reader.rest())?)))),
            3 => Self::Delegation(Delegation::decode(reader)?),
            4 => Self::Anchor(Anchor::Head(SignedHead::decode(reader)?)),
            11 => {
                let node = SignedNode::decode(reader)?;
                let standing =
                    (!reader.is_empty()).then(|| Standing::read(node.epoch, reader)).transpose()?;
                Self::Anchor(Anchor::Node(SignedNode { standing, ..node }))
            }
            20 => Self::Anchor(Anchor::Vouched(Arc::new(Vouch::decode(reader)?))),
            13 => Self::Standing(SignedHead::decode(reader)?),
            12 => Self::Anchor(Anchor::Shared(Arc::new(SharedPaths::read(reader)?))),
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
    /// How the sources stand. See [`Evidence::Standing`].
    Standing(SignedHead),
    /// What a run of epochs holds for a query.
    Update {
        /// What it is proven against.
        anchor: Anchor,
        /// The run and its proof.
        update: Update<'a>,
        /// The length of its frame, and of its anchor's if it is the first under that. Those in one frame share it evenly.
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
        let Self::Update { ref anchor, update: Update { id, from, to, .. }, .. } = *self else { return None };
        Some(Place { query: QueryId(id), from, to, head: anchor.epoch() })
    }
}

/// The claims of a bundle, in order. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Bundle<'a> {
    rest: &'a [u8],
    anchor: Option<Anchor>,
    /// Those of a frame of quotes that are yet to be read, and the bytes of each one's share in that frame.
    entries: (Reader<'a>, usize),
}

impl<'a> Bundle<'a> {
    /// Reads nothing yet.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, anchor: None, entries: (Reader::new(&[]), 0) }
    }

    fn read(&mut self) -> Result<Option<Claim<'a>>, Malformed> {
        let unread = self.rest.len();
        while self.entries.0.is_empty() && !self.rest.is_empty() {
            let (frame, bytes) = split_frame(self.rest, MAX_FRAME_BYTES)?.ok_or(Malformed("cut short"))?;
            self.rest = &self.rest[bytes..];
            match Evidence::decode(frame)? {
                Evidence::Anchor(anchor) => {
                    if let Anchor::Quoted(quoted) = &anchor {
                        let share = (unread - self.rest.len()) / quoted.count.max(1);
                        self.entries = (Reader::new(&frame[1..][quoted.entries.clone()]), share);
                    }
                    self.anchor = Some(anchor);
                }
                Evidence::Delegation(delegation) => return Ok(Some(Claim::Delegation(delegation))),
                Evidence::Standing(signed) => return Ok(Some(Claim::Standing(signed))),
                Evidence::Time { spread, proof } => return Ok(Some(Claim::Time { spread, proof })),
                Evidence::Update(update) => {
                    let anchor = self.anchor.clone().ok_or(Malformed("an update before any head"))?;
                    return Ok(Some(Claim::Update { anchor, update, bytes: unread - self.rest.len() }));
                }
            }
        }
        let Some(anchor) = self.anchor.as_ref().filter(|_| !self.entries.0.is_empty()) else {
            return Ok(None);
        };
        let (Entry { id, epochs, by_movers, tail }, to) =
            (Entry::read(&mut self.entries.0)?, anchor.epoch().next());
        let method = if by_movers { Method::Movers } else { Method::Quotes };
        let update = Update { id, method, from: Epoch(to.0 - epochs), to, proof: tail };
        Ok(Some(Claim::Update { anchor: anchor.clone(), update, bytes: self.entries.1 }))
    }
}

impl<'a> Iterator for Bundle<'a> {
    type Item = Result<Claim<'a>, Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().inspect_err(|_| self.rest = &[]).transpose()
    }
}
