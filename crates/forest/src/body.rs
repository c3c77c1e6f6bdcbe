//! An epoch's trades as trees, in the one form that is sent, stored and proven from.
//!
//! Nodes are in pre-order. A summary is followed by its child's digest and length, so a proof can close
//! it without hashing or reading further. An epoch without trades has no trees.
//!
//! The tree of the regular trades comes first. That of each other kind follows a [`Tag::Market`] with its lane's name.
//! An epoch in which a publisher's stream has changed may then have a [`Tag::Streams`], and a page's last epoch a
//! [`Tag::Amendments`].
//! Once the feed signs its sources' progress, every epoch has a [`Tag::Sources`].
//! The first epoch of a [stint](tickproof_core::Stint) ends with one more node, which says when the exchange resumed.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader, utf8};
use tickproof_core::proof::leaf::{Entry, read_leaf};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{
    Amendment, Digest, Epoch, Feed, MAX_AMENDMENT_BYTES, MAX_EDGE_AMENDMENTS, Symbol, Tag, Trade, TradeKind,
    Word,
};

use crate::hashes::Hashes;
use crate::threads::Threads;
use crate::{GENUINE, notice};

/// The largest body without its amendments. It leaves room in a frame for a proof that opens all of it.
pub const MAX_TREE_BYTES: usize = 48 << 20;
/// The largest body.
pub const MAX_BODY_BYTES: usize = MAX_TREE_BYTES + MAX_EDGE_AMENDMENTS * MAX_AMENDMENT_BYTES;
/// Deeper than any body that the exchange builds.
const MAX_DEPTH: u32 = 160;
/// The most that one thread rehashes at a time.
const JOB_BYTES: usize = 64 << 10;

pub(crate) const TOO_DEEP: Malformed = Malformed("a body is too deep");
pub(crate) const OUT_OF_PLACE: Malformed = Malformed("a node is out of place in a body");

/// An epoch's indexed trades.
#[derive(Clone, Debug, Default)]
pub struct Body {
    bytes: Bytes,
    digest: Arc<OnceLock<Digest>>,
    /// Whether this process has hashed its trees from the trades up already, and seen that each node is in its place.
    is_hashed: bool,
}

impl PartialEq for Body {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Body {}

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
    pub name: &'a str,
    /// The name of the market whose tree it lies in, or is.
    pub market: &'a str,
    pub place: Place,
    pub digest: Digest,
    pub bytes: &'a [u8],
    /// Its root as a proof shows it closed: a bare leaf, or a summary and its child's digest.
    pub root: &'a [u8],
}

impl Segment<'_> {
    #[inline]
    pub fn is_market(&self) -> bool {
        self.name.len() == self.market.len()
    }
}

/// What a body has after its trees.
#[derive(Default)]
pub(crate) struct Trailer<'a> {
    /// The epoch at which the exchange resumed, if a stint begins.
    pub resumed: Option<Epoch>,
    /// The encoded amendments, end to end.
    pub records: &'a [u8],
    /// See [`Body::with_word`].
    pub sources: Option<(Word, &'a [u8])>,
}

/// What the label of a [`Tag::Sources`] holds.
fn read_sources(label: &[u8]) -> Result<(Word, &[u8]), Malformed> {
    let reader = &mut Reader::new(label);
    Ok((Word::decode(reader)?, reader.rest()))
}

pub(crate) fn starts_with_tree(nodes: &[u8]) -> bool {
    nodes.first().is_some_and(|first| {
        [Tag::Empty, Tag::Streams, Tag::Sources, Tag::Amendments].iter().all(|tag| *tag as u8 != *first)
    })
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
        Tag::Trades => Summary::of_leaf(label),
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

/// Appends a summary node as a body holds it, and says where its child's digest is.
pub(crate) fn put_sum_header(sum: Node<'_>, child: &Digest, child_len: usize, out: &mut Vec<u8>) -> usize {
    sum.put(out);
    let at = out.len();
    child.encode(out);
    out.put_varint(child_len as u64);
    at
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), digest: Arc::default(), is_hashed: false }
    }
}

