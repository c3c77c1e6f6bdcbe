//! How a publisher's streams began, which outlasts the publisher and its streams.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tickproof_publisher::Beginning;

/// This many are kept for a publisher's name.
const MAX_BEGINNINGS: usize = 1 << 20;

/// In the place of a name's checksum, says that an unnamed stream which is no longer remembered had rows that began so.
pub(super) const UNNAMED: u32 = u32::MAX;

/// Each beginning, with the checksum of its stream's name. None is ever removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Beginnings(BTreeSet<(Beginning, u32)>);

impl Beginnings {
    pub(super) fn add(&mut self, beginning: Beginning, stream: u32) {
        if beginning != Beginning::default() && self.0.len() < MAX_BEGINNINGS {
            self.0.insert((beginning, stream));
        }
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// All from `first` on, in order.
    pub(super) fn from(&self, first: (Beginning, u32)) -> impl Iterator<Item = (Beginning, u32)> {
        self.0.range(first..).copied()
    }

    pub(super) fn has_unnamed(&self) -> bool {
        self.0.iter().any(|(_, stream)| *stream == UNNAMED)
    }

    pub(super) fn like(&self, beginning: Beginning) -> impl Iterator<Item = u32> {
        let first = beginning.first_row();
        let near = self.0.range((first, 0)..).take_while(move |(other, _)| other.first_row() == first);
        near.filter(move |(other, _)| other.is_like(beginning)).map(|(_, stream)| *stream)
    }
}
