//! A page's file of signed epochs: where each one's body starts and ends, then the epochs end to end.

use std::io;
use std::sync::Arc;

use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::node::PAGE_EPOCHS;

use super::blocks::Blocks;
use super::{FileId, Kind, damaged};
use crate::SignedEpoch;

const INDEX_BYTES: usize = 8 * PAGE_EPOCHS as usize;

#[derive(Debug)]
pub(crate) struct TradesFile {
    page: u64,
    blocks: Blocks,
    /// Each body's start and end. A body is the last part of its epoch.
    bodies: Vec<[usize; 2]>,
}

impl TradesFile {
    /// The file's contents.
    pub(super) fn build(epochs: &[Arc<SignedEpoch>]) -> Vec<u8> {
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

    pub(super) fn open(page: u64, blocks: Blocks) -> io::Result<Self> {
        let index = blocks.read(0..INDEX_BYTES)?;
        let edges: Vec<usize> =
            index.as_chunks().0.iter().map(|edge| u32::from_le_bytes(*edge) as usize).collect();
        Ok(Self { page, blocks, bodies: edges.as_chunks().0.to_vec() })
    }

    pub fn id(&self) -> FileId {
        FileId { kind: Kind::Trades, page: self.page }
    }

    pub fn epoch(&self, epoch: u64) -> io::Result<SignedEpoch> {
        let index = (epoch % PAGE_EPOCHS) as usize;
        let start = index.checked_sub(1).map_or(INDEX_BYTES, |before| self.bodies[before][1]);
        SignedEpoch::read_stored(&mut Reader::new(&self.blocks.read(start..self.bodies[index][1])?))
            .map_err(damaged)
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

/// Where the body lies of an epoch that ends at `end`.
fn index_entry(epoch: &SignedEpoch, end: usize) -> [[u8; 4]; 2] {
    [end - epoch.body.bytes().len(), end].map(|edge| (edge as u32).to_le_bytes())
}
