//! Where a forest is stored, and what makes it durable.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Every sync passes through here, so a test can make one hang or fail, and knows what a power cut may undo.
/// The provided methods are the real thing.
pub trait Disk: Send + Sync + 'static {
    /// Makes what was written to a file survive a loss of power.
    fn sync(&self, _path: &Path, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    /// Does the same for the creation, renaming and removal of a folder's files.
    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }
}

struct RealDisk;

impl Disk for RealDisk {}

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
