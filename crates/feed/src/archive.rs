//! The *archive* is a relay of the operator's that keeps all history and syncs each epoch. This has the file that makes
//! a relay the archive, and the call that asks how it is doing.

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tickproof_core::Feed;

use crate::caller::ask_as_stranger;
use crate::wire::{self, ArchiveState, CallError, Reply, Request};
use crate::{Credentials, CredentialsError};

/// `archive.toml`, which is secret. The credentials are in a table of their own, so that an earlier release refuses the
/// file. It would otherwise run as an ordinary relay, and delete the history.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveFile {
    /// Where the members served the feed when this was written. Only they have all of its history.
    pub members: Vec<String>,
    /// How they know the archive.
    pub credentials: Credentials,
}

impl ArchiveFile {
    /// Reads a file and checks that it is for `feed`, unless it is some other kind of file.
    pub fn load(path: &Path, feed: &Feed) -> Result<Option<Self>, CredentialsError> {
        let bytes = fs::read(path).map_err(|error| CredentialsError::Read(path.into(), error))?;
        match toml::from_slice::<Self>(&bytes).ok() {
            Some(file) if !file.credentials.are_for(feed) => Err(CredentialsError::Foreign(path.into())),
            file => Ok(file),
        }
    }
}

/// Asks the relay at `address` how it is doing as the archive, if it is one.
pub async fn inspect_archive(feed: &Feed, address: &str) -> Result<Option<ArchiveState>, CallError> {
    match ask_as_stranger(feed, address, &Request::Archive).await? {
        Reply::Archive(state) => Ok(state),
        _ => Err(wire::invalid("the answer is not about the archive").into()),
    }
}
