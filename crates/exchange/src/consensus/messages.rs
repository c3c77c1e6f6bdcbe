//! What members ask each other about the log, apart from its entries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use openraft::raft::{TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cold_start::Fence;
use super::trials::Padding;
use super::types::{Ballot, LogId, SnapshotMeta, Types, Vote};
use crate::member::{Member, Members, NodeId};
use crate::peer::Peer;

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
    /// [`Surveyed`].
    Standing,
    /// [`LogId`]: where the leader committed this boot id.
    Boot(u64),
    /// Nothing. Tells a recovering node where the members are.
    Introduce(BTreeMap<NodeId, Member>),
    /// [`Fenced`](super::cold_start::Fenced).
    Fence(Fence),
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
    pub(super) padding: Padding,
    /// The publishers that have long been waiting there.
    pub(super) waiting: BTreeSet<u64>,
}

/// The answer to a survey.
#[derive(Serialize, Deserialize)]
pub(super) struct Surveyed {
    pub(super) standing: Standing,
    /// Whether the member is in [doubt](crate::recovery::doubt).
    pub(super) is_in_doubt: bool,
    /// See [`Answer::is_in_touch`](crate::register::cold::Answer::is_in_touch).
    pub(super) is_in_touch: bool,
    /// The nodes that have left for good, by the member's snapshot.
    pub(super) replaced: BTreeSet<NodeId>,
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
