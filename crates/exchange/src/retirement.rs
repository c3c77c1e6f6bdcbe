//! Retires old signing keys in `feed.toml`, and keeps the file that accepted them for the recordings of their time.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tickproof_disk::{Readers, RealDisk};

use crate::files::FolderLock;
use crate::operator::Operator;

impl Operator {
    /// Makes `feed.toml` refuse every signing key below `serial`. If that changes it, returns where the former file is.
    pub fn retire_keys_below(&self, serial: u32) -> Result<Option<PathBuf>> {
        let lock = FolderLock::take(&self.path)?;
        let mut feed = self.feed_file()?;
        if serial <= feed.lowest_serial {
            return Ok(None);
        }
        let former = self.dir().join(format!("feed-before-key-{serial}.toml"));
        tickproof_disk::replace(&RealDisk, &former, feed.to_string().as_bytes(), Readers::All)
            .with_context(|| format!("cannot create {}", former.display()))?;
        feed.lowest_serial = serial;
        lock.replace_feed_file(&self.dir(), &feed).map(|()| Some(former))
    }
}
