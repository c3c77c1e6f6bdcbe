//! The epochs of a relay's newest two pages, written as they come, so that a kill loses none.
//!
//! The exchange may lose its disks at that same moment. An ordinary relay syncs nothing here, and deletes each file within
//! seconds, so little of it ever reaches the disk: its [tail](super::tail) is for a loss of power. The archive syncs each
//! epoch, and deletes a file only once the forest has synced its page.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_forest::{Flusher, Location, PAGE_EPOCHS, SignedEpoch, View};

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
    location: Location,
    /// The forest's, at the archive.
    flusher: Option<Flusher>,
    /// The first epoch that it lacks.
    pub next: Epoch,
    /// The file of the epoch before that, unless that could not be written.
    file: Option<(PathBuf, File)>,
}

impl Journal {
    /// It begins with the page in which the forest ends.
    pub fn new(location: Location, flusher: Option<Flusher>, end: Epoch) -> Self {
        Self { location, flusher, next: page_start(end), file: None }
    }

    /// Adds the epochs up to `view`'s. Says whether they follow on from the last, as they do not after a jump or a
    /// failed write. Blocks.
    pub fn extend(&mut self, view: &View) -> bool {
        let oldest = Epoch(page_start(view.end()).0.saturating_sub(PAGE_EPOCHS));
        let mut follows_on = self.next >= oldest;
        self.next = self.next.max(oldest);
        while self.next < view.end() {
            let epoch = self.next;
            self.next = epoch.next();
            match view.epoch(epoch) {
                Ok(signed) if self.append(&signed).is_ok() => {}
                // The forest reports a disk that fails.
                _ => (follows_on, self.file) = (false, None),
            }
        }
        follows_on
    }

    /// Makes its epochs survive a loss of power, and says whether that has worked. Blocks.
    pub fn sync(&mut self) -> bool {
        // After a failure, another sync of the same file would prove nothing.
        self.file.take_if(|(path, file)| self.location.disk.sync(path, file).is_err());
        self.file.is_some()
    }

    fn append(&mut self, signed: &SignedEpoch) -> io::Result<()> {
        let (Location { dir, disk }, mut bytes) = (&self.location, Vec::new());
        if signed.epoch() == page_start(signed.epoch()) {
            let path = path(dir, signed.epoch().0 / PAGE_EPOCHS);
            if let Some(flusher) = &self.flusher {
                self.file.iter().try_for_each(|(path, file)| disk.sync(path, file))?;
                flusher.sync_until(Epoch(signed.epoch().0.saturating_sub(PAGE_EPOCHS)));
            }
            // Some file systems write out a file that was emptied, as soon as it is closed.
            fs::remove_file(&path).ok();
            self.file = Some((path.clone(), File::create_new(path)?));
            self.flusher.iter().try_for_each(|_| disk.sync_folder(dir))?;
            bytes.extend(MAGIC);
        }
        bytes.put_blob(&signed.to_bytes());
        self.file.iter().try_for_each(|(path, file)| disk.write(path, file, &bytes))
    }
}

pub(super) fn page_start(epoch: Epoch) -> Epoch {
    Epoch(epoch.0 / PAGE_EPOCHS * PAGE_EPOCHS)
}
