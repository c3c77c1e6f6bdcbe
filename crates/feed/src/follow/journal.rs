//! The epochs of a relay's newest two pages, written as they come, so that a kill loses none.
//!
//! The exchange may lose its disks at that same moment. An ordinary relay syncs nothing here, and deletes each file within
//! seconds, so little of it ever reaches the disk: its [tail](super::tail) is for a loss of power. A relay of the
//! operator's syncs each epoch, and deletes a file only once the forest has synced its page.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_forest::{FileId, Flusher, Kind, Location, PAGE_EPOCHS, SignedEpoch, View};

/// The first bytes of each file, which end in its version. Then come the epochs.
const MAGIC: &[u8] = b"TPJ1";

/// Each file with its page. Release 0.4.0 had two, which it named as those of pages 0 and 1.
fn files(dir: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let page = |name: &str| name.strip_prefix("open-")?.strip_suffix(".bin")?.split('-').next()?.parse().ok();
    let entries = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
    Ok(entries.iter().filter_map(|entry| Some((page(entry.file_name().to_str()?)?, entry.path()))).collect())
}

/// What follows a file's `magic`. That is nothing if the file is absent, or has other first bytes.
pub(super) fn read(Location { disk, .. }: &Location, path: &Path, magic: &[u8]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match disk.read(path, &mut bytes) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
        }
        _ => Ok(bytes.strip_prefix(magic).unwrap_or_default().to_vec()),
    }
}

/// The stored epochs, unchecked.
pub(super) fn load(location: &Location) -> io::Result<BTreeMap<Epoch, Arc<SignedEpoch>>> {
    let mut epochs = BTreeMap::new();
    for (_, path) in files(&location.dir)? {
        let bytes = read(location, &path, MAGIC)?;
        let mut reader = Reader::new(&bytes);
        while let Ok(signed) = reader.blob().and_then(SignedEpoch::from_bytes) {
            epochs.insert(signed.epoch(), Arc::new(signed));
        }
    }
    Ok(epochs)
}

pub(super) struct Journal {
    location: Location,
    /// The forest's, at a relay of the operator's.
    flusher: Option<Flusher>,
    /// The first epoch that it lacks.
    pub next: Epoch,
    /// The end of the epochs that the relay may have confirmed.
    pub confirmed_end: Epoch,
    /// The file of the epoch before `next`, unless that could not be written.
    file: Option<(PathBuf, File)>,
    /// All that are in the folder, with their pages.
    files: Vec<(u64, PathBuf)>,
}

impl Journal {
    /// It begins with the page in which the forest ends.
    pub fn new(location: Location, flusher: Option<Flusher>, end: Epoch) -> Self {
        Self {
            files: files(&location.dir).unwrap_or_default(),
            location,
            flusher,
            next: page_start(end),
            confirmed_end: end,
            file: None,
        }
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
                Ok(signed) if self.append(view, &signed).is_ok() => {}
                // The forest reports a disk that fails.
                _ => (follows_on, self.file) = (false, None),
            }
        }
        follows_on
    }

    /// Whether the newest page's epochs are all written.
    pub fn is_written(&self) -> bool {
        self.file.is_some()
    }

    /// Makes its epochs survive a loss of power, and says whether that has worked. Blocks.
    pub fn sync(&mut self) -> bool {
        // After a failure, another sync of the same file would prove nothing.
        self.file.take_if(|(path, file)| self.location.disk.sync(path, file).is_err());
        self.file.is_some()
    }

    fn append(&mut self, view: &View, signed: &SignedEpoch) -> io::Result<()> {
        let (Location { dir, disk }, mut bytes) = (&self.location, Vec::new());
        if signed.epoch() == page_start(signed.epoch()) {
            let page = signed.epoch().0 / PAGE_EPOCHS;
            if let Some(flusher) = &self.flusher {
                self.file.iter().try_for_each(|(path, file)| disk.sync(path, file))?;
                flusher.sync_until(Epoch(signed.epoch().0.saturating_sub(PAGE_EPOCHS)));
            }
            let is_needed = |old: u64, path: &Path| match &self.flusher {
                None => {
                    let is_confirmed = old * PAGE_EPOCHS < self.confirmed_end.0;
                    (old..=old + 1).contains(&page)
                        || (is_confirmed && view.archive().has_unwritten(old..old + 1))
                }
                Some(flusher) => {
                    let trades = FileId { kind: Kind::Trades, page: old };
                    let is_stored = view.archive().has_durably(trades) && flusher.has_synced(old..old + 1);
                    let is_spare = old + 1 < page && (is_stored || view.archive().may_delete(trades));
                    !is_spare && path.metadata().is_ok_and(|file| file.len() > 0)
                }
            };
            self.files
                .extract_if(.., |(old, path)| !is_needed(*old, path))
                .for_each(|(_, path)| _ = fs::remove_file(path));
            let mut paths = (0..).map(|number| dir.join(format!("open-{page}-{number}.bin")));
            let path = paths.find(|path| !path.exists()).expect("the numbers do not end");
            self.file = Some((path.clone(), File::create_new(&path)?));
            self.files.push((page, path));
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
