//! Proves from a segment by copying its stored nodes, reading no more of it than the proof opens.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::node::{EpochLabel, Node, OPENED_SUM, PAGE_EPOCHS, SHORT_LIST, SHORT_RANGE};
use tickproof_core::proof::pass::Pass;
use tickproof_core::{Digest, Tag};

use crate::body::{Place, Segment, closed_root, summarise};
use crate::integers::offsets;
use crate::ladder::{Of, SEGMENT_TRADES, Stored};
use crate::links::{Hung, Link, Links, chain_base};
use crate::store::{PageFile, PageRecord, TradesFile};
use crate::{GENUINE, Unavailable, View};

/// Covers a node's tag and length, or a summary's digest and the length of its child.
const FRAMING_BYTES: usize = 40;
/// The first read of a segment. Each further read doubles, since a proof that opens much will open more.
const FIRST_READ_BYTES: usize = 256;

/// What stays in memory of a large segment: enough for its first tier, which holds its largest trades.
const TOP_BYTES: usize = 320;
/// Smaller segments are too many to keep, and seldom have a large trade.
const LARGE_SEGMENT_BYTES: usize = 1024;

/// A summary's child: its digest and its length.
type Child = (Digest, usize);

/// Makes the links of a finished page's chain from the roots of its segments, and keeps their ladders if a proof `climbs`.
pub(super) fn read_links(
    view: &View,
    file: &PageFile,
    lane: u32,
    record: &PageRecord<'_>,
    climbs: bool,
    buffer: &mut Vec<u8>,
) -> Result<Links, Unavailable> {
    let page_start = file.header.page * PAGE_EPOCHS;
    let (mut links, mut chain) =
        (Links::with_capacity(record.mask.count_ones() as usize), chain_base(page_start, record.spine));
    let mut ladders = None;
    for (offset, place) in offsets(record.mask).zip(record.places()) {
        let epoch = page_start + offset as u64;
        let kept = if place.len as usize >= LARGE_SEGMENT_BYTES { TOP_BYTES } else { 0 };
        let mut disk = Disk::new(view, epoch, place)?;
        disk.load(place.offset as usize, kept, buffer)?;
        let bytes = disk.node(place.offset as usize, buffer)?;
        let (root, node, child) = closed_root(bytes).expect(GENUINE);
        let stats = summarise(root).expect(GENUINE).total();
        let segment =
            Segment { name: "", market: "", place, digest: node.digest(child.as_slice()), bytes, root };
        let mut ladder = None;
        if stats.sums.count > SEGMENT_TRADES {
            let list = match &ladders {
                Some(list) => list,
                None => ladders.insert(file.stored_ladders(&view.archive, lane)?),
            };
            ladder = Stored::each(list).find(|stored| stored.key == Of::Segment(offset as u8).key());
        }
        let digest = links.push(chain, &segment, &stats, ladder.map(|stored| Arc::new(stored.build())));
        chain = EpochLabel::new(epoch).node(Tag::Link).digest(&[chain, digest]);
        links.extend_top(&bytes[root.len()..kept.max(root.len())]);
        if !climbs {
            links.drop_ladder();
        }
    }
    links.shrink();
    Ok(links)
}

/// Reads parts of one segment from its file, in order.
struct Disk<'a> {
    view: &'a View,
    file: Arc<TradesFile>,
    epoch: u64,
    /// Where the segment ends in the body.
    end: usize,
    /// An offset in the body, and where it is in the buffer.
    loaded: Option<(usize, usize)>,
    read_bytes: usize,
}

impl<'a> Disk<'a> {
    fn new(view: &'a View, epoch: u64, place: Place) -> Result<Self, Unavailable> {
        let file = view.archive.trades_file(epoch / PAGE_EPOCHS)?;
        Ok(Self { view, file, epoch, end: place.range().end, loaded: None, read_bytes: FIRST_READ_BYTES })
    }

    /// At least `len` bytes from the offset `at` in the body on, unless the segment ends first.
    fn load<'b>(&mut self, at: usize, len: usize, buffer: &'b mut Vec<u8>) -> Result<&'b [u8], Unavailable> {
        let len = len.min(self.end - at);
        let buffered = self
            .loaded
            .map(|(offset, start)| start + at - offset)
            .filter(|start| start + len <= buffer.len());
        let start = match buffered {
            Some(start) => start,
            None => {
                let read =
                    self.file.read_body(self.epoch, at, self.read_bytes.clamp(len, self.end - at), buffer);
                let start = self.view.archive.checked(self.file.id(), read)?;
                (self.loaded, self.read_bytes) = (Some((at, start)), 2 * self.read_bytes);
                start
            }
        };
        Ok(&buffer[start..])
    }

    /// At least the node at `at`, and a summary's digest and length.
    fn node<'b>(&mut self, at: usize, buffer: &'b mut Vec<u8>) -> Result<&'b [u8], Unavailable> {
        let label_len = Reader::new(&self.load(at, FRAMING_BYTES, buffer)?[1..]).varint().expect(GENUINE);
        self.load(at, label_len as usize + 2 * FRAMING_BYTES, buffer)
    }
}

