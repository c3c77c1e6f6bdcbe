//! Which history files a node has, and reading them through caches.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use rustc_hash::FxHashMap;
use tickproof_core::Feed;
use tickproof_core::codec::Encoded;
use tickproof_core::proof::node::PAGE_EPOCHS;

use super::blocks::{self, Blocks};
use super::writer::{MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES};
use super::{FileId, Kind, Location, PageFile, TradesFile, damaged};
use crate::{Checkpoint, Unavailable, View};

/// The history files that an archive keeps open: both files of about seven minutes of pages.
pub const MAX_OPEN_FILES: usize = 256;
/// Memory for what proofs have read of pages: over five minutes of a thousand symbols. Past it, all is
/// forgotten, which costs a read for each node that is still in use.
const MAX_LOADED_BYTES: usize = 384 << 20;
/// How much of a file one [`Archive::scrub`] reads.
pub const SCRUB_BYTES: usize = 256 << 10;
const CHECKPOINT: &str = "checkpoint";

/// How much history a node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// Epochs whose trades are kept.
    pub trades_epochs: u64,
    /// Epochs whose summaries are kept. Never less than `trades_epochs` in effect.
    pub pages_epochs: u64,
}

impl Retention {
    /// Deletes nothing.
    pub const FOR_EVER: Self = Self { trades_epochs: u64::MAX, pages_epochs: u64::MAX };
}

/// A folder of history files.
pub struct Archive {
    pub(super) location: Location,
    feed: Feed,
    shelf: Mutex<Shelf>,
    open_pages: Cache<u64, Arc<Blocks>>,
    open_trades: Cache<u64, Arc<TradesFile>>,
    loaded: RwLock<FxHashMap<u64, Arc<PageFile>>>,
    loaded_bytes: AtomicUsize,
}

struct Shelf {
    files: BTreeMap<FileId, Stored>,
    retention: Retention,
    /// How many pages the feed has finished.
    pages: u64,
    losses: u64,
}

struct Stored {
    bytes: u64,
    /// False once a read has failed. The file stays until a good copy replaces it.
    sound: bool,
}

impl Shelf {
    fn oldest(&self, kind: Kind) -> u64 {
        let Retention { trades_epochs, pages_epochs } = self.retention;
        let epochs = if kind == Kind::Page { pages_epochs.max(trades_epochs) } else { trades_epochs };
        self.pages.saturating_sub(epochs.div_ceil(PAGE_EPOCHS))
    }

    fn has(&self, id: FileId) -> bool {
        self.files.get(&id).is_some_and(|stored| stored.sound)
    }

    fn absence(&self, id: FileId) -> Unavailable {
        if id.page < self.oldest(id.kind) { Unavailable::Expired } else { Unavailable::Missing(id) }
    }
}

