//! Why the exchange turns a publisher away for good.

use serde::{Deserialize, Serialize};
use tickproof_protocol::{OLDEST_RELEASE, THIS_RELEASE};

use crate::PublishError;

/// A reason for a person to read, and its kind for a program to act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The kind.
    pub kind: RefusalKind,
    /// The reason.
    pub reason: String,
}

/// The refusals that a program tells apart. A kind's place here is its number on the wire, so a new one goes just before
/// [`Self::Other`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefusalKind {
    /// A stream that was to be new has rows, or may have had.
    StreamExists,
    /// The stream could be opened without asking for earlier acknowledgements.
    AcksGone,
    /// One of the two programs must be upgraded.
    Version,
    /// Any other, and any kind of a later release. It is never sent.
    #[serde(other)]
    Other,
}

// A publisher of 0.5.0 knows the first two kinds by how their reasons end.
impl Refusal {
    /// The stream cannot be started, since `cause`.
    pub fn stream_exists(cause: &str) -> Self {
        Self { kind: RefusalKind::StreamExists, reason: format!("{cause}, so it cannot be started again") }
    }

    /// The stream of this name has so many rows.
    pub fn stream_at(name: &str, rows: u64) -> Self {
        Self::stream_exists(&format!("the stream {name:?} is at row {rows}"))
    }

    /// The acknowledgements up to that of `last_row` are gone.
    pub fn acks_gone(last_row: u64) -> Self {
        let reason =
            format!("rows to {last_row} are published, and their acknowledgements are no longer kept");
        Self { kind: RefusalKind::AcksGone, reason }
    }

    /// The exchange cannot read what the publisher has sent.
    pub fn unreadable() -> Self {
        let reason = format!(
            "it cannot read this request. If the publisher is older than release {OLDEST_RELEASE}, upgrade the publisher. \
             If it is newer than {THIS_RELEASE}, upgrade the exchange first"
        );
        Self { kind: RefusalKind::Version, reason }
    }
}

impl From<String> for Refusal {
    fn from(reason: String) -> Self {
        Self { kind: RefusalKind::Other, reason }
    }
}

impl From<&str> for Refusal {
    fn from(reason: &str) -> Self {
        reason.to_owned().into()
    }
}

impl From<Refusal> for PublishError {
    fn from(Refusal { kind, reason }: Refusal) -> Self {
        match kind {
            RefusalKind::StreamExists => Self::StreamExists(reason),
            RefusalKind::AcksGone => Self::AcksGone(reason),
            RefusalKind::Version | RefusalKind::Other => Self::Refused(reason),
        }
    }
}