/// A segment's bytes: from memory as far as they are there, and then from disk.
pub(super) struct Source<'a> {
    view: &'a View,
    epoch: u64,
    place: Place,
    /// Its start, or all of it.
    top: &'a [u8],
    /// The next unread byte, counted from its start.
    at: usize,
    disk: Option<Disk<'a>>,
    buffer: &'a mut Vec<u8>,
}

/// The node at the start of `bytes`, a summary's child, and how many bytes those take.
#[inline]
fn read_node(bytes: &[u8]) -> Result<(Node<'_>, Option<Child>, usize), Malformed> {
    let reader = &mut Reader::new(bytes);
    let node = Node::read(reader)?;
    let child =
        if node.tag == Tag::Sum { Some((Digest::decode(reader)?, reader.varint()? as usize)) } else { None };
    Ok((node, child, bytes.len() - reader.rest().len()))
}

impl<'a> Source<'a> {
    /// `top` is what its link holds of it.
    pub fn new(view: &'a View, epoch: u64, place: Place, top: &'a [u8], buffer: &'a mut Vec<u8>) -> Self {
        let top = view.in_memory(epoch).map_or(top, |signed| &signed.body.bytes()[place.range()]);
        Self { view, epoch, place, top, at: 0, disk: None, buffer }
    }

    /// Steps over the next node. For a summary, also returns its child's digest and length.
    #[inline]
    fn next(&mut self) -> Result<(Node<'_>, Option<Child>), Unavailable> {
        let (node, child, len) = match self.top.get(self.at..).and_then(|rest| read_node(rest).ok()) {
            Some(read) => read,
            None => {
                let disk = match &mut self.disk {
                    Some(disk) => disk,
                    none => none.insert(Disk::new(self.view, self.epoch, self.place)?),
                };
                read_node(disk.node(self.place.offset as usize + self.at, self.buffer)?).expect(GENUINE)
            }
        };
        self.at += len;
        Ok((node, child))
    }

    /// Writes the root of a segment that has a ladder, and that too if the root is opened. Says whether the root's
    /// child is still to be written.
    pub fn prove_ladder(
        &mut self,
        link: &Link,
        pass: &Pass<'_>,
        one_symbol: bool,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unavailable> {
        let Some(Hung { ladder, digests, digest }) = link.ladder.as_deref() else { return Ok(true) };
        let ((sum, child), usable) = (self.next()?, pass.sum_use(one_symbol));
        if !pass.opens(usable, sum.label).expect(GENUINE) {
            sum.put(out);
            digest.encode(out);
            return Ok(false);
        }
        // A ladder is written against its summary.
        let climbed = (pass.axis(usable, &link.bounds) == Some(Axis::Qty))
            .then(|| ladder.as_deref().expect("the links were read for a proof that climbs"));
        let climbed = climbed.filter(|ladder| ladder.settles(&pass.plan.filter));
        if climbed.is_some() {
            sum.put(out)
        } else {
            put_opened(sum, out)
        }
        let by_time = || child.map_or(Digest::default(), |(child, _)| child);
        Ok(!digests.prove(climbed, pass, by_time, out))
    }

    /// Writes the rest of the segment opened, which takes no judging.
    pub fn prove_all(&mut self, out: &mut Vec<u8>) -> Result<(), Unavailable> {
        while self.at < self.place.len as usize {
            put_opened(self.next()?.0, out);
        }
        Ok(())
    }

    /// Writes the next subtree as the verifier will read it.
    pub fn prove(&mut self, pass: &Pass<'_>, one_symbol: bool, out: &mut Vec<u8>) -> Result<(), Unavailable> {
        let (node, child) = self.next()?;
        if let Some((digest, len)) = child
            && !pass.opens(pass.sum_use(one_symbol), node.label).expect(GENUINE)
        {
            node.put(out);
            digest.encode(out);
            self.at += len;
            return Ok(());
        }
        put_opened(node, out);
        match node.tag {
            Tag::Sum => self.prove(pass, one_symbol, out),
            Tag::Symbol => self.prove(pass, true, out),
            Tag::List => (0..node.label[0]).try_for_each(|_| self.prove(pass, one_symbol, out)),
            _ => Ok(()),
        }
    }
}

/// Writes a node whose children follow, in its shortest form.
#[inline]
fn put_opened(node: Node<'_>, out: &mut Vec<u8>) {
    match (node.tag, node.label) {
        (Tag::Sum, _) => out.push(OPENED_SUM),
        (Tag::List, &[children]) if children < SHORT_RANGE => out.push(SHORT_LIST + children),
        _ => node.put(out),
    }
}
