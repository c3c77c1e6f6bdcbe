//! The names of history files.

use std::fmt;
use std::ops::Range;

use rangemap::RangeSet;
use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Malformed, Reader};

/// Which of a page's two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// Its nodes over time, bars and tables: enough for aggregates without a filter.
    Page,
    /// Its signed epochs, with every trade.
    Trades,
}

/// A history file. It prints as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    /// Which of the two.
    pub kind: Kind,
    /// The page: its first epoch over [`crate::PAGE_EPOCHS`].
    pub page: u64,
}

impl Kind {
    /// The run of this kind's files of these pages.
    pub fn run(self, pages: Range<u64>) -> Range<FileId> {
        FileId { kind: self, page: pages.start }..FileId { kind: self, page: pages.end }
    }
}

/// How many files there are in these runs, each of which is of one kind.
pub fn count_files(runs: &RangeSet<FileId>) -> u64 {
    runs.iter().map(|run| run.end.page - run.start.page).sum()
}

impl FileId {
    /// The run of files that holds only this one.
    pub fn alone(self) -> Range<Self> {
        self.kind.run(self.page..self.page + 1)
    }

    /// The file that it is checked against: for a page file the next, and for trades their page file.
    pub fn prover(self) -> Self {
        Self { kind: Kind::Page, page: self.page + u64::from(self.kind == Kind::Page) }
    }

    /// The files whose [`prover`](Self::prover) it is.
    pub fn proves(self) -> impl Iterator<Item = Self> {
        let before = self.page.checked_sub(1).map(|page| Self { kind: Kind::Page, page });
        before
            .into_iter()
            .chain([Self { kind: Kind::Trades, ..self }])
            .filter(move |_| self.kind == Kind::Page)
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        let page = name.split_once('.')?.0.parse().ok()?;
        [Kind::Page, Kind::Trades]
            .into_iter()
            .map(|kind| Self { kind, page })
            .find(|id| id.to_string() == name)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:012}.{}", self.page, ["page", "trades"][self.kind as usize])
    }
}

impl Encoded for FileId {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.kind as u8);
        Epoch(self.page).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let kind = *[Kind::Page, Kind::Trades]
            .get(usize::from(reader.byte()?))
            .ok_or(Malformed("unknown kind of file"))?;
        Ok(Self { kind, page: Epoch::decode(reader)?.0 })
    }
}
