//! Deletes the history that [`kept`](super::kept) lets go, and what is spared for an outage once there is no room for it.

use std::ops::Range;
use std::{fs, io};

use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::{Epoch, Feed, Stint};

use super::blocks::Blocks;
use super::shelf::Expired;
use super::uncounted::Uncounted;
use super::{Archive, FileId, Kept, Kind, Location, RESERVE_BYTES, Retention, damaged, pack};
use crate::{PAGE_EPOCHS, View};

const OUTAGES: &str = "outages";
/// It holds the folder's [`Kept`], or nothing while that is unknown. Only a member's or a witness's folder has one.
const KEPT: &str = "kept";
/// Nothing is spared on a disk with less room than this, so that no outage stops trading.
const LEAST_FREE_BYTES: u64 = 2 * RESERVE_BYTES;

/// Whoever deletes holds this.
#[derive(Default)]
pub(super) struct Expiry {
    /// What the folder says of outages. `None` if that is damaged.
    stored: Option<Vec<u8>>,
    /// What it says is kept elsewhere.
    kept: Kept,
}

impl Archive {
    /// Makes a folder that no forest has open a member's or a witness's, which deletes only what it is [told](Self::keep) is
    /// kept elsewhere.
    pub fn bind(Location { dir, disk }: &Location) -> io::Result<()> {
        if !dir.join(KEPT).try_exists()? {
            fs::create_dir_all(dir).and_then(|()| disk.sync_folder(&dir.join("..")))?;
            fs::File::create(dir.join(KEPT)).and_then(|_| disk.sync_folder(dir))?;
        }
        Ok(())
    }

