//! A node's history files: storing them, and reading them through caches.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rangemap::RangeSet;
use tickproof_core::Feed;
use tickproof_core::codec::Encoded;

use super::blocks::{self, Blocks};
use super::expiry::Expiry;
use super::loaded::LoadedPages;
use super::pack;
use super::shelf::{Retention, Shelf};
use super::transfer::Heads;
use super::unwritten::Unwritten;
use super::writer::{MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES};
use super::{FileId, Kind, Location, PageFile, TradesFile, damaged};
use crate::{Checkpoint, Sink, Unavailable, View};

/// The history files that an archive keeps open: both files of about seven minutes of pages.
pub const MAX_OPEN_FILES: usize = 256;
/// How much of a file one [`Archive::scrub`] reads.
pub const SCRUB_BYTES: usize = 256 << 10;
/// A sync that has taken this long is reported before it ends.
const HUNG_TIME: Duration = Duration::from_secs(10);
const CHECKPOINT: &str = "checkpoint";

/// Imported files wait for one sync until they are this many or this large, or until they close a gap.
const IMPORT_BATCH_FILES: usize = 256;
const IMPORT_BATCH_BYTES: usize = 4 << 20;
/// A start frees the old copies of what it has stored again after so many bytes, so it needs little more room than this.
const REWRITE_BATCH_BYTES: usize = 64 << 20;

/// A folder of history files.
pub struct Archive {
    pub(super) location: Location,
    feed: Feed,
    /// Whether a file that lies by itself, and that the disk fails to read, is an error. Otherwise it counts as absent.
    is_strict: bool,
    pub(super) shelf: Mutex<Shelf>,
    pub(super) expiry: Mutex<Expiry>,
    /// The kernel tells only one of two syncs of a failure, so each is noted before the next begins.
    syncing: Mutex<()>,
    pub(super) storing_lineage: Mutex<()>,
    pub(super) branches: Mutex<super::branches::Branches>,
    pub(super) noted: Mutex<super::old_heads::Noted>,
    /// How many cuts the shelf has.
    pub(crate) cuts: AtomicUsize,
    pub(super) heads: Mutex<Heads>,
    /// Imported files that are not synced yet, with their sizes.
    imported: Mutex<Vec<(FileId, usize)>>,
    pub(super) unwritten: Mutex<Unwritten>,
    /// When the forest began to sync its newest pages, until that ends.
    pub(super) syncing_since: Mutex<Option<Instant>>,
    /// Why the last file could not be written, if so.
    write_failure: Mutex<Option<String>>,
    open_pages: Cache<u64, Arc<Blocks>>,
    open_trades: Cache<u64, Arc<TradesFile>>,
    pub(super) loaded: LoadedPages<PageFile>,
}

impl Archive {
    pub(crate) fn open(location: Location, feed: Feed, retention: Retention) -> io::Result<Arc<Self>> {
        Self::open_as(location, feed, retention, false)
    }

    pub(crate) fn open_as(
        location: Location,
        feed: Feed,
        retention: Retention,
        is_strict: bool,
    ) -> io::Result<Arc<Self>> {
        let Location { dir, disk } = &location;
        if !dir.is_dir() {
            fs::create_dir_all(dir)?;
            disk.sync_folder(&dir.join(".."))?;
        }
        let archive = Self {
            shelf: Mutex::new(Shelf::read(dir, retention)?),
            location,
            feed,
            is_strict,
            expiry: Mutex::default(),
            syncing: Mutex::default(),
            storing_lineage: Mutex::default(),
            branches: Mutex::default(),
            noted: Mutex::default(),
            cuts: AtomicUsize::new(0),
            heads: Mutex::default(),
            imported: Mutex::default(),
            unwritten: Mutex::default(),
            syncing_since: Mutex::default(),
            write_failure: Mutex::default(),
            open_pages: Cache::new(MAX_OPEN_FILES / 2),
            open_trades: Cache::new(MAX_OPEN_FILES / 2),
            loaded: LoadedPages::new(),
        };
        archive.load_lineage()?;
        archive.load_kept()?;
        archive.load_outages();
        archive.load_branches();
        Ok(Arc::new(archive))
    }

    /// The feed whose history it holds.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// The size of its history files.
    pub fn bytes_on_disk(&self) -> u64 {
        self.usage(Kind::Page).1 + self.usage(Kind::Trades).1
    }

    /// How many files of one kind it holds, and their size.
    pub fn usage(&self, kind: Kind) -> (u64, u64) {
        self.shelf.lock().usage(kind)
    }

