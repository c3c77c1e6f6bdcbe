//! Which history files a folder holds, and in which packs. It takes memory and time by the pack, not by the page.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use rangemap::RangeSet;
use tickproof_core::Stint;
use tickproof_core::proof::node::PAGE_EPOCHS;

use super::kept::{Edges, Kept, Terms};
use super::lineage::Lineage;
use super::pack::{self, PACK_PAGES, PackId, TABLE_BYTES};
use super::uncounted::Uncounted;
use super::{FileId, Kind};
use crate::Unavailable;
use crate::market::MAX_BASE_PAGES;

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

impl Default for Retention {
    fn default() -> Self {
        Self::FOR_EVER
    }
}

/// Some of a pack's pages.
#[derive(Clone, Copy, Default)]
struct Pages([u64; PACK_PAGES as usize / 64]);

impl Pages {
    fn has(&self, page: u64) -> bool {
        self.0[(page % PACK_PAGES / 64) as usize] >> (page % 64) & 1 == 1
    }

    fn set(&mut self, page: u64, held: bool) {
        let word = &mut self.0[(page % PACK_PAGES / 64) as usize];
        *word = *word & !(1 << (page % 64)) | u64::from(held) << (page % 64);
    }

    fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }
}

#[derive(Default)]
struct Pack {
    held: Pages,
    bytes: u64,
    /// Where the next file goes, if this run may add to it.
    end: Option<u64>,
    sync_failed: bool,
}

/// What is no longer wanted, and is still on disk.
#[derive(Default)]
pub(super) struct Expired {
    /// The names of loose files and whole packs.
    pub names: Vec<String>,
    pub parts: Vec<(PackId, Vec<u64>)>,
}

#[derive(Default)]
pub(super) struct Shelf {
    packs: BTreeMap<PackId, Pack>,
    /// The sizes of files that lie by themselves, as format version 1 stored all.
    loose: BTreeMap<FileId, u64>,
    /// The packs whose tables the disk has failed to read.
    pub unread: BTreeSet<PackId>,
    /// The files that failed a read, and whether the disk reported the error.
    pub damaged: BTreeMap<FileId, bool>,
    /// Those of the [history](super::lineage) that its files are of, once that is known.
    pub stints: Option<Arc<Vec<Stint>>>,
    /// The files that need not be of that history.
    pub aside: RangeSet<FileId>,
    /// Those that have been checked in vain.
    pub refuted: RangeSet<FileId>,
    pub has_met_foreign: bool,
    /// The page from which files were set aside, for each change of history in this run.
    pub cuts: Vec<u64>,
    /// What the folder records of all that.
    pub lineage: Option<Lineage>,
    /// The pages that follow its [milestones](super::milestones).
    pub milestones: BTreeSet<u64>,
    pub keeps_milestones: bool,
    pub brinks: super::brinks::Brinks,
    pub old_heads: super::old_heads::OldHeads,
    pub retention: Retention,
    /// How many pages the feed has finished.
    pub pages: u64,
    /// A page that was the first within the retention, and the page from which its tables are rebuilt.
    base: (u64, u64),
    pub uncounted: Uncounted,
    pub kept: Kept,
    /// The size of the history from which nothing is spared.
    pub limit_bytes: Option<u64>,
    /// Whether the forest has ended no page since it jumped.
    pub has_jumped: bool,
    pub losses: u64,
    /// Whether what has expired stays on disk for now.
    pub defers_deleting: bool,
}

