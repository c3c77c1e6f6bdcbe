//! What `tickproof recover` and the members tell each other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;
use tickproof_feed::wire::endpoint;

use crate::file_set::FileSet;
use crate::ledger::Witnesses;
use crate::member::{Member, NodeId};

/// What the operator's folder knows and a backup may not. A member adds it to its own knowledge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    /// The listed relays, and the operator's own.
    pub(crate) relays: BTreeSet<String>,
    /// The encoded signed list of relays, if there is one.
    pub(crate) list: Option<Vec<u8>>,
    pub(crate) witnesses: Witnesses,
    /// A relay's credentials from before this time have been replaced.
    pub(crate) issued_ms: BTreeMap<String, u64>,
    pub(crate) members: BTreeMap<NodeId, Member>,
    /// The relays and members that are given up, each as `host:port`.
    pub(crate) without: BTreeSet<String>,
    /// The files whose loss is accepted. A relay that cannot read one is not awaited for it.
    pub(crate) forgone: FileSet,
}

impl Plan {
    pub(crate) fn gives_up(&self, address: &str) -> bool {
        self.without.contains(endpoint(address))
    }

    /// Whether a member has been replaced since the log that names it ends. It then counts for nothing.
    pub(crate) fn has_replaced(&self, id: NodeId) -> bool {
        !self.members.contains_key(&id) && Some(&id) < self.members.keys().max()
    }

    /// Whether the recovery goes on without this member if it is silent.
    pub(crate) fn spares(&self, id: NodeId, address: &str) -> bool {
        self.gives_up(address) || self.has_replaced(id)
    }
}

/// Where one member stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It has not caught up, or it waits for something that needs no recovery.
    Starting,
    /// It is in doubt, and a check has yet to pass.
    Checking,
    /// It is in doubt, and lacks only the halt in the log.
    Ready,
    /// It trusts its own log, but too many members are in doubt.
    Outnumbered,
    /// It trusts its log, but a relay holds another history, or too many witnesses are given up.
    Stuck,
    /// It trusts its log, which waits for a new timeline.
    Halted,
    /// It knows of nothing that keeps the exchange from signing.
    Signing,
}

/// Where the leader would start a new timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub(crate) first: Epoch,
    /// Whether two histories have been signed in the present timeline.
    pub(crate) has_forked: bool,
    /// A random number in the halted log. It outlasts restarts and elections, and no second restore repeats it.
    pub(crate) recovery_id: u64,
}

/// A member's answer to a [`Plan`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) stage: Stage,
    /// Whether the witnesses that it has heard are [enough](super::reach::is_attested).
    pub(crate) is_attested: bool,
    /// The relays that it waits for, as they are listed.
    pub(crate) relays: BTreeSet<String>,
    /// Every relay and member that it knows of, given up or not, each as `host:port`.
    pub(crate) addresses: BTreeSet<String>,
}
