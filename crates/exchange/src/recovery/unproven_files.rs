//! Takes over the list of unproven history files that release 0.4.0 kept beside a member's forest.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use tickproof_forest::Archive;

use crate::consensus::unwrap;
use crate::file_set::FileSet;

/// Has the archive in `dir` set those files aside, and deletes the list. Blocks.
pub(crate) fn take_over(dir: &Path, archive: &Archive) -> Result<()> {
    let path = dir.join("unproven");
    let Ok(bytes) = fs::read(&path) else { return Ok(()) };
    let listed: FileSet = unwrap(&archive.feed().id.0, &bytes)?.unwrap_or_default();
    listed.newest_first().for_each(|id| archive.set_aside(id));
    let stored = archive.sync_imported().and_then(|()| fs::remove_file(&path));
    stored.with_context(|| format!("cannot take over {}", path.display()))
}
