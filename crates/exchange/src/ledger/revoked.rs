//! What revoked publishers had published, so that one admitted again under its name does not publish it twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::Listed;

use super::streams::{MAX_FORGOTTEN, MAX_STREAMS, checksum, checksums};

/// The streams of all the revoked publishers of one name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Revoked {
    /// The latest publisher's first.
    pub(super) streams: Vec<Listed>,
    /// The checksums of the other streams' names.
    forgotten: BTreeSet<u32>,
    /// Whether there were streams whose names are not known.
    has_unknown: bool,
}

impl Revoked {
    /// Adds a publisher's streams, and the checksums of its forgotten ones if all are known.
    pub(super) fn add(&mut self, streams: Vec<Listed>, forgotten: Option<BTreeSet<u32>>) {
        self.streams.splice(..0, streams.into_iter().filter(|stream| stream.summary.rows > 0));
        let surplus = self.streams.drain(self.streams.len().min(MAX_STREAMS)..);
        self.forgotten
            .extend(surplus.flat_map(|stream| checksums(&stream.name, stream.summary.trail.as_ref())));
        self.has_unknown |= forgotten.is_none();
        self.forgotten.extend(forgotten.into_iter().flatten());
        if self.forgotten.len() > MAX_FORGOTTEN {
            (self.forgotten, self.has_unknown) = (BTreeSet::new(), true);
        }
    }

    /// Publishers of this name may have had any stream, with any number of rows.
    pub(super) fn forget(&mut self) {
        *self = Self { has_unknown: true, ..Self::default() };
    }

    /// Refuses to resume a stream that may be one of these.
    pub(super) fn check(&self, name: &str) -> Result<(), String> {
        match self.streams.iter().find(|stream| stream.name == name).map(|stream| stream.summary.rows) {
            Some(rows) => Err(format!(
                "this stream had {rows} rows when its publisher was revoked, and cannot be resumed; to go on, give \
                 only the rows after the first {rows}, under another stream's name. If all are new, start it anew"
            )),
            None if self.has_unknown || self.forgotten.contains(&checksum(name)) => Err(
                "an earlier publisher of the same name, which was revoked or lost in a restore, may have published this \
                 stream, so it cannot be resumed; if none of it was published, start it anew, or as a publisher of \
                 another name"
                    .into(),
            ),
            None => Ok(()),
        }
    }
}
