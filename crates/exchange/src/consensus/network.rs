//! Consensus messages between members: the sending side, and the answering side.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::types::{LogId, Snapshot, SnapshotMeta, Types, Vote, entry_bytes};
use super::{Consensus, MAX_LOG_BYTES};
use crate::command::Command;
use crate::member::{Member, NodeId};
use crate::peer::{Dialer, Peer, Service};

/// How long a small request may take. openraft suggests the heartbeat interval, in which a follower
/// with a backlog or a slow fsync would never finish one.
const PATIENCE: Duration = Duration::from_secs(1);

/// The slowest link that replication waits for, on top of [`PATIENCE`].
const SLOWEST_BYTES_PER_MS: usize = 1000;

/// A consensus request. Its answer is the type named here, in postcard.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// [`Appended`].
    Append(AppendEntriesRequest<Types>),
    /// [`VoteResponse`].
    Vote(VoteRequest<Types>),
    /// [`VoteResponse`].
    PreVote(VoteRequest<Types>),
    /// [`SnapshotResponse`].
    Snapshot(Vote, SnapshotMeta, Bytes),
    /// [`TransferLeaderResponse`].
    TakeOver(TransferLeaderRequest<Types>),
    /// [`Standing`](super::recovery::Standing). A recovering node answers only this and `Introduce`.
    Standing,
    /// [`LogId`]: where the leader committed this boot id.
    Boot(u64),
    /// Nothing. Tells a recovering node where the members are.
    Introduce(BTreeMap<NodeId, Member>),
}

#[derive(Serialize, Deserialize)]
enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

pub(super) async fn ask<T: DeserializeOwned>(
    peer: &mut Peer,
    message: Message,
    limit: Duration,
) -> Result<T> {
    let answer: Bytes = peer.call(&message, limit).await?;
    Ok(postcard::from_bytes(&answer)?)
}

impl Consensus {
    /// Answers member `from`.
    pub(crate) async fn answer(&self, from: NodeId, message: Message) -> Result<Bytes> {
        fn encoded(answer: impl Serialize) -> Result<Bytes> {
            Ok(postcard::to_stdvec(&answer)?.into())
        }
        match message {
            Message::Standing => encoded(self.standing()),
            Message::Introduce(members) => {
                *self.introduced.lock() = members;
                encoded(())
            }
            Message::Append(request) => {
                let has_room = request.entries.is_empty() || self.log.bytes() < 2 * MAX_LOG_BYTES;
                ensure!(has_room, "this node's log is full until it has applied more of it");
                encoded(match self.raft()?.append_entries(request).await? {
                    Ok(last) => Appended::Matched(last),
                    Err(AppendError::Conflict { log_id, .. }) => Appended::Conflict(log_id),
                    Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
                })
            }
            Message::Vote(request) => encoded(self.raft_above(request.last_log_id)?.vote(request).await?),
            Message::PreVote(request) => {
                encoded(self.raft_above(request.last_log_id)?.pre_vote(request).await?)
            }
            Message::TakeOver(request) => {
                encoded(self.raft_above(self.log.last())?.handle_transfer_leader(request).await?)
            }
            Message::Snapshot(vote, meta, snapshot) => {
                encoded(self.raft()?.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?)
            }
            Message::Boot(boot) => {
                let written = self.raft()?.client_write(Command::Boot { node: from, boot }).await;
                encoded(written.context("the boot id was not committed")?.log_id)
            }
        }
    }
}

impl RaftNetworkFactory<Types> for Dialer {
    type Network = Peer;

    // Heartbeats and snapshots each get a client, and so a connection, of their own.
    async fn new_client(&mut self, target: NodeId, member: &Member) -> Peer {
        self.peer(target, member, Service::Consensus)
    }
}

async fn rpc<T: DeserializeOwned>(
    peer: &mut Peer,
    message: Message,
    bytes: usize,
) -> Result<T, Unreachable<Types>> {
    let limit = PATIENCE + Duration::from_millis((bytes / SLOWEST_BYTES_PER_MS) as u64);
    ask(peer, message, limit).await.map_err(|error| Unreachable::new(&AnyError::error(format!("{error:#}"))))
}

type Rpc<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Rpc<AppendResult<Types>> {
        let bytes = request.entries.iter().map(entry_bytes).sum();
        Ok(match rpc(self, Message::Append(request), bytes).await? {
            Appended::Matched(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(rpc(self, Message::Vote(request), 0).await?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(rpc(self, Message::PreVote(request), 0).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        Ok(rpc(self, Message::TakeOver(request), 0).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let bytes = snapshot.len();
        tokio::select! {
            answer = rpc(self, Message::Snapshot(vote, meta, snapshot), bytes) => Ok(answer?),
            closed = cancel => Err(closed.into()),
        }
    }
}
