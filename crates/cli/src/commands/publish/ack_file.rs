//! The `--acks` file: one JSON line a trade, in row order, with no gap however often runs are cut.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tickproof_publisher::Ack;
use tickproof_publisher::protocol::WINDOW_BATCHES;

use crate::exit::BadInput;

const LINE_START: &str = r#"{"row": "#;

/// Holds a whole line and a torn one after it.
const TAIL_BYTES: u64 = 512;

/// The exchange repeats only a window of acknowledgements, so a power cut must lose fewer than that.
const BATCHES_PER_SYNC: usize = WINDOW_BATCHES / 2;

pub struct AckFile {
    path: PathBuf,
    file: File,
    /// False for a pipe or a terminal.
    on_disk: bool,
    rows: u64,
    unsynced: usize,
    text: Vec<u8>,
}

impl AckFile {
    /// Keeps the file's whole lines if `resume`, and otherwise empties it. Never harms another kind of file.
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
        let mut rows = 0;
        if on_disk {
            if let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
                bail!("another run is writing it");
            }
            let Some(whole) = whole_lines(&file)? else {
                bail!(BadInput("it holds something other than acknowledgements".into()));
            };
            let length;
            (rows, length) = if resume { whole } else { (0, 0) };
            file.set_len(length)?;
        }
        Ok(Self { path: path.into(), file, on_disk, rows, unsynced: 0, text: Vec::new() })
    }

    /// How many rows it listed when it was opened.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn append(&mut self, ack: &Ack) -> Result<()> {
        let end = format!(", \"time_ns\": \"{}\", \"epoch\": {}}}\n", ack.time_ns, ack.epoch);
        self.text.clear();
        for (row, seq) in (ack.first_row..ack.end_row()).zip(ack.first_seq..) {
            write!(self.text, "{LINE_START}{row}, \"seq\": {seq}{end}")?;
        }
        self.file.write_all(&self.text).with_context(|| format!("cannot write {}", self.path.display()))?;
        self.unsynced += 1;
        if self.unsynced < BATCHES_PER_SYNC { Ok(()) } else { self.sync() }
    }

    pub fn sync(&mut self) -> Result<()> {
        self.unsynced = 0;
        let synced = if self.on_disk { self.file.sync_data() } else { Ok(()) };
        synced.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The last whole line's row and where that line ends, or `None` if this is no acknowledgement file.
fn whole_lines(file: &File) -> io::Result<Option<(u64, u64)>> {
    let length = file.metadata()?.len();
    let start = length.saturating_sub(TAIL_BYTES);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    let mut lines = tail.rsplit(|byte| *byte == b'\n');
    let torn = lines.next().unwrap_or_default();
    if !torn.iter().zip(LINE_START.as_bytes()).all(|(found, expected)| found == expected) {
        return Ok(None);
    }
    let row = match lines.next() {
        Some(line) => {
            serde_json::from_slice::<serde_json::Value>(line).ok().and_then(|ack| ack["row"].as_u64())
        }
        None => (start == 0).then_some(0),
    };
    Ok(row.map(|row| (row, length - torn.len() as u64)))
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
    fn another_kind_of_file_is_left_alone() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, resume) in [("symbol,price,qty\n", true), ("id = 1", false)] {
            fs::write(&file, text).unwrap();
            assert!(AckFile::open(file.path(), resume, "-".as_ref()).is_err());
            assert_eq!(fs::read_to_string(&file).unwrap(), text);
        }
    }
}
