//! How a stream fails.

/// Why publishing stopped. Rows sent and not acknowledged may or may not have become trades;
/// [`Start::Resume`](crate::Start::Resume) finds out.
#[derive(Clone, Debug, thiserror::Error)]
pub enum PublishError {
    /// The caller's file, stream name or batch cannot be used.
    #[error("{0}")]
    Invalid(String),
    /// The exchange said no, and would say it again.
    #[error("the exchange refused: {0}")]
    Refused(String),
    /// [`Start::New`](crate::Start::New) named a stream that has rows, or may have had. Resume it, or choose another name.
    #[error("{0}")]
    StreamExists(String),
    /// [`Start::Resume`](crate::Start::Resume) asked for acknowledgements that are no longer kept. Ask from a later row.
    #[error("the exchange refused: {0}")]
    AcksGone(String),
    /// No node took trades within the file's `patience_s`.
    #[error("no exchange node took trades for {seconds} s: {reasons}")]
    Unavailable {
        /// How long was waited.
        seconds: u64,
        /// What each node last said or did.
        reasons: String,
    },
}