    /// Why the last file that it tried to store could not be written, if so.
    pub fn write_failure(&self) -> Option<String> {
        self.write_failure.lock().clone()
    }

    /// Says so if a sync of the newest pages has hung.
    pub fn sync_warning(&self) -> Option<String> {
        let has_hung = self.syncing_since.lock().is_some_and(|since| since.elapsed() > HUNG_TIME);
        has_hung.then(|| format!("its disk has not synced its history for over {} s", HUNG_TIME.as_secs()))
    }

    /// Changes how much is kept, from the next page's end on.
    pub fn set_retention(&self, retention: Retention) {
        let mut shelf = self.shelf.lock();
        let old = std::mem::replace(&mut shelf.retention, retention);
        shelf.losses += u64::from(
            retention.trades_epochs > old.trades_epochs || retention.pages_epochs > old.pages_epochs,
        );
    }

    /// Rises whenever a file may have become [missing](Self::missing) or readable, other than by a jump or as its page leaves memory.
    pub fn losses(&self) -> u64 {
        self.shelf.lock().losses
    }

    /// The oldest page whose file of this kind is kept.
    pub fn oldest(&self, kind: Kind) -> u64 {
        self.shelf.lock().oldest(kind)
    }

    /// The files within the retention that are absent or known to be damaged, in the order to import them.
    pub fn missing(&self, view: &View) -> Vec<FileId> {
        let each =
            |run: Range<FileId>| (run.start.page..run.end.page).map(move |page| FileId { page, ..run.start });
        let mut ids = Vec::from_iter(self.missing_runs(view).into_iter().flat_map(each));
        ids.sort_unstable_by_key(|id| (std::cmp::Reverse(id.page), id.kind));
        ids
    }

    /// The same as runs of pages, which are small however many files are missing.
    pub fn missing_runs(&self, view: &View) -> RangeSet<FileId> {
        self.shelf.lock().lacking(Self::stored_pages(view))
    }

    /// The files before `view`'s open page that it does not hold, whether or not they are within the retention.
    pub fn unheld(&self, view: &View) -> RangeSet<FileId> {
        let (held, end) = (self.shelf.lock().sound(), Self::stored_pages(view));
        [Kind::Page, Kind::Trades]
            .iter()
            .flat_map(|kind| Vec::from_iter(held.gaps(&kind.run(0..end))))
            .collect()
    }

    /// The first page that `view` has in memory.
    fn stored_pages(view: &View) -> u64 {
        let in_memory = (0..view.pages()).rev().take_while(|page| view.recent_page(*page).is_some()).count();
        view.pages() - in_memory as u64
    }

    /// Whether its forest has ended no page since it jumped. The files that it lacks then need not be a gap: a recovery
    /// fetches them, and signs nothing before it has.
    pub fn has_jumped(&self) -> bool {
        self.shelf.lock().has_jumped
    }

    pub(crate) fn note_jump(&self, has_jumped: bool) {
        self.shelf.lock().has_jumped = has_jumped;
    }

    /// Whether a file is [missing](Self::missing).
    pub fn is_missing(&self, view: &View, id: FileId) -> bool {
        let is_due = (self.oldest(id.kind)..view.pages()).contains(&id.page);
        is_due && view.recent_page(id.page).is_none() && !self.has(id)
    }

    /// The files that it holds without their [provers](FileId::prover), which are those before a gap.
    pub fn stranded(&self, view: &View) -> Vec<FileId> {
        let missing = self.missing(view);
        let shelf = self.shelf.lock();
        missing.into_iter().flat_map(FileId::proves).filter(|id| shelf.has(*id)).collect()
    }

    /// Whether it holds a file that is neither set aside nor known to be damaged.
    pub fn has(&self, id: FileId) -> bool {
        self.shelf.lock().has(id)
    }

    /// A file's contents, for another node to import. Reading it whole also finds any damage in it.
    pub fn export(&self, id: FileId) -> Result<Vec<u8>, Unavailable> {
        let blocks = self.blocks(id)?;
        self.checked(id, blocks.read(0..blocks.len()))
    }

    /// The files of which it has any copy, even one that is damaged or set aside.
    pub fn files(&self) -> impl Iterator<Item = FileId> + Clone + Send + use<> {
        self.shelf.lock().files(0)
    }

    /// Where a file lies on disk, if it is held and not known to be damaged.
    pub fn place(&self, id: FileId) -> Option<(PathBuf, Range<u64>)> {
        let (path, _, range) = self.has(id).then(|| self.open_place(id))?.ok()?;
        Some((path, range))
    }

