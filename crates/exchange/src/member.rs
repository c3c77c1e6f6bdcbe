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
    /// The fewest voters that can commit. Zero if the membership is not known yet.
    pub(crate) majority: usize,
}
