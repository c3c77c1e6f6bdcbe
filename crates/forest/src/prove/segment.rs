//! Proves from a segment by copying its stored nodes, reading no more of it than the proof opens.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Reader};
use tickproof_core::proof::node::{Node, PAGE_EPOCHS};
use tickproof_core::proof::pass::Pass;
use tickproof_core::{Digest, Tag};

use crate::body::Place;
use crate::store::TradesFile;
use crate::{Unavailable, View};

/// Why decoding a forest's own bytes cannot fail.
pub(super) const GENUINE: &str = "stored nodes were checked against a signed head";
/// Covers a node's tag and length, or a summary's digest and the length of its child.
const FRAMING_BYTES: usize = 40;
/// The first read of a segment. Each further read doubles, since a proof that opens much will open more.
const FIRST_READ_BYTES: usize = 512;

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

    /// Steps over the next node. For a summary, also returns its child's digest and length.
    #[inline]
    fn next(&mut self) -> Result<(Node<'_>, Option<(Digest, usize)>), Unavailable> {
        let bytes = match &mut self.bytes {
            Bytes::Memory(body) => &body[self.at..],
            Bytes::Disk(disk) => {
                let label_len =
                    Reader::new(&disk.load(self.at, FRAMING_BYTES)?[1..]).varint().expect(GENUINE);
                disk.load(self.at, label_len as usize + 2 * FRAMING_BYTES)?
            }
        };
        let reader = &mut Reader::new(bytes);
        let node = Node::read(reader).expect(GENUINE);
        let read_child =
            || (Digest::decode(reader).expect(GENUINE), reader.varint().expect(GENUINE) as usize);
        let child = (node.tag == Tag::Sum).then(read_child);
        self.at += bytes.len() - reader.rest().len();
        Ok((node, child))
    }

    /// The segment's digest. Its root is a summary or a bare leaf.
    pub fn digest(mut self) -> Result<Digest, Unavailable> {
        let (node, child) = self.next()?;
        Ok(node.digest(child.map(|(digest, _)| digest).as_slice()))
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
