//! Files that have failed a read. The fault may pass, so each can be read again.

use std::io;
use std::time::{Duration, Instant};

use super::pack::PackId;
use super::{Archive, FileId, pack};
use crate::Unavailable;

/// For this long an error of the disk is taken to be passing.
const PASSING_TIME: Duration = Duration::from_secs(60);
/// Errors that are less far apart are of one fault, while a file of it is still unread and none has come back. Files are
/// asked for a few at a time, so a minute for each would hold a recovery up for hours.
const SPELL_PAUSE: Duration = Duration::from_secs(180);
/// The pause before a start tries a file again.
const RETRY: Duration = Duration::from_millis(100);

impl Archive {
    /// Passes on what was read from a file, or notes that the file needs replacing.
    pub(crate) fn checked<T>(&self, id: FileId, read: io::Result<T>) -> Result<T, Unavailable> {
        read.map_err(|error| {
            const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
            let mut shelf = self.shelf.lock();
            if shelf.has(id) {
                tracing::warn!(file = %id, %error, "cannot read a history file");
                if !OUT_OF_DESCRIPTORS.contains(&error.raw_os_error()) {
                    let began = error.raw_os_error().map(|_| {
                        let earlier = shelf.errors.filter(|[first, last]| {
                            last.elapsed() < SPELL_PAUSE
                                && shelf.damaged.values().any(|it| *it == Some(*first))
                        });
                        let now = Instant::now();
                        shelf.errors.insert([earlier.map_or(now, |[first, _]| first), now])[0]
                    });
                    shelf.damaged.insert(id, began);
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
            shelf.errors = None;
        }
        is_sound
    }

    /// Tries a file again for as long as it [may be read soon](Self::may_read_soon), and says whether it was. Blocks.
    pub(crate) fn outwait_error(&self, id: FileId) -> bool {
        while self.may_read_soon(id) {
            std::thread::sleep(RETRY);
            self.read_tables_again();
            if self.read_again(id) {
                return true;
            }
        }
        false
    }

    /// Reads the tables of packs again that have failed a read.
    pub fn read_tables_again(&self) {
        let unread = self.shelf.lock().unread.clone();
        for id in unread {
            if let Ok(table) = pack::read_table(&self.location.dir.join(id.to_string())) {
                self.shelf.lock().add_table(id, table);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tempfile::TempDir;
    use tickproof_core::{Digest, Feed, RootKey};

    use super::*;
    use crate::{Kind, Retention};

    /// Stores a page's file, and fails to read it.
    fn fail(archive: &Archive, page: u64) -> FileId {
        let id = FileId { kind: Kind::Trades, page };
        archive.write(id, b"sound").unwrap();
        archive.checked::<()>(id, Err(io::Error::from_raw_os_error(5))).unwrap_err();
        id
    }

    /// An archive that failed to read this file so long ago.
    fn failed(ago: Duration) -> (Arc<Archive>, FileId, TempDir) {
        let (dir, root_key) = (TempDir::new().unwrap(), RootKey::new(&[1; 32]).public());
        let feed = Feed { id: Digest([2; 32]), root_key, genesis_ns: 0, epoch_ns: 100_000_000 };
        let archive = Archive::open((&dir).into(), feed, Retention::FOR_EVER).unwrap();
        let id = fail(&archive, 0);
        assert!(archive.may_read_soon(id));
        let mut shelf = archive.shelf.lock();
        shelf.damaged.values_mut().flatten().for_each(|failed_at| *failed_at -= ago);
        shelf.errors.iter_mut().flatten().for_each(|failed_at| *failed_at -= ago);
        drop(shelf);
        (archive, id, dir)
    }

    #[test]
    fn errors_that_follow_each_other_share_one_minute() {
        let (archive, first, _dir) = failed(PASSING_TIME);
        assert!(!archive.may_read_soon(fail(&archive, 1)));
        assert!(archive.read_again(first) && archive.may_read_soon(fail(&archive, 2)));
        let (archive, _, _dir) = failed(SPELL_PAUSE);
        assert!(archive.may_read_soon(fail(&archive, 1)));
    }

    #[test]
    fn a_file_that_has_been_replaced_leaves_the_next_error_its_minute() {
        let (archive, first, _dir) = failed(PASSING_TIME);
        archive.write(first, b"sound").unwrap();
        assert!(archive.may_read_soon(fail(&archive, 1)));
    }

    /// A lasting fault looks the same until it ends, and would hold a recovery up for ever.
    #[test]
    #[should_panic(expected = "the node denies having it")]
    fn known_issue_a_file_that_the_disk_has_failed_to_read_for_over_a_minute_may_yet_be_read() {
        let (archive, id, _dir) = failed(PASSING_TIME);
        assert!(archive.may_read_soon(id), "the node denies having it");
    }
}