    /// Reads the `piece`th [`SCRUB_BYTES`] of a file from the disk, and returns how many there were. After any damage that is 0,
    /// and the file is [missing](Self::missing).
    pub fn scrub(&self, id: FileId, piece: usize) -> usize {
        // A copy in the page cache says nothing of the disk.
        if piece == 0 {
            self.blocks(id).iter().for_each(Blocks::uncache);
        }
        self.read_piece(id, piece)
    }

    fn read_piece(&self, id: FileId, piece: usize) -> usize {
        let read = self.blocks(id).and_then(|blocks| {
            let [start, end] = [piece, piece + 1].map(|piece| blocks.len().min(piece * SCRUB_BYTES));
            self.checked(id, blocks.read_around(start..end, &mut Vec::new()).map(|_| end - start))
        });
        read.unwrap_or(0)
    }

    /// Stores again the newest files from `page` on, which an earlier run may have left torn, unsynced or only in
    /// the page cache. A node that jumps over those pages would neither make them again nor, perhaps, ever read them.
    pub(crate) fn check_from(&self, page: u64) -> io::Result<()> {
        let mut ids = Vec::from_iter(self.shelf.lock().files(page));
        ids.sort_unstable_by_key(|id| std::cmp::Reverse(id.page));
        let (mut sound, mut bytes, mut synced) = (Vec::new(), 0, 0);
        for id in ids.into_iter().take(MAX_UNSYNCED_FILES) {
            // Twice, since the last page that waits for a sync may pass the limit.
            if bytes > 2 * MAX_UNSYNCED_BYTES {
                break;
            }
            match self.rewrite(id) {
                Ok(Some(length)) => {
                    bytes += length;
                    sound.push(id);
                    if bytes - synced >= REWRITE_BATCH_BYTES {
                        self.sync(&std::mem::take(&mut sound))?;
                        synced = bytes;
                    }
                }
                Ok(None) => {}
                // Only a relay that runs can let history expire, and so make room. A witness's may be the only copy.
                Err(error)
                    if matches!(error.kind(), StorageFull | QuotaExceeded)
                        && !self.shelf.lock().is_bound() =>
                {
                    tracing::warn!(file = %id, %error, "cannot store a history file again, so it counts as missing");
                    self.set_aside(id);
                }
                Err(error) => return Err(error),
            }
        }
        if sound.is_empty() { Ok(()) } else { self.sync(&sound) }
    }

    /// Writes a file anew, since another sync proves nothing after one has failed. Returns its length, unless it has
    /// expired or turns out to be [missing](Self::missing).
    pub(super) fn rewrite(&self, id: FileId) -> io::Result<Option<usize>> {
        self.export(id).ok().map(|contents| self.write(id, &contents).map(|()| contents.len())).transpose()
    }

    /// A page's file, if that takes no reading.
    #[inline]
    pub(crate) fn loaded_page(&self, page: u64) -> Option<Arc<PageFile>> {
        self.loaded.get(page)
    }

    pub(crate) fn page_file(&self, page: u64) -> Result<Arc<PageFile>, Unavailable> {
        if let Some(file) = self.loaded.get(page) {
            return Ok(file);
        }
        let file =
            self.checked(FileId { kind: Kind::Page, page }, PageFile::open(&*self.page_blocks(page)?))?;
        Ok(self.loaded.insert(page, file))
    }

    pub(super) fn page_blocks(&self, page: u64) -> Result<Arc<Blocks>, Unavailable> {
        self.open_pages
            .get_or_insert_with(&page, || self.blocks(FileId { kind: Kind::Page, page }).map(Arc::new))
    }

    /// Sets the memory for what proofs have read of pages.
    pub fn set_loaded_bytes(&self, bytes: usize) {
        self.loaded.set_limit(bytes);
    }

    pub(crate) fn trades_file(&self, page: u64) -> Result<Arc<TradesFile>, Unavailable> {
        self.open_trades.get_or_insert_with(&page, || self.open_trades_file(page).map(Arc::new))
    }

    /// The same, past the cache.
    pub(super) fn open_trades_file(&self, page: u64) -> Result<TradesFile, Unavailable> {
        let id = FileId { kind: Kind::Trades, page };
        self.checked(id, TradesFile::open(page, self.blocks(id)?))
    }

