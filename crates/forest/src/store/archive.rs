//! A node's history files: storing them, and reading them through caches.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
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
use super::writer::{MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES};
use super::{FileId, Kind, Location, PageFile, TradesFile, damaged};
use crate::{Checkpoint, Sink, Unavailable, View};

/// The history files that an archive keeps open: both files of about seven minutes of pages.
pub const MAX_OPEN_FILES: usize = 256;
/// How much of a file one [`Archive::scrub`] reads.
pub const SCRUB_BYTES: usize = 256 << 10;
const CHECKPOINT: &str = "checkpoint";

/// Imported files wait for one sync until they are this many or this large, or until they close a gap.
const IMPORT_BATCH_FILES: usize = 256;
const IMPORT_BATCH_BYTES: usize = 4 << 20;

/// A folder of history files.
pub struct Archive {
    pub(super) location: Location,
    feed: Feed,
    pub(super) shelf: Mutex<Shelf>,
    pub(super) expiry: Mutex<Expiry>,
    /// The kernel tells only one of two syncs of a failure, so each is noted before the next begins.
    syncing: Mutex<()>,
    /// Imported files that are not synced yet, with their sizes.
    imported: Mutex<Vec<(FileId, usize)>>,
    /// Why the last file could not be written, if so.
    write_failure: Mutex<Option<String>>,
    open_pages: Cache<u64, Arc<Blocks>>,
    open_trades: Cache<u64, Arc<TradesFile>>,
    pub(super) loaded: LoadedPages<PageFile>,
}

impl Archive {
    pub(crate) fn open(location: Location, feed: Feed, retention: Retention) -> io::Result<Arc<Self>> {
        let Location { dir, disk } = &location;
        if !dir.is_dir() {
            fs::create_dir_all(dir)?;
            disk.sync_folder(&dir.join(".."))?;
        }
        let archive = Self {
            shelf: Mutex::new(Shelf::read(dir, retention)?),
            location,
            feed,
            expiry: Mutex::default(),
            syncing: Mutex::default(),
            imported: Mutex::default(),
            write_failure: Mutex::default(),
            open_pages: Cache::new(MAX_OPEN_FILES / 2),
            open_trades: Cache::new(MAX_OPEN_FILES / 2),
            loaded: LoadedPages::new(),
        };
        archive.load_outages();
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

    /// Changes how much is kept, from the next page's end on.
    pub fn set_retention(&self, retention: Retention) {
        let mut shelf = self.shelf.lock();
        let old = std::mem::replace(&mut shelf.retention, retention);
        shelf.losses += u64::from(
            retention.trades_epochs > old.trades_epochs || retention.pages_epochs > old.pages_epochs,
        );
    }

    /// Rises whenever a file may have become [missing](Self::missing), other than by a jump or as its page leaves memory.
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
        let in_memory = (0..view.pages()).rev().take_while(|page| view.recent_page(*page).is_some()).count();
        self.shelf.lock().lacking(view.pages() - in_memory as u64)
    }

    /// Whether a file is among those.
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

    /// Whether it holds a file that is not known to be damaged.
    pub fn has(&self, id: FileId) -> bool {
        self.shelf.lock().has(id)
    }

    /// Counts a file as damaged, for this run or until another copy replaces it.
    pub fn discard(&self, id: FileId) {
        self.shelf.lock().note_damage(id);
        self.close(id);
    }

    /// A file's contents, for another node to import. Reading it whole also finds any damage in it.
    pub fn export(&self, id: FileId) -> Result<Vec<u8>, Unavailable> {
        let blocks = self.blocks(id)?;
        self.checked(id, blocks.read(0..blocks.len()))
    }

    /// The files that it holds.
    pub fn files(&self) -> impl Iterator<Item = FileId> + Clone + Send + use<> {
        self.shelf.lock().files(0)
    }

