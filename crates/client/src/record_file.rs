//! A recording, written to a file as its results are taken.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::{Epoch, Feed, recording};
use tickproof_disk::{Disk, Lock, RealDisk, write_again};
use tickproof_session::recording::Outline;

/// What a power cut loses or keeps as one.
const PAGE_BYTES: u64 = 4096;
/// At most this much of a recording's end is not synced, so a power cut explains no damage further back.
const UNSYNCED_BYTES: u64 = 4 << 20;

/// Where the bytes of [`Client::take_recording`](crate::Client::take_recording) go. While it is open, no other
/// can be opened on the same file.
#[derive(Debug)]
pub struct RecordFile {
    /// A cursor's file shares it, so that neither can miss a sync that has failed for the other.
    pub(crate) writer: Arc<Mutex<Writer>>,
    /// A pipe or a device has none.
    _lock: Option<Lock>,
    /// Whether a query's start has yet to be synced.
    owes_sync: bool,
    /// What it held when it was opened.
    pub(crate) earlier: Outline,
}

/// The end of a recording. A failed sync may have dropped all that came since the last good one, although the next would
/// succeed. So those bytes are kept, and written again.
#[derive(Debug)]
pub(crate) struct Writer {
    file: File,
    /// The length that is on the disk. A pipe or a device has none.
    synced: Option<u64>,
    /// What follows that, and how much of it has been written.
    unsynced: Vec<u8>,
    written: usize,
}

impl Writer {
    fn shared(file: File, synced: Option<u64>) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { file, synced, unsynced: Vec::new(), written: 0 }))
    }

    /// Makes all that was appended survive a loss of power, and returns the file's length.
    pub fn sync(&mut self) -> io::Result<u64> {
        self.write_rest()?;
        self.sync_written().map(|()| self.synced.unwrap_or(0))
    }

    fn write_rest(&mut self) -> io::Result<()> {
        while self.written < self.unsynced.len() {
            if self.written == UNSYNCED_BYTES as usize {
                self.sync_written()?;
            }
            if let Some(synced) = self.synced.filter(|_| self.written == 0) {
                self.file.seek(SeekFrom::Start(synced))?;
            }
            let end = self.unsynced.len().min(UNSYNCED_BYTES as usize);
            match self.file.write(&self.unsynced[self.written..end]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => self.written += written,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn sync_written(&mut self) -> io::Result<()> {
        let written = std::mem::take(&mut self.written);
        if let Some(synced) = &mut self.synced {
            self.file.sync_data()?;
            *synced += written as u64;
        }
        self.unsynced.drain(..written);
        Ok(())
    }
}

impl RecordFile {
    /// Overwrites nothing but a recording that is only a header. A client that `resumes` from a cursor carries
    /// on its own recording. With a cursor's file, use [`CursorFile::open_recording`](crate::CursorFile::open_recording).
    pub fn open(path: &Path, feed: &Feed, resumes: bool) -> io::Result<Self> {
        Self::open_synced(path, feed, resumes, None)
    }

    /// What a crash has torn is cut off, and any other damage is an error. A cursor knows how much was `synced`.
    pub(crate) fn open_synced(
        path: &Path,
        feed: &Feed,
        resumes: bool,
        synced: Option<u64>,
    ) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        if !file.metadata()?.is_file() {
            let writer = Writer::shared(file, None);
            return Ok(Self { writer, _lock: None, owes_sync: false, earlier: Outline::default() });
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
            () if resumes && start.starts_with(&header) => outline(lock.held(), &header, synced)?,
            _ => {
                let advice = "it exists; name another file, or remove it";
                return Err(io::Error::new(io::ErrorKind::AlreadyExists, advice));
            }
        };
        lock.held().set_len(kept.length())?;
        lock.held().sync_data()?;
        // A new file's name, if it has one, must outlast a power cut too.
        if let Ok(path) = fs::canonicalize(path) {
            RealDisk.sync_folder(path.parent().expect("a file is in a folder"))?;
        }
        let writer = Writer::shared(lock.held().try_clone()?, Some(kept.length()));
        Ok(Self { writer, _lock: Some(lock), owes_sync: false, earlier: kept })
    }

    /// The epoch of the latest result of the query, in any spelling, that it held when it was opened.
    pub fn last_result(&self, feed: &Feed, query: &str) -> Option<Epoch> {
        self.earlier.last_result_by_meaning(feed, query)
    }

    /// The epoch at which the query, in any spelling, last started before it was opened.
    pub fn start(&self, feed: &Feed, query: &str) -> Option<Epoch> {
        self.earlier.start(feed, query)
    }

    /// Call before acting on a result, so that no result lacks its proof. After an error nothing is lost: the next call,
    /// which may add no bytes, goes on where this one failed.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        // Results whose proofs a power cut takes can be proven again only if their query's start is left.
        let mut added = Outline::default();
        self.owes_sync |= added.read(bytes).is_ok() && added.has_query();
        let mut writer = self.writer.lock();
        writer.unsynced.extend_from_slice(bytes);
        writer.write_rest()?;
        if self.owes_sync {
            writer.sync()?;
            self.owes_sync = false;
        }
        Ok(())
    }

    /// Makes what was appended survive a loss of power. After an error it may be called again.
    pub fn sync(&self) -> io::Result<()> {
        self.writer.lock().sync().map(drop)
    }
}

