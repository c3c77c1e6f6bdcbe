//! Takes history files from nodes that are not trusted.

use tickproof_core::{Keyring, Rejection};

use super::{Archive, FileId, Kind, PageFile, TradesFile};
use crate::{ForestError, PAGE_EPOCHS, Unavailable, View};

impl Archive {
    /// Stores a file if the view's head proves it: a page file by the chain of page files, which needs the
    /// one after it, and a trades file by its page file.
    pub fn import(&self, view: &View, id: FileId, bytes: &[u8]) -> Result<(), ForestError> {
        if id.page >= view.pages() {
            return Err(Unavailable::Missing(id).into());
        }
        let contents = match id.kind {
            Kind::Page => {
                let is_newest = id.page + 1 == view.pages();
                let digest =
                    if is_newest { view.state.page } else { view.page(id.page + 1)?.header.previous };
                if PageFile::digest(bytes) != Ok(digest) {
                    return Err(Rejection::WrongRoot.into());
                }
                bytes
            }
            Kind::Trades => {
                let (page, epochs) = (view.page(id.page)?, TradesFile::parse(bytes)?);
                // Old epochs bear retired keys. That is safe, since the page file proves their trades.
                let mut keyring = Keyring::new(*self.feed(), 0);
                for ((number, body), epoch) in (id.page * PAGE_EPOCHS..).zip(&page.header.bodies).zip(&epochs)
                {
                    if epoch.check(&mut keyring)?.epoch().0 != number || epoch.details.body != *body {
                        return Err(Rejection::WrongRoot.into());
                    }
                }
                // Only what was checked is stored.
                &TradesFile::build(&epochs)
            }
        };
        Ok(self.write_imported(id, contents)?)
    }
}
