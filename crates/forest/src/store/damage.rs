//! Files that have failed a read. The fault may pass, so each can be read again.

use std::io;
use std::time::{Duration, Instant};

use super::pack::PackId;
use super::{Archive, FileId, pack};
use crate::Unavailable;

/// For this long an error of the disk is taken to be passing.
const PASSING_TIME: Duration = Duration::from_secs(60);

impl Archive {
    /// Passes on what was read from a file, or notes that the file needs replacing.
    pub(crate) fn checked<T>(&self, id: FileId, read: io::Result<T>) -> Result<T, Unavailable> {
        read.map_err(|error| {
            const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
            let mut shelf = self.shelf.lock();
            if shelf.has(id) {
                tracing::warn!(file = %id, %error, "cannot read a history file");
                if !OUT_OF_DESCRIPTORS.contains(&error.raw_os_error()) {
                    shelf.damaged.insert(id, error.raw_os_error().map(|_| Instant::now()));
                    shelf.losses += 1;
                }
            }
            shelf.absence(id)
        })
    }

    /// The files that have failed a read, and have not been replaced or read since.
    pub fn damaged(&self) -> Vec<FileId> {
        self.shelf.lock().damaged.keys().copied().collect()
    }

    /// Their names, and those of the packs whose tables cannot be read.
    pub fn unreadable(&self) -> Vec<String> {
        let shelf = self.shelf.lock();
        shelf
            .unread
            .iter()
            .map(ToString::to_string)
            .chain(shelf.damaged.keys().map(ToString::to_string))
            .collect()
    }

    /// Whether the disk has failed to read a file, or its pack's table, so lately that it may yet succeed.
    pub fn may_read_soon(&self, id: FileId) -> bool {
        let (shelf, first) = (self.shelf.lock(), PackId::first_for(id));
        let is_unlisted = shelf.unread.iter().any(|pack| PackId { number: 0, ..*pack } == first);
        let failed_at = shelf.damaged.get(&id).copied().flatten().or(is_unlisted.then_some(self.opened_at));
        failed_at.is_some_and(|at| at.elapsed() < PASSING_TIME)
    }

    /// Reads a [damaged](Self::damaged) file again. If all of it passes, it is held as before, and this says so.
    pub fn read_again(&self, id: FileId) -> bool {
        let is_sound = self.read_stored(id).is_ok();
        if is_sound {
            self.close(id);
            let shelf = &mut *self.shelf.lock();
            shelf.losses += u64::from(shelf.damaged.remove(&id).is_some());
        }
        is_sound
    }

    /// Does the same for the tables of packs.
    pub fn read_tables_again(&self) {
        let unread = self.shelf.lock().unread.clone();
        for id in unread {
            if let Ok(table) = pack::read_table(&self.location.dir.join(id.to_string())) {
                self.shelf.lock().add_table(id, table);
            }
        }
    }
}

/// A lasting fault looks the same until it ends, and would hold a recovery up for ever.
#[test]
#[should_panic(expected = "the node denies having it")]
fn known_issue_a_file_that_the_disk_has_failed_to_read_for_over_a_minute_may_yet_be_read() {
    use tickproof_core::{Digest, Feed, RootKey};

    let (dir, root_key) = (tempfile::tempdir().unwrap(), RootKey::new(&[1; 32]).public());
    let feed = Feed { id: Digest([2; 32]), root_key, genesis_ns: 0, epoch_ns: 100_000_000 };
    let archive = Archive::open((&dir).into(), feed, super::Retention::FOR_EVER).unwrap();
    let id = FileId { kind: super::Kind::Trades, page: 0 };
    archive.write(id, b"sound").unwrap();
    archive.checked::<()>(id, Err(io::Error::from_raw_os_error(5))).unwrap_err();
    assert!(archive.may_read_soon(id));
    archive.shelf.lock().damaged.values_mut().flatten().for_each(|failed_at| *failed_at -= PASSING_TIME);
    assert!(archive.may_read_soon(id), "the node denies having it");
}