impl Archive {
    pub(crate) fn open(location: Location, feed: Feed, retention: Retention) -> io::Result<Arc<Self>> {
        let Location { dir, disk } = &location;
        if !dir.is_dir() {
            fs::create_dir_all(dir)?;
            disk.sync_folder(&dir.join(".."))?;
        }
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(id) = FileId::from_name(&name) {
                files.insert(id, Stored { bytes: entry.metadata()?.len(), sound: true });
            } else if name.starts_with(".tmp") && name.ends_with(".tmp") {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(Arc::new(Self {
            location,
            feed,
            shelf: Mutex::new(Shelf { files, retention, pages: 0, losses: 0 }),
            open_pages: Cache::new(MAX_OPEN_FILES / 2),
            open_trades: Cache::new(MAX_OPEN_FILES / 2),
            loaded: RwLock::default(),
            loaded_bytes: AtomicUsize::new(0),
        }))
    }

    /// The feed whose history it holds.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// The size of its history files.
    pub fn bytes_on_disk(&self) -> u64 {
        self.shelf.lock().files.values().map(|stored| stored.bytes).sum()
    }

    /// How many files of one kind it holds, and their size.
    pub fn usage(&self, kind: Kind) -> (u64, u64) {
        let shelf = self.shelf.lock();
        let stored = shelf.files.range(FileId { kind, page: 0 }..=FileId { kind, page: u64::MAX });
        stored.fold((0, 0), |(files, bytes), (_, stored)| (files + 1, bytes + stored.bytes))
    }

    /// Changes how much is kept, from the next page's end on.
    pub fn set_retention(&self, retention: Retention) {
        let mut shelf = self.shelf.lock();
        let old = std::mem::replace(&mut shelf.retention, retention);
        shelf.losses += u64::from(
            retention.trades_epochs > old.trades_epochs || retention.pages_epochs > old.pages_epochs,
        );
    }

    /// Rises whenever a file may have become [missing](Self::missing), other than by a jump.
    pub fn losses(&self) -> u64 {
        self.shelf.lock().losses
    }

    /// The oldest page whose file of this kind is kept.
    pub fn oldest(&self, kind: Kind) -> u64 {
        self.shelf.lock().oldest(kind)
    }

    /// The files within the retention that are absent or known to be damaged, in the order to import them.
    pub fn missing(&self, view: &View) -> Vec<FileId> {
        let shelf = self.shelf.lock();
        let pages =
            (shelf.oldest(Kind::Page)..view.pages()).rev().filter(|page| view.recent_page(*page).is_none());
        let ids = pages.flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
        ids.filter(|id| !shelf.has(*id) && id.page >= shelf.oldest(id.kind)).collect()
    }

    /// A file's contents, for another node to import. Reading it whole also finds any damage in it.
    pub fn export(&self, id: FileId) -> Result<Vec<u8>, Unavailable> {
        let blocks = self.blocks(id)?;
        self.checked(id, blocks.read(0..blocks.len()))
    }

    /// The files that it holds.
    pub fn files(&self) -> Vec<FileId> {
        self.shelf.lock().files.keys().copied().collect()
    }

    /// Reads the `piece`th [`SCRUB_BYTES`] of a file, and returns how many there were. After any damage that is 0,
    /// and the file is [missing](Self::missing).
    pub fn scrub(&self, id: FileId, piece: usize) -> usize {
        let read = self.blocks(id).and_then(|blocks| {
            let [start, end] = [piece, piece + 1].map(|piece| blocks.len().min(piece * SCRUB_BYTES));
            self.checked(id, blocks.read_around(start..end, &mut Vec::new()).map(|_| end - start))
        });
        read.unwrap_or(0)
    }

    /// Stores again the newest files from `page` on, which an earlier run may have left torn, unsynced or only in
    /// the page cache. A node that jumps over those pages would neither make them again nor, perhaps, ever read them.
    pub(crate) fn check_from(&self, page: u64) -> io::Result<()> {
        let mut ids: Vec<_> = self.shelf.lock().files.keys().copied().filter(|id| id.page >= page).collect();
        ids.sort_unstable_by_key(|id| std::cmp::Reverse(id.page));
        let mut bytes = 0;
        for id in ids.into_iter().take(MAX_UNSYNCED_FILES) {
            // Twice, since the last page that waits for a sync may pass the limit.
            if bytes <= 2 * MAX_UNSYNCED_BYTES {
                bytes += self.rewrite(id)?;
            }
        }
        if bytes == 0 { Ok(()) } else { self.sync(&[]) }
    }

    /// Writes and syncs a file anew, since another sync proves nothing after one has failed. Returns its length,
    /// or 0 if it has expired or turns out to be [missing](Self::missing).
    pub(super) fn rewrite(&self, id: FileId) -> io::Result<usize> {
        self.export(id).map_or(Ok(0), |contents| self.write(id, &contents, true).map(|()| contents.len()))
    }

    pub(crate) fn page_file(&self, page: u64) -> Result<Arc<PageFile>, Unavailable> {
        if let Some(file) = self.loaded.read().get(&page) {
            return Ok(file.clone());
        }
        let file =
            self.checked(FileId { kind: Kind::Page, page }, PageFile::open(&*self.page_blocks(page)?))?;
        self.count_loaded(file.memory_bytes());
        Ok(self.loaded.write().entry(page).or_insert(Arc::new(file)).clone())
    }

    pub(super) fn page_blocks(&self, page: u64) -> Result<Arc<Blocks>, Unavailable> {
        self.open_pages
            .get_or_insert_with(&page, || self.blocks(FileId { kind: Kind::Page, page }).map(Arc::new))
    }

    /// What a loaded page holds in `cell`. The first time, `read` gives it and its size.
    #[inline]
    pub(super) fn keep<'a, T>(
        &self,
        cell: &'a OnceLock<T>,
        read: impl FnOnce() -> Result<(usize, T), Unavailable>,
    ) -> Result<&'a T, Unavailable> {
        if let Some(value) = cell.get() {
            return Ok(value);
        }
        let (bytes, value) = read()?;
        self.count_loaded(bytes);
        Ok(cell.get_or_init(|| value))
    }

    fn count_loaded(&self, bytes: usize) {
        let over = |loaded: usize| loaded > MAX_LOADED_BYTES;
        if over(self.loaded_bytes.fetch_add(bytes, Ordering::Relaxed))
            && over(self.loaded_bytes.swap(0, Ordering::Relaxed))
        {
            let forgotten = std::mem::take(&mut *self.loaded.write());
            // Freeing it takes longer than a live result should wait.
            _ = std::thread::Builder::new().spawn(|| drop(forgotten));
        }
    }

    pub(crate) fn trades_file(&self, page: u64) -> Result<Arc<TradesFile>, Unavailable> {
        let id = FileId { kind: Kind::Trades, page };
        self.open_trades.get_or_insert_with(&page, || {
            self.checked(id, TradesFile::open(page, self.blocks(id)?)).map(Arc::new)
        })
    }

    fn blocks(&self, id: FileId) -> Result<Blocks, Unavailable> {
        let absence = Some(self.shelf.lock()).filter(|shelf| !shelf.has(id)).map(|shelf| shelf.absence(id));
        absence.map_or_else(
            || self.checked(id, Blocks::open(&self.location.dir, &id.to_string(), &self.feed)),
            Err,
        )
    }

    /// Passes on what was read from a file, or notes that the file needs replacing.
    pub(crate) fn checked<T>(&self, id: FileId, read: io::Result<T>) -> Result<T, Unavailable> {
        read.map_err(|error| {
            const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
            let mut shelf = self.shelf.lock();
            if let Some(stored) = shelf.files.get_mut(&id).filter(|stored| stored.sound) {
                tracing::warn!(file = %id, %error, "cannot read a history file");
                stored.sound = OUT_OF_DESCRIPTORS.contains(&error.raw_os_error());
                shelf.losses += 1;
            }
            shelf.absence(id)
        })
    }

    pub(super) fn write(&self, id: FileId, contents: &[u8], synced: bool) -> io::Result<()> {
        let bytes = blocks::write(&self.location, &id.to_string(), &self.feed, contents, synced)?;
        self.shelf.lock().files.insert(id, Stored { bytes, sound: true });
        self.close(id);
        Ok(())
    }

    /// Syncs files that were written unsynced and have not expired since, and then the folder.
    pub(super) fn sync(&self, ids: &[FileId]) -> io::Result<()> {
        let Location { dir, disk } = &self.location;
        for id in ids {
            let path = dir.join(id.to_string());
            match fs::File::open(&path) {
                Err(_) if !self.shelf.lock().files.contains_key(id) => {}
                file => disk.sync(&path, &file?)?,
            }
            // The kernel forgets a failed write when it drops the file from its cache, so only a read shows that.
            (0..).take_while(|piece| self.scrub(*id, *piece) == SCRUB_BYTES).count();
            if self.shelf.lock().files.get(id).is_some_and(|stored| !stored.sound) {
                return Err(io::Error::other(format!("{id} did not reach the disk")));
            }
        }
        disk.sync_folder(dir)
    }

    pub(super) fn write_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        blocks::write(&self.location, CHECKPOINT, &self.feed, &checkpoint.to_bytes(), true)?;
        self.sync(&[])
    }

    /// The stored checkpoint, unless it is absent or damaged.
    pub(crate) fn read_checkpoint(&self) -> io::Result<Option<Checkpoint>> {
        let bytes = Blocks::open(&self.location.dir, CHECKPOINT, &self.feed)
            .and_then(|blocks| blocks.read(0..blocks.len()));
        match bytes.and_then(|bytes| Checkpoint::from_bytes(&bytes).map_err(damaged)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => {
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Deletes what is past the retention now that `pages` pages are finished.
    pub(crate) fn expire(&self, pages: u64) {
        let mut shelf = self.shelf.lock();
        shelf.pages = pages;
        // This page has just left memory, and its write may have failed.
        let unwritten =
            |page| !shelf.has(FileId { kind: Kind::Trades, page }) && page >= shelf.oldest(Kind::Trades);
        shelf.losses += u64::from(pages.checked_sub(3).is_some_and(unwritten));
        let mut expired = Vec::new();
        for kind in [Kind::Page, Kind::Trades] {
            let range = FileId { kind, page: 0 }..FileId { kind, page: shelf.oldest(kind) };
            expired.extend(shelf.files.extract_if(range, |_, _| true).map(|(id, _)| id));
        }
        drop(shelf);
        for id in expired {
            self.close(id);
            if let Err(error) = fs::remove_file(self.location.dir.join(id.to_string())) {
                tracing::warn!(file = %id, %error, "cannot delete an expired history file");
            }
        }
    }

    fn close(&self, id: FileId) {
        match id.kind {
            Kind::Page => _ = (self.open_pages.remove(&id.page), self.loaded.write().remove(&id.page)),
            Kind::Trades => _ = self.open_trades.remove(&id.page),
        }
    }
}
