//! The file by which a node remembers that its log is in [doubt](crate::recovery::doubt).

use std::fs;

use anyhow::{Context, Result};

use super::folder::{Folder, unwrap};
use super::local::Consensus;
use super::types::LogId;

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

impl Consensus {
    /// Whether the disk is known to be empty or damaged, and has not caught up since.
    pub(crate) fn has_lost_something(&self) -> bool {
        !self.log.is_whole()
    }
}
