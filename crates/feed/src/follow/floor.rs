//! The newest head that a relay has checked, kept across restarts.
//!
//! The forest resumes from its last stored page. Without this head, a relay could not tell that the epochs which it
//! then takes are not those that it served before.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tickproof_core::codec::Reader;
use tickproof_core::{Feed, Keyring};

use crate::wire::{Field, KeyedHead};

const FILE: &str = "head.bin";
/// The first bytes of that file, which end in its version.
const MAGIC: &[u8] = b"TPH1";

/// The stored head, unless it is absent or damaged.
pub(super) fn load(dir: &Path, feed: Feed) -> Option<KeyedHead> {
    let bytes: bytes::Bytes = fs::read(dir.join(FILE)).ok()?.into();
    let head = KeyedHead::read(&mut Reader::new(bytes.strip_prefix(MAGIC)?), &bytes).ok()?;
    head.verify(&mut Keyring::new(feed, 0)).ok().map(|()| head)
}

/// Stores a head, in place and unsynced: it fits one sector, and an earlier one is still true.
pub(super) fn store(dir: &Path, head: &KeyedHead) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(dir.join(FILE))?;
    file.write_all_at(&[MAGIC, &head.bytes()].concat(), 0)
}

/// Takes the file out of a folder of links, which would otherwise see each later head.
pub(super) fn remove(dir: &Path) {
    fs::remove_file(dir.join(FILE)).ok();
}
