//! What revoked publishers had published, so that one admitted again under its name does not publish it twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::Listed;

use super::streams::{MAX_STREAMS, Past, START_THE_REST, checksum, checksums};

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
        self.forgotten.extend(surplus.flat_map(|stream| checksums(&stream.name)));
        self.has_unknown |= forgotten.is_none();
        self.forgotten.extend(forgotten.into_iter().flatten());
    }

    pub(super) fn forgotten_count(&self) -> usize {
        self.forgotten.len()
    }

    /// Publishers of this name may have had any other stream too, and any number of rows in each.
    pub(super) fn forget(&mut self) {
        self.forgotten.extend(self.streams.drain(..).flat_map(|stream| checksums(&stream.name)));
        self.has_unknown = true;
    }

    pub(super) fn past(&self, name: &str) -> Option<Past> {
        if let Some(rows) = self.streams.iter().find(|it| it.name == name).map(|stream| stream.summary.rows) {
            let why_not_resumed = format!(
                "this stream had {rows} rows when its publisher was revoked, and cannot be resumed; to go on, give \
                 only the rows after the first {rows}, under another stream's name"
            );
            return Some(Past { is_certain: true, why_not_resumed });
        }
        let is_certain = self.forgotten.contains(&checksum(name));
        (is_certain || self.has_unknown).then(|| Past {
            is_certain,
            why_not_resumed: format!(
                "an earlier publisher of the same name, which was revoked or lost in a restore, may have published this \
                 stream, so it cannot be resumed; {START_THE_REST}. A publisher of another name can resume new streams"
            ),
        })
    }
}