    fn open_place(&self, id: FileId) -> io::Result<(PathBuf, File, Range<u64>)> {
        let pack = self.shelf.lock().pack_of(id);
        let path = self.location.dir.join(pack.map_or_else(|| id.to_string(), |pack| pack.to_string()));
        let file = File::open(&path)?;
        let range = if pack.is_some() { pack::find(&file, id.page)? } else { 0..file.metadata()?.len() };
        Ok((path, file, range))
    }

    fn open_blocks(&self, id: FileId) -> io::Result<Blocks> {
        self.open_place(id)
            .and_then(|(_, file, range)| Blocks::open(file, range, &id.to_string(), &self.feed))
    }

    /// The contents of its copy, even if that is set aside or has failed a read.
    pub(super) fn read_stored(&self, id: FileId) -> io::Result<Vec<u8>> {
        self.open_blocks(id).and_then(|blocks| blocks.read(0..blocks.len()))
    }

    pub(super) fn blocks(&self, id: FileId) -> Result<Blocks, Unavailable> {
        if !self.has(id) {
            return Err(self.shelf.lock().absence(id));
        }
        self.checked(id, self.open_blocks(id))
    }

    /// Stores a file that the forest has made, unless this run has stored the same, as a start does before it replays.
    pub(super) fn write_made(&self, id: FileId, contents: &[u8]) -> io::Result<()> {
        let is_written = self.shelf.lock().has_written(id);
        if is_written && self.export(id).is_ok_and(|held| held == contents) {
            return Ok(());
        }
        self.write(id, contents)
    }

    /// Stores a file, and leaves it for a [`sync`](Self::sync).
    pub(super) fn write(&self, id: FileId, contents: &[u8]) -> io::Result<()> {
        self.note_write(self.write_to_pack(id, contents))
    }

    fn note_write(&self, written: io::Result<()>) -> io::Result<()> {
        *self.write_failure.lock() = written.as_ref().err().map(io::Error::to_string);
        written
    }

    fn write_to_pack(&self, id: FileId, contents: &[u8]) -> io::Result<()> {
        let (dir, bytes) = (&self.location.dir, blocks::disk_bytes(contents.len()));
        let (pack, range) = self.shelf.lock().reserve(dir, id, bytes)?;
        let file = File::options().write(true).open(dir.join(pack.to_string()));
        let file = file.inspect_err(|_| self.shelf.lock().abandon(pack, false))?;
        blocks::write(
            &*self.location.disk,
            &file,
            range.start,
            &id.to_string(),
            &self.feed,
            blocks::whole(contents),
        )
        .and_then(|()| pack::enter(&file, id.page, range.clone()))
        .inspect_err(|_| {
            // No file owns these bytes, so none would free them as it expires.
            pack::free(&file, range.clone());
            self.shelf.lock().give_back(pack, range.clone());
        })?;
        self.shelf.lock().add(pack, id, bytes);
        self.close(id);
        Ok(())
    }

    /// Stores a file from another node. By the time that none is missing, all of them are synced.
    pub(super) fn write_imported(&self, view: &View, id: FileId, contents: &[u8]) -> io::Result<()> {
        let mut imported = self.imported.lock();
        self.note_write(self.cover_lineage(Some(id)).and_then(|()| self.write_to_pack(id, contents)))?;
        if !self.serves(view, id.page) {
            self.set_aside(id);
        }
        imported.push((id, contents.len()));
        let mut neighbours = id.page.checked_sub(1).into_iter().chain([id.page + 1]);
        let closes_gap = !neighbours.any(|page| self.is_missing(view, FileId { page, ..id }));
        let bytes: usize = imported.iter().map(|(_, bytes)| bytes).sum();
        if !closes_gap && imported.len() < IMPORT_BATCH_FILES && bytes < IMPORT_BATCH_BYTES {
            return Ok(());
        }
        self.sync_batch(&mut imported)
    }

    /// Whether any imported file waits for a sync.
    pub fn has_unsynced_imports(&self) -> bool {
        self.imported.try_lock().is_none_or(|imported| !imported.is_empty())
    }

    /// Syncs the imported files that still wait for more.
    pub fn sync_imported(&self) -> io::Result<()> {
        self.sync_batch(&mut self.imported.lock())
    }

    fn sync_batch(&self, imported: &mut Vec<(FileId, usize)>) -> io::Result<()> {
        let ids = Vec::from_iter(imported.drain(..).map(|(id, _)| id));
        self.sync(&ids).inspect_err(|_| ids.iter().for_each(|id| self.set_aside(*id)))
    }

