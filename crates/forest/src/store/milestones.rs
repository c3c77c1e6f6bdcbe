//! *Milestones* are old checkpoints, one for each pack of pages and one after each gap, from which a lost page's file can be made again.
//!
//! A page's file holds the nodes that lead down to many earlier pages, so its loss would hide those too. The trades that
//! follow a milestone rebuild it.

use std::io;

use tickproof_core::Keyring;

use super::pack::PACK_PAGES;
use super::{Archive, FileId, Kind};
use crate::{Checkpoint, ForestError, PAGE_EPOCHS, View};

const SUFFIX: &str = ".milestone";

/// The name of the milestone that ends before `page`.
fn name(page: u64) -> String {
    format!("{page:012}{SUFFIX}")
}

/// The page that follows the milestone of this name, if it is one's.
pub(super) fn page_of(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

impl Archive {
    /// Stores milestones from now on. They never expire.
    pub fn keep_milestones(&self) {
        self.shelf.lock().keeps_milestones = true;
    }

    /// Stores a checkpoint as the milestone of its pack, if that is wanted and has none from which its trades lead there.
    pub(super) fn offer_milestone(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let page = checkpoint.epoch().next().0 / PAGE_EPOCHS;
        let is_due = {
            let shelf = self.shelf.lock();
            let last = shelf.milestones.range(page - page % PACK_PAGES..=page).next_back();
            let has_gap =
                |last: &u64| (*last..page).any(|page| !shelf.has(FileId { kind: Kind::Trades, page }));
            shelf.keeps_milestones && last.is_none_or(has_gap)
        };
        if is_due {
            self.write_whole(&name(page), checkpoint.pieces())?;
            self.shelf.lock().milestones.insert(page);
        }
        Ok(())
    }

    /// Those that can be read, newest first.
    pub(crate) fn milestones(&self) -> impl Iterator<Item = Checkpoint> {
        let pages = self.shelf.lock().milestones.clone();
        pages.into_iter().rev().filter_map(|page| self.read_checkpoint_in(&name(page)).ok()?)
    }

    /// The page from which a replay that ends before `page` starts, if it keeps milestones.
    pub(super) fn last_milestone(&self, page: u64) -> Option<u64> {
        let shelf = self.shelf.lock();
        shelf.keeps_milestones.then(|| shelf.milestones.range(..page).next_back().copied().unwrap_or(0))
    }

    pub(crate) fn has_milestones(&self) -> bool {
        !self.shelf.lock().milestones.is_empty()
    }

    /// The newest milestone, or else the genesis, from which the trades that it holds lead through `page`.
    pub fn milestone_before(&self, view: &View, page: u64) -> Option<View> {
        let has_trades = |page: &u64| self.has(FileId { kind: Kind::Trades, page: *page });
        let open = |page: u64| {
            let is_stored = self.shelf.lock().milestones.contains(&page);
            let checkpoint = if page == 0 {
                None
            } else {
                Some(is_stored.then(|| self.read_checkpoint_in(&name(page)))?.ok()??)
            };
            view.at(checkpoint.as_ref(), &mut Keyring::new(*self.feed(), 0)).ok()
        };
        let leads_on =
            |start: &View| view.epoch(start.end()).is_ok_and(|next| next.details.previous == start.head());
        (0..=page).rev().take_while(has_trades).filter_map(open).find(leads_on)
    }

    /// [Rebuilds](Self::rebuild) the page after `earlier` from the trades that it holds.
    pub fn rebuild_held(&self, view: &View, earlier: &View) -> Result<View, ForestError> {
        let built =
            self.rebuild(view, earlier, &self.export(FileId { kind: Kind::Trades, page: earlier.pages() })?)?;
        built.checkpoint().iter().try_for_each(|checkpoint| self.offer_milestone(checkpoint))?;
        Ok(built)
    }
}
