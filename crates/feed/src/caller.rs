//! Calls to other nodes, and the choice of whom to call.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::{Epoch, Feed, MS, NEVER, Nanos, SECOND};
use tickproof_forest::{Checkpoint, PAGE_EPOCHS, SignedEpoch};
use tickproof_protocol::RelayList;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::node::Node;
use crate::pace::now;
use crate::wire::{self, CallError, MAX_EPOCH_BYTES, Reply, Report, Request, invalid, unpack};

/// The longest checkpoint or file: a page of the longest epochs.
pub(crate) const MAX_DATA_BYTES: usize = PAGE_EPOCHS as usize * MAX_EPOCH_BYTES;
/// How long a call may take, so that a source that trickles holds up little. Its line may just be slow, so each
/// call that runs out of time doubles that for the source, this many times at most.
const CALL_TIME: (Duration, u32) = (Duration::from_secs(10), 5);
/// How long a source that lied or did not answer is asked last.
const SHUN: Nanos = 10 * SECOND;
/// How long an idle connection is used again, which is well before the other end closes it.
const IDLE: Nanos = 1500 * MS;

/// A node to call, and what is known of it.
pub(crate) struct Source {
    pub address: String,
    /// Whether it is asked only after the others, and its word that history has expired does not count.
    pub spare: bool,
    state: Mutex<State>,
}

struct State {
    calls: usize,
    failed_at: Nanos,
    timeouts: u32,
    idle: Vec<(Nanos, TcpStream)>,
}

/// Counts a call for as long as it lasts.
struct Calling<'a>(&'a Source);

impl Drop for Calling<'_> {
    fn drop(&mut self) {
        self.0.state.lock().calls -= 1;
    }
}

impl Source {
    pub fn new(address: String, spare: bool) -> Self {
        Self {
            address,
            spare,
            state: Mutex::new(State { calls: 0, failed_at: -NEVER, timeouts: 0, idle: Vec::new() }),
        }
    }

    /// The numbers of `sources` in the order to ask them: sound before shunned, idle before busy, and else by chance.
    pub fn order(sources: &[Self]) -> Vec<usize> {
        let (mut order, now) = (Vec::from_iter(0..sources.len()), now());
        order.sort_by_cached_key(|index| {
            let (source, state) = (&sources[*index], sources[*index].state.lock());
            (state.failed_at.max(now - SHUN), source.spare, state.calls, rand::random::<u32>())
        });
        order
    }

    pub fn shun(&self) {
        self.state.lock().failed_at = now();
    }

    /// Makes a call that has one reply.
    pub async fn call(&self, node: &Node, request: &Request) -> Result<Reply, CallError> {
        self.talk(node, async |socket| ask(socket, request).await).await
    }

    /// Holds a conversation on a connection that is then kept for the next. One that fails shuns the source.
    pub async fn talk<T>(
        &self,
        node: &Node,
        talk: impl AsyncFnOnce(&mut TcpStream) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        let (idle, time, _calling) = {
            let state = &mut *self.state.lock();
            state.calls += 1;
            state.idle.retain(|(since, _)| now() < since + IDLE);
            (state.idle.pop(), CALL_TIME.0 * (1 << state.timeouts), Calling(self))
        };
        let talking = async {
            let mut socket = if let Some((_, socket)) = idle {
                socket
            } else {
                node.connect(&self.address, false).await?
            };
            let outcome = talk(&mut socket).await?;
            self.state.lock().idle.push((now(), socket));
            Ok(outcome)
        };
        let outcome = timeout(time, talking).await.unwrap_or_else(|elapsed| {
            let timeouts = &mut self.state.lock().timeouts;
            *timeouts = (*timeouts + 1).min(CALL_TIME.1);
            Err(io::Error::from(elapsed).into())
        });
        outcome.inspect_err(|_| self.shun())
    }
}

async fn ask(socket: &mut TcpStream, request: &Request) -> Result<Reply, CallError> {
    let limit = match request {
        Request::File(_) | Request::Checkpoint => MAX_DATA_BYTES,
        Request::Epochs(_) => MAX_EPOCH_BYTES,
        _ => 2 * wire::MAX_LIST_BYTES,
    };
    wire::write_frame(socket, &request.frame()).await?;
    wire::read_reply(socket, limit).await
}

/// Calls for the epochs of `range`, and hands each to `take` unchecked. Says whether the node had them all.
pub async fn read_epochs(
    socket: &mut TcpStream,
    range: Range<Epoch>,
    mut take: impl FnMut(Epoch, bytes::Bytes),
) -> Result<bool, CallError> {
    wire::write_frame(socket, &Request::Epochs(range.clone()).frame()).await?;
    for due in (range.start.0..range.end.0).map(Epoch) {
        match wire::read_reply(socket, MAX_EPOCH_BYTES).await? {
            Reply::Epoch(epoch, packed) if epoch == due => take(epoch, packed),
            Reply::Lacking(_) => return Ok(false),
            _ => return Err(invalid("the answer is not the epoch that was called for").into()),
        }
    }
    Ok(true)
}

/// Asks the exchange node or relay at `address` about itself. Nothing in the answer is checked.
pub async fn inspect(feed: &Feed, address: &str) -> Result<Report, CallError> {
    report(&mut wire::connect(address, (feed.id, 0), false, None).await?, &Request::Report).await
}

/// Hands a signed list to the node at `address`, and returns its report from after that.
pub async fn offer_relays(feed: &Feed, address: &str, list: &RelayList) -> Result<Report, CallError> {
    report(&mut wire::connect(address, (feed.id, 0), false, None).await?, &Request::Relays(list.clone()))
        .await
}

/// The newest checkpoint of the node at `address`, and the epochs that it holds after that. Nothing is checked.
pub async fn newest_page(
    feed: &Feed,
    address: &str,
) -> Result<(Option<Checkpoint>, Vec<Arc<SignedEpoch>>), CallError> {
    let socket = &mut wire::connect(address, (feed.id, 0), false, None).await?;
    let checkpoint = match ask(socket, &Request::Checkpoint).await? {
        Reply::Data(packed) => Some(decode::<Checkpoint>(&packed, MAX_DATA_BYTES).map_err(invalid)?),
        _ => None,
    };
    let (first, mut epochs) = (checkpoint.as_ref().map_or(Epoch(0), |it| it.epoch().next()), Vec::new());
    read_epochs(socket, first..Epoch(first.0 + PAGE_EPOCHS - 1), |_, packed| epochs.push(packed)).await?;
    let epochs = epochs.iter().map(|packed| decode(packed, MAX_EPOCH_BYTES).map(Arc::new));
    Ok((checkpoint, epochs.collect::<Result<_, _>>().map_err(invalid)?))
}

pub(crate) fn decode<T: Encoded>(packed: &[u8], limit: usize) -> Result<T, Malformed> {
    T::from_bytes(&unpack(packed, limit)?)
}

pub(crate) async fn report(socket: &mut TcpStream, request: &Request) -> Result<Report, CallError> {
    match ask(socket, request).await? {
        Reply::Report(report) => Ok(*report),
        _ => Err(invalid("the answer is no report").into()),
    }
}