impl Body {
    /// One whose every digest has just been made from its trades, with each node [in its place](Depth::below).
    pub(crate) fn hashed(bytes: Vec<u8>) -> Self {
        Self { is_hashed: true, ..bytes.into() }
    }

    /// The same trades as the first epoch of a stint that [`resumed`](tickproof_core::Stint::resumed) then.
    pub fn beginning_stint(self, resumed: Epoch) -> Self {
        self.followed_by(Node { tag: Tag::Empty, label: &resumed.to_bytes() })
    }

    /// The same trades with the exchange's `records` of the streams that they came in, which no relay reads. With none it is
    /// unchanged.
    pub fn with_streams(self, records: &[u8]) -> Self {
        if records.is_empty() { self } else { self.followed_by(Node { tag: Tag::Streams, label: records }) }
    }

    /// The same trades as the last epoch of a page, at whose end these amendments take effect in order. There may be up
    /// to [`MAX_EDGE_AMENDMENTS`]. With none it is unchanged.
    pub fn amending(self, amendments: &[Amendment]) -> Self {
        let mut records = Vec::new();
        amendments.iter().for_each(|amendment| amendment.encode(&mut records));
        if records.is_empty() {
            self
        } else {
            self.followed_by(Node { tag: Tag::Amendments, label: &records })
        }
    }

    /// The same trades with their epoch's word of the sources. `settings` are the exchange's own business. They are empty
    /// unless they have changed or the epoch ends a page, so that any history that is taken back holds them.
    pub fn with_word(self, word: &Word, settings: &[u8]) -> Self {
        self.followed_by(Node { tag: Tag::Sources, label: &[&word.to_bytes(), settings].concat() })
    }

    /// What [`Self::with_word`] has added, if anything. It panics as [`Self::trades`] does.
    pub(crate) fn sources(&self) -> Result<Option<(Word, &[u8])>, Malformed> {
        self.label_of(Tag::Sources).map(read_sources).transpose()
    }

    fn followed_by(self, node: Node<'_>) -> Self {
        let mut bytes = Vec::from(self.bytes);
        node.put(&mut bytes);
        Self { is_hashed: self.is_hashed, ..bytes.into() }
    }

    /// Those that take effect at its end.
    ///
    /// # Panics
    /// As [`Self::trades`] does.
    pub fn amendments(&self) -> Vec<Amendment> {
        let records = self.label_of(Tag::Amendments).map(|label| notice::split(label).expect(GENUINE));
        records.into_iter().flatten().map(|(amendment, _)| amendment).collect()
    }

    /// Its [records of streams](Self::with_streams). It panics as [`Self::trades`] does.
    pub fn streams(&self) -> Option<&[u8]> {
        self.label_of(Tag::Streams)
    }

    /// Whether it has any trade.
    pub fn has_trades(&self) -> bool {
        starts_with_tree(&self.bytes)
    }

    /// That of the node with this tag after the trees.
    fn label_of(&self, tag: Tag) -> Option<&[u8]> {
        let mut reader = Reader::new(&self.bytes);
        let mut read = || {
            while !reader.is_empty() {
                match Node::read(&mut reader)? {
                    Node { tag: Tag::Sum, .. } => _ = (Digest::decode(&mut reader)?, reader.blob()?),
                    node if node.tag == tag => return Ok(Some(node.label)),
                    _ => {}
                }
            }
            Ok::<_, Malformed>(None)
        };
        read().expect(GENUINE)
    }

