//! A [`Cursor`], kept in a file across restarts.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_core::recording::header;
use tickproof_core::{Epoch, Feed};
use tickproof_disk::SoleFile;
use tickproof_session::recording::Outline;
use tickproof_session::{Cursor, CursorError, Place};

use crate::RecordFile;
use crate::record_file::Writer;

/// How long the last move may wait for a sync, if no result follows it.
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// A cursor whose every move outlives the process at once, and a loss of power before that query's next result is acted
/// on. So queries whose results come together wait for the disk once. While it is open, no other can be opened on the
/// same file.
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
    /// Whether a result has been handed out, and not passed.
    is_in_hand: bool,
    /// The places that are in hand on the disk already, since their results were due at a sync for another query.
    foreseen: BTreeMap<usize, Place>,
    /// Whether a place has been written since the last sync.
    has_moved: bool,
    /// Whether the last write failed.
    is_behind: bool,
    /// Whether a query has been anchored since the last save.
    has_started: bool,
    /// The name of the recording that is synced first, and what syncs it.
    recording: Option<(String, Arc<Mutex<Writer>>)>,
    /// What the last run left in it.
    recorded: Option<Outline>,
}

impl CursorFile {
    /// Opens or creates the file for these queries. See [`Cursor::follow`] and [`Cursor::check_stated`].
    pub fn open(
        path: impl AsRef<Path>,
        feed: &Feed,
        queries: &[impl AsRef<str>],
    ) -> Result<Self, CursorError> {
        Cursor::new(feed, queries)?;
        let mut file = Self::read(path.as_ref(), feed)?;
        file.cursor = file.cursor.follow(queries)?;
        file.cursor.check_stated()?;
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
        Ok(Self {
            file,
            cursor,
            offsets: BTreeMap::new(),
            synced_at: Instant::now(),
            is_in_hand: false,
            foreseen: BTreeMap::new(),
            has_moved: false,
            is_behind: false,
            has_started: false,
            recording: None,
            recorded: None,
        })
    }

    /// Its absolute path, without links.
    pub fn path(&self) -> &Path {
        self.file.path()
    }

    /// The place.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The place, for changes that the next write stores.
    pub fn cursor_mut(&mut self) -> &mut Cursor {
        self.offsets.clear();
        self.foreseen.clear();
        &mut self.cursor
    }

    /// Opens the recording of the results that move this cursor. Call it just after [`Self::read`], and
    /// [append](RecordFile::append) each result's proof before [`Self::advance`].
    ///
    /// The recording is then synced ahead of the cursor. If a power cut has cost it results that the cursor had passed,
    /// the cursor goes back to where it was last synced.
    pub fn open_recording(&mut self, path: &Path, feed: &Feed, resumes: bool) -> io::Result<RecordFile> {
        let name = || fs::canonicalize(path).map(|path| path.to_string_lossy().into_owned());
        let synced = name().ok().and_then(|name| self.cursor.proven_length(&name));
        let record = RecordFile::open_synced(path, feed, resumes, synced)?;
        let outline = record.earlier.clone();
        // One that is shorter is a new file under the old name.
        if synced.is_some_and(|synced| outline.length().max(header(feed).len() as u64) >= synced) {
            self.cursor_mut().fall_back(&outline);
            self.recorded = Some(outline);
        }
        if path.is_file() {
            self.recording = Some((name()?, record.writer.clone()));
        }
        Ok(record)
    }

    /// Whether the last run kept that recording, and it lacks this result of one of that run's queries.
    pub fn lacks_proof(&self, query: usize, epoch: Epoch) -> bool {
        let lacks = |(outline, text): (&Outline, &str)| outline.last_result(text) < Some(epoch);
        self.recorded.as_ref().zip(self.cursor.text(query)).is_some_and(lacks)
    }

    /// Call with each [`Event::Started`](crate::Event::Started). A crash would otherwise leave the query no place,
    /// and the next run would start at its own present.
    pub fn anchor(&mut self, query: usize, first: Epoch) -> io::Result<()> {
        if !self.cursor.anchor(query, first) && !self.is_behind {
            return Ok(());
        }
        self.has_started = true;
        // Many queries start together, and the last one syncs for all.
        let is_last = self.cursor.next_epochs().all(|epoch| epoch.is_some());
        self.write(query, is_last)
    }

