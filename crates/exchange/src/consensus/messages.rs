//! What members ask each other about the log, apart from its entries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::trials::Padding;
use super::types::{Ballot, LogId, SnapshotMeta, Types, Vote};
use crate::member::{Member, Members, NodeId};
use crate::peer::{Peer, if_sent};

/// How long a member has to answer a question that needs no disk.
pub(super) const ANSWER_TIME: Duration = Duration::from_millis(500);

/// The same for a vote or a commit, which may wait for several writes to slow disks.
pub(super) const DISK_TIME: Duration = Duration::from_secs(10);

/// A request. Its answer is the type named here, in postcard.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// `VoteResponse`.
    Vote(VoteRequest<Types>),
    /// `VoteResponse`.
    PreVote(VoteRequest<Types>),
    /// `SnapshotResponse`.
    Snapshot(Vote, SnapshotMeta, Bytes),
    /// `TransferLeaderResponse`.
    TakeOver(TransferLeaderRequest<Types>),
    /// [`Surveyed`]. Any [`Position`] that the asker has left here then belongs to the run with this boot id.
    Standing(#[serde(deserialize_with = "if_sent")] Option<u64>),
    /// [`LogId`]: where the leader committed this boot id.
    Boot(u64),
    /// Nothing. Tells a recovering node where the members are.
    Introduce(BTreeMap<NodeId, Member>),
    /// A [`Ticket`] for a stopping node, if these are the members here too.
    Ticket(Members),
    /// Nothing. Leaves a stopping node's position.
    Keep(Ticket, Position, #[serde(deserialize_with = "if_sent")] Parting),
    /// [`Pace`].
    KeepsUp,
}

pub(super) async fn ask<T: DeserializeOwned>(
    peer: &mut Peer,
    message: Message,
    limit: Duration,
) -> Result<T> {
    let answer: Bytes = peer.call(&message, limit).await?;
    Ok(postcard::from_bytes(&answer)?)
}

/// What a leader needs to know of a member before handing over to it.
#[derive(Serialize, Deserialize)]
pub(super) struct Pace {
    /// Whether the member has the time, and its disk and signing keep up.
    pub(super) keeps_up: bool,
    /// `None` from a member of release 0.3.0, which takes no part in trials.
    #[serde(deserialize_with = "if_sent")]
    pub(super) padding: Option<Padding>,
    /// The publishers that have long been waiting there.
    #[serde(deserialize_with = "if_sent")]
    pub(super) waiting: BTreeSet<u64>,
}

/// The answer to a survey.
#[derive(Serialize, Deserialize)]
pub(super) struct Surveyed {
    pub(super) standing: Standing,
    pub(super) position: Option<Position>,
    /// Whether the member is in [doubt](crate::recovery::doubt), unless it is of release 0.2.0.
    #[serde(deserialize_with = "if_sent")]
    pub(super) is_in_doubt: Option<bool>,
    /// Whether the position still carries the proof of the run that left it.
    #[serde(deserialize_with = "if_sent")]
    pub(super) has_proof: bool,
    /// The nodes that have left for good, by the member's snapshot.
    #[serde(deserialize_with = "if_sent")]
    pub(super) replaced: BTreeSet<NodeId>,
    /// [`Parting::was_sound`], of the run that left the position.
    #[serde(deserialize_with = "if_sent")]
    pub(super) was_sound: bool,
}

/// What a member says about itself, even while it recovers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Standing {
    /// Random, and new at every start.
    pub(super) boot: u64,
    pub(super) ballot: Option<Ballot>,
    pub(super) last: Option<LogId>,
    /// False while it knows that its disk lost something.
    pub(super) whole: bool,
    pub(super) leading: bool,
    pub(super) members: Members,
    /// Where its snapshot ends, and the members there, who are known to be committed.
    pub(super) snapshot: (Option<LogId>, Members),
}

/// The node supports no lower ballot, and votes for no candidate, itself included, whose log ends lower.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Floor {
    pub(super) ballot: Option<Ballot>,
    pub(super) last: Option<LogId>,
}

/// Where a node stood when it stopped cleanly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The run that left it.
    pub(super) boot: u64,
    pub(super) floor: Floor,
    /// The members that keep it. It counts only if all of them hand it back.
    pub(super) keepers: Vec<NodeId>,
}

/// What a stopping run says beside its [`Position`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Parting {
    pub(super) is_proven: bool,
    /// The last entry that it had applied.
    #[serde(deserialize_with = "if_sent")]
    pub(super) committed: Option<LogId>,
    /// Whether it had no [doubt](crate::recovery::doubt) about its own disk. The log itself shows any other cause.
    #[serde(deserialize_with = "if_sent")]
    pub(super) was_sound: bool,
    /// The boot ids, memberships and snapshots that it had logged.
    #[serde(deserialize_with = "if_sent")]
    pub(super) admissions: Vec<LogId>,
}

/// All that a keeper knows of a member's later runs. A position is good only while this stays as it was.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// The keeper's own run.
    pub(super) boot: u64,
    /// How often the member has asked for its standing.
    pub(super) surveys: u64,
    /// How many boot ids, memberships and snapshots its log has taken.
    pub(super) admissions: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standing_is_asked_for_with_or_without_a_boot_id() {
        let sent = postcard::to_stdvec(&Message::Standing(Some(7))).unwrap();
        assert!(matches!(postcard::from_bytes(&sent), Ok(Message::Standing(Some(7)))));
        assert_eq!(sent[0], 4, "all that release 0.2.0 sends and reads");
        assert!(matches!(postcard::from_bytes(&[4]), Ok(Message::Standing(None))));
    }
}
