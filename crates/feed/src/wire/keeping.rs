//! What a member tells a relay of the operator's about the archive's needs.

use std::ops::Range;

use tickproof_forest::FileId;

use super::codec::variants;

/// What that relay is to keep beyond its retention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// The archive at this address has just said that it lacks these runs of files. It is behind from this page on.
    Lacks(String, Vec<Range<FileId>>, Option<u64>),
    /// The member awaits the archive at this address, and has not heard from it lately. The page is the same.
    Silent(String, Option<u64>),
    /// The operator has removed the archive for which the relay keeps files, and named no other.
    Declined,
    /// The member knows of no archive, perhaps because its disk is new.
    Unknown,
}

variants!(Keeping: 0 Lacks(address, runs, behind), 1 Silent(address, behind), 2 Declined, 3 Unknown);
