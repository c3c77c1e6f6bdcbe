//! The newest head that a relay has checked, kept across restarts.
//!
//! The forest resumes from its last stored page. Without this head, a relay could not tell that the epochs which it
//! then takes are not those that it served before.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_core::codec::Reader;
use tickproof_core::{Feed, Keyring};
use tokio::task::spawn_blocking;

use crate::node::Node;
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

/// Stores the head of each view, in place and unsynced: it fits one sector, and an earlier one is still true.
pub(super) async fn store(node: Arc<Node>, dir: PathBuf) -> io::Result<()> {
    let file = Arc::new(File::options().write(true).create(true).truncate(false).open(dir.join(FILE))?);
    let mut views = node.views.subscribe();
    while views.changed().await.is_ok() {
        let (Some(newest), file) = (node.newest(), file.clone()) else { continue };
        // The forest reports a disk that fails.
        let _ = spawn_blocking(move || file.write_all_at(&[MAGIC, &newest.bytes()].concat(), 0)).await;
    }
    Ok(())
}
