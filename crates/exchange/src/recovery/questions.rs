//! What members ask each other about their history and their starts.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// Answered by the encoded list of the files that the member holds without their provers.
    Stranded,
    /// An encoded `FileId`. Answered by the member's `Holding` of that file.
    File(Vec<u8>),
    /// Answered by its `retention_s`.
    Retention,
    /// Answered by its outages, as `Archive::outages` gives them.
    Outages,
    /// Answered by whether its disk has more room than the reserve.
    Room,
    /// Answered by when each relay's newest credentials were issued.
    Issues,
    /// Answered by the contents of what is wanted, if there are any.
    Brink(crate::recovery::brinks::Wanted),
}
