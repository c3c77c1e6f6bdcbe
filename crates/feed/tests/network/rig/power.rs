//! A disk that remembers what was synced in one folder, which is all that the harshest loss of power leaves.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tickproof_disk::{Disk, RealDisk};

#[derive(Default)]
pub struct Synced {
    /// How long each sync of a pack takes.
    pack_time: Duration,
    /// While this is set, every write fails.
    pub is_full: AtomicBool,
    /// While this is set, no history file fits.
    pub is_nearly_full: AtomicBool,
    /// While this is set, every sync of a pack fails.
    pub fails_packs: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    inodes: BTreeMap<OsString, u64>,
    /// Holding a file open keeps its inode from being used again.
    contents: BTreeMap<u64, (File, Vec<u8>)>,
}

impl Synced {
    pub fn new(pack_time: Duration) -> Self {
        Self { pack_time, ..Self::default() }
    }

    fn check_room(&self) -> io::Result<()> {
        if self.is_full.load(Relaxed) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// The folder as it would be after a loss of power now.
    pub fn cut_power(&self) -> TempDir {
        let (left, state) = (TempDir::new().unwrap(), self.state.lock());
        for (name, inode) in &state.inodes {
            fs::write(left.path().join(name), &state.contents[inode].1).unwrap();
        }
        left
    }
}

impl Disk for Synced {
    fn write(&self, path: &Path, file: &File, bytes: &[u8]) -> io::Result<()> {
        self.check_room().and_then(|()| RealDisk.write(path, file, bytes))
    }

    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.is_nearly_full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.check_room().and_then(|()| RealDisk.write_at(file, bytes, offset))
    }

    fn sync(&self, path: &Path, file: &File) -> io::Result<()> {
        let bytes = fs::read(path)?;
        if path.extension().is_some_and(|it| it == "pack") {
            std::thread::sleep(self.pack_time);
            if self.fails_packs.load(Relaxed) {
                return Err(io::Error::other("the disk fails"));
            }
        }
        self.state.lock().contents.insert(file.metadata()?.ino(), (file.try_clone()?, bytes));
        Ok(())
    }

    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        // A node also syncs the folder above its own, whose other files are anybody's.
        if path.canonicalize()? == std::env::temp_dir().canonicalize()? {
            return Ok(());
        }
        let mut state = self.state.lock();
        state.inodes.clear();
        for entry in fs::read_dir(path)?.flatten() {
            let Ok(file) = File::open(entry.path()) else { continue };
            let inode = file.metadata()?.ino();
            state.contents.entry(inode).or_insert((file, Vec::new()));
            state.inodes.insert(entry.file_name(), inode);
        }
        Ok(())
    }
}
