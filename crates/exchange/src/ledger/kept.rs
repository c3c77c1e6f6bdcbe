//! The log's one number that permits deletion, and how far a backup may advance it.

use serde::{Deserialize, Serialize};

use crate::file_set::FileSet;

/// What the log says of the history. Each part only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// See [`tickproof_forest::Kept::page`].
    pub page: u64,
    /// See [`tickproof_forest::Kept::owed`].
    pub owed: u64,
    /// The files that the operator has given up, or that were gone before release 0.6.0.
    pub gaps: FileSet,
}

impl Keeping {
    /// Applies an entry of the log, which may be repeated or late.
    pub(crate) fn with(&self, entry: &Self) -> Self {
        let page = self.page.max(entry.page);
        Self { page, owed: self.owed.max(entry.owed).max(page), gaps: self.gaps.with(&entry.gaps) }
    }

    /// The entry that follows from what a backup and the archive lack before page `end`, and from the files that every
    /// member has denied. Before the page that is owed those are old gaps, which cannot heal and must not stop it for ever.
    pub(crate) fn advance(&self, end: u64, [backup, archive]: [&FileSet; 2], denied: &FileSet) -> Self {
        let gaps = self.gaps.with(&denied.within(&FileSet::of_pages(self.page..self.owed))).with_unproven();
        let lacked = backup.with(archive).without(&gaps).within(&FileSet::of_pages(self.page..end));
        let page = lacked.pages().first().map_or(end, |run| run.start);
        Self { page, owed: 0, gaps: archive.within(&gaps).within(&FileSet::of_pages(0..page)) }
    }
}

/// Every way in which three pages can be held is tried.
#[test]
fn it_passes_a_page_exactly_if_both_hold_it_or_it_is_an_old_gap() {
    use tickproof_forest::{FileId, Kind};

    let ids = || (0..3).flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
    let sets =
        Vec::from_iter((0..64u8).map(|bits| {
            FileSet::from_iter((0..).zip(ids()).filter(|it| bits >> it.0 & 1 == 1).map(|it| it.1))
        }));
    let (none, pairs) = (FileSet::default(), || sets.iter().flat_map(|a| sets.iter().map(move |b| (a, b))));
    for (page, owed) in [(0, 0), (0, 2), (1, 1), (1, 3)] {
        let before = Keeping { page, owed, gaps: none.clone() };
        for ((lacked, denied), is_backup) in pairs().flat_map(|it| [(it, false), (it, true)]) {
            let after = before.with(&before.advance(
                3,
                if is_backup { [lacked, &none] } else { [&none, lacked] },
                denied,
            ));
            let is_gap = |id: FileId| {
                id.page < owed && (denied.contains(id) || denied.contains(FileId { kind: Kind::Page, ..id }))
            };
            let blocking = ids().find(|id| id.page >= page && lacked.contains(*id) && !is_gap(*id));
            assert_eq!(after.page, blocking.map_or(3, |id| id.page));
            assert!(ids().all(|id| !after.gaps.contains(id) || (is_gap(id) && lacked.contains(id))));
            assert!(after.owed == owed.max(after.page) && after.with(&before) == after);
        }
    }
}
