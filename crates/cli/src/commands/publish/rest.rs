//! Whether a file that ends within a line is finished, or only waits for its writer's next buffer.

use std::fs::{File, Metadata};
use std::thread;
use std::time::Duration;

/// How long it is watched. Its time of change cannot stand in for that, since a file server has a clock of its own.
const REST: Duration = Duration::from_secs(1);

/// Buffers, pages and a disk's blocks are multiples of this. So a writer that dies, pauses or fills its disk mostly stops
/// at one, and a finished file only by chance.
const BLOCK_BYTES: u64 = 4096;

pub const GROWING: &str = "it is being written; publish a growing file with --stream NAME --resume";

const CUT: &str = "it may have been cut, since the file stops at a multiple of 4,096 bytes, as a dead writer's does; write it again";

/// Why the last line may be cut. `None` if the file stays as it was `before`, no process here then has it open for
/// writing, and its length does not give it away. A packed file that was cut fails by itself.
pub fn doubt(file: &File, before: &Metadata, is_packed: bool) -> Option<&'static str> {
    let state = |metadata: &Metadata| (metadata.len(), metadata.modified().ok());
    thread::sleep(REST);
    if has_writer(file) || !file.metadata().is_ok_and(|now| state(&now) == state(before)) {
        return Some(GROWING);
    }
    (!is_packed && before.len().is_multiple_of(BLOCK_BYTES)).then_some(CUT)
}

/// The kernel refuses a read lease while anyone has the file open for writing. It answers only the file's owner and root.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe library takes leases")]
fn has_writer(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    let fd = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: these commands take an integer, and touch no memory.
    let set = |command, value: libc::c_int| unsafe { libc::fcntl(fd, command, value) } == 0;
    // A writer that comes during the lease raises a signal, and the usual one would end this process.
    set(F_SETSIG, libc::SIGURG);
    if set(libc::F_SETLEASE, libc::F_RDLCK) {
        set(libc::F_SETLEASE, libc::F_UNLCK);
        return false;
    }
    std::io::Error::last_os_error().kind() == std::io::ErrorKind::WouldBlock
}

#[cfg(not(target_os = "linux"))]
fn has_writer(_: &File) -> bool {
    false
}
