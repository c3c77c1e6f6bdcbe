//! A [`Cursor`], kept in a file across restarts.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tickproof_core::{Epoch, Feed};
use tickproof_disk::{Readers, RealDisk, draft, replace};

use crate::{Cursor, CursorError};

/// How much progress a power cut may undo. Each sync waits for the disk.
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// A cursor whose every move outlives the process at once, and a loss of power within about a second.
///
/// A crash between acting on a result and [`Self::advance`] repeats that one result. No file can prevent that: store
/// a [`Cursor`] in the same transaction as the result's effect instead.
#[derive(Debug)]
pub struct CursorFile {
    path: PathBuf,
    cursor: Cursor,
    /// The file as last saved, and where in it each query's epoch can be overwritten.
    saved: Option<(File, Vec<u64>)>,
    synced_at: Instant,
}

impl CursorFile {
    /// Reads the file, if there is one. It refuses one that is not these queries', rather than lose their place.
    pub fn open(
        path: impl Into<PathBuf>,
        feed: &Feed,
        queries: &[impl AsRef<str>],
    ) -> Result<Self, CursorError> {
        let path = path.into();
        let cursor = match fs::read(&path) {
            Ok(stored) if !stored.is_empty() => Cursor::resume(&stored, feed, queries)?,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => Cursor::new(feed, queries)?,
        };
        // A folder that cannot be written shows now, and not after the first result.
        File::create(draft(&path))?;
        fs::remove_file(draft(&path))?;
        Ok(Self { path, cursor, saved: None, synced_at: Instant::now() })
    }

    /// The place.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The place, for changes that the next [`Self::save`] stores.
    pub fn cursor_mut(&mut self) -> &mut Cursor {
        self.saved = None;
        &mut self.cursor
    }

    /// What was given to the last [`Self::save`].
    pub fn output(&self) -> Option<&serde_json::Value> {
        self.cursor.output.as_ref()
    }

    /// Call before acting on a result. It saves the place of a query's very first, since a crash would otherwise
    /// leave none and the next run would start at its own present.
    pub fn anchor(&mut self, query: usize, epoch: Epoch) -> io::Result<()> {
        if self.cursor.next_epoch(query).is_some() {
            return Ok(());
        }
        self.cursor.seek(query, Some(epoch));
        self.save(None)
    }

    /// Call after acting on a result, with [`Client::lowest_serial`](crate::Client::lowest_serial). The move is
    /// one small write, and comes before anything that may wait for the disk.
    pub fn advance(&mut self, query: usize, epoch: Epoch, lowest_serial: u32) -> io::Result<()> {
        self.cursor.advance(query, epoch);
        let retired = self.cursor.retire_keys(lowest_serial);
        let Some((file, offsets)) = &self.saved else { return self.save(None) };
        file.write_all_at(self.cursor.field(query).as_bytes(), offsets[query])?;
        if retired {
            return self.save(self.cursor.output.clone());
        } else if self.synced_at.elapsed() >= SYNC_EVERY {
            file.sync_data()?;
            self.synced_at = Instant::now();
        }
        Ok(())
    }

    /// Replaces the file durably, with a note on the caller's own `output`. A crash leaves the old file or the new.
    pub fn save(&mut self, output: Option<serde_json::Value>) -> io::Result<()> {
        (self.cursor.output, self.saved) = (output, None);
        let (text, offsets) = self.cursor.lay_out();
        let file = replace(&RealDisk, &self.path, text.as_bytes(), Readers::All)?;
        (self.saved, self.synced_at) = (Some((file, offsets)), Instant::now());
        Ok(())
    }
}
