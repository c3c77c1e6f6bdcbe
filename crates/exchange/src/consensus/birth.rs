//! Tells a folder that was copied from the one that the node last ran in.
//!
//! One file holds the time at which the file system made it, which a copy cannot keep. It is made anew with each
//! snapshot, so an old copy that is written over it shows too. An image of the whole disk does not.

use std::fs::{self, File};
use std::io::Write;

use anyhow::Result;

use super::folder::{Folder, unwrap, wrap};

const BIRTH_FILE: &str = "birth";

impl Folder {
    /// Whether this is known to be a copy.
    pub(crate) fn is_copy(&self) -> bool {
        let path = self.path.join(BIRTH_FILE);
        let told = fs::read(&path).ok().and_then(|bytes| unwrap::<u128>(&self.feed_id, &bytes).ok()?);
        let own = File::open(&path).ok().and_then(|file| self.host.birth_ns(&file));
        told.zip(own).is_some_and(|(told, own)| told != own)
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
