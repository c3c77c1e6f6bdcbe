//! What has been published under a publisher's name, apart from its present streams. One that is admitted again under that
//! name takes it over.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::Listed;

use super::records::Record;
use super::streams::{MAX_STREAMS, checksum};

/// The streams of all the revoked publishers of one name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Revoked {
    /// Those that can be resumed, the last used first.
    pub(super) streams: Vec<Record>,
    /// The checksums of the other streams' names.
    pub(super) forgotten: BTreeSet<u32>,
    /// Whether there were streams whose names are not known.
    pub(super) has_unknown: bool,
    /// Whether any stream of this name's publishers, the present one included, may have had a name that a command made up.
    pub(super) has_unnamed: bool,
}

/// The same, as releases up to 0.5.0 stored it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OldRevoked {
    streams: Vec<Listed>,
    forgotten: BTreeSet<u32>,
    has_unknown: bool,
}

impl OldRevoked {
    pub(super) fn upgrade(self, publisher: &str) -> Revoked {
        let Self { streams, forgotten, has_unknown } = self;
        let mut revoked =
            Revoked { streams: Vec::new(), has_unnamed: !forgotten.is_empty(), forgotten, has_unknown };
        for Listed { name, summary, .. } in streams.into_iter().rev() {
            revoked.add(Record {
                publisher: publisher.into(),
                stream: name,
                summary,
                place: Default::default(),
            });
        }
        revoked
    }
}

impl Revoked {
    /// Adds the stream that was used last, in the place of any earlier record of it.
    pub(super) fn add(&mut self, record: Record) {
        self.take(&record.stream);
        self.has_unnamed |= record.is_unnamed();
        if record.summary.rows > 0 || record.place.position.is_some() {
            self.streams.insert(0, record);
        }
        let surplus = self.streams.drain(self.streams.len().min(MAX_STREAMS)..);
        self.forgotten.extend(surplus.map(|record| checksum(&record.stream)));
    }

    pub(super) fn get(&self, stream: &str) -> Option<&Record> {
        self.streams.iter().find(|record| record.stream == stream)
    }

    pub(super) fn take(&mut self, stream: &str) -> Option<Record> {
        let at = self.streams.iter().position(|record| record.stream == stream)?;
        Some(self.streams.remove(at))
    }

    /// This stream may have any number of rows.
    pub(super) fn forget(&mut self, stream: &str) {
        self.take(stream);
        self.forgotten.insert(checksum(stream));
    }

    /// So may every stream, and there may be others.
    pub(super) fn forget_all(&mut self) {
        self.forgotten.extend(self.streams.drain(..).map(|record| checksum(&record.stream)));
        self.has_unknown = true;
    }
}
