//! Takes history files from other nodes, and checks the folder's own against them.

use std::borrow::Cow;
use std::io::Read;
use std::sync::Arc;

use rangemap::RangeSet;
use tickproof_core::merkle::pair;
use tickproof_core::proof::log::flag;
use tickproof_core::{Digest, Epoch, Feed, Keyring, Rejection};

use super::{Archive, FileId, Kind, PageFile, TradesFile};
use crate::{ForestError, PAGE_EPOCHS, SignedEpoch, Unavailable, View};

/// What is known of the heads in trades files. A page's file proves only the bodies, which two histories can share.
#[derive(Default)]
pub(super) struct Heads {
    /// The pages whose trades came before the next page's, so that no chain of heads has proven them yet.
    unlinked: RangeSet<u64>,
    /// The edge of the newest amendments, as of the file that was last checked.
    amended_at: u64,
}

impl Archive {
    /// Stores a file from anybody if the view's head proves it, which takes the file's [prover](FileId::prover).
    pub fn import(&self, view: &View, id: FileId, bytes: &[u8]) -> Result<(), ForestError> {
        self.store(view, id, &self.check(view, id, bytes)?)
    }

    /// Imports the copy of a file that is [set aside](Self::is_set_aside), and says whether that was the true one.
    pub fn reclaim(&self, view: &View, id: FileId) -> Result<bool, ForestError> {
        let Some(read) = self.is_set_aside(id).then(|| self.read_stored(id)) else { return Ok(false) };
        match read.map(|bytes| self.import(view, id, &bytes)) {
            Ok(Err(ForestError::Rejected(_))) => self.refute(id),
            Ok(imported) => return imported.map(|()| true),
            Err(error) if error.raw_os_error().is_some() => {}
            Err(_) => self.shelf.lock().refuted.insert(id.alone()),
        }
        Ok(false)
    }

    /// Sets aside a file that it holds, if the view's head contradicts that.
    pub fn audit(&self, view: &View, id: FileId) {
        if id.page < view.pages() && self.serves(view, id.page) {
            let vetted = self.export(id).map(|bytes| self.vet(view, id, &bytes[..]));
            if matches!(vetted, Ok(Err(ForestError::Rejected(_)))) {
                self.refute(id);
            }
        }
    }

    /// Stores a file that is checked. The files that it contradicts are set aside first, so that no crash leaves both.
    fn store(&self, view: &View, id: FileId, contents: &[u8]) -> Result<(), ForestError> {
        if id.kind == Kind::Page {
            for held in id.proves().filter(|held| self.has(*held) && self.serves(view, id.page)) {
                let header = PageFile::header(contents)?;
                if self.export(held).is_ok_and(|bytes| header.vet(view, held, &bytes[..]).is_err()) {
                    self.refute(held);
                }
            }
        } else {
            self.heads.lock().unlinked.insert(id.page..id.page + 1);
        }
        self.write_imported(view, id, contents)?;
        if id.kind == Kind::Trades {
            self.link_heads(view, id.page);
        }
        self.settle_import(view, id);
        Ok(())
    }

    /// The digest of a page's last head, if the heads after it prove that.
    fn last_head(&self, view: &View, page: u64) -> Option<Digest> {
        let next = (page + 1) * PAGE_EPOCHS;
        if next == view.end().0 {
            return Some(view.head());
        }
        let is_linked = !self.heads.lock().unlinked.contains(&(page + 1));
        view.in_memory(next).map(|signed| signed.details.previous).or_else(|| {
            let file = self.open_trades_file(page + 1).ok().filter(|_| is_linked)?;
            Some(file.details(next).ok()?.previous)
        })
    }

    /// Follows the chain of heads back from `newest`, as far as it proves anything new.
    fn link_heads(&self, view: &View, newest: u64) {
        for page in (0..=newest).rev().take_while(|_| self.serves(view, newest + 1)) {
            let held = self.open_trades_file(page).ok().and_then(|file| file.last_head().ok());
            let Some((held, proven)) = held.zip(self.last_head(view, page)) else { return };
            if held.digest(self.feed()) != proven {
                return self.refute(FileId { kind: Kind::Trades, page });
            }
            let unlinked = &mut self.heads.lock().unlinked;
            if !unlinked.contains(&page) {
                return;
            }
            unlinked.remove(page..page + 1);
        }
    }

    /// Whether a page's epochs may have the heads of the view's history. Until the next page's trades prove that, they
    /// must at least sign its tables, which count every trade since the genesis.
    fn fits_heads(&self, view: &View, file: &PageFile, epochs: &[Arc<SignedEpoch>]) -> bool {
        let Some(last) = epochs.last().filter(|_| self.are_linked(epochs)) else { return false };
        if let Some(proven) = self.last_head(view, file.header.page) {
            return last.head.head.digest(self.feed()) == proven;
        }
        let tables = &file.header.tables;
        let root = tables.peaks.iter().rfold(tables.finished[0], |right, left| pair(left, &right));
        let fits = |edge| flag(edge).map_or(root, |flag| pair(&root, &flag)) == last.details.tables;
        if fits(self.heads.lock().amended_at) {
            return true;
        }
        let edge = view.amended_by(last.epoch().next()).ok();
        edge.inspect(|edge| self.heads.lock().amended_at = *edge).is_none_or(fits)
    }

