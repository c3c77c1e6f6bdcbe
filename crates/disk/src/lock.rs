//! One writer for each file or folder. The system drops a lock when its process ends, however that happens.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{process, thread};

use same_file::Handle;

use crate::rewrite::rewrite_with;
use crate::{Disk, RealDisk, folder};

/// A killed process keeps its locks until its memory has been freed, and its successor may start sooner.
const DYING_TIME: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_millis(20);

/// Keeps other writers out until it is dropped. They fail with [`io::ErrorKind::ResourceBusy`].
#[derive(Debug)]
pub struct Lock {
    file: File,
    process: u32,
}

impl Lock {
    /// Locks a folder that exists, and adds nothing to it.
    pub fn folder(path: &Path) -> io::Result<Self> {
        Self::file(File::open(path)?)
    }

    /// Locks a file that is changed in place.
    pub fn file(file: File) -> io::Result<Self> {
        Self::take(file, Instant::now() + DYING_TIME)
    }

    /// What is locked.
    pub fn held(&self) -> &File {
        &self.file
    }

    fn take(file: File, deadline: Instant) -> io::Result<Self> {
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { file, process: process::id() }),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => thread::sleep(RETRY_EVERY),
                Err(TryLockError::WouldBlock) => return Err(busy()),
            }
        }
    }
}

impl Drop for Lock {
    /// A forked child shares the lock. It must neither keep it for its parent nor take it from its parent.
    fn drop(&mut self) {
        if self.process == process::id() {
            self.file.unlock().ok();
        }
    }
}

/// A file that a user has named, and that only this value writes.
#[derive(Debug)]
pub struct SoleFile {
    /// Absolute and without links, so that it stays the file that was meant.
    path: PathBuf,
    lock: Lock,
}

impl SoleFile {
    /// Opens a regular file for reading and writing, or creates it empty.
    pub fn open(path: &Path) -> io::Result<Self> {
        if fs::metadata(path).is_ok_and(|found| !found.is_file()) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "it is not a regular file"));
        }
        let deadline = Instant::now() + DYING_TIME;
        loop {
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            let lock = Lock::take(file, deadline)?;
            // Its writer may have replaced it, and so let go of what was opened here.
            if Handle::from_file(lock.file.try_clone()?)? == Handle::from_path(path)? {
                return Ok(Self { path: fs::canonicalize(path)?, lock });
            } else if Instant::now() >= deadline {
                return Err(busy());
            }
        }
    }

    /// Its absolute path, without links.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The open file.
    pub fn file(&self) -> &File {
        &self.lock.file
    }

    /// All that it holds.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file().rewind()?;
        self.file().read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Replaces its contents durably, and keeps its permissions and its owner. A reader or a crash finds the old or the new.
    pub fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let old = self.file().metadata()?;
        self.lock = rewrite_with(&self.path, &old, bytes, |file| Lock::take(file, Instant::now()))?;
        RealDisk.sync_folder(&folder(&self.path))
    }
}

fn busy() -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_folder_has_one_holder_at_a_time() {
        let dir = tempfile::tempdir().unwrap();
        let first = Lock::folder(dir.path()).unwrap();
        assert_eq!(Lock::folder(dir.path()).unwrap_err().kind(), io::ErrorKind::ResourceBusy);
        drop(first);
        Lock::folder(dir.path()).unwrap();
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }

    #[test]
    fn a_file_stays_locked_while_it_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("place");
        let mut first = SoleFile::open(&path).unwrap();
        thread::scope(|scope| {
            let second = scope.spawn(|| SoleFile::open(&path));
            first.replace(b"first").unwrap();
            while !second.is_finished() {
                first.replace(b"first").unwrap();
                thread::sleep(RETRY_EVERY);
            }
            assert_eq!(second.join().unwrap().unwrap_err().kind(), io::ErrorKind::ResourceBusy);
        });
        assert_eq!(first.read().unwrap(), b"first");
        drop(first);
        assert_eq!(SoleFile::open(&path).unwrap().read().unwrap(), b"first");
    }

    #[test]
    fn only_the_file_that_a_link_leads_to_changes() {
        let dir = tempfile::tempdir().unwrap();
        let [link, target, other, socket] =
            ["link", "target", "target.new", "socket"].map(|name| dir.path().join(name));
        symlink(&target, &link).unwrap();
        fs::write(&other, "mine").unwrap();
        let mut file = SoleFile::open(&link).unwrap();
        fs::set_permissions(&target, fs::Permissions::from_mode(0o640)).unwrap();
        file.replace(b"place").unwrap();
        assert!(link.is_symlink());
        assert_eq!([&target, &other].map(|path| fs::read_to_string(path).unwrap()), ["place", "mine"]);
        assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, 0o640);

        let _listener = UnixListener::bind(&socket).unwrap();
        assert_eq!(SoleFile::open(&socket).unwrap_err().kind(), io::ErrorKind::InvalidInput);
    }
}
