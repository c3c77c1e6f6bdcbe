//! One record of checked signatures for all of a swarm's processes, in shared memory.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use tickproof_core::SignatureCache;

type Words = [AtomicU64; SignatureCache::WORDS];

/// Makes the memory, and returns a path that opens it for as long as the file is kept.
pub fn create() -> io::Result<(File, PathBuf)> {
    let file = File::from(memfd_create("signatures", MemfdFlags::CLOEXEC)?);
    let path = Path::new("/proc/self/fd").canonicalize()?.join(file.as_raw_fd().to_string());
    Ok((file, path))
}

/// The cache in the memory that [`create`] made.
#[allow(unsafe_code, reason = "no safe library lends shared memory as atomics")]
pub fn open(path: &Path) -> io::Result<SignatureCache> {
    let (file, bytes) = (File::options().read(true).write(true).open(path)?, size_of::<Words>());
    file.set_len(bytes as u64)?;
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, aligned to a page, as long as `Words` and never unmapped. Every process uses it only
    // as atomics, for which any bits are a value.
    let words =
        unsafe { &*mmap(std::ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)?.cast::<Words>() };
    Ok(SignatureCache::within(words, super::tabled::verify))
}
