//! Reads a feed's public file.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tickproof_core::{FeedFile, FeedFileError};

/// Why a feed file could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// It could not be read.
    #[error("cannot read the feed file {0}: {1}")]
    Read(PathBuf, io::Error),
    /// It holds something else.
    #[error("{0} is not a feed file: {1}")]
    Parse(PathBuf, FeedFileError),
}

/// Reads `feed.toml`. It holds the key that every result is checked against, so get it from the exchange's
/// operator and never from a relay.
pub fn load_feed(path: impl AsRef<Path>) -> Result<FeedFile, LoadError> {
    let path = path.as_ref();
    let text = fs::read_to_string(path).map_err(|error| LoadError::Read(path.into(), error))?;
    text.parse().map_err(|error| LoadError::Parse(path.into(), error))
}
