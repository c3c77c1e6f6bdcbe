//! How a recording fails.

use tickproof_core::codec::Malformed;
use tickproof_core::{Epoch, QueryError, Rejection};

use crate::Incomplete;

/// Why a recording does not check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordingError {
    /// It does not start with [`MAGIC`](tickproof_core::recording::MAGIC).
    #[error("it is no recording, or one of another format version")]
    NotRecording,
    /// It names another feed.
    #[error("it was recorded from another feed")]
    OtherFeed,
    /// It ends inside a frame.
    #[error("it is cut short")]
    CutShort,
    /// It ends before its first result.
    #[error("it proves no result, so it is cut short or was stopped before its first")]
    Empty,
    /// A receipt in it names this query, and lacks its result, or that of one of its parts.
    #[error("it is cut short or was stopped before the result of: {0}")]
    Unanswered(String),
    /// A receipt in it has every part of this query, but does not show that they hold in one history.
    #[error(
        "the exchange was stopped between these parts, and nothing shows that they are of one history: {0}"
    )]
    Mixed(String),
    /// It lacks results between two that it has.
    #[error("results are missing between epochs {after} and {before} of: {query}")]
    Gap {
        /// The query's text.
        query: String,
        /// The result before the gap.
        after: Epoch,
        /// The result after it.
        before: Epoch,
    },
    /// It proves two different things of one epoch.
    #[error("the exchange signed two histories, which differ by epoch {0}")]
    Fork(Epoch),
    /// Results of this query come after those of a history that has replaced them.
    #[error("it ends with results that the exchange has given up, so join the older recording first: {0}")]
    Replaced(String),
    /// Every proof holds, but some under a key that the operator has retired.
    #[error("every proof holds, but under signing key {0}, which has been retired and may have been stolen")]
    Retired(u32),
    /// It proves a fixed interval through which the feed's publishers did not keep up.
    #[error(transparent)]
    Incomplete(#[from] Incomplete),
    /// A result of a zoned query has another end, start or last step than this release's zone rules give.
    #[error(
        "the result for epoch {epoch} is not at the time that this release's zone rules give, so it was recorded \
         under other rules or its recorder picked that time: {query}"
    )]
    Strays {
        /// The query's text.
        query: String,
        /// The result's epoch.
        epoch: Epoch,
    },
    /// One of its queries is not valid.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// One of its frames does not verify.
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl From<Malformed> for RecordingError {
    fn from(malformed: Malformed) -> Self {
        Self::Rejected(malformed.into())
    }
}
