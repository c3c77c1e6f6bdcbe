//! A page's file of signed epochs: where each one's body starts and ends, then the epochs end to end.

use std::io::{self, Read};
use std::sync::Arc;

use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Details, Digest, Head, Keyring, Nonce, Rejection, Tag};

use super::blocks::Blocks;
use super::{FileId, Kind, damaged, vetting};
use crate::{MAX_BODY_BYTES, MAX_NONCE_ROOTS, SignedEpoch};

const INDEX_BYTES: usize = 8 * PAGE_EPOCHS as usize;
/// More than an epoch has before its body.
const MAX_HEAD_BYTES: usize = 4096 + MAX_NONCE_ROOTS * size_of::<Nonce>();

#[derive(Debug)]
pub(crate) struct TradesFile {
    page: u64,
    blocks: Blocks,
    /// Each body's start and end. A body is the last part of its epoch.
    bodies: Vec<[usize; 2]>,
}

impl TradesFile {
    /// The file's contents.
    pub(crate) fn build(epochs: &[Arc<SignedEpoch>]) -> Vec<u8> {
        let mut out = Vec::with_capacity(epochs.iter().map(|epoch| epoch.body.bytes().len() + 1024).sum());
        out.resize(INDEX_BYTES, 0);
        for (index, epoch) in epochs.iter().enumerate() {
            epoch.put_stored(&mut out);
            let edges = index_entry(epoch, out.len());
            out[8 * index..][..8].copy_from_slice(edges.as_flattened());
        }
        out
    }

    /// The epochs in a file's contents.
    pub(super) fn parse(bytes: &[u8]) -> Result<Vec<Arc<SignedEpoch>>, Malformed> {
        let mut reader = Reader::new(bytes);
        let index = reader.take(INDEX_BYTES)?;
        let read = |entry: &[u8]| {
            let epoch = SignedEpoch::read_stored(&mut reader)?;
            let indexed = entry == index_entry(&epoch, bytes.len() - reader.rest().len()).as_flattened();
            indexed.then(|| Arc::new(epoch)).ok_or(Malformed("a wrong index"))
        };
        let epochs = index.chunks(8).map(read).collect::<Result<_, _>>()?;
        reader.finish().map(|()| epochs)
    }

    /// The digest of each body in a file's untrusted contents, if little else is there.
    pub(super) fn body_digests(contents: &mut impl Read) -> Result<Vec<Digest>, Malformed> {
        read_each(contents, |contents, head, body| {
            vetting::read(contents, head).and_then(|_| vetting::digest(contents, Tag::Body, body))
        })
    }

    /// The epochs in a file's untrusted contents. Each must be signed before the next is read.
    pub(super) fn read_signed(
        contents: &mut impl Read,
        keyring: &mut Keyring,
    ) -> Result<Vec<Arc<SignedEpoch>>, Rejection> {
        read_each(contents, |contents, head, body| {
            let bytes = vetting::read(contents, head + body)?;
            let reader = &mut Reader::new(&bytes);
            let epoch = SignedEpoch::read_stored(reader)?;
            if !reader.is_empty() || epoch.body.bytes().len() != body {
                return Err(Malformed("a wrong index").into());
            }
            epoch.check(keyring).map(|_| Arc::new(epoch))
        })
    }

    pub(super) fn open(page: u64, blocks: Blocks) -> io::Result<Self> {
        Ok(Self { page, bodies: read_index(&blocks.read(0..INDEX_BYTES)?), blocks })
    }

    /// Whether its page has no trades.
    pub fn is_empty(&self) -> bool {
        self.bodies.iter().all(|[start, end]| start == end)
    }

    pub fn id(&self) -> FileId {
        FileId { kind: Kind::Trades, page: self.page }
    }

    pub fn epoch(&self, epoch: u64) -> io::Result<SignedEpoch> {
        let [start, _, end] = self.edges(epoch);
        SignedEpoch::read_stored(&mut Reader::new(&self.blocks.read(start..end)?)).map_err(damaged)
    }

    /// Reads none of the epoch's body.
    pub fn details(&self, epoch: u64) -> io::Result<Details> {
        self.front(epoch).map(|(_, details)| details)
    }

    pub(super) fn last_head(&self) -> io::Result<Head> {
        self.front(PAGE_EPOCHS - 1).map(|(head, _)| head)
    }

    pub(super) fn front(&self, epoch: u64) -> io::Result<(Head, Details)> {
        let [start, body, _] = self.edges(epoch);
        let front = SignedEpoch::read_front(&mut Reader::new(&self.blocks.read(start..body)?));
        front.map(|(_, signed, details)| (signed.head, details)).map_err(damaged)
    }

    /// Where an epoch starts, where its body does, and where both end.
    fn edges(&self, epoch: u64) -> [usize; 3] {
        let index = (epoch % PAGE_EPOCHS) as usize;
        let [body, end] = self.bodies[index];
        [index.checked_sub(1).map_or(INDEX_BYTES, |before| self.bodies[before][1]), body, end]
    }

    /// Fills `buffer` with at least `len` bytes of an epoch's body from `offset` on, and returns where they start.
    pub fn read_body(
        &self,
        epoch: u64,
        offset: usize,
        len: usize,
        buffer: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let start = self.bodies[(epoch % PAGE_EPOCHS) as usize][0] + offset;
        self.blocks.read_around(start..start + len, buffer)
    }
}

/// What `read` makes of each epoch in a file's untrusted contents, given the lengths of its head and its body.
fn read_each<R: Read, T, E: From<Malformed>>(
    contents: &mut R,
    mut read: impl FnMut(&mut R, usize, usize) -> Result<T, E>,
) -> Result<Vec<T>, E> {
    let mut at = INDEX_BYTES;
    let bodies = read_index(&vetting::read(contents, INDEX_BYTES)?);
    let each = bodies.into_iter().map(|[start, end]| {
        let head = start.checked_sub(std::mem::replace(&mut at, end)).filter(|head| *head <= MAX_HEAD_BYTES);
        let body = end.checked_sub(start).filter(|body| *body <= MAX_BODY_BYTES);
        let (head, body) = head.zip(body).ok_or(Malformed("a wrong index"))?;
        read(contents, head, body)
    });
    let all = each.collect::<Result<_, _>>()?;
    vetting::finish(contents)?;
    Ok(all)
}

fn read_index(index: &[u8]) -> Vec<[usize; 2]> {
    let edges: Vec<usize> =
        index.as_chunks().0.iter().map(|edge| u32::from_le_bytes(*edge) as usize).collect();
    edges.as_chunks().0.to_vec()
}

/// Where the body lies of an epoch that ends at `end`.
fn index_entry(epoch: &SignedEpoch, end: usize) -> [[u8; 4]; 2] {
    [end - epoch.body.bytes().len(), end].map(|edge| (edge as u32).to_le_bytes())
}
