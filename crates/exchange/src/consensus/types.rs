//! openraft's types as this exchange instantiates them.

use bytes::Bytes;
use openraft::type_config::alias;

use crate::command::{Command, Outcome};
use crate::member::{Member, Members};

openraft::declare_raft_types!(pub(crate) Types: D = Command, R = Outcome, Node = Member);

pub(super) type Entry = alias::EntryOf<Types>;
pub(super) type LogId = alias::LogIdOf<Types>;
pub(super) type Vote = alias::VoteOf<Types>;
/// A term and a candidate. Ballots are totally ordered, and a node supports none below one that it has seen.
pub(super) type Ballot = alias::LeaderIdOf<Types>;
pub(super) type Membership = alias::MembershipOf<Types>;
pub(super) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(super) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(super) type Snapshot = alias::SnapshotOf<Types, Bytes>;

impl From<&Membership> for Members {
    fn from(membership: &Membership) -> Self {
        Self {
            addresses: membership.nodes().map(|(id, node)| (*id, node.clone())).collect(),
            voters: membership.voter_ids().collect(),
            sets: membership.get_joint_config().clone(),
        }
    }
}

/// About what an entry costs in memory and on the wire.
pub(super) fn entry_bytes(entry: &Entry) -> usize {
    let payload = match &entry.payload {
        openraft::EntryPayload::Normal(command) => command.payload_bytes(),
        _ => 0,
    };
    size_of::<Entry>() + payload
}
