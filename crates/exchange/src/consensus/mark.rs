//! The file by which a node remembers that its log is in [doubt](crate::recovery::doubt).

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;

use super::folder::{Folder, RAFT_DIR, unwrap};
use super::local::Consensus;
use super::snapshots::SNAPSHOT_FILE;
use super::types::{LogId, SnapshotMeta};

const MARK_FILE: &str = "doubt";

/// Its presence is the doubt, so damage cannot remove it.
#[derive(Clone)]
pub(crate) struct Mark(pub(crate) Folder);

impl Mark {
    pub(crate) fn is_set(&self) -> Result<bool> {
        let path = self.0.path.join(MARK_FILE);
        path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
    }

    pub(crate) fn set(&self) -> Result<()> {
        self.0.replace(MARK_FILE, &())
    }

    /// Also notes where the restored log ends, which is lost once the node writes entries of its own.
    pub(super) fn set_for_restore(&self, last: LogId) -> Result<()> {
        self.0.replace(MARK_FILE, &last)
    }

    /// That entry, unless the node has had other cause for doubt since.
    pub(super) fn restored_to(&self) -> Option<LogId> {
        unwrap(&self.0.feed_id, &fs::read(self.0.path.join(MARK_FILE)).ok()?).ok()?
    }

    pub(crate) fn clear(&self) -> Result<()> {
        if !self.is_set()? {
            return Ok(());
        }
        let path = self.0.path.join(MARK_FILE);
        let removed = fs::remove_file(&path).and_then(|()| self.0.sync());
        removed.with_context(|| format!("cannot remove {}", path.display()))
    }
}

impl Folder {
    /// The image in a node's snapshot, unless that is damaged or the node is in doubt. This only reads.
    pub(crate) fn undoubted_image(data_dir: &Path, feed_id: &[u8]) -> Option<Bytes> {
        let path = data_dir.join(RAFT_DIR);
        let bytes = fs::read(path.join(SNAPSHOT_FILE)).ok().filter(|_| !path.join(MARK_FILE).exists())?;
        Some(unwrap::<(SnapshotMeta, Bytes)>(feed_id, &bytes).ok()??.1)
    }
}

impl Consensus {
    /// Whether the disk is known to be empty or damaged, and has not caught up since.
    pub(crate) fn has_lost_something(&self) -> bool {
        !self.log.is_whole()
    }
}
