//! What a member tells a relay of the operator's about the archive's needs.

use std::ops::Range;

use tickproof_forest::FileId;

use super::codec::variants;

/// What that relay is to keep beyond its retention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// The archive at this address has just said that it lacks these runs of files.
    Lacks(String, Vec<Range<FileId>>),
    /// The member awaits the archive at this address, and has not heard from it lately. It last did at this page.
    Silent(String, Option<u64>),
    /// The operator has removed the archive for which the relay keeps files, and named no other.
    Declined,
    /// The member knows of no archive, perhaps because its disk is new.
    Unknown,
}

variants!(Keeping: 0 Lacks(address, runs), 1 Silent(address, heard), 2 Declined, 3 Unknown);
