//! A recording, written to a file as its results are taken.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use tickproof_core::{Epoch, Feed, recording};
use tickproof_disk::{Disk, Lock, RealDisk};
use tickproof_session::recording::Outline;

/// What a power cut loses or keeps as one.
const PAGE_BYTES: u64 = 4096;

/// Where the bytes of [`Client::take_recording`](crate::Client::take_recording) go. While it is open, no other
/// can be opened on the same file.
#[derive(Debug)]
pub struct RecordFile {
    file: File,
    /// A pipe or a device has none.
    lock: Option<Lock>,
    /// What a failed write has left over.
    unwritten: Vec<u8>,
    /// What it held when it was opened.
    pub(crate) earlier: Outline,
}

impl RecordFile {
    /// Overwrites nothing but a recording that is only a header. A client that `resumes` from a cursor carries
    /// on its own recording. With a cursor's file, use [`CursorFile::open_recording`](crate::CursorFile::open_recording).
    pub fn open(path: &Path, feed: &Feed, resumes: bool) -> io::Result<Self> {
        Self::open_synced(path, feed, resumes, u64::MAX)
    }

    /// Damage beyond the length that was last `synced` is cut off.
    pub(crate) fn open_synced(path: &Path, feed: &Feed, resumes: bool, synced: u64) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        if !file.metadata()?.is_file() {
            return Ok(Self { file, lock: None, unwritten: Vec::new(), earlier: Outline::default() });
        }
        // On Windows only the handle that holds a lock may read or write.
        let lock = Lock::file(File::options().read(true).write(true).open(path)?)?;
        let (header, mut start) = (recording::header(feed), Vec::new());
        lock.held().take(header.len() as u64 + 1).read_to_end(&mut start)?;
        let kept = match () {
            () if start.is_empty()
                || (start.starts_with(&recording::MAGIC) && header.starts_with(&start)) =>
            {
                Outline::default()
            }
            () if resumes && start.starts_with(&header) => outline(lock.held(), synced)?,
            _ => {
                let advice = "it exists; name another file, or remove it";
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, advice));
            }
        };
        lock.held().set_len(kept.length())?;
        lock.held().seek(SeekFrom::End(0))?;
        // A new file's name, if it has one, must outlast a power cut too.
        if let Ok(path) = fs::canonicalize(path) {
            RealDisk.sync_folder(path.parent().expect("a file is in a folder"))?;
        }
        Ok(Self { file: lock.held().try_clone()?, lock: Some(lock), unwritten: Vec::new(), earlier: kept })
    }

    /// The epoch of the latest result of the query, in any spelling, that it held when it was opened.
    pub fn last_result(&self, feed: &Feed, query: &str) -> Option<Epoch> {
        self.earlier.last_result_by_meaning(feed, query)
    }

    /// Call before acting on a result, so that no result lacks its proof. After an error nothing is lost: the next call,
    /// which may add no bytes, goes on where this one failed.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unwritten.extend_from_slice(bytes);
        while !self.unwritten.is_empty() {
            match self.file.write(&self.unwritten) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => drop(self.unwritten.drain(..written)),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Makes what was appended survive a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        self.lock.as_ref().map_or(Ok(()), |lock| lock.held().sync_data())
    }
}

/// Reads up to what a crash has torn. Beyond `synced`, a power cut may also have left pages of zeros.
fn outline(mut file: &File, synced: u64) -> io::Result<Outline> {
    let (mut outline, mut rest) = (Outline::default(), Vec::new());
    let written = written_length(file, synced)?;
    file.rewind()?;
    let mut reader = file.take(written);
    while reader.by_ref().take(1 << 20).read_to_end(&mut rest)? > 0 {
        match outline.read(&rest) {
            Ok(used) => drop(rest.drain(..used)),
            Err(_) if outline.length() >= synced => break,
            Err(error) => {
                return Err(io::Error::other(format!("it is damaged at byte {}: {error}", outline.length())));
            }
        }
    }
    Ok(outline)
}

/// The length without the first page of zeros beyond `synced` and all after it, and without zeros at the end.
fn written_length(mut file: &File, synced: u64) -> io::Result<u64> {
    let (whole, mut page) = (file.metadata()?.len(), Vec::new());
    let mut length = whole;
    for start in (0..length.div_ceil(PAGE_BYTES)).rev().map(|page| page * PAGE_BYTES) {
        let is_last = start + PAGE_BYTES >= length;
        if !is_last && start < synced {
            break;
        }
        page.clear();
        file.seek(SeekFrom::Start(start))?;
        file.take(PAGE_BYTES).read_to_end(&mut page)?;
        match page.iter().rposition(|byte| *byte > 0) {
            None => length = start,
            // The delivery of query 0's epoch 0 ends in two zeros.
            Some(last) if is_last && last + 3 < page.len() => length = start + last as u64 + 1,
            Some(_) => {}
        }
    }
    Ok(if synced <= whole { length.max(synced) } else { length })
}
