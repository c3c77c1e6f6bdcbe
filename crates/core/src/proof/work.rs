//! How many nodes one walk may have. A verifier rejects more, so a prover ends its update sooner.

/// About four times the nodes of the fullest epoch, which no update can leave unfinished.
const EPOCH_NODES: usize = 1 << 21;
/// The most in the 32 KiB that a relay writes of each of many lanes before it ends an update.
const LANE_NODES: usize = 1 << 14;
/// More than in the 24 MiB that it writes of all together, and in the rest of a frame of the lanes' paths.
const MAX_NODES: usize = 1 << 23;
/// A true proof has at least this many bytes for each node.
pub const NODE_BYTES: usize = 2;
/// How many nodes a notice of amendments counts as.
pub const NOTICE_NODES: usize = 4;
/// The same for each restated bar in a notice.
pub const BAR_NODES: usize = 1;
/// The same for each record.
pub const RECORD_NODES: usize = 2;

/// The most nodes in a walk of so many `lanes`.
pub fn most_nodes(lanes: usize) -> usize {
    lanes.saturating_mul(LANE_NODES).min(MAX_NODES - EPOCH_NODES) + EPOCH_NODES
}

/// The size up to which such a walk cannot have too many, unless it has lanes enough for any update.
pub fn most_bytes(lanes: usize) -> Option<usize> {
    Some(most_nodes(lanes)).filter(|nodes| *nodes < MAX_NODES).map(|nodes| nodes * NODE_BYTES)
}