    /// Where a file lies on disk, if it is held and not known to be damaged.
    pub fn place(&self, id: FileId) -> Option<(PathBuf, Range<u64>)> {
        let (path, _, range) = self.open_place(id).ok()?.ok()?;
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
        let (mut sound, mut bytes) = (Vec::new(), 0);
        for id in ids.into_iter().take(MAX_UNSYNCED_FILES) {
            // Twice, since the last page that waits for a sync may pass the limit.
            if bytes > 2 * MAX_UNSYNCED_BYTES {
                break;
            }
            match self.rewrite(id) {
                Ok(Some(length)) => {
                    bytes += length;
                    sound.push(id);
                }
                Ok(None) => {}
                // Only a node that runs can let history expire, and so make room.
                Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                    tracing::warn!(file = %id, %error, "cannot store a history file again, so it counts as missing");
                    self.shelf.lock().note_damage(id);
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
        let id = FileId { kind: Kind::Trades, page };
        self.open_trades.get_or_insert_with(&page, || {
            self.checked(id, TradesFile::open(page, self.blocks(id)?)).map(Arc::new)
        })
    }

    fn open_place(&self, id: FileId) -> Result<io::Result<(PathBuf, File, Range<u64>)>, Unavailable> {
        let pack = {
            let shelf = self.shelf.lock();
            shelf.has(id).then(|| shelf.pack_of(id)).ok_or_else(|| shelf.absence(id))?
        };
        let path = self.location.dir.join(pack.map_or_else(|| id.to_string(), |pack| pack.to_string()));
        Ok(File::open(&path).and_then(|file| {
            let range = if pack.is_some() { pack::find(&file, id.page)? } else { 0..file.metadata()?.len() };
            Ok((path, file, range))
        }))
    }

    pub(super) fn blocks(&self, id: FileId) -> Result<Blocks, Unavailable> {
        let open = |(_, file, range)| Blocks::open(file, range, &id.to_string(), &self.feed);
        self.checked(id, self.open_place(id)?.and_then(open))
    }

    /// Passes on what was read from a file, or notes that the file needs replacing.
    pub(crate) fn checked<T>(&self, id: FileId, read: io::Result<T>) -> Result<T, Unavailable> {
        read.map_err(|error| {
            const OUT_OF_DESCRIPTORS: [Option<i32>; 2] = [Some(23), Some(24)];
            let mut shelf = self.shelf.lock();
            if shelf.has(id) {
                tracing::warn!(file = %id, %error, "cannot read a history file");
                if !OUT_OF_DESCRIPTORS.contains(&error.raw_os_error()) {
                    shelf.note_damage(id);
                }
            }
            shelf.absence(id)
        })
    }

    /// Stores a file, and leaves it for a [`sync`](Self::sync).
    pub(super) fn write(&self, id: FileId, contents: &[u8]) -> io::Result<()> {
        let written = self.write_to_pack(id, contents);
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
    pub(super) fn write_imported(&self, id: FileId, contents: &[u8]) -> io::Result<()> {
        let mut imported = self.imported.lock();
        self.write(id, contents)?;
        imported.push((id, contents.len()));
        let closes_gap = {
            let shelf = self.shelf.lock();
            id.page <= shelf.oldest(id.kind) || shelf.has(FileId { page: id.page - 1, ..id })
        };
        let bytes: usize = imported.iter().map(|(_, bytes)| bytes).sum();
        if !closes_gap && imported.len() < IMPORT_BATCH_FILES && bytes < IMPORT_BATCH_BYTES {
            return Ok(());
        }
        let ids = Vec::from_iter(imported.drain(..).map(|(id, _)| id));
        self.sync(&ids).inspect_err(|_| ids.iter().for_each(|id| self.shelf.lock().note_damage(*id)))
    }

    /// Syncs the imported files that still wait for more.
    pub fn sync_imported(&self) -> io::Result<()> {
        self.sync(&Vec::from_iter(self.imported.lock().drain(..).map(|(id, _)| id)))
    }

    /// Syncs files that were written and have not expired since, and then the folder.
    pub(super) fn sync(&self, ids: &[FileId]) -> io::Result<()> {
        let (Location { dir, disk }, _alone) = (&self.location, self.syncing.lock());
        for pack in BTreeSet::from_iter(ids.iter().filter_map(|id| self.shelf.lock().pack_of(*id))) {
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
            if self.shelf.lock().damaged.contains(id) {
                return Err(io::Error::other(format!("{id} did not reach the disk")));
            }
        }
        disk.sync_folder(dir)
    }

    pub(super) fn write_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.write_whole(CHECKPOINT, checkpoint.pieces())
    }

    /// The stored checkpoint, unless it is absent or damaged.
    pub(crate) fn read_checkpoint(&self) -> io::Result<Option<Checkpoint>> {
        self.read_whole(CHECKPOINT, |bytes| Checkpoint::from_bytes(&bytes).map_err(damaged))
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
        let bytes = File::open(self.location.dir.join(name))
            .and_then(|file| Ok((0..file.metadata()?.len(), file)))
            .and_then(|(range, file)| Blocks::open(file, range, name, &self.feed))
            .and_then(|blocks| blocks.read(0..blocks.len()));
        match bytes.and_then(decode) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => {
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

    fn close(&self, id: FileId) {
        match id.kind {
            Kind::Page => _ = (self.open_pages.remove(&id.page), self.loaded.remove(id.page)),
            Kind::Trades => _ = self.open_trades.remove(&id.page),
        }
    }
}
