//! Which history a folder's files are of, and which of them are *set aside*.
//!
//! A folder records the stints of its history. When its forest comes to a head with other stints, every file from the
//! branch on is set aside, unless hashes link it to that head. So is a file that a hash contradicts, and after a restart
//! a fetched one that was not synced.
//! Such a file counts as missing until a hash proves it or another copy replaces it. See `journal/proven-files.md`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rangemap::RangeSet;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Digest, Epoch, Keyring, Stint};

use super::{Archive, FileId, Kind, PageFile, blocks, damaged};
use crate::{PAGE_EPOCHS, View};

pub(super) const LINEAGE: &str = "lineage";

/// The folder's record.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Lineage {
    stints: Arc<Vec<Stint>>,
    /// The files that a restart sets aside. It may name absent ones.
    unproven: RangeSet<FileId>,
}

impl Lineage {
    fn lists(&self, run: &Range<FileId>) -> bool {
        self.unproven.gaps(run).next().is_none()
    }
}

/// The first epoch that histories with these stints do not share, if both reach it.
pub(crate) fn branch(a: &[Stint], b: &[Stint]) -> Epoch {
    let [a, b] = [a, b].map(|stints| tickproof_core::Lineage { stints, end: Epoch::MAX });
    a.shared(&b)
}

impl Archive {
    pub(super) fn load_lineage(&self) -> io::Result<()> {
        if let Some(stored) =
            self.read_whole(LINEAGE, |bytes| Lineage::from_bytes(&bytes).map_err(damaged))?
        {
            let shelf = &mut *self.shelf.lock();
            (shelf.stints, shelf.aside) = (Some(stored.stints.clone()), stored.unproven.clone());
            shelf.lineage = Some(stored);
        }
        Ok(())
    }

    /// For a folder with no record: its files are of its checkpoint's history. Without one, those before `view`'s end are
    /// taken for that view's, and nothing is known of the rest. So an empty folder gets its record before its first file.
    pub(crate) fn presume_lineage(&self, view: &View) -> io::Result<()> {
        if self.shelf.lock().stints.is_none() {
            let keyring = &mut Keyring::new(*self.feed(), 0);
            let stored = self.read_checkpoint()?.and_then(|it| Some(it.open(keyring).ok()?.0.stints));
            if stored.is_none() {
                self.set_aside_from(view.pages(), &RangeSet::new());
            }
            self.shelf.lock().stints = Some(stored.unwrap_or_else(|| view.state.stints.clone()));
            if self.files().next().is_none() {
                // The first sync tries again, and reports a disk that fails.
                _ = self.cover_lineage(None);
            }
        }
        Ok(())
    }

    /// Makes `view`'s history the folder's, unless the view is only behind. `parted` is where it leaves the history of the
    /// forest's last view, if it does.
    pub(crate) fn follow_lineage(&self, view: &mut View, parted: Option<Epoch>) {
        let held = self.shelf.lock().stints.clone().unwrap_or_default();
        let differs = Some(branch(&held, &view.state.stints)).filter(|branch| *branch < view.end());
        let Some(page) = differs.into_iter().chain(parted).min().map(|epoch| epoch.0 / PAGE_EPOCHS) else {
            return;
        };
        // The record may be older than the files: after a crash, or if an earlier release has written them.
        let linked = if parted.is_none() { self.linked_to(view, page) } else { RangeSet::new() };
        let files = self.set_aside_from(page, &linked);
        let shelf = &mut *self.shelf.lock();
        shelf.stints = Some(view.state.stints.clone());
        // What the archive and a backup hold from there on is of the other history.
        if shelf.is_bound() && (files > 0 || parted.is_some()) {
            shelf.kept.page = shelf.kept.page.min(page);
        }
        if files > 0 {
            tracing::warn!(files, page, "setting aside the files of a history that was given up");
            shelf.has_met_foreign = true;
        }
        if files > 0 || parted.is_some() {
            shelf.cuts.push(page);
            view.cuts = self.cuts.fetch_add(1, SeqCst) + 1;
        }
    }

    /// The files from page `first` on that an unbroken chain of hashes leads to from `view`'s last page end, either way.
    fn linked_to(&self, view: &View, first: u64) -> RangeSet<FileId> {
        let (mut linked, end) = (RangeSet::new(), view.pages());
        let page = end.checked_sub(1).and_then(|last| view.page_digest(last).ok());
        for (kind, anchor) in [(Kind::Page, page), (Kind::Trades, Some(view.head()))] {
            let Some(anchor) = anchor else { continue };
            let (mut oldest, mut newest) = (anchor, anchor);
            for id in (first..end).rev().map(|page| FileId { kind, page }) {
                let Some([before, _]) = self.links(view, id).filter(|[_, own]| *own == oldest) else { break };
                oldest = before;
                linked.insert(id.alone());
            }
            for id in (end..).map(|page| FileId { kind, page }) {
                let Some([_, own]) = self.links(view, id).filter(|[before, _]| *before == newest) else {
                    break;
                };
                newest = own;
                linked.insert(id.alone());
            }
        }
        linked
    }

    /// The digest by which a file names the one of its kind before it, and that by which the next names it.
    fn links(&self, view: &View, id: FileId) -> Option<[Digest; 2]> {
        Some(match id.kind {
            Kind::Page => {
                let bytes = self.export(id).ok()?;
                [
                    PageFile::header(&bytes).ok()?.previous,
                    PageFile::digest(&bytes[..], view.state.lanes()).ok()?.1,
                ]
            }
            Kind::Trades => {
                let file = self.open_trades_file(id.page).ok()?;
                [
                    file.details(id.page * PAGE_EPOCHS).ok()?.previous,
                    file.last_head().ok()?.digest(self.feed()),
                ]
            }
        })
    }

