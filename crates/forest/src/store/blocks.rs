//! Files in which any range can be read and checked on its own.
//!
//! A file is a run of 1,024-byte blocks, the last of them shorter. Each ends in a CRC-32 that also covers
//! the feed, the file's name and the block's number. The contents begin with the format and their length.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tickproof_core::Feed;
use tickproof_core::codec::Malformed;
use tickproof_disk::Disk;

use super::damaged;
use crate::Sink;

const BLOCK_BYTES: usize = 1024;
const DATA_BYTES: usize = BLOCK_BYTES - 4;
/// Ends in the version of every file that a forest stores.
const MAGIC: [u8; 4] = *b"TPD1";
const PREFIX_BYTES: usize = MAGIC.len() + 8;
/// Blocks written in one call.
const BATCH_BLOCKS: usize = 256;

fn seed(feed: &Feed, name: &str) -> u32 {
    crc32fast::hash(&[&feed.id.0, name.as_bytes()].concat())
}

fn checksum(seed: u32, block: usize, data: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed ^ block as u32);
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

/// What contents of this length take.
pub(super) fn disk_bytes(len: usize) -> u64 {
    (PREFIX_BYTES + len + 4 * (PREFIX_BYTES + len).div_ceil(DATA_BYTES)) as u64
}

/// What a file holds: its length, and what passes its bytes on piece by piece.
pub(super) fn whole(contents: &[u8]) -> (usize, impl FnOnce(Sink<'_>)) {
    (contents.len(), |each: Sink<'_>| each(contents))
}

/// Writes the `len` bytes that `pass` gives as the file `name`, into `file` from `offset` on.
pub(super) fn write(
    disk: &dyn Disk,
    file: &File,
    mut offset: u64,
    name: &str,
    feed: &Feed,
    (len, pass): (usize, impl FnOnce(Sink<'_>)),
) -> io::Result<()> {
    let (capacity, end) =
        ((BATCH_BLOCKS * BLOCK_BYTES).min(disk_bytes(len) as usize), offset + disk_bytes(len));
    let (seed, mut blocks, mut buffer, mut written) =
        (seed(feed, name), 0, Vec::with_capacity(capacity), Ok(()));
    let mut close_block = |buffer: &mut Vec<u8>| {
        let sum = checksum(seed, blocks, &buffer[buffer.len() - buffer.len() % BLOCK_BYTES..]);
        buffer.extend_from_slice(&sum);
        blocks += 1;
    };
    let mut put = |mut part: &[u8]| {
        while written.is_ok()
            && let Some(piece @ [_, ..]) =
                part.split_off(..part.len().min(DATA_BYTES - buffer.len() % BLOCK_BYTES))
        {
            buffer.extend_from_slice(piece);
            if buffer.len() % BLOCK_BYTES == DATA_BYTES {
                close_block(&mut buffer);
            }
            if buffer.len() == BATCH_BLOCKS * BLOCK_BYTES {
                written = disk.write_at(file, &buffer, offset);
                offset += buffer.len() as u64;
                buffer.clear();
            }
        }
    };
    put(&MAGIC);
    put(&(len as u64).to_le_bytes());
    pass(&mut put);
    written?;
    if !buffer.len().is_multiple_of(BLOCK_BYTES) {
        close_block(&mut buffer);
    }
    assert_eq!(offset + buffer.len() as u64, end, "the contents have the stated length");
    disk.write_at(file, &buffer, offset)
}

/// An open file.
#[derive(Debug)]
pub(super) struct Blocks {
    file: File,
    start: u64,
    seed: u32,
    disk_bytes: usize,
    len: usize,
}

impl Blocks {
    /// The file `name`, which lies in `range` of `file`.
    pub fn open(file: File, range: Range<u64>, name: &str, feed: &Feed) -> io::Result<Self> {
        let disk_bytes = (range.end - range.start) as usize;
        let len = disk_bytes.saturating_sub(4 * disk_bytes.div_ceil(BLOCK_BYTES) + PREFIX_BYTES);
        let blocks = Self { file, start: range.start, seed: seed(feed, name), disk_bytes, len };
        let mut prefix = Vec::new();
        blocks.read_blocks(0..1, &mut prefix)?;
        check_prefix(&prefix, name, len).map(|()| blocks)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Has the kernel forget what it has cached of the file and need not write, so that a read goes to the disk.
    pub fn uncache(&self) {
        #[cfg(target_os = "linux")]
        {
            // The kernel keeps a run of pages that lies partly outside the range.
            const RUN_BYTES: u64 = 2 << 20;
            let start = self.start - self.start % RUN_BYTES;
            let length = (self.start - start + self.disk_bytes as u64).next_multiple_of(RUN_BYTES);
            rustix::fs::fadvise(&self.file, start, length.try_into().ok(), rustix::fs::Advice::DontNeed).ok();
        }
    }

    /// Fills `buffer` with at least the contents in `range`, and returns where in it they start.
    pub fn read_around(&self, range: Range<usize>, buffer: &mut Vec<u8>) -> io::Result<usize> {
        if range.start > range.end || range.end > self.len {
            return Err(damaged(Malformed("a read past the end")));
        }
        let (start, end) = (range.start + PREFIX_BYTES, range.end + PREFIX_BYTES);
        self.read_blocks(start / DATA_BYTES..end.div_ceil(DATA_BYTES), buffer)?;
        Ok(start % DATA_BYTES)
    }

    pub fn read(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::new();
        let start = self.read_around(range.clone(), &mut buffer)?;
        buffer.truncate(start + range.len());
        buffer.drain(..start);
        Ok(buffer)
    }

    fn read_blocks(&self, blocks: Range<usize>, buffer: &mut Vec<u8>) -> io::Result<()> {
        let start = blocks.start * BLOCK_BYTES;
        buffer.resize((blocks.end * BLOCK_BYTES).min(self.disk_bytes).saturating_sub(start), 0);
        self.file.read_exact_at(buffer, self.start.saturating_add(start as u64))?;
        strip_checksums(self.seed, blocks, buffer)
    }
}

/// What the file `name` holds, given all its bytes.
pub(super) fn contents(mut stored: Vec<u8>, name: &str, feed: &Feed) -> io::Result<Vec<u8>> {
    strip_checksums(seed(feed, name), 0..stored.len().div_ceil(BLOCK_BYTES).max(1), &mut stored)?;
    check_prefix(&stored, name, stored.len().saturating_sub(PREFIX_BYTES))?;
    stored.drain(..PREFIX_BYTES);
    Ok(stored)
}

fn check_prefix(start: &[u8], name: &str, len: usize) -> io::Result<()> {
    match start.strip_prefix(&MAGIC) {
        None => {
            Err(io::Error::new(io::ErrorKind::Unsupported, format!("{name} was written by a later release")))
        }
        Some(rest) if rest.starts_with(&(len as u64).to_le_bytes()) => Ok(()),
        Some(_) => Err(damaged(Malformed("the file has the wrong length"))),
    }
}

/// Checks the `blocks` in `buffer`, and leaves only their data there.
fn strip_checksums(seed: u32, blocks: Range<usize>, buffer: &mut Vec<u8>) -> io::Result<()> {
    let mut kept = 0;
    for (block, at) in blocks.zip((0..).step_by(BLOCK_BYTES)) {
        match buffer[at..buffer.len().min(at + BLOCK_BYTES)].split_last_chunk() {
            Some((data, sum)) if *sum == checksum(seed, block, data) => {
                let len = data.len();
                buffer.copy_within(at..at + len, kept);
                kept += len;
            }
            _ => return Err(damaged(Malformed("a block fails its checksum"))),
        }
    }
    buffer.truncate(kept);
    Ok(())
}
