//! Which history each member holds and lacks, for the operator to compare.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_forest::{Kind, PAGE_EPOCHS};
use tokio::task::spawn_blocking;

use crate::file_set::FileSet;
use crate::kept::obeying_view;
use crate::member::NodeId;
use crate::recovery::state::Recovery;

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
    /// The files that it lacks and would keep beyond its retention. They are no gap if they have expired everywhere.
    wanted: FileSet,
    /// The retention that each other member has last told it, if its own has a limit.
    others_keep_s: BTreeMap<NodeId, u64>,
}

impl Inventory {
    pub(crate) async fn of(node: &Recovery) -> Result<Self> {
        ensure!(node.outlet.is_serving(), "starting");
        let (view, retentions) = (obeying_view(node).await?, &node.retentions);
        retentions.apply(view.archive());
        let (retention_s, others_keep_s) = (retentions.own_s, retentions.said_s());
        let list = move || {
            let (archive, end, mut owed) = (view.archive(), view.end().0 / PAGE_EPOCHS, FileSet::default());
            for kind in [Kind::Page, Kind::Trades] {
                owed.insert_pages(kind, archive.oldest_owed(&view, kind)..end);
            }
            let (finished, lacked) =
                (FileSet::of_pages(0..end), FileSet::of_runs(archive.missing_runs(&view).iter()));
            let held = finished.without(&FileSet::of_runs(archive.unheld(&view).iter()));
            Self {
                retention_s,
                held,
                missing: lacked.within(&owed),
                finished,
                wanted: lacked.without(&owed),
                others_keep_s,
            }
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

    /// The files that one of `members` holds, and that this one has yet to fetch.
    pub fn arrears<'a>(&self, members: impl IntoIterator<Item = &'a Self>) -> FileSet {
        let lacked = self.missing.with(&self.wanted);
        lacked.without(&members.into_iter().fold(lacked.clone(), |rest, member| rest.without(&member.held)))
    }

    /// The retention that another member has last told this one, in the form of [`Self::keeps_s`].
    pub(crate) fn heard_s(&self, member: NodeId) -> Option<u64> {
        self.others_keep_s.get(&member).copied()
    }

    /// The retention, in a form that compares.
    pub(crate) fn keeps_s(&self) -> u64 {
        self.retention_s.unwrap_or(u64::MAX)
    }
}
