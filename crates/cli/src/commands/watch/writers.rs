//! The signs by which a `watch` tells that another prints to the same file, or has done so since its own last run.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{
    FlockOperation, XattrFlags, fcntl_lock, fgetxattr, fremovexattr, fsetxattr, getxattr, setxattr,
};
use rustix::io::Errno;

use super::tail::checksum;

/// Leads to standard output's file, under whatever name it has by now.
pub const STDOUT: &str = "/proc/self/fd/1";
/// The extended attribute that names the last [`Writer`] to start.
const ATTRIBUTE: &str = "user.tickproof.writer";
/// The one that holds [`Begun`].
const BEGUN: &str = "user.tickproof.begun";

/// The results that a run has begun to print. A file system journals it with the file's length, so unlike the cursor it is
/// never behind the file, even after a power cut.
#[derive(Default)]
pub struct Begun {
    /// How many there are.
    results: u64,
    /// The last of them, back to the run's last mark at least.
    latest: Vec<Stamp>,
}

/// Enough of a result's checksum to know it by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp([u8; 4]);

impl Stamp {
    pub fn of(checksum: u64) -> Self {
        Self((checksum as u32).to_le_bytes())
    }
}

impl Begun {
    /// How many results may pass between two marks. On ext4, all of a file's attributes share one block.
    const MOST_STAMPS: usize = 512;

    /// Adds the result that follows those that are `printed`, in place of any other text of it.
    pub fn add(&mut self, printed: u64, checksum: u64) {
        self.latest.pop_if(|_| self.results > printed);
        self.latest.push(Stamp::of(checksum));
        self.results = printed + 1;
    }

    /// Call at a mark, which must be saved before the next [`Self::note`].
    pub fn forget(&mut self) {
        self.latest.clear();
    }

    pub fn is_full(&self) -> bool {
        self.latest.len() >= Self::MOST_STAMPS
    }

    /// Those that follow the first `marked`, if all of them are known.
    pub fn after(&self, marked: u64) -> Option<&[Stamp]> {
        self.latest.get(self.latest.len().checked_sub(self.results.checked_sub(marked)? as usize)?..)
    }

    /// Leaves it on the file, where the file system allows, and never leaves an older one.
    pub fn note(&self, file: &File) {
        let bytes = self.results.to_le_bytes().into_iter().chain(self.latest.iter().flat_map(|it| it.0));
        if fsetxattr(file, BEGUN, &Vec::from_iter(bytes), XattrFlags::empty()).is_err() {
            fremovexattr(file, BEGUN).ok();
        }
    }

    pub fn read(file: &File) -> Option<Self> {
        let mut bytes = [0; size_of::<u64>() + Self::MOST_STAMPS * size_of::<Stamp>()];
        let length = fgetxattr(file, BEGUN, &mut bytes).ok()?;
        let (results, latest) = bytes[..length].split_first_chunk()?;
        let latest = latest.as_chunks().0.iter().copied().map(Stamp).collect();
        Some(Self { results: u64::from_le_bytes(*results), latest })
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

    /// Whether no other has signed the file since, so that its [`Begun`] is this one's.
    pub fn has_signed_last(self, path: &Path) -> bool {
        let mut last = self.0;
        getxattr(path, ATTRIBUTE, &mut last).ok();
        last == self.0
    }

    /// Whether another has signed the file since, or [shows its use](show_use). Record locks are apart from the kind that
    /// a cursor's output takes, so this keeps nobody out.
    pub fn has_company(self, path: &Path) -> bool {
        let probe = |file| fcntl_lock(file, FlockOperation::NonBlockingLockExclusive);
        !self.has_signed_last(path)
            || File::options().write(true).open(path).is_ok_and(|file| probe(file) == Err(Errno::AGAIN))
    }
}

/// For a `watch` with no cursor. While the file is held, one with a cursor can tell that it shares its output.
pub fn show_use() -> Option<File> {
    Writer::default().sign();
    let file = Path::new(STDOUT).is_file().then(|| File::open(STDOUT).ok())??;
    fcntl_lock(&file, FlockOperation::NonBlockingLockShared).ok().map(|()| file)
}
