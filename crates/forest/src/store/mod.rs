//! History on disk: two immutable files for each page, the same on every node.

mod archive;
mod blocks;
mod branches;
mod brinks;
mod damage;
mod expiry;
mod given_up;
mod kept;
mod lineage;
mod loaded;
mod location;
mod milestones;
mod old_heads;
mod old_notices;
mod pack;
mod page_file;
mod record;
mod room;
mod shelf;
mod trades_file;
mod transfer;
mod uncounted;
mod unwritten;
mod vetting;
mod writer;

pub use archive::{Archive, MAX_OPEN_FILES, SCRUB_BYTES};
pub use kept::Kept;
pub(crate) use lineage::branch;
pub use loaded::LOADED_BYTES;
pub use location::Location;
pub use pack::trades_in;
pub(crate) use page_file::{PageFile, PageHeader, Part};
pub(crate) use record::{PageRecord, Record};
pub use room::RESERVE_BYTES;
pub use shelf::Retention;
use tickproof_core::codec::Malformed;
pub(crate) use trades_file::TradesFile;
pub use writer::Flusher;
pub(crate) use writer::{MAX_UNSYNCED_BYTES, MAX_UNSYNCED_FILES, Writer};

use crate::{FileId, Kind};

/// A checksummed file that does not decode is damaged all the same.
fn damaged(malformed: Malformed) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, malformed)
}
