//! Keeps a history that a relay is about to leave, since its trades may be nowhere else.

use std::ops::Range;
use std::path::PathBuf;
use std::{fs, io};

use tickproof_core::Epoch;

use super::pack::{PACK_PAGES, PackId};
use super::{Archive, Location, Retention};
use crate::PAGE_EPOCHS;

impl Archive {
    /// Links the folder's files into a folder within it, on which a relay can run, and gives its path. Under a retention it
    /// leaves out the packs before the `lost` epochs, whose room would never come back. Flush the forest first.
    pub fn keep_given_up(&self, lost: Range<Epoch>) -> io::Result<PathBuf> {
        let Location { dir, disk } = &self.location;
        let (kept, draft) = (dir.join(format!("given-up-{}", lost.end)), dir.join("given-up.new"));
        if kept.exists() {
            return Ok(kept);
        }
        let first =
            if self.shelf.lock().retention == Retention::FOR_EVER { 0 } else { lost.start.0 / PAGE_EPOCHS };
        self.shelf.lock().close_packs();
        fs::remove_dir_all(&draft).ok();
        fs::create_dir(&draft)?;
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let pack = PackId::from_name(&entry.file_name().to_string_lossy());
            if entry.file_type()?.is_file() && pack.is_none_or(|pack| first < pack.first_page + PACK_PAGES) {
                match fs::hard_link(entry.path(), draft.join(entry.file_name())) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    linked => linked?,
                }
            }
        }
        disk.sync_folder(&draft)
            .and_then(|()| fs::rename(&draft, &kept))
            .and_then(|()| disk.sync_folder(dir))?;
        Ok(kept)
    }
}
