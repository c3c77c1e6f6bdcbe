//! A lane's *log* of amendments: a hash chain of *notices*, one for each edge at which some took effect.

use std::ops::Range;

use crate::{Digest, Hasher, Tag};

/// How a [`flag`] starts. No hash starts so.
const FLAG_MAGIC: [u8; 24] = [0xfe; 24];

/// Something for each part of a notice. Those list its symbols, the restated bar of each epoch that it amends, and its
/// records. Thousands of busts may have few symbols and few epochs, and most queries need no more than that.
pub type Parts<T> = [T; 3];

/// What a notice hashes of its parts.
pub fn parts_digest(digests: &Parts<Digest>) -> Digest {
    Digest::of(Tag::Parts, digests.map(|digest| digest.0).as_flattened())
}

/// A log up to one of its notices. The default is the log without any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Log {
    /// The edge of that notice, or 0.
    pub edge: u64,
    /// The digest of the chain.
    pub digest: Digest,
}

impl Log {
    /// This log with one more notice, which amends trades in `epochs` and has this digest of its `parts`.
    pub fn then(self, edge: u64, epochs: &Range<u64>, parts: &Digest) -> Self {
        let numbers = [self.edge, edge, epochs.start, epochs.end].map(u64::to_le_bytes);
        let mut hasher = Hasher::new(Tag::Notice);
        Self { edge, digest: hasher.put(&self.digest.0).put(numbers.as_flattened()).put(&parts.0).finish() }
    }

    /// What the directory holds for a lane with this log, whose leaf would otherwise be `leaf`.
    #[inline]
    pub fn wrap(&self, leaf: Digest) -> Digest {
        if self.edge == 0 {
            return leaf;
        }
        Hasher::new(Tag::Amended).put(&leaf.0).put(&self.edge.to_le_bytes()).put(&self.digest.0).finish()
    }
}

/// What the root of tables is paired with once a feed has amendments, in the place of a digest. So every path from a
/// table shows the `edge` of the feed's newest notice.
pub fn flag(edge: u64) -> Option<Digest> {
    let mut flag = [FLAG_MAGIC[0]; 32];
    flag[FLAG_MAGIC.len()..].copy_from_slice(&edge.to_le_bytes());
    (edge > 0).then_some(Digest(flag))
}

/// The edge in a [`flag`], if `node` is one.
pub(crate) fn flagged_edge(node: &[u8; 32]) -> Option<u64> {
    node.strip_prefix(&FLAG_MAGIC)?.try_into().ok().map(u64::from_le_bytes)
}
