//! Connections from one member to another.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tickproof_publisher::link::Link;
use tickproof_publisher::tls::Caller;
use tokio::sync::watch;

use crate::host::Host;
use crate::member::{Member, Members, NodeId};

/// The largest message between members, which a snapshot must fit in.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// How long a caller has for its handshake, and then for its first request.
pub(crate) const GREETING_TIME: Duration = Duration::from_secs(5);

/// What a member's connection is for, which is its first message. A request is answered by a `Result<T, String>`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Service {
    /// Raft's requests, and those of recovery.
    Consensus,
    /// `()` is answered by the member's wall clock.
    Clock,
    /// Lists of roots for the leader to commit, each answered by `()`.
    NonceRoots,
    /// The member reports the heads that it has built, unasked.
    Heads,
}

/// Makes [`Peer`]s.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub(crate) id: NodeId,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) caller: Caller,
}

impl Dialer {
    pub(crate) fn peer(&self, id: NodeId, member: &Member, service: Service) -> Peer {
        Peer { dialer: self.clone(), id, address: member.address.clone(), service, link: None }
    }

    /// Runs `task` for each other member, and starts them all again whenever the members change.
    pub(crate) async fn with_each<F: Future<Output = ()>>(
        &self,
        mut members: watch::Receiver<Members>,
        service: Service,
        task: impl Fn(Peer) -> F,
    ) {
        loop {
            let others = members.borrow_and_update().addresses.clone();
            let others = others.iter().filter(|(id, _)| **id != self.id);
            let tasks = join_all(others.map(|(id, member)| task(self.peer(*id, member, service))));
            tokio::select! {
                changed = members.changed() => if changed.is_err() { return },
                _ = async { (tasks.await, std::future::pending::<()>().await) } => {}
            }
        }
    }
}

/// One connection to a member, made when needed, with one request at a time.
pub(crate) struct Peer {
    dialer: Dialer,
    pub(crate) id: NodeId,
    address: String,
    service: Service,
    link: Option<Link>,
}

impl Peer {
    /// The connection, for the caller to keep.
    pub(crate) async fn take_link(&mut self) -> io::Result<Link> {
        if let Some(link) = self.link.take() {
            return Ok(link);
        }
        let socket = self.dialer.host.connect(&self.address).await?;
        let mut link = self.dialer.caller.call(socket, Some(self.id)).await?;
        link.outgoing.send(&self.service).await?;
        Ok(link)
    }

    /// A call that fails or is cancelled drops the connection, so no answer meets the wrong request.
    pub(crate) async fn call<T: DeserializeOwned>(
        &mut self,
        request: &impl Serialize,
        limit: Duration,
    ) -> Result<T> {
        let exchange = async {
            let mut link = self.take_link().await?;
            link.outgoing.send(request).await?;
            let answer: Result<T, String> = link.incoming.receive().await?;
            self.link = Some(link);
            answer.map_err(|refusal| anyhow!(refusal))
        };
        tokio::time::timeout(limit, exchange).await.context("no answer in time")?
    }
}