    /// Whether the folder records which history its files are of.
    pub fn has_lineage(&self) -> bool {
        self.shelf.lock().lineage.is_some()
    }

    /// Whether its files of `page` are still those of `view`'s history.
    #[inline]
    pub(crate) fn serves(&self, view: &View, page: u64) -> bool {
        view.cuts == self.cuts.load(SeqCst)
            || self.shelf.lock().cuts[view.cuts..].iter().all(|cut| page < *cut)
    }

    /// Whether it has found a file of another history since it was opened.
    pub fn has_met_foreign(&self) -> bool {
        self.shelf.lock().has_met_foreign
    }

    /// Whether it [has](Self::has) a file, which is synced if it was fetched.
    pub fn has_durably(&self, id: FileId) -> bool {
        let shelf = self.shelf.lock();
        shelf.has(id) && shelf.lineage.as_ref().is_none_or(|stored| !stored.unproven.contains(&id))
    }

    /// Whether it has a copy of a file that it may yet [prove](Self::reclaim).
    pub fn is_set_aside(&self, id: FileId) -> bool {
        let shelf = self.shelf.lock();
        shelf.stores(id) && shelf.aside.contains(&id) && !shelf.refuted.contains(&id)
    }

    /// Returns how many files there are from that page on, besides the `spared`.
    fn set_aside_from(&self, page: u64, spared: &RangeSet<FileId>) -> usize {
        let files = self.shelf.lock().files(page);
        files.filter(|id| !spared.contains(id)).inspect(|id| self.set_aside(*id)).count()
    }

    /// Has a file count as missing until a hash [proves](Self::reclaim) it, or another copy replaces it.
    pub fn set_aside(&self, id: FileId) {
        self.shelf.lock().set_aside(id);
        self.close(id);
    }

    /// Sets aside a file that a hash contradicts. A false page takes its trades with it.
    pub(super) fn refute(&self, id: FileId) {
        tracing::warn!(file = %id, "setting aside a file of a history that was given up");
        [id, FileId { kind: Kind::Trades, ..id }].into_iter().for_each(|id| self.set_aside(id));
        let shelf = &mut *self.shelf.lock();
        shelf.refuted.insert(id.alone());
        shelf.has_met_foreign = true;
    }

    /// Makes sure that the record has the present stints, and lists every file that is set aside or `coming`.
    pub(super) fn cover_lineage(&self, coming: Option<FileId>) -> io::Result<()> {
        let _alone = self.storing_lineage.lock();
        let due = {
            let shelf = self.shelf.lock();
            let (stints, mut unproven) = (shelf.stints.clone().unwrap_or_default(), shelf.aside.clone());
            unproven.extend(coming.map(FileId::alone));
            match &shelf.lineage {
                Some(it) if it.stints == stints && unproven.iter().all(|run| it.lists(run)) => return Ok(()),
                stored => unproven.extend(stored.iter().flat_map(|it| it.unproven.iter().cloned())),
            }
            // The other absent files are likely to follow.
            if coming.is_some() && shelf.unread.is_empty() {
                let mut absent = shelf.lacking(shelf.pages);
                shelf.damaged.keys().for_each(|id| absent.remove(id.alone()));
                unproven.extend(absent);
            }
            Lineage { stints, unproven }
        };
        self.store_lineage(due)
    }

    /// Takes files that are synced off the record's list, and those that have expired.
    pub(super) fn settle_lineage(&self, synced: &[FileId]) -> io::Result<()> {
        let _alone = self.storing_lineage.lock();
        let due = {
            let shelf = self.shelf.lock();
            let lists_any = |it: &&Lineage| synced.iter().any(|id| it.unproven.contains(id));
            let Some(mut due) = shelf.lineage.as_ref().filter(lists_any).cloned() else { return Ok(()) };
            let expired = [Kind::Page, Kind::Trades].map(|kind| kind.run(0..shelf.first_stored(kind)));
            let proven = synced.iter().filter(|id| !shelf.aside.contains(id)).map(|id| id.alone());
            proven.chain(expired).filter(|run| !run.is_empty()).for_each(|run| due.unproven.remove(run));
            due
        };
        self.store_lineage(due)
    }

    fn store_lineage(&self, lineage: Lineage) -> io::Result<()> {
        let stored = self.write_whole(LINEAGE, blocks::whole(&lineage.to_bytes()));
        stored.map(|()| self.shelf.lock().lineage = Some(lineage))
    }
}

impl Encoded for Lineage {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.stints.len() as u64);
        self.stints.iter().flat_map(Stint::stamp).for_each(|stamp| stamp.encode(out));
        for run in self.unproven.iter() {
            run.start.encode(out);
            out.put_varint(run.end.page);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        const DAMAGED: Malformed = Malformed("the record of the folder's history is damaged");
        let stints = (0..reader.length()?).map(|_| Stint::from_stamp(&reader.array::<32>()?).ok_or(DAMAGED));
        let (stints, mut unproven) = (Arc::new(stints.collect::<Result<_, _>>()?), RangeSet::new());
        while !reader.is_empty() {
            let (FileId { kind, page }, end) = (FileId::decode(reader)?, reader.varint()?);
            unproven.insert(Some(kind.run(page..end)).filter(|run| !run.is_empty()).ok_or(DAMAGED)?);
        }
        Ok(Self { stints, unproven })
    }
}
