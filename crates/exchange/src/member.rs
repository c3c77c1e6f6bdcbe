//! Who the exchange's nodes are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// A node's number. Numbers are never used twice.
pub type NodeId = u64;

/// Where a member is reached, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its TLS port, for members, publishers and the operator.
    pub address: String,
    /// Its feed.
    pub feed: String,
}

/// The members at one point of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    /// Voters, and a replacement that is still catching up.
    pub(crate) addresses: BTreeMap<NodeId, Member>,
    /// While a member is being replaced, those before and those after.
    pub(crate) voters: BTreeSet<NodeId>,
    /// The voters, or while a member is being replaced, those before and those after apart. Empty if they are not
    /// known yet.
    pub(crate) sets: Vec<BTreeSet<NodeId>>,
}

impl Members {
    /// Whether `has` holds for a majority of each set of voters.
    pub(crate) fn is_majority(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let has_most = |set: &BTreeSet<_>| set.iter().filter(|id| has(**id)).count() > set.len() / 2;
        !self.sets.is_empty() && self.sets.iter().all(has_most)
    }

    /// More nodes than may be faulty at one time, or zero if the voters are not known. Two groups of this size need
    /// not overlap during a replacement.
    pub(crate) fn beyond_faults(&self) -> usize {
        self.sets.iter().map(|set| set.len() / 2 + 1).min().unwrap_or(0)
    }
}
