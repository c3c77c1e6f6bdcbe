//! Tells a folder that was copied from the one that the node last ran in.
//!
//! One file holds the time at which the file system made it, which a copy cannot keep. It is made anew with each
//! snapshot, so an old copy that is written over it shows too. An image of the whole disk does not.
//!
//! Release 0.2.0 left no such file. A copy of its folder shows if it has kept the time of the last change.

use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;

use super::folder::{Folder, unwrap, wrap};
use super::snapshots::SNAPSHOT_FILE;
use super::types::SnapshotMeta;

const BIRTH_FILE: &str = "birth";

/// Some file systems round their times, and some give that of the last renaming as the birth.
const SLACK: Duration = Duration::from_secs(2);

impl Folder {
    /// Whether this is known to be a copy. Opening the log and the snapshot makes their files anew, so ask first.
    pub(crate) fn is_copy(&self) -> bool {
        let path = self.path.join(BIRTH_FILE);
        let told = fs::read(&path).ok().and_then(|bytes| unwrap::<u128>(&self.feed_id, &bytes).ok()?);
        let own = File::open(&path).ok().and_then(|file| self.host.birth_ns(&file));
        told.zip(own).map_or_else(|| !path.exists() && self.has_copied_snapshot(), |(told, own)| told != own)
    }

    /// Whether the snapshot was born after its last change. That of `init` is meant to be copied.
    fn has_copied_snapshot(&self) -> bool {
        let path = self.path.join(SNAPSHOT_FILE);
        let judge = || {
            let file = File::open(&path).ok()?;
            let changed = file.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok()?;
            (self.host.birth_ns(&file)? > (changed + SLACK).as_nanos()).then_some(())?;
            let meta: SnapshotMeta = unwrap(&self.feed_id, &self.readable(&path).ok()?.0).ok()??;
            Some(meta.last_log_id?.index > 0)
        };
        judge().unwrap_or(false)
    }

    /// Makes it the original. This needs no sync, and may fail: an earlier file is still true, and none says nothing.
    pub(crate) fn renew_birth(&self) {
        let path = self.path.join(BIRTH_FILE);
        let draft = tickproof_disk::draft(&path);
        let renew = || -> Result<()> {
            let mut file = File::create(&draft)?;
            let Some(birth_ns) = self.host.birth_ns(&file) else { return Ok(fs::remove_file(&draft)?) };
            file.write_all(&wrap(&self.feed_id, &birth_ns)?)?;
            drop(file);
            fs::rename(&draft, &path)?;
            // Some file systems give the time of the last change.
            Ok(if self.is_copy() { fs::remove_file(&path) } else { Ok(()) }?)
        };
        if let Err(error) = renew() {
            tracing::debug!("cannot write {}: {error}", path.display());
        }
    }
}
