//! A subscriber's place, kept in a file across restarts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Digest, Epoch, Feed, QueryError};

const VERSION: u32 = 1;

/// For each of a list of queries, the epoch of its next result.
///
/// The file is replaced in two steps, so that the slow one can come before results are acted on and the quick one
/// just after. A crash at any point leaves a whole file, old or new.
#[derive(Debug)]
pub struct CursorFile {
    path: PathBuf,
    /// Where the next state is written first.
    draft: PathBuf,
    saved: Saved,
    /// Each query's epochs between results.
    steps: Vec<u64>,
    changed: bool,
    prepared: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Saved {
    version: u32,
    feed: Digest,
    lowest_serial: u32,
    queries: Vec<Place>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Place {
    query: String,
    next_epoch: Option<Epoch>,
}

/// Why a cursor file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CursorError {
    /// It cannot be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// One of the queries is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// It holds something else.
    #[error("it is no cursor file: {0}")]
    Damaged(serde_json::Error),
    /// Another release wrote it.
    #[error("it has version {0}, and this program reads version {VERSION}")]
    Version(u32),
    /// It names another feed.
    #[error("it belongs to another feed")]
    OtherFeed,
    /// It names these queries.
    #[error("it holds the place of other queries; use another file, or give these: {0:?}")]
    OtherQueries(Vec<String>),
}

impl CursorFile {
    /// Reads the file, if there is one. It refuses one that is not these queries', rather than lose their place.
    pub fn open(
        path: impl Into<PathBuf>,
        feed: &Feed,
        queries: &[impl AsRef<str>],
    ) -> Result<Self, CursorError> {
        let (path, queries) = (path.into(), queries.iter().map(AsRef::as_ref));
        let steps = queries.clone().map(|query| Plan::new(feed, &query.parse()?).map(|plan| plan.step));
        let steps = steps.collect::<Result<_, _>>()?;
        let saved = read(&path)?.unwrap_or_else(|| Saved {
            version: VERSION,
            feed: feed.id,
            lowest_serial: 0,
            queries: queries.clone().map(|query| Place { query: query.into(), next_epoch: None }).collect(),
        });
        if saved.version != VERSION {
            return Err(CursorError::Version(saved.version));
        } else if saved.feed != feed.id {
            return Err(CursorError::OtherFeed);
        } else if !saved.queries.iter().map(|place| &place.query).eq(queries) {
            return Err(CursorError::OtherQueries(
                saved.queries.into_iter().map(|place| place.query).collect(),
            ));
        }
        // A folder that cannot be written shows now, and not after the first result.
        let draft = path.with_added_extension("next");
        File::create(&draft)?;
        fs::remove_file(&draft)?;
        Ok(Self { path, draft, saved, steps, changed: false, prepared: false })
    }

    /// The [`Client::lowest_serial`](crate::Client::lowest_serial) that was saved, or 0.
    pub fn lowest_serial(&self) -> u32 {
        self.saved.lowest_serial
    }

    /// Where the query at this index resumes, if it has had a result.
    pub fn next_epoch(&self, query: usize) -> Option<Epoch> {
        self.saved.queries[query].next_epoch
    }

    /// Call before acting on a result. For a query's very first, it saves the file at once, with every earlier
    /// [`Self::advance`]: a crash would otherwise leave no place, and the next run would start at its own present.
    pub fn anchor(&mut self, query: usize, epoch: Epoch) -> io::Result<()> {
        if self.saved.queries[query].next_epoch.is_none() {
            (self.saved.queries[query].next_epoch, self.changed) = (Some(epoch), true);
            self.prepare(self.saved.lowest_serial)?;
            self.commit()?;
        }
        Ok(())
    }

    /// Notes that the query at this index has had its result for `epoch`.
    pub fn advance(&mut self, query: usize, epoch: Epoch) {
        self.saved.queries[query].next_epoch = Some(Epoch(epoch.0 + self.steps[query]));
        self.changed = true;
    }

    /// Puts the place on disk beside the file, if it has moved.
    pub fn prepare(&mut self, lowest_serial: u32) -> io::Result<()> {
        if self.changed {
            (self.saved.lowest_serial, self.prepared) = (lowest_serial.max(self.saved.lowest_serial), false);
            let mut file = File::create(&self.draft)?;
            file.write_all((serde_json::to_string_pretty(&self.saved)? + "\n").as_bytes())?;
            file.sync_data()?;
            (self.changed, self.prepared) = (false, true);
        }
        Ok(())
    }

    /// Makes the prepared place the file's.
    pub fn commit(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.prepared) { fs::rename(&self.draft, &self.path) } else { Ok(()) }
    }
}

fn read(path: &Path) -> Result<Option<Saved>, CursorError> {
    match fs::read(path) {
        Ok(bytes) if bytes.is_empty() => Ok(None),
        Ok(bytes) => serde_json::from_slice(&bytes).map_err(CursorError::Damaged),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

impl Drop for CursorFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}