    /// Whether each names the head before it.
    fn are_linked(&self, epochs: &[Arc<SignedEpoch>]) -> bool {
        epochs.windows(2).all(|pair| pair[0].head.head.digest(self.feed()) == pair[1].details.previous)
    }

    /// What that would store.
    pub fn check<'a>(&self, view: &View, id: FileId, bytes: &'a [u8]) -> Result<Cow<'a, [u8]>, ForestError> {
        if id.page >= view.pages() {
            return Err(Unavailable::Missing(id).into());
        }
        Ok(match id.kind {
            Kind::Page => {
                self.vet(view, id, bytes)?;
                bytes.into()
            }
            Kind::Trades => {
                let (page, epochs) = (view.page(id.page)?, self.signed_epochs(id.page, bytes)?);
                if !epochs.iter().map(|epoch| &epoch.details.body).eq(&page.header.bodies)
                    || !self.fits_heads(view, &page, &epochs)
                {
                    return Err(Rejection::WrongRoot.into());
                }
                // Only what was checked is stored.
                TradesFile::build(&epochs).into()
            }
        })
    }

    /// The same for a file that an authenticated member of the exchange has sent. Where its prover is missing, the
    /// member's word stands in for that: the member built the file, or checked it when it came. It then proves the
    /// files before it as any other does, so one such word carries the chain across a gap.
    pub fn import_from_member(&self, view: &View, id: FileId, bytes: &[u8]) -> Result<(), ForestError> {
        match self.import(view, id, bytes) {
            Err(ForestError::Unavailable(Unavailable::Missing(absent))) if absent == id.prover() => {}
            checked => return checked,
        }
        let contents = match id.kind {
            Kind::Page if PageFile::digest(bytes, view.state.lanes())?.0 == id.page => bytes,
            Kind::Page => return Err(Rejection::WrongRoot.into()),
            Kind::Trades => &TradesFile::build(&self.signed_epochs(id.page, bytes)?),
        };
        self.store(view, id, contents)
    }

    /// Follows the `earlier` view to the end of its page by that page's `trades` file, and gives the view there. Of the
    /// page's files it stores those that `view` is missing. Where that cannot prove them, the epochs' signatures stand in.
    pub fn rebuild(&self, view: &View, earlier: &View, trades: &[u8]) -> Result<View, ForestError> {
        let serial = earlier.latest().map_or(0, |latest| latest.delegation.serial);
        let (mut built, mut keyring) = (earlier.clone(), Keyring::new(*self.feed(), serial));
        for epoch in TradesFile::parse(trades)?.into_iter().filter(|epoch| epoch.epoch() >= earlier.end()) {
            built = built.follow(epoch, &mut keyring)?;
        }
        let recent = built.recent_page(earlier.pages()).ok_or(Rejection::WrongRoot)?;
        for (id, contents) in recent.files(earlier.pages()) {
            if self.is_missing(view, id) {
                self.import_from_member(view, id, &contents)?;
            }
        }
        Ok(built)
    }

    /// Stores from anybody the `trades` file of a page whose own file is lost. Each of its heads must be the one that the
    /// next names, so the view must have the epoch after it.
    pub fn import_linked(&self, view: &View, page: u64, trades: impl Read) -> Result<(), ForestError> {
        let (id, epochs) = (FileId { kind: Kind::Trades, page }, self.signed_epochs(page, trades)?);
        let after = view.epoch(Epoch((page + 1) * PAGE_EPOCHS))?;
        if !self.are_linked(&[&epochs[..], &[after]].concat()) {
            return Err(Rejection::WrongRoot.into());
        }
        self.store(view, id, &TradesFile::build(&epochs))
    }

    /// The same for the copy that is set aside. Says whether that is now stored.
    pub fn reclaim_linked(&self, view: &View, page: u64) -> bool {
        let id = FileId { kind: Kind::Trades, page };
        self.is_set_aside(id)
            && self.read_stored(id).is_ok_and(|it| self.import_linked(view, page, &it[..]).is_ok())
    }

    /// The epochs in a trades file, if they are signed and are those of `page`. Old epochs bear retired keys, so this
    /// alone does not prove them.
    fn signed_epochs(&self, page: u64, contents: impl Read) -> Result<Vec<Arc<SignedEpoch>>, Rejection> {
        let epochs = SignedEpoch::in_trades_file(self.feed(), contents)?;
        let is_its_page =
            (page * PAGE_EPOCHS..).zip(&epochs).all(|(number, epoch)| epoch.epoch().0 == number);
        is_its_page.then_some(epochs).ok_or(Rejection::WrongRoot)
    }
}

impl SignedEpoch {
    /// The epochs in an exported trades file, if some key of the feed has signed each. They may be of any history.
    pub fn in_trades_file(feed: &Feed, mut contents: impl Read) -> Result<Vec<Arc<Self>>, Rejection> {
        TradesFile::read_signed(&mut contents, &mut Keyring::new(*feed, 0))
    }
}