/// Reads up to what a crash has torn: an unfinished frame, or pages of zeros, in the last run's unsynced end.
fn outline(mut file: &File, header: &[u8], synced: Option<u64>) -> io::Result<Outline> {
    let (whole, mut outline, mut rest) = (file.metadata()?.len(), Outline::default(), Vec::new());
    // A file that is shorter is a new one under the old name.
    let synced = synced.filter(|synced| *synced <= whole);
    let lasting = synced.unwrap_or(whole.saturating_sub(UNSYNCED_BYTES));
    write_again(file, file, lasting)?;
    let written = written_length(file, lasting)?;
    file.rewind()?;
    let mut reader = file.take(written);
    while reader.by_ref().take(1 << 20).read_to_end(&mut rest)? > 0 {
        match outline.read(&rest) {
            Ok(used) => drop(rest.drain(..used)),
            Err(_) if synced.is_some() && outline.length() >= lasting => break,
            Err(error) => return Err(damaged(&outline, error)),
        }
    }
    let is_torn = match synced {
        Some(synced) => outline.length() >= synced,
        // A torn frame has no whole ones after it, and each run syncs all before its header.
        None if written == whole && outline.ends_whole(&rest) => false,
        None => file.read_to_end(&mut rest).map(|_| !rest.windows(header.len()).any(|it| it == header))?,
    };
    if is_torn {
        Ok(outline)
    } else {
        Err(damaged(&outline, "a frame is broken, and later proofs follow it"))
    }
}

fn damaged(outline: &Outline, how: impl Display) -> io::Error {
    io::Error::other(format!(
        "it is damaged at byte {}: {how}; keep it, and name another file",
        outline.length()
    ))
}

/// The length without the first page of zeros beyond `synced` and all after it, and without zeros at the end.
fn written_length(mut file: &File, synced: u64) -> io::Result<u64> {
    let (mut length, mut page) = (file.metadata()?.len(), Vec::new());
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
    Ok(length.max(synced))
}

#[cfg(target_os = "linux")]
#[test]
fn what_a_failed_sync_has_dropped_is_written_again_whoever_met_the_failure() {
    let root_key = tickproof_core::RootKey::new(&[0; 32]).public();
    let feed = Feed { genesis_ns: 0, epoch_ns: 100_000_000, id: tickproof_core::Digest([7; 32]), root_key };
    for is_cursors in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("proofs");
        let mut cursor = crate::CursorFile::read(&folder.path().join("place"), &feed).unwrap();
        let mut record = cursor.open_recording(&path, &feed, false).unwrap();
        record.append(b"synced, ").and_then(|()| record.sync()).unwrap();
        // It takes every write, keeps none, and fails each sync.
        let failing = File::options().write(true).open("/dev/null").unwrap();
        let file = std::mem::replace(&mut record.writer.lock().file, failing);
        record.append(b"dropped, ").unwrap();
        if is_cursors { cursor.save(None) } else { record.sync() }.unwrap_err();
        record.writer.lock().file = file;
        record.append(b"and later").and_then(|()| record.sync()).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "synced, dropped, and later");
    }
}
