//! A [`Cursor`], kept in a file across restarts.

use std::collections::BTreeMap;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use tickproof_core::{Epoch, Feed};
use tickproof_disk::SoleFile;

use tickproof_session::{Cursor, CursorError, Place};

/// How much progress a power cut may undo. Each sync waits for the disk.
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// A cursor whose every move outlives the process at once, and a loss of power within about a second. While it
/// is open, no other can be opened on the same file.
///
/// A crash between acting on a result and [`Self::advance`] repeats that one result. No file can prevent that: store
/// a [`Cursor`] in the same transaction as the result's effect instead.
#[derive(Debug)]
pub struct CursorFile {
    file: SoleFile,
    cursor: Cursor,
    /// Where each query's place can be overwritten. Empty while the file lacks other changes too.
    offsets: BTreeMap<usize, u64>,
    synced_at: Instant,
}

impl CursorFile {
    /// Opens or creates the file for these queries. See [`Cursor::follow`].
    pub fn open(
        path: impl AsRef<Path>,
        feed: &Feed,
        queries: &[impl AsRef<str>],
    ) -> Result<Self, CursorError> {
        Cursor::new(feed, queries)?;
        let mut file = Self::read(path.as_ref(), feed)?;
        file.cursor = file.cursor.follow(queries)?;
        // A folder that cannot be written shows now, and not after the first result.
        file.save(None)?;
        Ok(file)
    }

    /// Opens or creates the file, with the queries that it holds. See [`Cursor::read`].
    pub fn read(path: &Path, feed: &Feed) -> Result<Self, CursorError> {
        let file = SoleFile::open(path)?;
        let cursor = match &file.read()?[..] {
            [] => Cursor::new(feed, &[""; 0])?,
            stored => Cursor::read(stored, feed)?,
        };
        Ok(Self { file, cursor, offsets: BTreeMap::new(), synced_at: Instant::now() })
    }

    /// The place.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The place, for changes that the next write stores.
    pub fn cursor_mut(&mut self) -> &mut Cursor {
        self.offsets.clear();
        &mut self.cursor
    }

    /// Call with each [`Event::Started`](crate::Event::Started). A crash would otherwise leave the query no place,
    /// and the next run would start at its own present.
    pub fn anchor(&mut self, query: usize, first: Epoch) -> io::Result<()> {
        if !self.cursor.anchor(query, first) {
            return Ok(());
        }
        // Many queries start together, and the last one syncs for all.
        let is_last = self.cursor.next_epochs().all(|epoch| epoch.is_some());
        self.write(query, is_last)
    }

    /// Call after acting on a result, with its [`Cursor::place_after`] and the client's
    /// [`lowest_serial`](crate::Client::lowest_serial). The move is one small write, and comes before anything
    /// that may wait for the disk.
    pub fn advance(&mut self, query: usize, place: Place, lowest_serial: u32) -> io::Result<()> {
        self.cursor.seek(query, place);
        self.write(query, false)?;
        if self.cursor.retire_keys(lowest_serial) { self.save(self.cursor.output.clone()) } else { Ok(()) }
    }

    /// Replaces the file durably, with a note on the caller's own `output`. A crash leaves the old file or the new.
    pub fn save(&mut self, output: Option<serde_json::Value>) -> io::Result<()> {
        self.cursor_mut().output = output;
        let (text, offsets) = self.cursor.lay_out();
        self.file.replace(text.as_bytes())?;
        (self.offsets, self.synced_at) = (offsets, Instant::now());
        Ok(())
    }

    fn write(&mut self, query: usize, sync: bool) -> io::Result<()> {
        let Some(offset) = self.offsets.get(&query) else { return self.save(self.cursor.output.clone()) };
        let mut file = self.file.file();
        file.seek(SeekFrom::Start(*offset))?;
        file.write_all(self.cursor.place(query).field().as_bytes())?;
        if sync || self.synced_at.elapsed() >= SYNC_EVERY {
            file.sync_data()?;
            self.synced_at = Instant::now();
        }
        Ok(())
    }
}
