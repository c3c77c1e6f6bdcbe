//! What a node says about itself.

use std::fmt;

use tickproof_core::{Delegation, SignedHead};
use tickproof_protocol::RelayList;

use super::codec::fields;

/// A node's public state. Only the heads and the list are signed; the rest is the node's own word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The newest head that it has checked, and the delegation of its key.
    pub newest: Option<(Delegation, SignedHead)>,
    /// Hops from the exchange: 0 for an exchange node, and `None` for a relay that nobody feeds.
    pub depth: Option<u8>,
    /// Followers that it sends live epochs to.
    pub followers: u64,
    /// History files that it has yet to fetch.
    pub missing_files: u64,
    /// The newest signed relay list that it holds.
    pub relays: Option<RelayList>,
    /// Why it no longer follows an upstream, if that has shown another history.
    pub fork: Option<Fork>,
    /// What its operator should look into.
    pub warnings: Vec<String>,
}

/// Two signed heads that no one history holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// A head of the history that the node has checked, and keeps.
    pub held: SignedHead,
    /// A head of the same epoch, or one of the next that names another before it.
    pub other: SignedHead,
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [held, other] = [self.held, self.other]
            .map(|SignedHead { head, .. }| format!("epoch {} with details {:?}", head.epoch, head.details));
        write!(f, "the exchange has signed two histories: this node holds {held}, and was shown {other}")
    }
}

fields!(Report: newest, depth, followers, missing_files, relays, fork, warnings);
fields!(Fork: held, other);
