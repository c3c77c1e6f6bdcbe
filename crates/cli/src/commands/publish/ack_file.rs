//! The `--acks` file: one JSON line a trade, in row order, with no gap however often runs are cut.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tickproof_publisher::Ack;
use tickproof_publisher::protocol::WINDOW_BATCHES;

use crate::exit::BadInput;

const LINE_START: &str = r#"{"row": "#;

/// All that the lines are made of.
const ALPHABET: &[u8] = b"{}\":, \n0123456789_cehimnopqrstw";

/// What a pipe takes whole or not at all, so that its reader never gets half a line.
const PIPE_BYTES: usize = 4096;

/// Holds a whole line and a torn one after it.
const TAIL_BYTES: u64 = 512;

/// The exchange repeats only a window of acknowledgements, so a power cut must lose fewer than that.
const BATCHES_PER_SYNC: usize = WINDOW_BATCHES / 2;

/// It is written in pieces of about this size, and synced after a piece once so many bytes are not.
const PIECE_BYTES: usize = 1 << 20;
const BYTES_PER_SYNC: usize = 16 << 20;

pub struct AckFile {
    path: PathBuf,
    file: File,
    /// False for a pipe or a terminal.
    on_disk: bool,
    /// Its last line when it was opened.
    last: Last,
    /// Whether it still holds something after `last`.
    has_leftovers: bool,
    unsynced: usize,
    unsynced_bytes: usize,
    text: Vec<u8>,
}

/// A file's last whole line, or zeros if it has none.
#[derive(Clone, Copy, Default)]
struct Last {
    row: u64,
    seq: u64,
    /// Where the line ends.
    end: u64,
}

