//! The `raft` folder of a node's data, and its small files that are replaced whole.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tickproof_disk::Readers;

use crate::host::Host;

pub(super) const RAFT_DIR: &str = "raft";

/// Starts a replaced file, and stands for the version of everything in the folder.
const FORMAT: &[u8; 8] = b"tpraft01";

/// Where damaged files are kept for the operator.
const DAMAGED: &str = "damaged";

/// A value as a file holds it: after the format and the feed, and before a checksum.
pub(crate) fn wrap(feed_id: &[u8], value: &impl Serialize) -> Result<Vec<u8>> {
    // A snapshot can be 100 MB, which a vector that grew would hold three times over.
    let mut bytes = [FORMAT, feed_id].concat();
    bytes.reserve_exact(postcard::serialize_with_flavor(value, Size::default())? + size_of::<u32>());
    let mut bytes = postcard::to_extend(value, bytes)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

/// `None` if the bytes are damaged. Intact ones of another version or feed are an error, since they are somebody's data.
pub(crate) fn unwrap<T: DeserializeOwned>(feed_id: &[u8], bytes: &[u8]) -> Result<Option<T>> {
    let intact = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
    let Some((body, _)) = intact.filter(|(body, _)| body.len() > FORMAT.len()) else { return Ok(None) };
    let body = body.strip_prefix(FORMAT).context("it has a format that this version cannot read")?;
    Ok(Some(postcard::from_bytes(body.strip_prefix(feed_id).context("it belongs to another feed")?)?))
}

#[derive(Clone)]
pub(crate) struct Folder {
    pub(super) path: PathBuf,
    pub(super) host: Arc<dyn Host>,
    pub(super) feed_id: Vec<u8>,
}

impl Folder {
    pub(crate) fn open(data_dir: &Path, feed_id: &[u8], host: Arc<dyn Host>) -> Result<Self> {
        let path = data_dir.join(RAFT_DIR);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        host.sync_folder(data_dir)?;
        Ok(Self { path, host, feed_id: feed_id.to_vec() })
    }

    /// Replaces a file durably. A crash leaves the old contents or the new.
    pub(super) fn replace(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.write(&self.path.join(name), &wrap(&self.feed_id, value)?).map(drop)
    }

    /// Replaces a file by exactly these bytes, and returns it open at its end.
    pub(super) fn write(&self, path: &Path, bytes: &[u8]) -> Result<File> {
        let written = tickproof_disk::replace(&*self.host, path, bytes, Readers::All);
        written.with_context(|| format!("cannot write {}", path.display()))
    }

    /// A file's bytes up to the first that the disk cannot give, and whether those are all.
    pub(super) fn readable(&self, path: &Path) -> Result<(Vec<u8>, bool)> {
        let mut bytes = Vec::new();
        match self.host.read(path, &mut bytes) {
            Ok(()) => Ok((bytes, true)),
            Err(error) if tickproof_disk::is_damage(&error) => Ok((bytes, false)),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// Reads a replaced file; `None` if it is missing or damaged.
    pub(super) fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.path.join(name);
        if !path.try_exists().unwrap_or(true) {
            return Ok(None);
        }
        let (bytes, _) = self.readable(&path)?;
        let value = unwrap(&self.feed_id, &bytes).map_err(|error| anyhow!("{}: {error}", path.display()))?;
        let Some(value) = value else {
            tracing::warn!(path = %path.display(), "a file is damaged");
            return Ok(None);
        };
        // The sync of its name may have failed in an earlier run.
        self.write(&path, &bytes)?;
        Ok(Some(value))
    }

    /// Keeps a file aside before it is replaced or removed. If no other member has what it held, an
    /// operator may still repair it.
    pub(super) fn keep_damaged(&self, path: &Path) -> io::Result<()> {
        let aside = self.path.join(DAMAGED).join(path.file_name().unwrap_or_default());
        fs::create_dir_all(self.path.join(DAMAGED))?;
        fs::remove_file(&aside).ok();
        // A link needs none of its sectors to be readable.
        fs::hard_link(path, aside)
    }

    /// Makes the creation, renaming and removal of files durable.
    pub(super) fn sync(&self) -> io::Result<()> {
        self.host.sync_folder(&self.path)
    }
}
