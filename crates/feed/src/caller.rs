//! Connections for calls: one request, one reply.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Feed, RelayList};
use tickproof_forest::{Checkpoint, PAGE_EPOCHS, SignedEpoch};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::Report;
use crate::wire::{self, Hello, Refusal, Reply, Request, invalid};

/// The longest checkpoint or file taken from a relay: a page at 10 million trades a second.
const MAX_PEER_BYTES: usize = 256 << 20;
/// The longest taken from a configured upstream: a page of the longest epochs, with room for its framing.
const MAX_ANCHOR_BYTES: usize = 33 * wire::MAX_LINK_BYTES;

/// How long a peer has for a whole call, so that one that trickles holds up little.
const PEER_TIME: Duration = Duration::from_secs(2);
/// The same for a configured upstream.
const ANCHOR_TIME: Duration = Duration::from_secs(10);
/// The same for one that has failed lately, when nobody else will do: its line may just be slow.
const LAST_RESORT_TIME: Duration = Duration::from_secs(60);

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The node could not be reached, or broke the protocol.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The node declined the connection.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// A node to call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Callee {
    pub address: Arc<str>,
    /// Whether it is a configured upstream.
    pub anchor: bool,
    /// Whether it has failed lately, and is asked after all others.
    pub last_resort: bool,
}

/// Makes calls, and keeps its last connection for the next.
pub(crate) struct Caller {
    hello: Hello,
    open: Option<(Arc<str>, TcpStream)>,
}

impl Caller {
    pub fn new(hello: Hello) -> Self {
        Self { hello: Hello { link: false, ..hello }, open: None }
    }

    /// One with no connection yet.
    pub fn another(&self) -> Self {
        Self::new(self.hello)
    }

    pub async fn call(&mut self, callee: &Callee, request: &Request) -> Result<Reply, CallError> {
        let limit = if callee.anchor { MAX_ANCHOR_BYTES } else { MAX_PEER_BYTES };
        let mut socket = match self.open.take() {
            Some((address, socket)) if address == callee.address => socket,
            _ => wire::connect(&callee.address, self.hello).await?,
        };
        let time = match callee {
            Callee { last_resort: true, .. } => LAST_RESORT_TIME,
            Callee { anchor: true, .. } => ANCHOR_TIME,
            _ => PEER_TIME,
        };
        let reply =
            timeout(time, round_trip(&mut socket, request, limit)).await.map_err(io::Error::from)??;
        self.open = Some((callee.address.clone(), socket));
        Ok(reply)
    }
}

async fn round_trip(socket: &mut TcpStream, request: &Request, limit: usize) -> Result<Reply, CallError> {
    wire::write_frame(socket, &request.frame()).await?;
    match Reply::decode(&wire::read_frame(socket, limit).await?).map_err(invalid)? {
        Reply::Refused(refusal) => Err(refusal.into()),
        reply => Ok(reply),
    }
}

/// Asks the exchange node or relay at `address` about itself. Nothing in the answer is checked.
pub async fn inspect(feed: &Feed, address: &str) -> Result<Report, CallError> {
    report(feed, address, &Request::Report).await
}

/// The newest checkpoint of the node at `address`, and its epochs after that. Nothing in them is checked.
pub async fn newest_page(
    feed: &Feed,
    address: &str,
) -> Result<(Option<Checkpoint>, Vec<Arc<SignedEpoch>>), CallError> {
    let mut socket = wire::connect(address, Hello { feed: feed.id, node: 0, port: 0, link: false }).await?;
    let checkpoint = match round_trip(&mut socket, &Request::Checkpoint, MAX_PEER_BYTES).await? {
        Reply::Data(bytes) => Some(Checkpoint::from_bytes(&bytes).map_err(invalid)?),
        _ => None,
    };
    let (first, mut epochs) = (checkpoint.as_ref().map_or(0, |at| at.epoch().0 + 1), Vec::new());
    for from in (first..first.saturating_add(PAGE_EPOCHS - 1)).map(Epoch) {
        match round_trip(&mut socket, &Request::Want { from, to: from.next() }, wire::MAX_LINK_BYTES).await? {
            Reply::Data(bytes) => epochs.push(SignedEpoch::from_bytes(&bytes).map_err(invalid)?.into()),
            _ => break,
        }
    }
    Ok((checkpoint, epochs))
}

/// Hands a signed list to the node at `address`, and returns its report from after that.
pub async fn offer_relays(feed: &Feed, address: &str, list: &RelayList) -> Result<Report, CallError> {
    report(feed, address, &Request::Relays(list.clone())).await
}

async fn report(feed: &Feed, address: &str, request: &Request) -> Result<Report, CallError> {
    let mut socket = wire::connect(address, Hello { feed: feed.id, node: 0, port: 0, link: false }).await?;
    match round_trip(&mut socket, request, 2 * wire::MAX_REQUEST_BYTES).await? {
        Reply::Report(report) => Ok(*report),
        _ => Err(invalid("the answer is no report").into()),
    }
}
