//! How long a walk may take before its digest is compared with a signed one. No timer runs meanwhile.

use crate::Rejection;
use crate::proof::work::{NODE_BYTES, most_nodes};

/// For the one-byte nodes above the first trade of a short proof.
const SPARE_NODES: usize = 300;

/// The nodes that a walk may still read. Whatever else is slow counts as so many of them.
#[derive(Clone, Copy)]
pub(crate) struct Work(usize);

impl Work {
    /// For a proof of so many bytes and lanes.
    pub fn new(bytes: usize, lanes: usize) -> Self {
        Self(most_nodes(lanes).min(bytes / NODE_BYTES + SPARE_NODES))
    }

    #[inline]
    pub fn spend(&mut self, nodes: usize) -> Result<(), Rejection> {
        self.0 = self.0.checked_sub(nodes).ok_or(Rejection::Shape("more nodes than a true proof has"))?;
        Ok(())
    }
}
