//! Files that have failed a read. The fault may pass, so each can be read again.

use std::io;

use super::pack::PackId;
use super::{Archive, FileId, pack};
use crate::Unavailable;

impl Archive {
    /// Passes on what was read from a file, or notes that the file needs replacing.
    pub(crate) fn checked<T>(&self, id: FileId, read: io::Result<T>) -> Result<T, Unavailable> {
        read.map_err(|error| {
            const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
            let mut shelf = self.shelf.lock();
            if shelf.has(id) {
                tracing::warn!(file = %id, %error, "cannot read a history file");
                if !OUT_OF_DESCRIPTORS.contains(&error.raw_os_error()) {
                    shelf.damaged.insert(id, error.raw_os_error().is_some());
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

    /// Whether the disk has failed to read a file, or its pack's table. Nothing shows whether such a fault will pass, so
    /// the file is never denied.
    pub fn has_failed_to_read(&self, id: FileId) -> bool {
        let (shelf, first) = (self.shelf.lock(), PackId::first_for(id));
        shelf.damaged.get(&id) == Some(&true)
            || shelf.unread.iter().any(|pack| PackId { number: 0, ..*pack } == first)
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
