//! Why a message failed verification.

use crate::{Epoch, codec::Malformed};

/// A message that does not verify. It has changed no state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// A head or delegation was not signed by the key that it names, for this feed.
    #[error("the signature is not the exchange's")]
    BadSignature,
    /// A head came without its delegation.
    #[error("no delegation was shown for signing key {0}")]
    UnknownKey(u32),
    /// A later key has been seen.
    #[error("signing key {0} is retired")]
    RetiredKey(u32),
    /// A head's epoch is outside its key's delegation.
    #[error("signing key {0} may not sign epoch {1}")]
    KeyOutsideSpan(u32, Epoch),
    /// An update does not start where the last one ended.
    #[error("the update starts at epoch {got}, and epoch {expected} is next")]
    OutOfPlace {
        /// The first epoch that the subscriber lacks.
        expected: Epoch,
        /// The first epoch of the update.
        got: Epoch,
    },
    /// The proof is not one that this query and cursor allow.
    #[error("the proof does not answer the query: {0}")]
    Shape(&'static str),
    /// The proof leads to something that the exchange did not sign.
    #[error("the proof does not match the signed root")]
    WrongRoot,
    /// The proof is signed, but for a history other than that of the query's earlier results. A
    /// [`Verifier`](crate::Verifier) blames no relay for that, and goes on in the new history.
    #[error("the proof is of another history than the results before it")]
    OtherHistory,
    /// The proof's lanes are true, but an amendment has changed the window, or a relay of 0.5.0 has opened spans that
    /// another left [closed](crate::proof::pass::PRUNED). The query now asks for its next result from
    /// nothing. A [`Verifier`](crate::Verifier) blames no relay for that.
    #[error("an amendment has changed the window, which must be proven anew")]
    Disturbed,
    /// A time proof is for another nonce.
    #[error("the time proof is not for this subscriber's nonce")]
    WrongNonce,
}
