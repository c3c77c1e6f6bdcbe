//! A subscriber's place, as a value that an application can store with its own state.

use std::{fmt, io};

use serde::{Deserialize, Serialize};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Digest, Epoch, Feed, QueryError};

const VERSION: u32 = 1;
/// A disk writes this much whole or not at all, and so does a process that is killed.
const SECTOR_BYTES: usize = 512;
/// Room for any epoch.
const EPOCH_WIDTH: usize = 20;

/// For each of a list of queries, the epoch of its next result. It prints as JSON, which [`Self::resume`] reads.
///
/// Stored in the same transaction as a result's effect, it makes that effect happen exactly once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cursor {
    version: u32,
    feed: Digest,
    lowest_serial: u32,
    queries: Vec<Place>,
    /// What the program that saved it knew of its output at that moment.
    #[serde(default)]
    pub(crate) output: Option<serde_json::Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Place {
    query: String,
    next_epoch: Option<Epoch>,
    /// Epochs between results.
    #[serde(skip)]
    step: u64,
}

/// Why a cursor cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum CursorError {
    /// Its file cannot be read or written.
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
    #[error("it holds the place of other queries; use another, or give these: {0:?}")]
    OtherQueries(Vec<String>),
}

impl Cursor {
    /// The place of queries that have had no result.
    pub fn new(feed: &Feed, queries: &[impl AsRef<str>]) -> Result<Self, QueryError> {
        let mut cursor =
            Self { version: VERSION, feed: feed.id, lowest_serial: 0, queries: Vec::new(), output: None };
        queries.iter().try_for_each(|query| cursor.add(feed, query.as_ref())).map(|()| cursor)
    }

    /// Reads a cursor that was stored. It refuses one that is not these queries', rather than lose their place.
    pub fn resume(stored: &[u8], feed: &Feed, queries: &[impl AsRef<str>]) -> Result<Self, CursorError> {
        let new = Self::new(feed, queries)?;
        let mut stored: Self = serde_json::from_slice(stored).map_err(CursorError::Damaged)?;
        if stored.version != VERSION {
            return Err(CursorError::Version(stored.version));
        } else if stored.feed != feed.id {
            return Err(CursorError::OtherFeed);
        } else if !stored.queries.iter().map(|place| &place.query).eq(queries.iter().map(AsRef::as_ref)) {
            let queries = stored.queries.into_iter().map(|place| place.query);
            return Err(CursorError::OtherQueries(queries.collect()));
        }
        stored.queries.iter_mut().zip(new.queries).for_each(|(place, new)| place.step = new.step);
        Ok(stored)
    }

    /// Adds a query at the next index.
    pub fn add(&mut self, feed: &Feed, query: &str) -> Result<(), QueryError> {
        let step = Plan::new(feed, &query.parse()?)?.step;
        self.queries.push(Place { query: query.into(), next_epoch: None, step });
        Ok(())
    }

    /// Signing keys below this are retired. Put it in the [`FeedFile`](crate::FeedFile) when resuming.
    pub fn lowest_serial(&self) -> u32 {
        self.lowest_serial
    }

    /// Notes a [`Client::lowest_serial`](crate::Client::lowest_serial), and says whether it was news.
    pub fn retire_keys(&mut self, lowest_serial: u32) -> bool {
        let before = self.lowest_serial;
        self.lowest_serial = before.max(lowest_serial);
        lowest_serial > before
    }

    /// Where the query at this index resumes, if it has had a result.
    pub fn next_epoch(&self, query: usize) -> Option<Epoch> {
        self.queries[query].next_epoch
    }

    /// [`Self::next_epoch`] of every query.
    pub fn next_epochs(&self) -> impl Iterator<Item = Option<Epoch>> {
        self.queries.iter().map(|place| place.next_epoch)
    }

    /// Makes the query at this index resume at `next_epoch`.
    pub fn seek(&mut self, query: usize, next_epoch: Option<Epoch>) {
        self.queries[query].next_epoch = next_epoch;
    }

    /// Notes that the query at this index has had its result for `epoch`.
    pub fn advance(&mut self, query: usize, epoch: Epoch) {
        self.seek(query, Some(Epoch(epoch.0.saturating_add(self.queries[query].step))));
    }

    /// A query's next epoch as JSON, always of the same length.
    pub(crate) fn field(&self, query: usize) -> String {
        format!("{:EPOCH_WIDTH$}", json(&self.next_epoch(query)))
    }

    /// The JSON for a file, and where in it each query's [`Self::field`] is. No field crosses a sector's end.
    pub(crate) fn lay_out(&self) -> (String, Vec<u64>) {
        let Self { version, feed, lowest_serial, queries, output } = self;
        let mut text = format!("{{\n  \"version\": {version},\n  \"feed\": {},\n", json(feed));
        text += &format!("  \"lowest_serial\": {lowest_serial},\n  \"queries\": [");
        let mut offsets = Vec::new();
        for (index, Place { query, .. }) in queries.iter().enumerate() {
            text += if index == 0 { "\n" } else { ",\n" };
            text += &format!("    {{ \"query\": {}, \"next_epoch\": ", json(query));
            while text.len() % SECTOR_BYTES + EPOCH_WIDTH > SECTOR_BYTES {
                text.push(' ');
            }
            offsets.push(text.len() as u64);
            text += &(self.field(index) + "}");
        }
        text += &format!("\n  ],\n  \"output\": {}\n}}\n", json(output));
        (text, offsets)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&json(self))
    }
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a cursor holds only what JSON can")
}