    /// Makes files that were written durable, and then frees their earlier copies.
    pub(super) fn sync(&self, ids: &[FileId]) -> io::Result<()> {
        self.cover_lineage(None)?;
        self.store_branches()?;
        self.sync_packs(ids)?;
        self.settle_lineage(ids)?;
        let replaced = self.shelf.lock().supersede(ids);
        self.delete(replaced);
        Ok(())
    }

    /// Syncs files that were written and have not expired since, and then the folder.
    fn sync_packs(&self, ids: &[FileId]) -> io::Result<()> {
        let (Location { dir, disk }, _alone) = (&self.location, self.syncing.lock());
        let packs = BTreeSet::from_iter(ids.iter().filter_map(|id| self.shelf.lock().pack_of(*id)));
        for &pack in &packs {
            let path = dir.join(pack.to_string());
            if self.shelf.lock().has_failed(pack) {
                return Err(io::Error::other(format!("an earlier sync of {pack} has failed")));
            }
            match File::open(&path) {
                Err(_) if ids.iter().all(|id| self.shelf.lock().pack_of(*id) != Some(pack)) => {}
                file => disk.sync(&path, &file?).inspect_err(|_| self.shelf.lock().abandon(pack, true))?,
            }
        }
        for id in ids {
            // The kernel forgets a failed write when it drops the file from its cache, so only a read shows that.
            (0..).take_while(|piece| self.read_piece(*id, *piece) == SCRUB_BYTES).count();
            if self.shelf.lock().damaged.contains_key(id) {
                return Err(io::Error::other(format!("{id} did not reach the disk")));
            }
        }
        // Another sync of the folder would not store the names that this one has dropped, so the files go to new packs.
        disk.sync_folder(dir)
            .inspect_err(|_| packs.iter().for_each(|pack| self.shelf.lock().abandon(*pack, true)))
    }

    pub(super) fn write_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.write_whole(CHECKPOINT, checkpoint.pieces())
    }

    /// The stored checkpoint, unless it is absent or damaged.
    pub(crate) fn read_checkpoint(&self) -> io::Result<Option<Checkpoint>> {
        self.read_checkpoint_in(CHECKPOINT)
    }

    pub(super) fn read_checkpoint_in(&self, name: &str) -> io::Result<Option<Checkpoint>> {
        self.read_whole(name, |bytes| Checkpoint::from_bytes(&bytes).map_err(damaged))
    }

    /// Replaces a file that lies by itself, durably.
    pub(super) fn write_whole(
        &self,
        name: &str,
        (len, pass): (usize, impl FnOnce(Sink<'_>)),
    ) -> io::Result<()> {
        let Location { dir, disk } = &self.location;
        let draft = tempfile::Builder::new().suffix(".tmp").tempfile_in(dir)?;
        let (mut unsynced, mut synced) = (0, Ok(()));
        let pass_and_sync = |each: Sink<'_>| {
            pass(&mut |piece| {
                each(piece);
                unsynced += piece.len();
                if unsynced >= tickproof_disk::SYNCED_BYTES && synced.is_ok() {
                    (unsynced, synced) = (0, disk.sync(draft.path(), draft.as_file()));
                }
            })
        };
        blocks::write(&**disk, draft.as_file(), 0, name, &self.feed, (len, pass_and_sync))?;
        synced?;
        disk.sync(draft.path(), draft.as_file())?;
        draft.persist(dir.join(name))?;
        disk.sync_folder(dir)
    }

    /// What `decode` makes of such a file, unless it is absent or damaged.
    pub(super) fn read_whole<T>(
        &self,
        name: &str,
        decode: impl FnOnce(Vec<u8>) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let (Location { dir, disk }, mut stored) = (&self.location, Vec::new());
        let bytes =
            disk.read(&dir.join(name), &mut stored).and_then(|()| blocks::contents(stored, name, &self.feed));
        match bytes.and_then(decode) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData
                    || (tickproof_disk::is_damage(&error) && !self.is_strict) =>
            {
                tracing::warn!(file = name, %error, "cannot read a file, so it counts as absent");
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Drops from its caches the files before these pages, by kind.
    pub(super) fn close_before(&self, [pages, trades]: [u64; 2]) {
        self.open_pages.retain(|page, _| *page >= pages);
        self.open_trades.retain(|page, _| *page >= trades);
        self.loaded.retain(|page| page >= pages);
    }

    pub(super) fn close(&self, id: FileId) {
        match id.kind {
            Kind::Page => _ = (self.open_pages.remove(&id.page), self.loaded.remove(id.page)),
            Kind::Trades => _ = self.open_trades.remove(&id.page),
        }
    }
}
