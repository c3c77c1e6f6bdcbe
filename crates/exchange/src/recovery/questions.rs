//! What members ask each other about their history and their starts.

use serde::{Deserialize, Serialize};

/// Members of two releases ask each other, so a new kind goes last.
#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// Answered by the encoded list of the files that the member holds without their provers.
    Stranded,
    /// An encoded `FileId`. Answered by the member's `Holding` of that file.
    File(Vec<u8>),
    /// Answered by its `retention_s`.
    Retention,
    /// Refused. Members of 0.3.0 need the answer to end a restore without the operator.
    Withdrawn,
    /// Answered by whether it is vouched for, and by its record of the operator's own relays.
    Witnesses,
    /// Answered by why it keeps more than its retention, as `Archive::keeping` gives that.
    Keeping,
    /// Answered by its record of the witnesses that are established.
    Established,
    /// Answered by the epochs that it knows to be [confirmed](crate::custody::Confirmed).
    Confirmed,
}
