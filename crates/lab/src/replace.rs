//! Files that another process may read at any moment.

use std::fs::File;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use tickproof_disk::{Disk, Readers, replace};

/// Waiting for the disk would disturb the runs that these files report on.
struct Unsynced;

impl Disk for Unsynced {
    fn sync(&self, _: &Path, _: &File) -> io::Result<()> {
        Ok(())
    }

    fn sync_folder(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

/// A reader sees the old bytes or the new, never a part.
pub(crate) fn replace_file(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let written = replace(&Unsynced, path, bytes.as_ref(), Readers::All);
    written.map(drop).with_context(|| format!("cannot write {}", path.display()))
}
