//! The file `register`, which is changed in place: that needs one sync and no room, and waits for no other file.
//!
//! It has two halves, which are written in turn, so a loss of power can tear only a change that nobody was told of. Each half
//! holds its record twice, so a damaged block does not pass for such a tear. A record is a block of [`MAGIC`], the feed's
//! id, a frame with a count of changes and the register, zeros and a CRC-32.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use tickproof_core::Digest;
use tickproof_disk::{Disk, Readers, replace};

use super::rules::Register;
use super::signed::SignedOffer;
use crate::wire::{fields, frame, invalid, unframe};

const MAGIC: &[u8] = b"TPG1";
const BLOCK_BYTES: usize = 4096;

struct Record {
    changes: u64,
    register: Register<SignedOffer>,
}

fields!(Record: changes, register);

/// Where a register is kept.
pub(super) struct Place {
    pub(super) path: PathBuf,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) feed_id: Digest,
}

/// A register that is synced.
pub(super) struct Stored {
    file: File,
    record: Record,
}

impl Stored {
    /// Begins a register with a new identity if the file is missing, or holds no sound record.
    pub(super) fn open(place: &Place) -> io::Result<Self> {
        let mut bytes = Vec::new();
        match place.disk.read(&place.path, &mut bytes) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let records = bytes.chunks_exact(BLOCK_BYTES).filter_map(|block| decode(block, place).transpose());
        let newest = records.collect::<io::Result<Vec<_>>>()?.into_iter().max_by_key(|it| it.changes);
        let record = newest.unwrap_or_else(|| {
            tracing::info!(path = %place.path.display(), "beginning a new register");
            Record { changes: 0, register: Register { identity: rand::random(), term: None, mark: None } }
        });
        // The last run may have failed to sync what was read. A full disk has no room for a second file.
        if bytes.len() != 4 * BLOCK_BYTES || record.changes == 0 {
            let file = replace(&*place.disk, &place.path, &encode(&record, place).repeat(4), Readers::All)?;
            return Ok(Self { file, record });
        }
        let mut stored = Self { file: File::options().write(true).open(&place.path)?, record };
        stored.store(place, stored.register().clone()).map(|()| stored)
    }

    pub(super) fn register(&self) -> &Register<SignedOffer> {
        &self.record.register
    }

    /// After an error the register is as it was, and the next call writes the same half again.
    pub(super) fn store(&mut self, place: &Place, register: Register<SignedOffer>) -> io::Result<()> {
        let record = Record { changes: self.record.changes + 1, register };
        let half = encode(&record, place).repeat(2);
        place.disk.write_at(&self.file, &half, record.changes % 2 * half.len() as u64)?;
        place.disk.sync(&place.path, &self.file)?;
        self.record = record;
        Ok(())
    }
}

fn encode(record: &Record, place: &Place) -> Vec<u8> {
    let mut block = [MAGIC, &place.feed_id.0, &frame(record)].concat();
    block.resize(BLOCK_BYTES - size_of::<u32>(), 0);
    block.extend(crc32fast::hash(&block).to_le_bytes());
    block
}

/// `None` if the block is damaged. A sound one of another feed or release is an error, since it is somebody's data.
fn decode(block: &[u8], place: &Place) -> io::Result<Option<Record>> {
    let sound = block.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
    let Some((body, _)) = sound else { return Ok(None) };
    let body = body.strip_prefix(MAGIC).ok_or_else(|| invalid("a later release has written it"))?;
    let body = body.strip_prefix(&place.feed_id.0).ok_or_else(|| invalid("it belongs to another feed"))?;
    let length = body.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
    let frame = body.get(..4 + length).ok_or_else(|| invalid("its record is too long"))?;
    unframe(&Bytes::copy_from_slice(frame)).map(Some).map_err(invalid)
}
