//! Takes history files from other nodes.

use std::borrow::Cow;
use std::sync::Arc;

use tickproof_core::{Epoch, Feed, Keyring, Rejection};

use super::{Archive, FileId, Kind, PageFile, TradesFile};
use crate::{ForestError, PAGE_EPOCHS, SignedEpoch, Unavailable, View};

impl Archive {
    /// Stores a file from anybody if the view's head proves it, which takes the file's [prover](FileId::prover).
    pub fn import(&self, view: &View, id: FileId, bytes: &[u8]) -> Result<(), ForestError> {
        Ok(self.write_imported(id, &self.check(view, id, bytes)?).map(|()| self.settle_import(view, id))?)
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
                if !epochs.iter().map(|epoch| &epoch.details.body).eq(&page.header.bodies) {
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
        Ok(self.write_imported(id, contents).map(|()| self.settle_import(view, id))?)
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
    pub fn import_linked(&self, view: &View, page: u64, trades: &[u8]) -> Result<(), ForestError> {
        let (id, epochs) = (FileId { kind: Kind::Trades, page }, self.signed_epochs(page, trades)?);
        let after = view.epoch(Epoch((page + 1) * PAGE_EPOCHS))?;
        let mut links = epochs.iter().zip(epochs.iter().skip(1).chain([&after]));
        if !links.all(|(epoch, next)| epoch.head.head.digest(self.feed()) == next.details.previous) {
            return Err(Rejection::WrongRoot.into());
        }
        Ok(self.write_imported(id, &TradesFile::build(&epochs)).map(|()| self.settle_import(view, id))?)
    }

    /// The epochs in a trades file, if they are signed and are those of `page`. Old epochs bear retired keys, so this
    /// alone does not prove them.
    fn signed_epochs(&self, page: u64, bytes: &[u8]) -> Result<Vec<Arc<SignedEpoch>>, Rejection> {
        let epochs = SignedEpoch::in_trades_file(self.feed(), bytes)?;
        let is_its_page =
            (page * PAGE_EPOCHS..).zip(&epochs).all(|(number, epoch)| epoch.epoch().0 == number);
        is_its_page.then_some(epochs).ok_or(Rejection::WrongRoot)
    }
}

impl SignedEpoch {
    /// The epochs in an exported trades file, if some key of the feed has signed each. They may be of any history.
    pub fn in_trades_file(feed: &Feed, bytes: &[u8]) -> Result<Vec<Arc<Self>>, Rejection> {
        let (epochs, mut keyring) = (TradesFile::parse(bytes)?, Keyring::new(*feed, 0));
        epochs.iter().try_for_each(|epoch| epoch.check(&mut keyring).map(drop))?;
        Ok(epochs)
    }
}
