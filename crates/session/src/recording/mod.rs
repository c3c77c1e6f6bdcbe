//! Checks a [recording](tickproof_core::recording) offline. The verifier proves each result, and this reads the file
//! and finds gaps and forks between them.

mod error;
mod extents;
mod replay;

pub use error::RecordingError;
pub use extents::Extent;
pub use replay::{Entry, Replay};
use tickproof_core::codec::Malformed;
use tickproof_core::evidence::{MAX_FRAME_BYTES, split_frame};
use tickproof_core::recording::MAGIC;

const HEADER_BYTES: usize = MAGIC.len() + 32;

/// How many of `bytes` are whole headers and frames, with no check of what those hold.
pub fn whole_frames(bytes: &[u8]) -> Result<usize, Malformed> {
    let mut used = 0;
    loop {
        let rest = &bytes[used..];
        let length = match rest.starts_with(&MAGIC) {
            true => rest.get(..HEADER_BYTES).map(<[u8]>::len),
            false => split_frame(rest, MAX_FRAME_BYTES)?.map(|(_, length)| length),
        };
        let Some(length) = length else { return Ok(used) };
        used += length;
    }
}
