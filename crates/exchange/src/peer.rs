//! Requests from one member to another.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tickproof_core::Nonce;
use tickproof_publisher::link::Link;
use tickproof_publisher::tls::Caller;

use crate::consensus::Message;
use crate::host::Host;

/// The largest message between members, which a snapshot must fit in.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;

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

/// Each request is answered by a `Result<T, String>`, with the `T` named here.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// As [`Message`] says.
    Consensus(Message),
    /// `u64`: the member's wall clock.
    Clock,
    /// `()`: roots for the leader to commit.
    NonceRoots(Vec<Nonce>),
}

/// Makes [`Peer`]s.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub(crate) host: Arc<dyn Host>,
    pub(crate) caller: Caller,
}

impl Dialer {
    pub(crate) fn peer(&self, id: NodeId, member: &Member) -> Peer {
        Peer { dialer: self.clone(), id, address: member.address.clone(), link: None }
    }
}

/// One connection to a member, made when needed, with one request at a time.
pub(crate) struct Peer {
    dialer: Dialer,
    pub(crate) id: NodeId,
    address: String,
    link: Option<Link>,
}

impl Peer {
    /// A call that fails or is cancelled drops the connection, so no answer meets the wrong request.
    pub(crate) async fn call<T: DeserializeOwned>(
        &mut self,
        request: &Request,
        limit: Duration,
    ) -> Result<T> {
        let exchange = async {
            let mut link = match self.link.take() {
                Some(link) => link,
                None => {
                    let socket = self.dialer.host.connect(&self.address).await?;
                    self.dialer.caller.call(socket, Some(self.id)).await?
                }
            };
            link.outgoing.send(request).await?;
            let answer: Result<T, String> = link.incoming.receive().await?;
            self.link = Some(link);
            answer.map_err(|refusal| anyhow!(refusal))
        };
        tokio::time::timeout(limit, exchange).await.context("no answer in time")?
    }
}