    /// The bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What a head's details hold of it. It is worked out once for all copies.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| Digest::of(Tag::Body, &self.bytes))
    }

    /// Every trade, in sequence order.
    ///
    /// # Panics
    /// If the body is neither from a [`crate::Batch`] nor checked against a head.
    pub fn trades(&self, feed: &Feed, epoch: Epoch) -> Vec<Trade> {
        let (mut shared, mut trades) = (Symbol::default(), Vec::new());
        self.each_trade(|kind, symbol, entry| {
            if *shared != *symbol {
                shared = symbol.into();
            }
            trades.push(entry.trade(kind, shared.clone(), feed.start_ns(epoch)));
        });
        trades.sort_unstable_by_key(|trade| trade.seq);
        trades
    }

    /// Passes `each` every trade with its kind and symbol, lane by lane. It panics as [`Self::trades`] does.
    pub(crate) fn each_trade<'a>(&'a self, mut each: impl FnMut(TradeKind, &'a str, &Entry<'a>)) {
        let mut read = || -> Result<(), Malformed> {
            let (mut reader, mut kind, mut symbol) = (Reader::new(&self.bytes), TradeKind::REGULAR, "");
            while !reader.is_empty() {
                let Node { tag, label } = Node::read(&mut reader)?;
                match tag {
                    Tag::Market => kind = TradeKind::of_lane(utf8(label)?).0,
                    Tag::Symbol if kind.is_regular() => symbol = utf8(label)?,
                    Tag::Symbol => symbol = TradeKind::of_lane(utf8(label)?).1,
                    Tag::Sum => _ = (Digest::decode(&mut reader)?, reader.varint()?),
                    Tag::Trades => _ = read_leaf(label, |entry| each(kind, symbol, entry))?,
                    _ => {}
                }
            }
            Ok(())
        };
        read().expect("a genuine body is well formed");
    }

    /// Hashes every node from the trades up, unless that is done, and returns each market's segment and each symbol's.
    pub(crate) fn rebuild(&self, threads: Threads) -> Result<(Vec<Segment<'_>>, Trailer<'_>), Malformed> {
        let mut top =
            Rebuild::new(self, 0..self.bytes.len(), if threads.are_several() { JOB_BYTES } else { 0 });
        while starts_with_tree(top.reader.rest()) {
            if top.reader.skip(Tag::Market as u8) {
                top.market = top.reader.text()?;
            }
            top.segment(top.market, Depth::default())?;
        }
        if top.reader.skip(Tag::Streams as u8) {
            top.reader.blob()?;
        }
        let mut trailer = Trailer::default();
        while !top.reader.is_empty() {
            let Node { tag, label } = Node::read(&mut top.reader)?;
            match tag {
                Tag::Empty if trailer.resumed.is_none() => trailer.resumed = Some(Epoch::from_bytes(label)?),
                Tag::Amendments if trailer.records.is_empty() => trailer.records = label,
                Tag::Sources if trailer.sources.is_none() => trailer.sources = Some(read_sources(label)?),
                _ => return Err(OUT_OF_PLACE),
            }
        }
        let check = |(market, child): (_, Child)| {
            let mut job = Rebuild { market, ..Rebuild::new(self, child.place.range(), 0) };
            job.check(&child).map(|()| job.finish())
        };
        let checked = threads.map(std::mem::take(&mut top.jobs), check);
        let mut segments = top.finish();
        for more in checked {
            segments.append(&mut more?);
        }
        Ok((segments, trailer))
    }
}

/// What a summary states of its child.
struct Child {
    digest: Digest,
    place: Place,
    depth: Depth,
}

/// Where a node is in a body.
#[derive(Clone, Copy, Default)]
pub(crate) struct Depth {
    nodes: u32,
    in_symbol: bool,
}

impl Depth {
    /// That of the children of a node that lies here, if it may. Every trade lies under exactly one symbol.
    #[inline]
    pub fn below(self, tag: Tag) -> Result<Self, Malformed> {
        match (tag, self.in_symbol) {
            _ if self.nodes > MAX_DEPTH => Err(TOO_DEEP),
            (Tag::Trades, false) | (Tag::Symbol, true) => Err(OUT_OF_PLACE),
            _ => Ok(Self { nodes: self.nodes + 1, in_symbol: self.in_symbol || tag == Tag::Symbol }),
        }
    }
}

struct Rebuild<'a> {
    len: usize,
    reader: Reader<'a>,
    is_hashed: bool,
    segments: Vec<Segment<'a>>,
    /// A summary's child of fewer bytes is taken as stated, and left in `jobs` to be checked.
    job_bytes: usize,
    jobs: Vec<(&'a str, Child)>,
    /// The one whose tree it is in.
    market: &'a str,
}

impl<'a> Rebuild<'a> {
    fn new(body: &'a Body, range: Range<usize>, job_bytes: usize) -> Self {
        let (len, reader, is_hashed) = (range.end, Reader::new(&body.bytes[range]), body.is_hashed);
        Self { len, reader, is_hashed, segments: Vec::new(), job_bytes, jobs: Vec::new(), market: "" }
    }

