//! An epoch's trades as trees, in the one form that is sent, stored and proven from.
//!
//! Nodes are in pre-order. A summary is followed by its child's digest and length, so a proof can close
//! it without hashing or reading further. An epoch without trades has no bytes.

use std::ops::Range;

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader, utf8};
use tickproof_core::proof::leaf::{Entry, read_leaf, summarise_leaf};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Epoch, Feed, Symbol, Tag, Trade};

/// The largest body. It leaves room in a frame for a proof that opens all of it.
pub const MAX_BODY_BYTES: usize = 48 << 20;
/// Deeper than any body that the exchange builds.
const MAX_DEPTH: u32 = 160;

/// An epoch's indexed trades.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body(Bytes);

/// Where some bytes lie, such as a segment in its epoch's body.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place {
    pub offset: u32,
    pub len: u32,
}

impl Place {
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.offset as usize..(self.offset + self.len) as usize
    }
}

/// One lane's share of a body.
pub(crate) struct Segment<'a> {
    /// Empty for the market's, which is the whole body.
    pub name: &'a str,
    pub place: Place,
    pub digest: Digest,
    pub bytes: &'a [u8],
    /// Its root as a proof shows it closed: a bare leaf, or a summary and its child's digest.
    pub root: &'a [u8],
}

/// The start of a segment's bytes that is its [`Segment::root`], and that node with its child's digest.
pub(crate) fn closed_root(bytes: &[u8]) -> Result<(&[u8], Node<'_>, Option<Digest>), Malformed> {
    let reader = &mut Reader::new(bytes);
    let node = Node::read(reader)?;
    let child = (node.tag == Tag::Sum).then(|| Digest::decode(reader)).transpose()?;
    Ok((&bytes[..bytes.len() - reader.rest().len()], node, child))
}

/// The summary of the segment with this root.
pub(crate) fn summarise(root: &[u8]) -> Result<Summary, Malformed> {
    let Node { tag, label } = Node::read(&mut Reader::new(root))?;
    match tag {
        Tag::Sum => Summary::from_bytes(label),
        Tag::Trades => summarise_leaf(label),
        _ => Err(Malformed("a segment has no summary")),
    }
}

/// Passes `each` every trade of a segment that has been rebuilt.
#[inline]
pub(crate) fn read_entries(segment: &[u8], mut each: impl FnMut(&Entry<'_>)) -> Result<(), Malformed> {
    let reader = &mut Reader::new(segment);
    while !reader.is_empty() {
        match Node::read(reader)? {
            Node { tag: Tag::Sum, .. } => _ = (Digest::decode(reader)?, reader.varint()?),
            Node { tag: Tag::Trades, label } => _ = read_leaf(label, &mut each)?,
            _ => {}
        }
    }
    Ok(())
}

/// Appends a summary node as a body holds it.
pub(crate) fn put_sum_header(sum: Node<'_>, child: &Digest, child_len: usize, out: &mut Vec<u8>) {
    sum.put(out);
    child.encode(out);
    out.put_varint(child_len as u64);
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl Body {
    /// The bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// What a head's details hold of it.
    pub fn digest(&self) -> Digest {
        Digest::of(Tag::Body, &self.0)
    }

    /// Every trade, in sequence order.
    ///
    /// # Panics
    /// If the body is neither from a [`crate::Batch`] nor checked against a head.
    pub fn trades(&self, feed: &Feed, epoch: Epoch) -> Vec<Trade> {
        let read = || -> Result<Vec<Trade>, Malformed> {
            let (mut reader, mut symbol, mut trades) = (Reader::new(&self.0), Symbol::default(), Vec::new());
            while !reader.is_empty() {
                let Node { tag, label } = Node::read(&mut reader)?;
                match tag {
                    Tag::Symbol => symbol = utf8(label)?.into(),
                    Tag::Sum => _ = (Digest::decode(&mut reader)?, reader.varint()?),
                    Tag::Trades => {
                        _ = read_leaf(label, |entry| {
                            trades.push(entry.trade(symbol.clone(), feed.start_ns(epoch)))
                        })?
                    }
                    _ => {}
                }
            }
            Ok(trades)
        };
        let mut trades = read().expect("a genuine body is well formed");
        trades.sort_unstable_by_key(|trade| trade.seq);
        trades
    }

    /// Rehashes every node from the trades up, and returns each symbol's segment and then the market's.
    pub(crate) fn rebuild(&self) -> Result<Vec<Segment<'_>>, Malformed> {
        let mut rebuild = Rebuild { len: self.0.len(), reader: Reader::new(&self.0), segments: Vec::new() };
        if !self.0.is_empty() {
            rebuild.segment("", 0)?;
        }
        rebuild.reader.finish().map(|()| rebuild.segments)
    }
}

struct Rebuild<'a> {
    len: usize,
    reader: Reader<'a>,
    segments: Vec<Segment<'a>>,
}

impl<'a> Rebuild<'a> {
    fn offset(&self) -> u32 {
        (self.len - self.reader.rest().len()) as u32
    }

    fn segment(&mut self, name: &'a str, depth: u32) -> Result<Digest, Malformed> {
        let (offset, bytes) = (self.offset(), self.reader.rest());
        let digest = self.subtree(depth)?;
        let place = Place { offset, len: self.offset() - offset };
        self.segments.push(Segment {
            name,
            place,
            digest,
            bytes: &bytes[..place.len as usize],
            root: closed_root(bytes)?.0,
        });
        Ok(digest)
    }

    fn subtree(&mut self, depth: u32) -> Result<Digest, Malformed> {
        let node = Node::read(&mut self.reader)?;
        let mut hasher = node.hasher();
        match (node.tag, node.label) {
            _ if depth > MAX_DEPTH => return Err(Malformed("a body is too deep")),
            (Tag::Trades, _) => {}
            (Tag::Symbol, name @ [_, ..]) => _ = hasher.put(&self.segment(utf8(name)?, depth + 1)?.0),
            (Tag::List, [children]) => {
                for _ in 0..*children {
                    hasher.put(&self.subtree(depth + 1)?.0);
                }
            }
            (Tag::Sum, _) => {
                let (stated, len) = (Digest::decode(&mut self.reader)?, self.reader.length()?);
                let start = self.offset();
                if self.subtree(depth + 1)? != stated || (self.offset() - start) as usize != len {
                    return Err(Malformed("a summary's child is not as stated"));
                }
                hasher.put(&stated.0);
            }
            _ => return Err(Malformed("a node is out of place in a body")),
        }
        Ok(hasher.finish())
    }
}
