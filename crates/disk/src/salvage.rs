//! Copies what can still be read of a file.

use std::io::{self, Read, Seek, SeekFrom, Write};

use crate::is_damage;

/// What one bad sector takes with it: a page of the kernel's cache.
const BLOCK_BYTES: usize = 4 << 10;

/// What is read at a time while nothing fails.
const PIECE_BYTES: usize = 1 << 20;

/// Copies all of `from`, with zeros in place of each damaged block.
pub(crate) fn copy(from: &mut (impl Read + Seek), to: &mut impl Write) -> io::Result<()> {
    let (length, mut buffer) = (from.seek(SeekFrom::End(0))?, vec![0; PIECE_BYTES]);
    for offset in (0..length).step_by(PIECE_BYTES) {
        let piece = &mut buffer[..(length - offset).min(PIECE_BYTES as u64) as usize];
        read_at(from, offset, piece)?;
        to.write_all(piece)?;
    }
    Ok(())
}

fn read_at(from: &mut (impl Read + Seek), offset: u64, bytes: &mut [u8]) -> io::Result<()> {
    from.seek(SeekFrom::Start(offset))?;
    match from.read_exact(bytes) {
        Err(error) if is_damage(&error) => {}
        read => return read,
    }
    if bytes.len() <= BLOCK_BYTES {
        bytes.fill(0);
        return Ok(());
    }
    let mut blocks = (offset..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES));
    blocks.try_for_each(|(offset, block)| read_at(from, offset, block))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BAD: usize = PIECE_BYTES + 3 * BLOCK_BYTES;

    /// Reads that touch the byte at [`BAD`] fail with this error number.
    struct Failing(io::Cursor<Vec<u8>>, i32);

    impl Read for Failing {
        fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
            let start = self.0.position() as usize;
            match (start..start + bytes.len()).contains(&BAD) {
                true => Err(io::Error::from_raw_os_error(self.1)),
                false => self.0.read(bytes),
            }
        }
    }

    impl Seek for Failing {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn a_bad_sector_costs_only_its_block_and_any_other_error_ends_the_copy() {
        let (mut bytes, mut copied) = (vec![7; 2 * PIECE_BYTES + 5], Vec::new());
        copy(&mut Failing(io::Cursor::new(bytes.clone()), 13), &mut Vec::new()).unwrap_err();
        copy(&mut Failing(io::Cursor::new(bytes.clone()), 5), &mut copied).unwrap();
        bytes[BAD..BAD + BLOCK_BYTES].fill(0);
        assert!(copied == bytes);
    }
}
