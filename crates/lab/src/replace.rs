//! Files that another process may read at any moment.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

/// A reader sees the old bytes or the new, never a part.
pub(crate) fn replace_file(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let draft = path.with_added_extension("draft");
    let written = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, path));
    written.with_context(|| format!("cannot write {}", path.display()))
}