    /// Call before acting on a result, with its [`Cursor::place_in_hand`]. That is on the disk when this returns.
    pub fn hand_out(&mut self, query: usize, place: Place) -> io::Result<()> {
        self.cursor.seek(query, place);
        self.is_in_hand = true;
        if self.foreseen.remove(&query) == Some(place) && !self.is_behind {
            return Ok(());
        }
        let due = Vec::from_iter(place.mark.into_iter().flat_map(|mark| self.cursor.places_in_hand_by(mark)));
        for (other, place) in due {
            if let Some(&offset) = self.offsets.get(&other).filter(|_| !self.is_behind)
                && self.foreseen.insert(other, place) != Some(place)
            {
                self.overwrite(offset, &place.field())?;
            }
        }
        self.write(query, true)
    }

    /// Call after acting on a result, with its [`Cursor::place_after`] and the client's
    /// [`lowest_serial`](crate::Client::lowest_serial). The move is one small write, and comes before anything
    /// that may wait for the disk.
    pub fn advance(&mut self, query: usize, place: Place, lowest_serial: u32) -> io::Result<()> {
        let was_in_hand = std::mem::take(&mut self.is_in_hand);
        self.advance_unsynced(query, place, lowest_serial)?;
        if self.has_moved && !was_in_hand { self.sync() } else { Ok(()) }
    }

    /// Like [`Self::advance`], for a move whose loss repeats nothing. It is synced within about a second.
    pub fn advance_unsynced(&mut self, query: usize, place: Place, lowest_serial: u32) -> io::Result<()> {
        self.cursor.seek(query, place);
        // A query that has started since the last save has no place to go back to.
        self.write(query, self.has_started && self.recording.is_some())?;
        self.keep_up(lowest_serial)
    }

    /// Call now and then between results, with the client's [`lowest_serial`](crate::Client::lowest_serial), which can
    /// rise with no event. It also syncs the last moves once that is due, and makes up for a write that has failed.
    pub fn keep_up(&mut self, lowest_serial: u32) -> io::Result<()> {
        if self.cursor.retire_keys(lowest_serial) || self.is_behind {
            self.save(self.cursor.output.clone())
        } else if self.has_moved && self.synced_at.elapsed() >= SYNC_EVERY {
            self.sync()
        } else {
            Ok(())
        }
    }

    /// Replaces the file durably, with a note on the caller's own `output`. A crash leaves the old file or the new.
    pub fn save(&mut self, output: Option<serde_json::Value>) -> io::Result<()> {
        self.cursor_mut().output = output;
        self.is_behind = true;
        let sync = |(name, writer): &(String, Arc<Mutex<Writer>>)| {
            writer.lock().sync().map(|length| (name.clone(), length))
        };
        self.cursor.note_proven(self.recording.as_ref().map(sync).transpose()?);
        let (text, offsets) = self.cursor.lay_out();
        self.file.replace(text.as_bytes())?;
        (self.offsets, self.synced_at) = (offsets, Instant::now());
        (self.is_behind, self.has_started, self.has_moved) = (false, false, false);
        Ok(())
    }

    fn write(&mut self, query: usize, sync: bool) -> io::Result<()> {
        let offset = self.offsets.get(&query).filter(|_| !self.is_behind);
        let Some(&offset) = offset else { return self.save(self.cursor.output.clone()) };
        self.foreseen.remove(&query);
        self.overwrite(offset, &self.cursor.place(query).field())?;
        self.has_moved = true;
        if sync || self.synced_at.elapsed() >= SYNC_EVERY { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        if let Some((_, recording)) = &self.recording {
            // The note of what the recording holds takes a whole save, and only shortens the way back.
            if self.has_started || self.synced_at.elapsed() >= SYNC_EVERY {
                return self.save(self.cursor.output.clone());
            }
            let synced = recording.lock().sync().and_then(|_| self.file.file().sync_data());
            return synced.inspect_err(|_| self.is_behind = true);
        }
        self.file.file().sync_data().inspect_err(|_| self.is_behind = true)?;
        (self.synced_at, self.has_moved) = (Instant::now(), false);
        Ok(())
    }

    fn overwrite(&mut self, offset: u64, text: &str) -> io::Result<()> {
        let mut file = self.file.file();
        let written = file.seek(SeekFrom::Start(offset)).and_then(|_| file.write_all(text.as_bytes()));
        written.inspect_err(|_| self.is_behind = true)
    }
}
