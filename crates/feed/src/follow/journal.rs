//! The epochs of a relay's newest two pages, written as they come, so that a kill loses none.
//!
//! The exchange may lose its disks at that same moment. Nothing here is synced, and each file is deleted within seconds,
//! so little of it ever reaches the disk. The [tail](super::tail) is for a loss of power.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_forest::{PAGE_EPOCHS, SignedEpoch, View};

/// The first bytes of each file, which end in its version. Then come the epochs.
const MAGIC: &[u8] = b"TPJ1";

fn path(dir: &Path, page: u64) -> PathBuf {
    dir.join(format!("open-{}.bin", page % 2))
}

/// The stored epochs, unchecked.
pub(super) fn load(dir: &Path) -> BTreeMap<Epoch, Arc<SignedEpoch>> {
    let mut epochs = BTreeMap::new();
    for bytes in (0..2).flat_map(|page| fs::read(path(dir, page))) {
        let mut reader = Reader::new(bytes.strip_prefix(MAGIC).unwrap_or_default());
        while let Ok(signed) = reader.blob().and_then(SignedEpoch::from_bytes) {
            epochs.insert(signed.epoch(), Arc::new(signed));
        }
    }
    epochs
}

pub(super) struct Journal {
    dir: PathBuf,
    /// The first epoch that it lacks.
    next: Epoch,
    /// That epoch's file, unless it is the first of its page.
    file: Option<File>,
}

impl Journal {
    /// It begins with the page in which the forest ends.
    pub fn new(dir: &Path, end: Epoch) -> Self {
        Self { dir: dir.into(), next: page_start(end), file: None }
    }

    /// Adds the epochs up to `view`'s. Says whether they follow on from the last, as they do not after a jump. Blocks.
    pub fn extend(&mut self, view: &View) -> bool {
        let oldest = Epoch(page_start(view.end()).0.saturating_sub(PAGE_EPOCHS));
        let mut follows_on = self.next >= oldest;
        self.next = self.next.max(oldest);
        while self.next < view.end() {
            let epoch = self.next;
            self.next = epoch.next();
            match view.epoch(epoch) {
                // The forest reports a disk that fails.
                Ok(signed) => _ = self.append(&signed).inspect_err(|_| self.file = None),
                Err(_) => (follows_on, self.file) = (false, None),
            }
        }
        follows_on
    }

    fn append(&mut self, signed: &SignedEpoch) -> io::Result<()> {
        let mut bytes = Vec::new();
        if signed.epoch() == page_start(signed.epoch()) {
            let path = path(&self.dir, signed.epoch().0 / PAGE_EPOCHS);
            // Some file systems write out a file that was emptied, as soon as it is closed.
            fs::remove_file(&path).ok();
            self.file = Some(File::create_new(path)?);
            bytes.extend(MAGIC);
        }
        bytes.put_blob(&signed.to_bytes());
        self.file.as_mut().map_or(Ok(()), |file| file.write_all(&bytes))
    }
}

fn page_start(epoch: Epoch) -> Epoch {
    Epoch(epoch.0 / PAGE_EPOCHS * PAGE_EPOCHS)
}
