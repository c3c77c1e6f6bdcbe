//! The signs by which a `watch` tells that another prints to the same file, or has done so since its own last run.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{FlockOperation, XattrFlags, fcntl_lock, fgetxattr, fsetxattr, getxattr, setxattr};
use rustix::io::Errno;

use super::tail::checksum;

/// Leads to standard output's file, under whatever name it has by now.
pub const STDOUT: &str = "/proc/self/fd/1";
/// The extended attribute that names the last [`Writer`] to start.
const ATTRIBUTE: &str = "user.tickproof.writer";
/// The one that holds [`Begun`].
const BEGUN: &str = "user.tickproof.begun";

/// How many results a run has begun to print, and the checksum of the last. A file system journals it with the file's
/// length, so unlike the cursor it is never behind the file, even after a power cut.
#[derive(Clone, Copy, Default)]
pub struct Begun {
    pub results: u64,
    pub checksum: u64,
}

impl Begun {
    /// Leaves it on the file, where the file system allows.
    pub fn note(self, file: &File) {
        let numbers = [self.results, self.checksum].map(u64::to_le_bytes);
        fsetxattr(file, BEGUN, numbers.as_flattened(), XattrFlags::empty()).ok();
    }

    pub fn read(file: &File) -> Option<Self> {
        let mut numbers = [[0; 8]; 2];
        fgetxattr(file, BEGUN, numbers.as_flattened_mut()).ok()?;
        let [results, checksum] = numbers.map(u64::from_le_bytes);
        Some(Self { results, checksum })
    }
}

/// A `watch`, known by the path of its cursor.
#[derive(Clone, Copy, Default)]
pub struct Writer([u8; 8]);

impl Writer {
    pub fn with_cursor(path: &Path) -> Self {
        Self(checksum(fs::canonicalize(path).unwrap_or(path.into()).as_os_str().as_bytes()).to_le_bytes())
    }

    /// Leaves its name on standard output's file, where the file system allows.
    pub fn sign(self) {
        if Path::new(STDOUT).is_file() && setxattr(STDOUT, ATTRIBUTE, &self.0, XattrFlags::empty()).is_ok() {
            File::open(STDOUT).and_then(|file| file.sync_all()).ok();
        }
    }

    /// Whether another has signed the file since, or [shows its use](show_use). Record locks are apart from the kind that
    /// a cursor's output takes, so this keeps nobody out.
    pub fn has_company(self, path: &Path) -> bool {
        let (mut last, probe) = (self.0, |file| fcntl_lock(file, FlockOperation::NonBlockingLockExclusive));
        getxattr(path, ATTRIBUTE, &mut last).ok();
        last != self.0
            || File::options().write(true).open(path).is_ok_and(|file| probe(file) == Err(Errno::AGAIN))
    }
}

/// For a `watch` with no cursor. While the file is held, one with a cursor can tell that it shares its output.
pub fn show_use() -> Option<File> {
    Writer::default().sign();
    let file = Path::new(STDOUT).is_file().then(|| File::open(STDOUT).ok())??;
    fcntl_lock(&file, FlockOperation::NonBlockingLockShared).ok().map(|()| file)
}
