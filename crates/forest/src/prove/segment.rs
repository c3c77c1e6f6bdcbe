//! Proves from a segment by copying its stored nodes, reading no more of it than the proof opens.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::proof::node::{Node, PAGE_EPOCHS};
use tickproof_core::proof::pass::Pass;
use tickproof_core::{Digest, Tag};

use crate::body::{Place, closed_root, summarise};
use crate::links::{Links, chain_base, offsets};
use crate::store::{PageRecord, TradesFile};
use crate::{GENUINE, Unavailable, View};

/// Covers a node's tag and length, or a summary's digest and the length of its child.
const FRAMING_BYTES: usize = 40;
/// The first read of a segment. Each further read doubles, since a proof that opens much will open more.
const FIRST_READ_BYTES: usize = 256;

/// A summary's child: its digest and its length.
type Child = (Digest, usize);

/// Makes the links of a finished page's chain from the roots of its segments.
pub(super) fn read_links(
    view: &View,
    page_start: u64,
    record: &PageRecord<'_>,
    buffer: &mut Vec<u8>,
) -> Result<Links, Unavailable> {
    let (mut links, mut chain) =
        (Links::with_capacity(record.mask.count_ones() as usize), chain_base(page_start, record.spine));
    for (offset, place) in offsets(record.mask).zip(record.places()) {
        let epoch = page_start + offset as u64;
        let mut source = Source::new(view, epoch, place, buffer)?;
        let (root, node, child) = closed_root(Source::peek(&mut source.bytes, source.at)?).expect(GENUINE);
        let stats = summarise(root).expect(GENUINE).total();
        chain = links.push(chain, epoch, node.digest(child.as_slice()), place, root, &stats);
    }
    Ok(links)
}

/// A segment's bytes, in memory or on disk.
pub(super) struct Source<'a> {
    /// The next unread byte, as an offset in the body.
    at: usize,
    bytes: Bytes<'a>,
}

enum Bytes<'a> {
    Memory(&'a [u8]),
    Disk(Disk<'a>),
}

struct Disk<'a> {
    view: &'a View,
    file: Arc<TradesFile>,
    epoch: u64,
    /// Where the segment ends in the body.
    end: usize,
    buffer: &'a mut Vec<u8>,
    /// An offset in the body, and where it is in the buffer.
    loaded: Option<(usize, usize)>,
    read_bytes: usize,
}

impl Disk<'_> {
    fn load(&mut self, at: usize, len: usize) -> Result<&[u8], Unavailable> {
        let len = len.min(self.end - at);
        let buffered = self
            .loaded
            .map(|(offset, start)| start + at - offset)
            .filter(|start| start + len <= self.buffer.len());
        let start = match buffered {
            Some(start) => start,
            None => {
                let read = self.file.read_body(
                    self.epoch,
                    at,
                    self.read_bytes.clamp(len, self.end - at),
                    self.buffer,
                );
                let start = self.view.archive.checked(self.file.id(), read)?;
                (self.loaded, self.read_bytes) = (Some((at, start)), 2 * self.read_bytes);
                start
            }
        };
        Ok(&self.buffer[start..])
    }
}

impl<'a> Source<'a> {
    pub fn new(
        view: &'a View,
        epoch: u64,
        place: Place,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Self, Unavailable> {
        let (at, end) = (place.offset as usize, (place.offset + place.len) as usize);
        let bytes = match view.in_memory(epoch) {
            Some(signed) => Bytes::Memory(signed.body.bytes()),
            None => {
                let file = view.archive.trades_file(epoch / PAGE_EPOCHS)?;
                Bytes::Disk(Disk {
                    view,
                    file,
                    epoch,
                    end,
                    buffer,
                    loaded: None,
                    read_bytes: FIRST_READ_BYTES,
                })
            }
        };
        Ok(Self { at, bytes })
    }

    /// The bytes from the next node on: at least that node, and a summary's digest and length.
    #[inline]
    fn peek<'b>(bytes: &'b mut Bytes<'_>, at: usize) -> Result<&'b [u8], Unavailable> {
        match bytes {
            Bytes::Memory(body) => Ok(&body[at..]),
            Bytes::Disk(disk) => {
                let label_len = Reader::new(&disk.load(at, FRAMING_BYTES)?[1..]).varint().expect(GENUINE);
                disk.load(at, label_len as usize + 2 * FRAMING_BYTES)
            }
        }
    }

    /// Steps over the next node. For a summary, also returns its child's digest and length.
    #[inline]
    fn next(&mut self) -> Result<(Node<'_>, Option<Child>), Unavailable> {
        let bytes = Self::peek(&mut self.bytes, self.at)?;
        let reader = &mut Reader::new(bytes);
        let node = Node::read(reader).expect(GENUINE);
        let read_child =
            || (Digest::decode(reader).expect(GENUINE), reader.varint().expect(GENUINE) as usize);
        let child = (node.tag == Tag::Sum).then(read_child);
        self.at += bytes.len() - reader.rest().len();
        Ok((node, child))
    }

    /// Writes the next subtree as the verifier will read it.
    pub fn prove(&mut self, pass: &Pass<'_>, one_symbol: bool, out: &mut Vec<u8>) -> Result<(), Unavailable> {
        let (node, child) = self.next()?;
        node.put(out);
        match (node.tag, child) {
            (_, Some((digest, len))) => {
                if pass.opens(pass.sum_use(one_symbol), node.label).expect(GENUINE) {
                    return self.prove(pass, one_symbol, out);
                }
                digest.encode(out);
                self.at += len;
                Ok(())
            }
            (Tag::Symbol, _) => self.prove(pass, true, out),
            (Tag::List, _) => (0..node.label[0]).try_for_each(|_| self.prove(pass, one_symbol, out)),
            _ => Ok(()),
        }
    }
}
