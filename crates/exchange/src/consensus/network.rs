//! openraft's way to the other members.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{self, BoxFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};

use super::log::Log;
use super::messages::{DISK_TIME, Message, ask};
use super::replication::{self, Append, Brakes, time_for};
use super::types::{Snapshot, Types, Vote};
use crate::member::{Member, Members, NodeId};
use crate::peer::{Dialer, Peer, Service};

/// What a snapshot is given once its last byte is sent, to leave the socket's buffer and to be stored.
const INSTALL_TIME: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct Network {
    pub(super) dialer: Dialer,
    pub(super) brakes: Arc<Brakes>,
    pub(super) log: Log,
    pub(super) members: watch::Receiver<Members>,
}

impl Network {
    /// Holds back entries for a node that joins or leaves until this one has stored them. After a crash, that node could
    /// otherwise have their only copy.
    async fn release(&self, request: Append, to: NodeId) -> Option<Append> {
        let stays = self.members.borrow().sets.iter().all(|voters| voters.contains(&to));
        let last = request.entries.last().map(|entry| entry.log_id);
        (stays || self.log.has_stored(last).await).then_some(request)
    }
}

/// Entries, heartbeats, snapshots and each vote get a client, and so a connection, of their own.
pub(super) struct Client {
    calls: Peer,
    entries: Peer,
    network: Network,
    misses: u32,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: NodeId, member: &Member) -> Client {
        let [calls, entries] =
            [Service::Consensus, Service::Entries].map(|it| self.dialer.peer(target, member, it));
        Client { calls, entries, network: self.clone(), misses: 0 }
    }
}

fn unreachable(error: impl std::fmt::Display) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

async fn rpc<T: DeserializeOwned>(
    peer: &mut Peer,
    message: Message,
    limit: Duration,
) -> Result<T, Unreachable<Types>> {
    ask(peer, message, limit).await.map_err(unreachable)
}

type Rpc<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(&mut self, request: Append, option: RPCOption) -> Rpc<AppendResult<Types>> {
        let mut answers = self.stream_append(stream::iter([request]), option).await?;
        answers.next().await.ok_or_else(|| unreachable("no answer"))?
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Rpc<BoxStream<'s, Rpc<AppendResult<Types>>>>>
    where
        S: Stream<Item = Append> + Send + Unpin + 'static,
    {
        let (answer, mut answers) = mpsc::unbounded_channel();
        let session = async move {
            let pass_on = |result| _ = answer.send(Ok(result));
            let Self { entries, network, misses, .. } = self;
            let (to, brakes) = (entries.id, &network.brakes);
            let requests = pin!(requests.filter_map(|request| network.release(request, to)));
            if let Err(error) = replication::stream(entries, brakes, misses, requests, pass_on).await {
                answer.send(Err(unreachable(error).into())).ok();
            }
        };
        // The session runs for as long as its answers are wanted.
        let running = session.into_stream().filter_map(|()| future::ready(None));
        let answers = stream::select(stream::poll_fn(move |context| answers.poll_recv(context)), running);
        future::ok(answers.boxed()).boxed()
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(rpc(&mut self.calls, Message::Vote(request), DISK_TIME).await?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(rpc(&mut self.calls, Message::PreVote(request), DISK_TIME).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        Ok(rpc(&mut self.calls, Message::TakeOver(request), DISK_TIME).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let limit = INSTALL_TIME + time_for(snapshot.len());
        tokio::select! {
            answer = rpc(&mut self.calls, Message::Snapshot(vote, meta, snapshot), limit) => Ok(answer?),
            closed = cancel => Err(closed.into()),
        }
    }
}
