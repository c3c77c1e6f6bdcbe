//! The log on disk: numbered files of checksummed records, only ever appended to.
//!
//! A record is its length (4 bytes), a CRC-32 of its offset, length and payload (4 bytes), and the
//! payload. An empty record follows each fsync. It tells a torn tail, which nobody was told is durable,
//! from damage to something that was: only the second has such a mark after it.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::consensus::folder::Folder;
use crate::consensus::types::Entry;

/// A file is closed at this size. Space is freed a file at a time.
const SEGMENT_BYTES: u64 = 32 << 20;

const HEADER_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Entry(Entry),
    /// Entries from this index on are void.
    Truncate(u64),
}

struct Segment {
    number: u64,
    /// No entry in the file has this index or a higher one.
    end_index: u64,
}

/// What the files hold, found without changing them.
#[derive(Default)]
pub(super) struct Scan {
    pub(super) records: Vec<Record>,
    /// Set if records that were durable cannot be read.
    pub(super) damage: Option<String>,
    readable: Vec<Segment>,
    /// The intact records of the last readable file.
    tail: Vec<u8>,
    /// The files after the damage.
    unreadable: Vec<u64>,
    /// Those before all the others that the log does not need.
    covered: Vec<u64>,
}

impl Scan {
    /// The snapshot stands for the entries before `first_index`. Files that hold only such may be cut short or absent, as
    /// in a folder that was copied while the node ran, and again afterwards.
    pub(super) fn read(folder: &Folder, first_index: u64) -> Result<Self> {
        let mut numbers = Vec::new();
        for file in fs::read_dir(&folder.path)? {
            let name = file?.file_name();
            numbers.extend(name.to_str().and_then(|name| name.strip_prefix("log-")?.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        let scan = Self::read_files(folder, &numbers)?;
        if scan.damage.is_none() {
            return Ok(scan);
        }
        let mut covered = 0;
        for (place, &number) in numbers.iter().enumerate() {
            let Self { records, .. } = Self::read_files(folder, &[number])?;
            // A record voids whatever came before it at its index or later.
            if records.first().is_some_and(|record| record.index() <= first_index) {
                covered = place;
            }
            if records.iter().any(|record| record.end_index() > first_index) {
                break;
            }
        }
        let (covered, needed) = numbers.split_at(covered);
        Ok(Self { covered: covered.into(), ..Self::read_files(folder, needed)? })
    }

    fn read_files(folder: &Folder, numbers: &[u64]) -> Result<Self> {
        let mut scan = Self::default();
        for &number in numbers {
            if scan.damage.is_none() && scan.readable.last().is_some_and(|last| last.number + 1 != number) {
                scan.damage = Some(format!("the file before {} is missing", path(folder, number).display()));
            }
            if scan.damage.is_some() {
                scan.unreadable.push(number);
            } else {
                scan.read_file(folder, number, numbers.last() == Some(&number))?;
            }
        }
        Ok(scan)
    }

    fn read_file(&mut self, folder: &Folder, number: u64, last: bool) -> Result<()> {
        let path = path(folder, number);
        let (mut bytes, is_all) = folder.readable(&path)?;
        let (mut offset, mut end_index) = (0, 0);
        while let Some(payload) = payload_at(&bytes, offset) {
            offset += HEADER_BYTES + payload.len();
            if !payload.is_empty() {
                let record = postcard::from_bytes(payload)
                    .with_context(|| format!("cannot decode {}", path.display()))?;
                end_index = end_index.max(Record::end_index(&record));
                self.records.push(record);
            }
        }
        let marked = |at| bytes[at..].starts_with(&[0; 4]) && payload_at(&bytes, at).is_some();
        if !is_all || offset < bytes.len() && (!last || (offset..bytes.len()).any(marked)) {
            self.damage = Some(format!("{} is damaged at byte {offset}", path.display()));
        }
        self.readable.push(Segment { number, end_index });
        bytes.truncate(offset);
        self.tail = bytes;
        Ok(())
    }

    /// Gives up every record, because they do not continue the snapshot.
    pub(super) fn condemn(&mut self, damage: String) {
        self.damage = Some(damage);
        self.unreadable.extend(self.readable.drain(..).map(|segment| segment.number));
        self.tail.clear();
    }

    /// Cuts the files back to what was readable, and opens the last for appending.
    pub(super) fn into_writer(mut self, folder: Folder) -> Result<Segments> {
        self.covered.iter().try_for_each(|number| fs::remove_file(path(&folder, *number)))?;
        for &number in &self.unreadable {
            folder.keep_damaged(&path(&folder, number))?;
            fs::remove_file(path(&folder, number))?;
        }
        let current = match self.readable.pop() {
            Some(last) if self.damage.is_some() => {
                folder.keep_damaged(&path(&folder, last.number)).map(|()| last)?
            }
            other => other.unwrap_or(Segment { number: 0, end_index: 0 }),
        };
        // An earlier run's last sync may have failed, and left records that only the page cache will ever hold. Each
        // file before the last was synced before the next one was made.
        let file = folder.write(&path(&folder, current.number), &self.tail)?;
        let (closed, length) = (self.readable.into(), self.tail.len() as u64);
        Ok(Segments { folder, closed, current, file, length, unwritten: Vec::new() })
    }
}

/// Appends to the log's files.
pub(super) struct Segments {
    folder: Folder,
    closed: VecDeque<Segment>,
    current: Segment,
    file: File,
    /// The bytes written to `file`.
    length: u64,
    unwritten: Vec<u8>,
}

impl Segments {
    /// Queues a record for the next [`sync`](Self::sync).
    pub(super) fn push(&mut self, record: &Record) {
        self.current.end_index = self.current.end_index.max(record.end_index());
        let start = self.unwritten.len();
        self.unwritten.extend([0; HEADER_BYTES]);
        postcard::to_io(record, &mut self.unwritten).expect("a vector takes any record");
        let (header_bytes, payload) = self.unwritten[start..].split_at_mut(HEADER_BYTES);
        header_bytes.copy_from_slice(&header(self.length + start as u64, payload));
    }

    /// Makes the queued records durable. After an error nothing more may be written.
    pub(super) fn sync(&mut self) -> Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let path = path(&self.folder, self.current.number);
        let mut write = || {
            self.folder.host.write(&path, &self.file, &self.unwritten)?;
            self.folder.host.sync(&path, &self.file)?;
            self.length += self.unwritten.len() as u64;
            self.unwritten.clear();
            if self.length < SEGMENT_BYTES {
                self.folder.host.write(&path, &self.file, &header(self.length, &[]))?;
                self.length += HEADER_BYTES as u64;
            } else {
                // The next file's existence is this one's last mark.
                let next = Segment { number: self.current.number + 1, end_index: 0 };
                (self.file, self.length) = (open(&self.folder, next.number)?, 0);
                self.closed.push_back(std::mem::replace(&mut self.current, next));
            }
            io::Result::Ok(())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Takes out the oldest files that hold no entry after `index`, for the caller to remove in order.
    pub(super) fn release(&mut self, index: u64) -> Vec<PathBuf> {
        let released =
            std::iter::from_fn(|| self.closed.pop_front_if(|oldest| oldest.end_index <= index + 1));
        released.map(|segment| path(&self.folder, segment.number)).collect()
    }
}

impl Record {
    fn index(&self) -> u64 {
        match self {
            Self::Entry(entry) => entry.log_id.index,
            Self::Truncate(index) => *index,
        }
    }

    fn end_index(&self) -> u64 {
        match self {
            Self::Entry(entry) => entry.log_id.index + 1,
            Self::Truncate(_) => 0,
        }
    }
}

fn path(folder: &Folder, number: u64) -> PathBuf {
    folder.path.join(format!("log-{number:010}"))
}

fn open(folder: &Folder, number: u64) -> io::Result<File> {
    let file = File::options().create(true).append(true).open(path(folder, number))?;
    folder.sync()?;
    Ok(file)
}

fn header(offset: u64, payload: &[u8]) -> [u8; HEADER_BYTES] {
    let length = payload.len() as u32;
    let mut sum = crc32fast::Hasher::new();
    for part in [&offset.to_le_bytes()[..], &length.to_le_bytes(), payload] {
        sum.update(part);
    }
    (u64::from(sum.finalize()) << 32 | u64::from(length)).to_le_bytes()
}

/// The payload of the record at `offset`, if an intact one starts there.
fn payload_at(bytes: &[u8], offset: usize) -> Option<&[u8]> {
    let (stored, rest) = bytes[offset..].split_first_chunk::<HEADER_BYTES>()?;
    let payload = rest.get(..u64::from_le_bytes(*stored) as u32 as usize)?;
    (header(offset as u64, payload) == *stored).then_some(payload)
}
