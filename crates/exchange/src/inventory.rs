//! Which history each member holds and lacks, for the operator to compare.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tickproof_forest::{Kind, PAGE_EPOCHS};
use tokio::task::spawn_blocking;

use crate::file_set::FileSet;
use crate::outlet::Outlet;

/// One member's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    /// Its `retention_s`.
    pub retention_s: Option<u64>,
    /// The files that it holds, as far as it has noticed no damage.
    pub held: FileSet,
    /// The other files within its retention.
    pub missing: FileSet,
    /// Every file that the feed has finished.
    finished: FileSet,
}

impl Inventory {
    pub(crate) async fn of(outlet: &Outlet, retention_s: Option<u64>) -> Result<Self> {
        let view = outlet.view().filter(|_| outlet.is_serving()).context("starting")?;
        let list = move || {
            let ([mut due, mut finished], archive) = (<[FileSet; 2]>::default(), view.archive());
            for kind in [Kind::Page, Kind::Trades] {
                due.insert_pages(kind, archive.oldest(kind)..view.end().0 / PAGE_EPOCHS);
                finished.insert_pages(kind, 0..view.end().0 / PAGE_EPOCHS);
            }
            let missing = FileSet::from_iter(archive.missing(&view));
            Self { retention_s, held: due.without(&missing), missing, finished }
        };
        Ok(spawn_blocking(list).await?)
    }

    /// The missing files that none of `members` holds. If those are all the members, this is a gap in the history.
    pub fn gap<'a>(&self, members: impl IntoIterator<Item = &'a Self>) -> FileSet {
        members.into_iter().fold(self.missing.clone(), |gap, member| gap.without(&member.held))
    }

    /// The same, and the expired files that none of them holds.
    pub(crate) fn unheld<'a>(&'a self, members: impl IntoIterator<Item = &'a Self>) -> FileSet {
        members
            .into_iter()
            .chain([self])
            .fold(self.finished.clone(), |rest, member| rest.without(&member.held))
    }

    /// The missing files that one of `members` holds, and that this one has yet to fetch.
    pub fn arrears<'a>(&self, members: impl IntoIterator<Item = &'a Self>) -> FileSet {
        self.missing.without(&self.gap(members))
    }

    /// The retention, in a form that compares.
    pub(crate) fn keeps_s(&self) -> u64 {
        self.retention_s.unwrap_or(u64::MAX)
    }
}
