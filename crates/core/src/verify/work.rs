//! How long a walk may take before its digest is compared with a signed one. No timer runs meanwhile.

use crate::Rejection;

/// For the one-byte nodes above the first trade of a short proof.
const SPARE_NODES: usize = 300;
/// About four times the nodes of the fullest epoch, which no update can leave unfinished.
const EPOCH_NODES: usize = 1 << 21;
/// The most in the 32 KiB that a relay writes of each of many lanes before it ends an update.
const LANE_NODES: usize = 1 << 14;
/// More than in the 24 MiB that it writes of all together, and in the rest of a frame of the lanes' paths.
const MAX_NODES: usize = 1 << 23;

/// The nodes that a walk may still read. Whatever else is slow counts as so many of them.
#[derive(Clone, Copy)]
pub(crate) struct Work(usize);

impl Work {
    /// For a proof of so many bytes and lanes. A true one has two bytes or more for each node.
    pub fn new(bytes: usize, lanes: usize) -> Self {
        let by_lanes = lanes.saturating_mul(LANE_NODES).min(MAX_NODES - EPOCH_NODES) + EPOCH_NODES;
        Self(by_lanes.min(bytes / 2 + SPARE_NODES))
    }

    #[inline]
    pub fn spend(&mut self, nodes: usize) -> Result<(), Rejection> {
        self.0 = self.0.checked_sub(nodes).ok_or(Rejection::Shape("more nodes than a true proof has"))?;
        Ok(())
    }
}