impl AckFile {
    /// Refuses another kind of file, and changes nothing in this one. Its whole lines count only if `resume`.
    pub fn open(path: &Path, resume: bool, trades: &Path) -> Result<Self> {
        let identity = |path| fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino())).ok();
        if identity(path).is_some() && identity(path) == identity(trades) {
            bail!(BadInput("--acks names the file of trades".into()));
        }
        Self::try_open(path, resume).with_context(|| format!("--acks {}", path.display()))
    }

    fn try_open(path: &Path, resume: bool) -> Result<Self> {
        let on_disk = path.is_file() || !path.exists();
        let file = File::options().read(on_disk).append(true).create(true).open(path)?;
        let (mut last, mut has_leftovers) = (Last::default(), false);
        if on_disk {
            if let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
                bail!("another run is writing it");
            }
            let length = file.metadata()?.len();
            let is_plain = !resume && last_line(&file, length)?.is_some();
            let intact = if is_plain { Some(length) } else { before_hole(&file)? };
            let Some(found) = intact.map(|length| last_line(&file, length)).transpose()?.flatten() else {
                bail!(BadInput("it holds something other than acknowledgements".into()));
            };
            last = if resume { found } else { last };
            has_leftovers = last.end < length;
            if last.end > 0 {
                // The last run may have ended at a failed sync.
                let start = length.saturating_sub((BYTES_PER_SYNC + 2 * PIECE_BYTES) as u64);
                tickproof_disk::write_again(&file, &File::options().write(true).open(path)?, start)?;
                file.sync_data()?;
            }
        }
        Ok(Self {
            path: path.into(),
            file,
            on_disk,
            last,
            has_leftovers,
            unsynced: 0,
            unsynced_bytes: 0,
            text: Vec::new(),
        })
    }

    /// Removes the lines of an earlier stream, or a torn one of this stream.
    pub fn drop_leftovers(&mut self) -> Result<()> {
        if self.has_leftovers {
            // A power cut must not bring back lines that would pass for this run's.
            let cut = self.file.set_len(self.last.end).and_then(|()| self.file.sync_all());
            cut.with_context(|| format!("cannot write {}", self.path.display()))?;
            self.has_leftovers = false;
        }
        Ok(())
    }

    pub fn is_on_disk(&self) -> bool {
        self.on_disk
    }

    /// How many rows it listed when it was opened.
    pub fn rows(&self) -> u64 {
        self.last.row
    }

    /// The sequence number of the last of them.
    pub fn last_seq(&self) -> u64 {
        self.last.seq
    }

    /// Adds the rows that it did not list when it was opened. Another run may have written those since this one began.
    pub fn append(&mut self, ack: &Ack) -> Result<()> {
        self.drop_leftovers()?;
        let end = format!(", \"time_ns\": \"{}\", \"epoch\": {}}}\n", ack.time_ns, ack.epoch);
        let most = if self.on_disk { PIECE_BYTES } else { PIPE_BYTES - TAIL_BYTES as usize };
        for (row, seq) in (ack.first_row..ack.end_row()).zip(ack.first_seq..) {
            if row <= self.last.row {
                ensure!(row < self.last.row || seq == self.last.seq, "another run has written --acks");
                continue;
            }
            write!(self.text, "{LINE_START}{row}, \"seq\": {seq}{end}")?;
            if self.text.len() >= most || row + 1 == ack.end_row() {
                self.file
                    .write_all(&self.text)
                    .with_context(|| format!("cannot write {}", self.path.display()))?;
                self.unsynced_bytes += self.text.len();
                self.text.clear();
                if self.unsynced_bytes >= BYTES_PER_SYNC {
                    self.sync()?;
                }
            }
        }
        self.unsynced += 1;
        if self.unsynced < BATCHES_PER_SYNC { Ok(()) } else { self.sync() }
    }

    pub fn sync(&mut self) -> Result<()> {
        (self.unsynced, self.unsynced_bytes) = (0, 0);
        let synced = if self.on_disk { self.file.sync_data() } else { Ok(()) };
        synced.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The length up to the first zeros, which a power cut leaves for what had not reached the disk. `None` if what follows
/// them is no part of an acknowledgement file.
fn before_hole(file: &File) -> io::Result<Option<u64>> {
    let (mut reader, mut length, mut has_hole) = (BufReader::with_capacity(1 << 20, file), 0, false);
    while let block @ [_, ..] = reader.fill_buf()? {
        let intact = if has_hole { 0 } else { memchr::memchr(0, block).unwrap_or(block.len()) };
        if !block[intact..].iter().all(|byte| *byte == 0 || ALPHABET.contains(byte)) {
            return Ok(None);
        }
        let read = block.len();
        (length, has_hole) = (length + intact as u64, intact < read);
        reader.consume(read);
    }
    Ok(Some(length))
}

/// The last whole line of the first `length` bytes, or `None` if this is no acknowledgement file.
fn last_line(file: &File, length: u64) -> io::Result<Option<Last>> {
    let start = length.saturating_sub(TAIL_BYTES);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    let mut lines = tail.rsplit(|byte| *byte == b'\n');
    let torn = lines.next().unwrap_or_default();
    if !torn.iter().zip(LINE_START.as_bytes()).all(|(found, expected)| found == expected) {
        return Ok(None);
    }
    let parse = |line| {
        let ack: serde_json::Value = serde_json::from_slice(line).ok()?;
        Some(Last { row: ack["row"].as_u64()?, seq: ack["seq"].as_u64()?, end: length - torn.len() as u64 })
    };
    Ok(lines.next().map_or((start == 0).then(Last::default), parse))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ack(first_row: u64) -> Ack {
        Ack { first_row, count: 13 - first_row, first_seq: first_row + 16, time_ns: u64::MAX, epoch: 42 }
    }

    #[test]
    fn a_file_cut_at_any_byte_is_completed() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("acks");
        AckFile::open(&path, false, "-".as_ref()).unwrap().append(&ack(1)).unwrap();
        let whole = fs::read_to_string(&path).unwrap();
        assert!(whole.starts_with(
            "{\"row\": 1, \"seq\": 17, \"time_ns\": \"18446744073709551615\", \"epoch\": 42}\n"
        ));
        for cut in 0..=whole.len() {
            fs::write(&path, &whole[..cut]).unwrap();
            let mut file = AckFile::open(&path, true, "-".as_ref()).unwrap();
            file.append(&ack(file.rows() + 1)).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), whole);
        }
    }

    #[test]
    fn a_file_with_a_hole_at_any_byte_is_completed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        AckFile::open(file.path(), false, "-".as_ref()).unwrap().append(&ack(1)).unwrap();
        let whole = fs::read(&file).unwrap();
        for start in 0..whole.len() {
            let mut holed = whole.clone();
            holed[start..].iter_mut().take(100).for_each(|byte| *byte = 0);
            fs::write(&file, holed).unwrap();
            let mut acks = AckFile::open(file.path(), true, "-".as_ref()).unwrap();
            acks.append(&ack(acks.rows() + 1)).unwrap();
            assert_eq!(fs::read(&file).unwrap(), whole);
        }
    }

    #[test]
    fn another_kind_of_file_is_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, resume) in [("symbol,price,qty\n", true), ("id = 1", false), ("\0\0binary", true)] {
            fs::write(&file, text).unwrap();
            assert!(AckFile::open(file.path(), resume, "-".as_ref()).is_err());
            assert_eq!(fs::read_to_string(&file).unwrap(), text);
        }
    }
}
