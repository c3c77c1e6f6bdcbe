//! Where a forest is stored.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_disk::{Disk, RealDisk};

/// A forest's folder. Any path converts to one on the real disk.
#[derive(Clone)]
pub struct Location {
    /// The folder, which is created if need be.
    pub dir: PathBuf,
    /// The disk under it.
    pub disk: Arc<dyn Disk>,
}

impl<P: AsRef<Path>> From<P> for Location {
    fn from(dir: P) -> Self {
        Self { dir: dir.as_ref().into(), disk: Arc::new(RealDisk) }
    }
}