    pub(super) fn load_kept(&self) -> io::Result<()> {
        let read = |bytes: Vec<u8>| {
            let mut numbers = Reader::new(&bytes);
            Ok(Kept { page: numbers.varint().map_err(damaged)?, owed: numbers.varint().map_err(damaged)? })
        };
        let kept = match self.location.dir.join(KEPT).metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Kept::RELEASED,
            Ok(file) if file.len() == 0 => Kept::UNKNOWN,
            _ => self.read_whole(KEPT, read)?.unwrap_or(Kept::UNKNOWN),
        };
        (self.shelf.lock().kept, self.expiry.lock().kept) = (kept, kept);
        Ok(())
    }

    /// What it was last told is kept elsewhere.
    pub fn kept(&self) -> Kept {
        self.shelf.lock().kept
    }

    /// Tells it, and deletes what that lets go. It takes no room and no new page, since it must work on a full disk. Blocks.
    pub fn keep(&self, view: &View, kept: Kept) {
        let expiry = &mut *self.expiry.lock();
        if self.kept() != kept {
            let pages = {
                let shelf = &mut *self.shelf.lock();
                shelf.losses += u64::from(kept.owed < shelf.kept.owed);
                shelf.kept = shelf.kept.stricter(kept);
                shelf.pages
            };
            self.keep_notices(view, (pages, kept), || !self.is_short());
            self.shelf.lock().kept = kept;
            self.expire_at(pages, self.find_base(view, pages));
        }
        if expiry.kept != kept {
            let mut bytes = Vec::new();
            [kept.page, kept.owed].into_iter().for_each(|page| bytes.put_varint(page));
            match self.write_whole(KEPT, super::blocks::whole(&bytes)) {
                Ok(()) => expiry.kept = kept,
                Err(error) => tracing::warn!(%error, "cannot store which history is kept elsewhere"),
            }
        }
    }

    /// Whether a file is one that it would delete.
    pub fn may_delete(&self, id: FileId) -> bool {
        id.page < self.shelf.lock().undeleted(id.kind)
    }

    /// Its outages, for another member's [`merge_outages`](Self::merge_outages).
    pub fn outages(&self) -> Vec<u8> {
        let (shelf, mut out) = (self.shelf.lock(), Vec::new());
        out.put_varint(shelf.pages);
        out.extend(shelf.uncounted.stored(u64::MAX));
        out
    }

    /// Keeps and fetches as much for those as the other member does.
    pub fn merge_outages(&self, other: &[u8]) -> Result<(), Malformed> {
        let (shelf, mut reader) = (&mut *self.shelf.lock(), Reader::new(other));
        let oldest = |shelf: &super::shelf::Shelf| [Kind::Page, Kind::Trades].map(|kind| shelf.oldest(kind));
        let (before, pages) = (oldest(shelf), reader.varint()?.min(shelf.pages));
        shelf.uncounted.merge(Uncounted::read(reader.rest())?, pages);
        shelf.losses += u64::from(oldest(shelf) != before);
        Ok(())
    }

    /// Whether it keeps more of one kind than its retention, for an [outage](crate::Forest::spare_outages).
    pub fn spares_outage(&self, kind: Kind) -> bool {
        self.shelf.lock().spares_any(kind)
    }

    /// Keeps only as much more than its retention as fits in so many bytes with the rest.
    pub fn limit_sparing(&self, bytes: u64) {
        self.shelf.lock().limit_bytes = Some(bytes);
    }

    /// Whether it holds a file that may expire by the time that the feed has reached `end`.
    pub fn expires_any_by(&self, end: Epoch) -> bool {
        let shelf = self.shelf.lock();
        [Kind::Trades, Kind::Page].into_iter().any(|kind| {
            let [now, then] = [shelf.pages, end.0 / PAGE_EPOCHS].map(|pages| shelf.edge(kind, pages));
            (now..then.min(shelf.pages).min(shelf.kept.page)).any(|page| shelf.has(FileId { kind, page }))
        })
    }

    /// While this is on, files that expire are kept and handed out, as long as there is room. Says whether it was on.
    pub fn defer_deleting(&self, defers: bool) -> bool {
        std::mem::replace(&mut self.shelf.lock().defers_deleting, defers)
    }

    /// The oldest page whose file it must hold. It also wants any earlier ones that it would keep, but those may rightly
    /// have expired everywhere, since only a stint is sure to mark an outage.
    pub fn oldest_owed(&self, view: &View, kind: Kind) -> u64 {
        let pages = |stint: &Stint| stint.first().0.div_ceil(PAGE_EPOCHS)..stint.resumed().0 / PAGE_EPOCHS;
        let (signed, shelf) = (Uncounted::from_iter(view.state.stints.iter().map(pages)), self.shelf.lock());
        let owed = signed.extend(shelf.retained(kind, shelf.pages)[0], shelf.pages).min(shelf.kept.owed);
        Some(owed).filter(|owed| *owed > shelf.edge(kind, shelf.pages)).unwrap_or(shelf.oldest(kind))
    }

    /// Notes which of the pages from `start` on, which have just been passed, are `outages`.
    pub(crate) fn leave_uncounted(&self, start: u64, outages: Vec<Range<u64>>) {
        let shelf = &mut *self.shelf.lock();
        std::iter::once(start..start).chain(outages).for_each(|pages| shelf.leave_uncounted(pages));
    }

    pub(super) fn load_outages(&self) {
        let read = |stored: Vec<u8>| Ok((Uncounted::read(&stored).map_err(damaged)?, stored));
        let (uncounted, stored) = match self.read_whole(OUTAGES, read) {
            Ok(Some((uncounted, stored))) => (uncounted, Some(stored)),
            Ok(None) if !self.location.dir.join(OUTAGES).exists() => (Uncounted::default(), Some(Vec::new())),
            unread => {
                tracing::warn!(
                    error = unread.err().map(tracing::field::display),
                    "the record of outages is damaged, so every recent page without trades counts as one"
                );
                (self.find_silences(), None)
            }
        };
        (self.shelf.lock().uncounted, self.expiry.lock().stored) = (uncounted, stored);
    }

    /// For a folder that came without its record of outages: stores that each recent page without trades was in one.
    pub fn presume_outages(&self) -> io::Result<()> {
        self.write_whole(OUTAGES, super::blocks::whole(&self.find_silences().stored(u64::MAX)))
    }

    /// The pages without trades that are held, back to where as many others fill the retention.
    fn find_silences(&self) -> Uncounted {
        let Retention { trades_epochs, .. } = self.shelf.lock().retention;
        let held = self.files().filter(|id| id.kind == Kind::Trades && trades_epochs < u64::MAX);
        let (held, mut silent) = (Vec::from_iter(held.map(|id| id.page)), Vec::new());
        for page in held.iter().rev() {
            if held[held.len() - 1] - page - silent.len() as u64 >= trades_epochs.div_ceil(PAGE_EPOCHS) {
                break;
            }
            silent.extend(self.trades_file(*page).is_ok_and(|file| file.is_empty()).then_some(*page));
        }
        let mut uncounted = Uncounted::default();
        silent.into_iter().rev().for_each(|page| uncounted.note(page..page + 1, 0));
        uncounted
    }

    /// The retention that reaches just as far back as the files that it holds.
    pub fn held_retention(&self) -> Retention {
        let [trades_epochs, pages_epochs] = [Kind::Trades, Kind::Page].map(|kind| {
            let (oldest, shelf) = (self.files().find(|id| id.kind == kind), self.shelf.lock());
            oldest.map_or(0, |oldest| shelf.uncounted.counted(oldest.page..shelf.pages) * PAGE_EPOCHS)
        });
        Retention { trades_epochs, pages_epochs }
    }

    /// The first page within the retention once so many `pages` are finished, and the base of its tables, if it can be read.
    fn find_base(&self, view: &View, pages: u64) -> Option<(u64, u64)> {
        let edge = Some(self.shelf.lock().edge(Kind::Page, pages))
            .filter(|edge| (1..=view.pages()).contains(edge))?;
        Some((edge, view.base_of(edge).ok()?))
    }

    /// Makes room after an import. Wants the pages that the file's tables are rebuilt from, if it is the first within the
    /// retention.
    pub(super) fn settle_import(&self, view: &View, id: FileId) {
        let alone = self.expiry.lock();
        self.make_room();
        drop(alone);
        let pages = self.shelf.lock().pages;
        let edge = FileId { kind: Kind::Page, page: self.shelf.lock().edge(Kind::Page, pages) };
        if id == edge
            && let Some(base) = self.find_base(view, pages)
        {
            let mut shelf = self.shelf.lock();
            if shelf.pages == pages {
                shelf.move_on(pages, Some(base));
            }
        }
    }

    /// Deletes what is past the retention as of `view`, and stores the outages. That comes before the view's files.
    pub(crate) fn expire(&self, view: &View) {
        self.loaded.age();
        let (pages, expiry) = (view.pages(), &mut *self.expiry.lock());
        self.keep_notices(view, (pages, self.kept()), || !self.is_short());
        self.expire_at(pages, self.find_base(view, pages));
        let outages = self.shelf.lock().uncounted.stored(pages);
        // A failure costs only what would have been spared after a restart, so it must not stop the node.
        if expiry.stored.as_ref() != Some(&outages) {
            match self.write_whole(OUTAGES, super::blocks::whole(&outages)) {
                Ok(()) => expiry.stored = Some(outages),
                Err(error) => tracing::warn!(%error, "cannot store which pages were an outage"),
            }
        }
    }

    /// Deletes from a folder that no forest has open what is past the retention as of its newest file. That takes no room,
    /// so it goes before anything else is written to a disk that may be full.
    pub fn expire_stored(location: Location, feed: Feed, retention: Retention) -> io::Result<()> {
        if retention != Retention::FOR_EVER && location.dir.is_dir() {
            let archive = Self::open(location, feed, retention)?;
            let files = Vec::from_iter(archive.files().filter(|id| id.kind == Kind::Trades));
            let newest = files.into_iter().rfind(|id| archive.blocks(*id).is_ok());
            newest.inspect(|id| archive.expire_at(id.page + 1, None));
        }
        Ok(())
    }

    fn expire_at(&self, pages: u64, base: Option<(u64, u64)>) {
        self.shelf.lock().move_on(pages, base);
        self.make_room();
    }

    /// Deletes what has expired, and gives up what is spared until the rest fits: the oldest first, and trades before
    /// summaries.
    fn make_room(&self) {
        let is_deferred = self.shelf.lock().defers_deleting;
        if !is_deferred || self.is_short() {
            self.delete_expired();
        }
        for kind in [Kind::Trades, Kind::Page] {
            while self.spares_outage(kind) && self.is_short() {
                self.shelf.lock().trim_spared(kind);
                self.delete_expired();
            }
        }
    }

    fn is_short(&self) -> bool {
        let limit = self.shelf.lock().limit_bytes;
        limit.is_some_and(|limit| self.bytes_on_disk() > limit) || self.free_bytes() < LEAST_FREE_BYTES
    }

    fn delete_expired(&self) {
        while !self.note_old_heads() {
            if !self.is_short() {
                return;
            }
        }
        let mut shelf = self.shelf.lock();
        let (expired, oldest) = (shelf.expire(), [Kind::Page, Kind::Trades].map(|kind| shelf.oldest(kind)));
        drop(shelf);
        if expired.names.is_empty() && expired.parts.is_empty() {
            return;
        }
        self.close_before(oldest);
        self.delete(expired);
    }

    pub(super) fn delete(&self, expired: Expired) {
        let complain = |file: &str, error| tracing::warn!(file, %error, "cannot delete old history");
        for name in expired.names {
            fs::remove_file(self.location.dir.join(&name)).unwrap_or_else(|error| complain(&name, error));
        }
        for (pack, pages) in expired.parts {
            let is_file = |file, page, range| {
                Blocks::open(file, range, &FileId { kind: pack.kind, page }.to_string(), self.feed()).is_ok()
            };
            match pack::release(&self.location.dir.join(pack.to_string()), &pages, is_file) {
                Ok(bytes) => self.shelf.lock().shrink(pack, bytes),
                Err(error) => complain(&pack.to_string(), error),
            }
        }
    }
}
