//! What can go wrong in a forest.

use std::io;

use tickproof_core::codec::Malformed;
use tickproof_core::evidence::MAX_FRAME_BYTES;
use tickproof_core::{Epoch, Rejection};

use crate::FileId;

/// Why an epoch, a checkpoint or a file was not taken. The forest is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum ForestError {
    /// It is not what the exchange signed: its sender is at fault.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// It is not the next epoch.
    #[error("epoch {got} came where epoch {expected} is next")]
    OutOfOrder {
        /// The next epoch.
        expected: Epoch,
        /// The one that came.
        got: Epoch,
    },
    /// It is past one of the feed's limits.
    #[error("the epoch has {0}")]
    OverLimit(&'static str),
    /// A file that is needed to check it is not here.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Malformed> for ForestError {
    fn from(malformed: Malformed) -> Self {
        Self::Rejected(malformed.into())
    }
}

/// Why history cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// It is older than this node keeps.
    #[error("that history has expired")]
    Expired,
    /// Its file is absent or damaged, and can be fetched from another node.
    #[error("history file {0} is missing")]
    Missing(FileId),
}

/// Why a stream's next update cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// Its history cannot be read.
    #[error(transparent)]
    History(#[from] Unavailable),
    /// It passes a frame, however it is cut.
    #[error("one update of this query takes too many bytes, and a frame holds {MAX_FRAME_BYTES}")]
    TooManyBytes,
    /// The amendments that it must show pass a frame or a verifier's limit of work, however it is cut.
    #[error("one update of this query would have to show more amendments than a proof holds")]
    TooManyAmendments,
    /// Nobody [waits](crate::Prover::work_for) for it any longer.
    #[error("this proof was given up")]
    Abandoned,
    /// It needs the last price of every symbol, and the feed's tables have begun a second era.
    #[error(
        "this feed's tables no longer list its idle symbols, so last and prev_close cannot be proven for all at once"
    )]
    IdleSymbols,
    /// It needs tables of prices from before the feed's upgrade.
    #[error("this feed has no table of every symbol's prices from before its upgrade")]
    OldTables,
}
