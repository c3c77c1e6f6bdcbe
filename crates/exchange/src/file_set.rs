//! Sets of history files, which are small however long the history is.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tickproof_core::{Epoch, Feed};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};

/// History files, as runs of pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSet {
    summaries: RangeSet<u64>,
    trades: RangeSet<u64>,
}

impl FileSet {
    /// Both files of each of these pages.
    pub fn of_pages(pages: Range<u64>) -> Self {
        Self::of_runs(&[Kind::Page, Kind::Trades].map(|kind| kind.run(pages.clone())))
    }

    pub(crate) fn of_runs<'a>(runs: impl IntoIterator<Item = &'a Range<FileId>>) -> Self {
        let mut set = Self::default();
        runs.into_iter().for_each(|run| set.insert_pages(run.start.kind, run.start.page..run.end.page));
        set
    }

    /// The pages of which it has either file.
    pub(crate) fn pages(&self) -> RangeSet<u64> {
        &self.summaries | &self.trades
    }

    /// This gap, and the trades that its summaries would have proven.
    pub(crate) fn with_unproven(&self) -> Self {
        Self { summaries: self.summaries.clone(), trades: self.pages() }
    }

    /// How many files it has.
    pub fn len(&self) -> u64 {
        self.summaries.iter().chain(self.trades.iter()).map(|pages| pages.end - pages.start).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.summaries.is_empty() && self.trades.is_empty()
    }

    /// The files that are not also in `other`.
    pub fn without(&self, other: &Self) -> Self {
        let without = |own: &RangeSet<u64>, other: &RangeSet<u64>| {
            own.iter().flat_map(|pages| other.gaps(pages)).collect()
        };
        Self {
            summaries: without(&self.summaries, &other.summaries),
            trades: without(&self.trades, &other.trades),
        }
    }

    /// These files and those in `other`.
    pub(crate) fn with(&self, other: &Self) -> Self {
        Self { summaries: &self.summaries | &other.summaries, trades: &self.trades | &other.trades }
    }

    /// The files that are also in `other`.
    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    /// Its size and the time that it spans, for a message.
    pub fn describe(&self, feed: &Feed) -> String {
        let time = |page: Option<u64>| {
            let ns = feed.start_ns(Epoch(page.unwrap_or(0) * PAGE_EPOCHS));
            jiff::Timestamp::try_from(SystemTime::UNIX_EPOCH + Duration::from_nanos(ns)).unwrap_or_default()
        };
        let runs = || self.summaries.iter().chain(self.trades.iter());
        let (start, end) = (runs().map(|pages| pages.start).min(), runs().map(|pages| pages.end).max());
        let files = if self.len() == 1 { "file" } else { "files" };
        format!("{} history {files} from between {} and {}", self.len(), time(start), time(end))
    }

    /// The same for a gap. The proofs of earlier epochs can pass through its summaries.
    pub fn describe_gap(&self, feed: &Feed) -> String {
        let cuts_off = self.summaries.last().is_some_and(|pages| pages.start > 0);
        self.describe(feed) + if cuts_off { ", so queries of earlier times may be refused too" } else { "" }
    }

    /// The trades files before the last of this gap's summaries, through which their proofs may pass.
    pub(crate) fn trades_before(&self) -> Self {
        let mut before = Self::default();
        before.insert_pages(Kind::Trades, 0..self.summaries.last().map_or(0, |pages| pages.end));
        before
    }

    pub(crate) fn contains(&self, id: FileId) -> bool {
        [&self.summaries, &self.trades][id.kind as usize].contains(&id.page)
    }

    pub(crate) fn insert(&mut self, id: FileId) {
        self.insert_pages(id.kind, id.page..id.page + 1);
    }

    /// The page files, and then the trades files, so that each comes after its prover.
    pub(crate) fn newest_first(&self) -> impl Iterator<Item = FileId> {
        [(Kind::Page, &self.summaries), (Kind::Trades, &self.trades)].into_iter().flat_map(|(kind, runs)| {
            runs.iter().rev().flat_map(|run| run.clone().rev()).map(move |page| FileId { kind, page })
        })
    }

    pub(crate) fn insert_pages(&mut self, kind: Kind, pages: Range<u64>) {
        if !pages.is_empty() {
            [&mut self.summaries, &mut self.trades][kind as usize].insert(pages);
        }
    }
}

impl FromIterator<FileId> for FileSet {
    fn from_iter<I: IntoIterator<Item = FileId>>(ids: I) -> Self {
        let mut set = Self::default();
        ids.into_iter().for_each(|id| set.insert(id));
        set
    }
}

#[test]
fn sets_combine_file_by_file() {
    let ids = || (0..4).flat_map(|page| [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page }));
    let set =
        |bits: u8| FileSet::from_iter((0..).zip(ids()).filter(|(at, _)| bits >> at & 1 == 1).map(|it| it.1));
    for (a, b) in (0..=u8::MAX).flat_map(|a| (0..=u8::MAX).map(move |b| (a, b))) {
        assert_eq!((set(a).without(&set(b)), set(a).within(&set(b))), (set(a & !b), set(a & b)));
        assert_eq!(set(a).len(), u64::from(a.count_ones()));
    }
}
