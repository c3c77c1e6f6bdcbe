//! Keeps the notices of amendments from the pages that expire. A result tells of its whole step, which may outlast the
//! retention, and a netted last price needs every notice since its trade.

use std::fs;

use super::{Archive, FileId, Kept, Kind, blocks};
use crate::{PAGE_EPOCHS, View};

/// How their files' names start. The page's number follows.
const PREFIX: &str = "notices-";
/// Busts often come after the close, and a symbol may then rest for weeks.
const KEPT_NS: u64 = 35 * 24 * 3600 * 1_000_000_000;
/// The folder is searched for older ones once in so many pages.
const SWEEP_PAGES: u64 = 256;

impl Archive {
    /// Call before the shelf moves on to so many `pages` and to `kept`. Nothing is kept unless the disk `has_room`.
    pub(super) fn keep_notices(
        &self,
        view: &View,
        (pages, kept): (u64, Kept),
        has_room: impl FnOnce() -> bool,
    ) {
        let Some(amended_at) = view.amended_at() else { return };
        let has_room = has_room();
        let oldest =
            if has_room { pages.saturating_sub(KEPT_NS / self.feed().epoch_ns / PAGE_EPOCHS) } else { pages };
        let shelf = self.shelf.lock();
        let [from, to] = [(shelf.pages, shelf.kept), (pages, kept)]
            .map(|(pages, kept)| shelf.retained(Kind::Page, pages)[1].min(kept.page));
        let expiring = from.max(oldest)..to.min(amended_at / PAGE_EPOCHS);
        let expiring =
            Vec::from_iter(expiring.filter(|page| shelf.has(FileId { kind: Kind::Page, page: *page })));
        drop(shelf);
        for page in expiring {
            if let Ok(stored) = self.page_file(page).and_then(|file| file.stored_notices(self))
                && let Err(error) = self.write_whole(&format!("{PREFIX}{page}"), blocks::whole(&stored))
            {
                tracing::warn!(page, %error, "cannot keep the amendments of a page that expires");
            }
        }
        if !has_room || pages.is_multiple_of(SWEEP_PAGES) {
            for entry in fs::read_dir(&self.location.dir).into_iter().flatten().flatten() {
                let page = entry
                    .file_name()
                    .to_str()
                    .and_then(|name| name.strip_prefix(PREFIX)?.parse::<u64>().ok());
                if page.is_some_and(|page| page < oldest)
                    && let Err(error) = fs::remove_file(entry.path())
                {
                    tracing::warn!(page, %error, "cannot delete old amendments");
                }
            }
        }
    }

    /// What an expired page held of notices. They may be of another history.
    pub(crate) fn old_notices(&self, page: u64) -> Option<Vec<u8>> {
        self.read_whole(&format!("{PREFIX}{page}"), Ok).ok()?
    }
}
