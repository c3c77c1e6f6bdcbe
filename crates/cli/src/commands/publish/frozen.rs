//! A file that is read several times, and gives the same bytes each time or fails.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};

const BLOCK_BYTES: u64 = 1 << 16;

/// A range of an open file. What is appended to the file is no part of it.
pub struct Frozen {
    file: Arc<File>,
    range: Range<u64>,
    /// Of each block, as it was first read.
    hashes: Mutex<Vec<[u8; 32]>>,
}

impl Frozen {
    pub fn new(file: Arc<File>, range: Range<u64>) -> Arc<Self> {
        Arc::new(Self { file, range, hashes: Mutex::default() })
    }

    /// From the start.
    pub fn read(self: &Arc<Self>) -> impl Read + Send + use<> {
        Pass { frozen: self.clone(), blocks: 0, block: Cursor::default() }
    }
}

struct Pass {
    frozen: Arc<Frozen>,
    /// How many have been read.
    blocks: usize,
    block: Cursor<Vec<u8>>,
}

impl Read for Pass {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Frozen { file, range, hashes } = &*self.frozen;
        let start = range.start + self.blocks as u64 * BLOCK_BYTES;
        if self.block.position() == self.block.get_ref().len() as u64 && start < range.end {
            let changed = || io::Error::other("it changed while it was being published");
            let mut block = vec![0; BLOCK_BYTES.min(range.end - start) as usize];
            let is_short = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
            file.read_exact_at(&mut block, start)
                .map_err(|error| if is_short(&error) { changed() } else { error })?;
            let (hash, mut hashes) = (<[u8; 32]>::from(Sha256::digest(&block)), hashes.lock());
            match hashes.get(self.blocks) {
                Some(first) if *first != hash => return Err(changed()),
                Some(_) => {}
                None => hashes.push(hash),
            }
            (self.blocks, self.block) = (self.blocks + 1, Cursor::new(block));
        }
        self.block.read(buffer)
    }
}
