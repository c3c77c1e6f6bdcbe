//! Checks a [recording](tickproof_core::recording) offline. The verifier proves each result, and this reads the file
//! and finds gaps and forks between them.

mod branches;
mod error;
mod extents;
mod outline;
mod parts;
mod replay;
mod replayed;
mod search;
mod stints;

pub use error::RecordingError;
pub use extents::Extent;
pub use outline::Outline;
pub use replay::{Entry, Replay};
use tickproof_core::codec::Malformed;
use tickproof_core::recording::MAGIC;

const HEADER_BYTES: usize = MAGIC.len() + 32;

/// How many of `bytes` are whole headers and frames, with no check of what those hold.
pub fn whole_frames(bytes: &[u8]) -> Result<usize, Malformed> {
    Outline::default().read(bytes)
}