impl Shelf {
    /// Also removes the drafts that a crash has left.
    pub fn read(dir: &Path, retention: Retention) -> io::Result<Self> {
        let mut shelf = Self { retention, ..Self::default() };
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(id) = PackId::from_name(&name) {
                shelf.packs.insert(id, Pack::default());
                shelf.unread.insert(id);
                match pack::read_table(&entry.path()) {
                    Err(error) if tickproof_disk::is_damage(&error) => {
                        tracing::warn!(pack = name, %error, "cannot read which history files a pack holds");
                    }
                    table => shelf.add_table(id, table?),
                }
            } else if let Some(id) = FileId::from_name(&name) {
                shelf.loose.insert(id, entry.metadata()?.len());
            } else if let Some(page) = super::milestones::page_of(&name) {
                shelf.milestones.insert(page);
            } else if let Some(last) = super::brinks::epoch_of(&name) {
                shelf.brinks.insert(last, None);
            } else if let Some(page) = super::old_heads::page_of(&name) {
                shelf.old_heads.insert(page, None);
            } else if name.starts_with(".tmp") && name.ends_with(".tmp") {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(shelf)
    }

    /// Notes the files of a pack that was unread.
    pub fn add_table(&mut self, id: PackId, table: Vec<(u64, u64)>) {
        if let Some(pack) = self.packs.get_mut(&id).filter(|_| self.unread.remove(&id)) {
            table.into_iter().for_each(|(page, bytes)| {
                pack.held.set(page, true);
                pack.bytes += bytes;
            });
            self.losses += 1;
        }
    }

    /// The oldest page whose file of this kind is kept.
    pub fn oldest(&self, kind: Kind) -> u64 {
        let edge = self.edge(kind, self.pages);
        if kind == Kind::Page && self.base.0 == edge { self.base.1 } else { edge }
    }

    /// The first page that is served of this kind, once so many `pages` are finished.
    pub fn edge(&self, kind: Kind, pages: u64) -> u64 {
        self.edges(kind, pages).served
    }

    /// The same, and the first that is not deleted.
    pub fn edges(&self, kind: Kind, pages: u64) -> Edges {
        let (reach, base) = if kind == Kind::Page { (MAX_BASE_PAGES - 1, self.base) } else { (0, (0, 0)) };
        Terms { kept: self.kept, retained: self.retained(kind, pages)[1], reach, base }.edges()
    }

    /// The retention of this kind.
    pub fn retained_pages(&self, kind: Kind) -> u64 {
        let Retention { trades_epochs, pages_epochs } = self.retention;
        (if kind == Kind::Page { pages_epochs.max(trades_epochs) } else { trades_epochs })
            .div_ceil(PAGE_EPOCHS)
    }

    /// The first page within it once so many `pages` are finished, and the same with what is spared for outages.
    pub fn retained(&self, kind: Kind, pages: u64) -> [u64; 2] {
        let plain = pages.saturating_sub(self.retained_pages(kind));
        [plain, self.uncounted.extend(plain, pages).max(self.uncounted.floor(kind)).min(plain)]
    }

    /// Whether it is a member's or a witness's.
    pub fn is_bound(&self) -> bool {
        self.kept != Kept::RELEASED
    }

    /// Whether trades outlast the retention for want of another copy.
    pub fn holds_back(&self) -> bool {
        self.kept.page < self.retained(Kind::Trades, self.pages)[1]
    }

    /// Lets the newest `pages`, which may be none, not count towards the retention.
    pub fn leave_uncounted(&mut self, pages: Range<u64>) {
        self.uncounted.note(pages, self.edge(Kind::Page, self.pages));
    }

    /// Whether any file of this kind is spared, which is kept beyond the retention.
    pub fn spares_any(&self, kind: Kind) -> bool {
        let [plain, extended] = self.retained(kind, self.pages);
        extended < plain
    }

    /// Lets the oldest of those go.
    pub fn trim_spared(&mut self, kind: Kind) {
        let [plain, extended] = self.retained(kind, self.pages);
        self.uncounted.trim(kind, extended..plain);
    }

    /// Notes that so many `pages` are finished, and the first page within the retention with its `base`, if that is known.
    pub fn move_on(&mut self, pages: u64, base: Option<(u64, u64)>) {
        let oldest = self.oldest(Kind::Page);
        (self.pages, self.base) = (pages, base.unwrap_or(self.base));
        self.losses += u64::from(self.oldest(Kind::Page) < oldest);
    }

    /// The oldest page that is not deleted.
    pub fn undeleted(&self, kind: Kind) -> u64 {
        self.edges(kind, self.pages).undeleted
    }

    fn packs_for(&self, id: FileId) -> impl DoubleEndedIterator<Item = (&PackId, &Pack)> {
        let first = PackId::first_for(id);
        self.packs.range(first..=PackId { number: u32::MAX, ..first })
    }

    /// The pack whose copy counts, unless the file is loose or absent.
    pub fn pack_of(&self, id: FileId) -> Option<PackId> {
        self.packs_for(id).rfind(|(_, pack)| pack.held.has(id.page)).map(|(pack, _)| *pack)
    }

    /// Whether any copy is there.
    pub fn stores(&self, id: FileId) -> bool {
        self.pack_of(id).is_some() || self.loose.contains_key(&id)
    }

    /// Whether it is there, and neither set aside nor known to be damaged.
    pub fn has(&self, id: FileId) -> bool {
        self.stores(id) && !self.damaged.contains_key(&id) && !self.aside.contains(&id)
    }

    /// Whether this run has written it, into a pack that has not failed since.
    pub fn has_written(&self, id: FileId) -> bool {
        self.pack_of(id).is_some_and(|pack| self.packs[&pack].end.is_some())
    }

    /// No file of this kind is there or due before this page.
    pub fn first_stored(&self, kind: Kind) -> u64 {
        let packed = self.packs.keys().find(|pack| pack.kind == kind).map(|pack| pack.first_page);
        let loose = self.loose.range(kind.run(0..u64::MAX)).next().map(|(id, _)| id.page);
        packed.into_iter().chain(loose).fold(self.undeleted(kind), u64::min)
    }

    pub fn absence(&self, id: FileId) -> Unavailable {
        if id.page < self.oldest(id.kind) { Unavailable::Expired } else { Unavailable::Missing(id) }
    }

    pub fn set_aside(&mut self, id: FileId) {
        self.losses += u64::from(self.has(id));
        self.aside.insert(id.alone());
        self.refuted.remove(id.alone());
        self.damaged.remove(&id);
    }

    /// The pages that are held, by the first pack that could hold them.
    fn held(&self) -> BTreeMap<PackId, Pages> {
        let mut all = BTreeMap::<_, Pages>::new();
        for (id, pack) in &self.packs {
            let pages = all.entry(PackId { number: 0, ..*id }).or_default();
            pages.0.iter_mut().zip(pack.held.0).for_each(|(word, more)| *word |= more);
        }
        self.loose.keys().for_each(|id| all.entry(PackId::first_for(*id)).or_default().set(id.page, true));
        all
    }

    /// The files that are held now, each kind's in order, from `first_page` on.
    pub fn files(&self, first_page: u64) -> impl Iterator<Item = FileId> + Clone + Send + use<> {
        Vec::from_iter(self.held()).into_iter().flat_map(
            move |(PackId { kind, first_page: first, .. }, held)| {
                let pages = first.max(first_page)..first + PACK_PAGES;
                pages.filter(move |page| held.has(*page)).map(move |page| FileId { kind, page })
            },
        )
    }

    /// The files before page `end` that are within the retention and not held.
    pub fn lacking(&self, end: u64) -> RangeSet<FileId> {
        let held = self.sound();
        let due = [Kind::Page, Kind::Trades].map(|kind| kind.run(self.oldest(kind).min(end)..end));
        due.iter().flat_map(|due| held.gaps(due)).collect()
    }

    /// All that it [has](Self::has).
    pub fn sound(&self) -> RangeSet<FileId> {
        let mut held = RangeSet::new();
        for (PackId { kind, first_page, .. }, pages) in self.held() {
            let all = first_page..first_page + PACK_PAGES;
            if pages.count() == PACK_PAGES {
                held.insert(kind.run(all));
            } else {
                held.extend(all.filter(|page| pages.has(*page)).map(|page| FileId { kind, page }.alone()));
            }
        }
        self.damaged
            .keys()
            .map(|id| id.alone())
            .chain(self.aside.iter().cloned())
            .for_each(|run| held.remove(run));
        held
    }

    /// How many files of one kind are held, and their size.
    pub fn usage(&self, kind: Kind) -> (u64, u64) {
        let packs = self.packs.iter().filter(|(id, _)| id.kind == kind);
        let loose = self.loose.iter().filter(|(id, _)| id.kind == kind).map(|(_, bytes)| (1, *bytes));
        let all = packs.map(|(_, pack)| (pack.held.count(), pack.bytes)).chain(loose);
        all.fold((0, 0), |(files, bytes), more| (files + more.0, bytes + more.1))
    }

    /// The size of a file of this kind in about the last day, or in the last hour if that is more.
    pub fn recent_page_bytes(&self, kind: Kind) -> u64 {
        let mean = |packs: u64| {
            let recent = self
                .packs
                .iter()
                .filter(|(id, _)| id.kind == kind && id.first_page + packs * PACK_PAGES >= self.pages);
            let (files, bytes) =
                recent.fold((0, 0), |sum, (_, it)| (sum.0 + it.held.count(), sum.1 + it.bytes));
            bytes / files.max(1)
        };
        mean(2).max(mean(28))
    }

    /// Finds room for a file in this run's pack, which is made under `dir` if need be.
    pub fn reserve(&mut self, dir: &Path, id: FileId, bytes: u64) -> io::Result<(PackId, Range<u64>)> {
        let last = self.packs_for(id).next_back().map(|(pack, state)| (*pack, state.end));
        let (pack, start) = match last {
            Some((pack, Some(end))) => (pack, end),
            _ => {
                let pack =
                    PackId { number: last.map_or(0, |(pack, _)| pack.number + 1), ..PackId::first_for(id) };
                fs::File::create_new(dir.join(pack.to_string()))?;
                (pack, TABLE_BYTES)
            }
        };
        self.packs.entry(pack).or_default().end = Some(start + bytes);
        Ok((pack, start..start + bytes))
    }

    /// Lets the next file have the room of one that could not be written, unless another has come after it.
    pub fn give_back(&mut self, pack: PackId, range: Range<u64>) {
        if let Some(pack) = self.packs.get_mut(&pack).filter(|pack| pack.end == Some(range.end)) {
            pack.end = Some(range.start);
        }
    }

    /// The file is written where it was given room.
    pub fn add(&mut self, pack: PackId, id: FileId, bytes: u64) {
        if let Some(pack) = self.packs.get_mut(&pack) {
            pack.held.set(id.page, true);
            pack.bytes += bytes;
            self.damaged.remove(&id);
            self.aside.remove(id.alone());
            self.refuted.remove(id.alone());
        }
    }

    /// Forgets the copies of these files that later ones have replaced.
    pub fn supersede(&mut self, ids: &[FileId]) -> Expired {
        let (mut copies, mut replaced) = (BTreeMap::<_, Vec<u64>>::new(), Expired::default());
        for id in ids {
            let earlier = self.packs_for(*id).rev().filter(|(_, pack)| pack.held.has(id.page)).skip(1);
            earlier.for_each(|(pack, _)| copies.entry(*pack).or_default().push(id.page));
        }
        for (id, pages) in copies {
            let pack = self.packs.get_mut(&id).expect("it was just found");
            pages.iter().for_each(|page| pack.held.set(*page, false));
            if pack.held.count() == 0 {
                self.packs.remove(&id);
                replaced.names.push(id.to_string());
            } else {
                replaced.parts.push((id, pages));
            }
        }
        replaced
    }

    /// Adds no more to a pack. After a failed sync, nothing in it that was unsynced ever counts as synced.
    pub fn abandon(&mut self, pack: PackId, sync_failed: bool) {
        self.packs
            .entry(pack)
            .and_modify(|pack| (pack.end, pack.sync_failed) = (None, pack.sync_failed || sync_failed));
    }

    /// Adds no more to any of its packs.
    pub fn close_packs(&mut self) {
        self.packs.values_mut().for_each(|pack| pack.end = None);
    }

    pub fn has_failed(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|pack| pack.sync_failed)
    }

