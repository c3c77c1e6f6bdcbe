//! The append-only tree over every epoch's table and tiles, which lets a new head prove an old one.

use tickproof_core::merkle::pair;
use tickproof_core::proof::node::PAGE_EPOCHS;
use tickproof_core::{Digest, Epoch, Word};

use super::tiles::{tiles_before, tiles_ending};
use super::{Market, Tables};

/// One of the things that end at an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Item {
    Table,
    /// The tile of this height.
    Tile(u32),
    /// The word of the sources.
    Word,
}

impl Tables {
    /// The digests of the table and the tiles that end at edge `end` of this page. Format 1 has only the leaf.
    pub fn items(&self, end: u64) -> &[Digest] {
        let offset = ((end - 1) % PAGE_EPOCHS) as usize;
        let first = offset + tiles_before(offset);
        self.items.get(first..first + 1 + tiles_ending(end)).unwrap_or(&self.leaves[offset..=offset])
    }

    /// That of one of this page's epochs.
    pub fn word(&self, epoch: Epoch) -> Option<&Word> {
        self.words.get(epoch.0.checked_sub(self.words.first()?.epoch.0)? as usize)
    }
}

/// An epoch's leaf: its table, paired with each of its tiles in turn. If the epoch has a word, that is paired with this.
pub(crate) fn leaf(items: &[Digest]) -> Digest {
    items.iter().copied().reduce(|node, tile| pair(&node, &tile)).expect("an epoch has a table")
}

impl Market {
    /// The root.
    pub fn root(&self) -> Digest {
        self.right_edge(self.open.peaks.len()).unwrap_or_default()
    }

    /// The node over the open page and the last `peaks` peaks, unless all of that is empty.
    pub fn right_edge(&self, peaks: usize) -> Option<Digest> {
        let open = (!self.open.leaves.is_empty()).then(|| self.open_tree.root());
        let peaks = self.open.peaks.iter().rev().take(peaks).copied();
        peaks.fold(open, |right, left| Some(right.map_or(left, |right| pair(&left, &right))))
    }
}
