//! Files that are written whole and survive a loss of power.
//!
//! After a failed sync, Linux keeps showing bytes that never reached the disk, and later syncs of that file succeed.
//! So a file whose sync may have failed, in this process or an earlier one, is durable only once it is written again.

mod lock;
mod rewrite;
mod salvage;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

pub use lock::{Lock, SoleFile};
pub use rewrite::{rewrite, write_again};

/// A larger file is synced in pieces of this size, since the exchange's log waits behind each sync on its disk. See
/// `journal/wide-page-ends.md`.
pub const SYNCED_BYTES: usize = 8 << 20;

/// Every sync passes through here, so a test can make one hang or fail, and knows what a power cut may undo.
/// The provided methods are the real thing.
pub trait Disk: Send + Sync + 'static {
    /// Adds a file's contents to `bytes`. After an error, `bytes` has those that came before it.
    fn read(&self, path: &Path, bytes: &mut Vec<u8>) -> io::Result<()> {
        File::open(path)?.read_to_end(bytes).map(drop)
    }

    /// Appends to a file.
    fn write(&self, _path: &Path, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        file.write_all(bytes)
    }

    /// Writes within a file, or past its end.
    #[cfg(unix)]
    fn write_at(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        std::os::unix::fs::FileExt::write_all_at(file, bytes, offset)
    }

    /// The room under `path`.
    #[cfg(unix)]
    fn free_bytes(&self, path: &Path) -> io::Result<u64> {
        free_bytes(path)
    }

    /// Makes what was written to a file survive a loss of power.
    fn sync(&self, _path: &Path, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    /// Does the same for the creation, renaming and removal of a folder's files.
    fn sync_folder(&self, path: &Path) -> io::Result<()> {
        // Windows cannot open a folder as a file, and journals its names by itself.
        if cfg!(windows) { Ok(()) } else { File::open(path)?.sync_all() }
    }
}

/// The disk as it is.
pub struct RealDisk;

impl Disk for RealDisk {}

/// Whether a read failed because the medium or the file system is damaged, which another copy can repair.
pub fn is_damage(error: &io::Error) -> bool {
    // Linux's EIO, and the EBADMSG and EUCLEAN with which file systems report a bad checksum or structure.
    matches!(error.raw_os_error(), Some(5 | 74 | 117))
}

/// The room on the disk under `path`, which is none once it can take no more files.
#[cfg(unix)]
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(if disk.f_files > 0 && disk.f_favail == 0 { 0 } else { disk.f_bavail * disk.f_frsize })
}

/// Who may read a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    /// Its owner alone, from before its first byte.
    Owner,
    /// Whoever the umask allows.
    All,
}

/// Writes a new file durably. It never overwrites one.
pub fn create(disk: &dyn Disk, path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    let file = open_new(path, readers)?;
    // What a failure leaves would look stored.
    fill(disk, path, file, bytes).inspect_err(|_| _ = fs::remove_file(path))?;
    disk.sync_folder(&folder(path))
}

/// Replaces a file durably, and returns it open for writing. A reader or a crash finds the old contents or the new.
///
/// A file has one writer at a time, since the [`draft`] that is found is taken for one that a crash left.
pub fn replace(disk: &dyn Disk, path: &Path, bytes: &[u8], readers: Readers) -> io::Result<File> {
    let draft = draft(path);
    // Writing over it would keep its permissions, or follow it if it were a link.
    fs::remove_file(&draft).ok();
    let file = write_new(disk, &draft, bytes, readers)?;
    fs::rename(&draft, path)?;
    disk.sync_folder(&folder(path))?;
    Ok(file)
}

/// Copies a folder and all under it to a new one, durably. A block that is [damaged](is_damage) is copied as zeros, so the
/// files need checksums of their own.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_folder(&from, &to)?;
        } else {
            let mut copy = open_new(&to, Readers::All)?;
            salvage::copy(&mut File::open(from)?, &mut copy)?;
            RealDisk.sync(&to, &copy)?;
        }
    }
    RealDisk.sync_folder(to).and_then(|()| RealDisk.sync_folder(&folder(to)))
}

/// Where [`replace`] writes first.
pub fn draft(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

fn folder(path: &Path) -> PathBuf {
    path.parent().filter(|parent| *parent != "").unwrap_or(Path::new(".")).into()
}

fn write_new(disk: &dyn Disk, path: &Path, bytes: &[u8], readers: Readers) -> io::Result<File> {
    fill(disk, path, open_new(path, readers)?, bytes)
}

fn open_new(path: &Path, readers: Readers) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(not(unix))]
    let _ = readers;
    #[cfg(unix)]
    if readers == Readers::Owner {
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    }
    options.read(true).write(true).create_new(true).open(path)
}

fn fill(disk: &dyn Disk, path: &Path, file: File, bytes: &[u8]) -> io::Result<File> {
    for piece in bytes.chunks(SYNCED_BYTES).chain(bytes.is_empty().then_some(bytes)) {
        disk.write(path, &file, piece)?;
        disk.sync(path, &file)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    struct FailingDisk;

    impl Disk for FailingDisk {
        fn sync(&self, _: &Path, _: &File) -> io::Result<()> {
            Err(io::Error::other("input/output error"))
        }
    }

    #[test]
    fn a_large_file_is_synced_piece_by_piece_and_an_empty_one_once() {
        struct Noting(std::sync::Mutex<Vec<usize>>);
        impl Disk for Noting {
            fn sync(&self, _: &Path, file: &File) -> io::Result<()> {
                file.metadata().map(|file| self.0.lock().unwrap().push(file.len() as usize))
            }
        }
        for synced in [vec![0], vec![SYNCED_BYTES], vec![SYNCED_BYTES, SYNCED_BYTES + 5]] {
            let (dir, disk) = (tempfile::tempdir().unwrap(), Noting(Default::default()));
            let bytes = Vec::from_iter((0..synced[synced.len() - 1]).map(|at| (at % 251) as u8));
            replace(&disk, &dir.path().join("file"), &bytes, Readers::All).unwrap();
            assert!(fs::read(dir.path().join("file")).unwrap() == bytes);
            assert_eq!(*disk.0.lock().unwrap(), synced);
        }
    }

    #[test]
    fn contents_that_are_not_durable_replace_nothing_and_their_draft_blocks_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        create(&FailingDisk, &path, b"lost", Readers::All).unwrap_err();
        create(&RealDisk, &path, b"old", Readers::All).unwrap();
        create(&RealDisk, &path, b"again", Readers::All).unwrap_err();
        replace(&FailingDisk, &path, b"lost, and long", Readers::All).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"old");
        replace(&RealDisk, &path, b"new", Readers::All).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }

    #[test]
    fn a_secret_does_not_go_where_an_old_draft_leads() {
        let dir = tempfile::tempdir().unwrap();
        let (path, public) = (dir.path().join("secret"), dir.path().join("public"));
        fs::write(&public, "").unwrap();
        symlink(&public, draft(&path)).unwrap();
        replace(&RealDisk, &path, b"key", Readers::Owner).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read(&public).unwrap(), b"");
    }
}