    fn check(&mut self, child: &Child) -> Result<(), Malformed> {
        if self.is_hashed {
            return self.find_segments(child);
        }
        let is_as_stated =
            self.subtree(child.depth)? == child.digest && self.offset() as usize == child.place.range().end;
        is_as_stated.then_some(()).ok_or(Malformed("a summary's child is not as stated"))
    }

    /// Lists the symbols' segments under a summary whose child has been hashed already.
    fn find_segments(&mut self, child: &Child) -> Result<(), Malformed> {
        while (self.offset() as usize) < child.place.range().end {
            match Node::read(&mut self.reader)? {
                Node { tag: Tag::Symbol, label } if label.len() > self.market.len() => {
                    self.step_over(utf8(label)?)?;
                }
                Node { tag: Tag::Sum, .. } => _ = (Digest::decode(&mut self.reader)?, self.reader.varint()?),
                Node { tag: Tag::List, .. } => {}
                _ => return Err(OUT_OF_PLACE),
            }
        }
        Ok(())
    }

    /// Lists one of those without its digest.
    fn step_over(&mut self, name: &'a str) -> Result<(), Malformed> {
        let (offset, bytes) = (self.offset(), self.reader.rest());
        let (root, node, _) = closed_root(bytes)?;
        self.reader.take(root.len())?;
        match node.tag {
            Tag::Sum => _ = self.reader.blob()?,
            Tag::Trades => {}
            _ => return Err(Malformed("a segment has no summary")),
        }
        let (place, market) = (Place { offset, len: self.offset() - offset }, self.market);
        let (bytes, digest) = (&bytes[..place.len as usize], Digest::default());
        self.segments.push(Segment { name, market, place, digest, bytes, root });
        Ok(())
    }

    /// Gives the segments. Those of a body that was hashed before get their digests only here, sixteen at a time.
    fn finish(mut self) -> Vec<Segment<'a>> {
        if self.is_hashed {
            Hashes::with(|hashes| {
                for (_, root, child) in
                    self.segments.iter().map(|it| closed_root(it.root).expect("it was read"))
                {
                    hashes.add(|input| root.put_hashed(child.as_slice(), input));
                }
                self.segments.iter_mut().zip(hashes.finish()).for_each(|(it, digest)| it.digest = digest);
            });
        }
        self.segments
    }

    fn offset(&self) -> u32 {
        (self.len - self.reader.rest().len()) as u32
    }

    fn segment(&mut self, name: &'a str, depth: Depth) -> Result<Digest, Malformed> {
        let (offset, bytes) = (self.offset(), self.reader.rest());
        let digest = self.subtree(depth)?;
        let place = Place { offset, len: self.offset() - offset };
        self.segments.push(Segment {
            name,
            market: self.market,
            place,
            digest,
            bytes: &bytes[..place.len as usize],
            root: closed_root(bytes)?.0,
        });
        Ok(digest)
    }

    fn subtree(&mut self, depth: Depth) -> Result<Digest, Malformed> {
        let node = Node::read(&mut self.reader)?;
        let (mut hasher, below) = (node.hasher(), depth.below(node.tag)?);
        match (node.tag, node.label) {
            (Tag::Trades, _) => {}
            (Tag::Symbol, name) if name.len() > self.market.len() => {
                hasher.put(&self.segment(utf8(name)?, below)?.0);
            }
            (Tag::List, [children]) => {
                for _ in 0..*children {
                    hasher.put(&self.subtree(below)?.0);
                }
            }
            (Tag::Sum, _) => {
                let (digest, len) = (Digest::decode(&mut self.reader)?, self.reader.length()?);
                let child =
                    Child { digest, place: Place { offset: self.offset(), len: len as u32 }, depth: below };
                if self.is_hashed && depth.in_symbol {
                    self.reader.take(len)?;
                } else if len < self.job_bytes {
                    self.reader.take(len)?;
                    self.jobs.push((self.market, child));
                } else {
                    self.check(&child)?;
                }
                hasher.put(&digest.0);
            }
            _ => return Err(OUT_OF_PLACE),
        }
        Ok(hasher.finish())
    }
}