    /// Forgets what is past the retention.
    pub fn expire(&mut self) -> Expired {
        let mut expired = Expired::default();
        for kind in [Kind::Page, Kind::Trades] {
            let (first, oldest) = (FileId { kind, page: 0 }, FileId { kind, page: self.undeleted(kind) });
            self.damaged.extract_if(first..oldest, |_, _| true).for_each(drop);
            if first < oldest {
                [&mut self.aside, &mut self.refuted]
                    .into_iter()
                    .for_each(|files| files.remove(first..oldest));
            }
            expired
                .names
                .extend(self.loose.extract_if(first..oldest, |_, _| true).map(|(id, _)| id.to_string()));
            let edge = PackId::first_for(oldest);
            let whole = self.packs.extract_if(PackId::first_for(first)..edge, |_, _| true);
            expired.names.extend(whole.map(|(id, _)| id.to_string()));
            for (id, pack) in self.packs.range_mut(edge..=PackId { number: u32::MAX, ..edge }) {
                let pages =
                    Vec::from_iter((edge.first_page..oldest.page).filter(|page| pack.held.has(*page)));
                pages.iter().for_each(|page| pack.held.set(*page, false));
                expired.parts.extend((!pages.is_empty()).then_some((*id, pages)));
            }
        }
        self.unread.retain(|id| self.packs.contains_key(id));
        expired
    }

    /// Expired files of this size have left the pack.
    pub fn shrink(&mut self, pack: PackId, bytes: u64) {
        self.packs.entry(pack).and_modify(|pack| pack.bytes = pack.bytes.saturating_sub(bytes));
    }
}
