//! Calls to other nodes, and the choice of whom to call.

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::{Epoch, Feed, MS, NEVER, Nanos, Rejection, SECOND};
use tickproof_dial::Acking;
use tickproof_forest::PAGE_EPOCHS;
use tickproof_protocol::RelayList;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use crate::node::Node;
use crate::pace::now;
use crate::wire::credentials::Credentials;
use crate::wire::web::{self, Socket};
use crate::wire::{
    self, CallError, Hello, MAX_EPOCH_BYTES, Refusal, Reply, Report, Request, invalid, unpack,
};

/// The longest checkpoint or file: a page of the longest epochs.
pub const MAX_DATA_BYTES: usize = PAGE_EPOCHS as usize * MAX_EPOCH_BYTES;
/// Far more than packing shortens the lanes of a checkpoint by.
const MAX_CHECKPOINT_RATIO: usize = 64;
/// How long a call runs alone before another source is asked too. It doubles with each call that is running, since
/// the caller's own line may be what is slow.
const HEAD_START: Duration = Duration::from_secs(5);
/// How long a source that lied or did not answer is asked last.
const SHUN: Nanos = 10 * SECOND;
/// How long an idle connection is used again, which is well before the other end closes it.
const IDLE: Nanos = 1500 * MS;

/// A node to call, and what is known of it.
pub(crate) struct Source {
    given: String,
    /// Whether it is asked only after the others, and its word that history has expired does not count.
    pub spare: bool,
    state: Mutex<State>,
}

struct State {
    /// Who is said to have taken its place, and whether that is the one to dial.
    successor: Option<String>,
    dials_successor: bool,
    /// Where its link leads.
    link: Option<String>,
    calls: usize,
    failed_at: Nanos,
    idle: Vec<(Nanos, Socket)>,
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
        let (successor, dials_successor, link, calls, idle) = Default::default();
        let state = State { successor, dials_successor, link, calls, failed_at: -NEVER, idle };
        Self { given: address, spare, state: Mutex::new(state) }
    }

    pub fn given(&self) -> &str {
        &self.given
    }

    /// The one to dial now.
    pub fn address(&self) -> String {
        let state = self.state.lock();
        state.successor.as_ref().filter(|_| state.dials_successor).unwrap_or(&self.given).clone()
    }

    /// Whether that is its own address, or its successor's.
    pub fn is_at(&self, address: &str) -> bool {
        self.given == address || self.state.lock().successor.as_deref() == Some(address)
    }

    pub fn set_successor(&self, address: String) {
        self.state.lock().successor = Some(address);
    }

    pub fn is_linked(&self) -> bool {
        self.state.lock().link.is_some()
    }

    /// The address that its link leads to, if it has one.
    pub fn link(&self) -> Option<String> {
        self.state.lock().link.clone()
    }

    /// Notes that a link has opened, or has failed or ended. The next then goes to its other address, if it has one.
    pub fn set_link(&self, address: Option<&str>) {
        let state = &mut *self.state.lock();
        state.link = address.map(String::from);
        if address.is_none() && state.successor.is_some() {
            state.dials_successor = !state.dials_successor;
            state.idle.clear();
        }
    }

    /// The numbers of `sources` in the order to ask them: sound before shunned, idle before busy, and else by chance.
    fn order(sources: &[Self]) -> Vec<usize> {
        let (mut order, now) = (Vec::from_iter(0..sources.len()), now());
        order.sort_by_cached_key(|index| {
            let (source, state) = (&sources[*index], sources[*index].state.lock());
            (state.failed_at.max(now - SHUN), source.spare, state.calls, rand::random::<u32>())
        });
        order
    }

    /// What the first `attempt` to succeed gives, or nothing once all have failed. A slow attempt is never cut
    /// short, and the other sources are tried again and again beside it.
    pub async fn first_of<T, F>(sources: &[Self], attempt: impl Fn(usize) -> F) -> Option<T>
    where
        F: Future<Output = Option<T>>,
    {
        let (mut untried, mut busy, mut running) =
            (Self::order(sources), Vec::new(), FuturesUnordered::new());
        loop {
            if !untried.is_empty() {
                let index = untried.remove(0);
                let outcome = attempt(index);
                running.push(async move { (index, outcome.await) });
                busy.push(index);
            }
            match timeout(HEAD_START * (1 << busy.len().min(8)) / 2, running.next()).await {
                Ok(None) => return None,
                Ok(Some((_, Some(found)))) => return Some(found),
                Ok(Some((failed, None))) => busy.retain(|index| *index != failed),
                Err(_) => {
                    busy.iter().for_each(|slow| sources[*slow].shun());
                    untried = Self::order(sources);
                    untried.retain(|index| !busy.contains(index));
                }
            }
        }
    }

    pub fn shun(&self) {
        self.state.lock().failed_at = now();
    }

    /// Notes that `what` it gave has failed its check, and so gives nothing.
    pub fn blame<T>(&self, node: &Node, what: impl Display, rejection: Rejection) -> Option<T> {
        tracing::warn!(source = self.address(), %rejection, "{what} failed its check");
        node.meters.lies.add(1);
        self.shun();
        None
    }

    /// Makes a call that has one reply.
    pub async fn call(&self, node: &Node, request: &Request) -> Result<Reply, CallError> {
        self.talk(node, async |socket| ask(socket, request).await).await
    }

    /// Its [`Report::depth`], if it answers.
    pub async fn depth(&self, node: &Node) -> Option<Option<u8>> {
        let Reply::Report(report) = self.call(node, &Request::Report).await.ok()? else { return None };
        Some(report.depth)
    }

    /// Gives it this node's relay list, and takes its own, so that both hold the newer. Says whether it has answered.
    pub async fn swap_lists(&self, node: &Node) -> bool {
        let request = node.roster.signed().map_or(Request::Report, |list| Request::Relays((*list).clone()));
        let Ok(answer) = self.talk(node, async move |socket| report(socket, &request).await).await else {
            return false;
        };
        if answer.relays.is_some_and(|list| node.roster.offer(list).is_err()) {
            node.meters.lies.add(1);
        }
        true
    }

    /// Holds a conversation on a connection that is then kept for the next. One that fails shuns the source.
    pub async fn talk<T>(
        &self,
        node: &Node,
        talk: impl AsyncFnOnce(&mut Socket) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        let (idle, _calling) = {
            let state = &mut *self.state.lock();
            state.calls += 1;
            state.idle.retain(|(since, _)| now() < since + IDLE);
            (state.idle.pop(), Calling(self))
        };
        let talking = async {
            let mut socket = if let Some((_, socket)) = idle { socket } else { self.connect(node).await? };
            let outcome = talk(&mut socket).await?;
            self.state.lock().idle.push((now(), socket));
            Ok(outcome)
        };
        talking.await.inspect_err(|_| self.shun())
    }

    /// A spare source is a listed relay, which may be behind a web server.
    async fn connect(&self, node: &Node) -> Result<Socket, CallError> {
        let address = self.address();
        let direct = async { node.connect(&address, false).await.map(Socket::Left) };
        if self.spare {
            let credentials = node.credentials.as_ref().filter(|_| node.roster.is_closed());
            web::either_way(direct, web::connect(&address, &node.feed, credentials)).await
        } else {
            direct.await
        }
    }
}

pub(crate) async fn ask(socket: &mut Socket, request: &Request) -> Result<Reply, CallError> {
    wire::write_frame(socket, &request.frame()).await?;
    hear(socket, request).await
}

/// The reply to a request that has been written.
pub(crate) async fn hear(socket: &mut Socket, request: &Request) -> Result<Reply, CallError> {
    let limit = match request {
        Request::File(_)
        | Request::Edge(_)
        | Request::Brink(_)
        | Request::Heads(_)
        | Request::Checkpoint
        | Request::Holdings(..) => MAX_DATA_BYTES,
        Request::Epochs(_) | Request::Kept => MAX_EPOCH_BYTES,
        _ => 2 * wire::MAX_LIST_BYTES,
    };
    match socket {
        Socket::Left(socket) => wire::read_reply(&mut Acking(socket), limit).await,
        Socket::Right(socket) => wire::read_reply(socket, limit).await,
    }
}

/// Calls for the epochs of `range`, and hands each to `take` unchecked. Says whether the node had them all.
pub async fn read_epochs(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    range: Range<Epoch>,
    mut take: impl FnMut(Epoch, bytes::Bytes),
) -> Result<bool, CallError> {
    wire::write_frame(socket, &Request::Epochs(range.clone()).frame()).await?;
    for due in (range.start.0..range.end.0).map(Epoch) {
        match wire::read_reply(socket, MAX_EPOCH_BYTES).await? {
            Reply::Epoch(label, packed) if label == due.into() => take(due, packed),
            Reply::Lacking(_) => return Ok(false),
            _ => return Err(invalid("the answer is not the epoch that was called for").into()),
        }
    }
    Ok(true)
}

/// Makes one call, directly or through a web server in front of the node.
pub(crate) async fn ask_as_stranger(
    feed: &Feed,
    address: &str,
    request: &Request,
) -> Result<Reply, CallError> {
    let direct = async {
        ask(&mut Socket::Left(wire::connect(address, (feed.id, 0), false, None).await?), request).await
    };
    web::either_way(direct, async { ask(&mut web::connect(address, feed, None).await?, request).await }).await
}

/// Asks the exchange node or relay at `address` about itself. Nothing in the answer is checked.
pub async fn inspect(feed: &Feed, address: &str) -> Result<Report, CallError> {
    into_report(ask_as_stranger(feed, address, &Request::Report).await?)
}

/// Whether the node at `address` says that it is of a release which a closed feed would cut off.
pub async fn is_too_old_to_close(feed: &Feed, address: &str) -> Result<bool, CallError> {
    let mut socket = wire::connect_with(address, Hello::new(feed.id, 0, false).knowing(true), None).await?;
    // A request that it left unread would reset the connection, which can lose the refusal.
    let first = timeout(Duration::from_secs(1), wire::read_reply(&mut socket, wire::MAX_REQUEST_BYTES)).await;
    match first {
        Ok(Err(CallError::Refused(Refusal::Version))) => Ok(true),
        Ok(Err(error)) => Err(error),
        _ => report(&mut Socket::Left(socket), &Request::Report).await.map(|_| false),
    }
}

/// Hands a signed list to the node at `address`, and returns its report from after that.
pub async fn offer_relays(feed: &Feed, address: &str, list: &RelayList) -> Result<Report, CallError> {
    into_report(ask_as_stranger(feed, address, &Request::Relays(list.clone())).await?)
}

/// Shows new credentials to the node at `address`, which from then on takes those that they replace for a stranger's.
pub async fn show_credentials(
    feed: &Feed,
    address: &str,
    credentials: &Credentials,
) -> Result<(), CallError> {
    let socket = wire::connect(address, (feed.id, 0), false, Some(credentials)).await?;
    report(&mut Socket::Left(socket), &Request::Report).await.map(drop)
}

/// Unpacks and reads a checkpoint that a node has sent, if it is no longer than `limit`. Nothing is checked.
pub fn decode<T: Encoded>(packed: &[u8], limit: usize) -> Result<T, Malformed> {
    // Each lane has digests, which do not compress. So a false one costs its sender a share of the memory that it takes.
    let plausible = (2 * MAX_EPOCH_BYTES).saturating_add(packed.len().saturating_mul(MAX_CHECKPOINT_RATIO));
    T::from_bytes(&unpack(packed, limit.min(plausible))?)
}

pub(crate) async fn report(socket: &mut Socket, request: &Request) -> Result<Report, CallError> {
    into_report(ask(socket, request).await?)
}

fn into_report(reply: Reply) -> Result<Report, CallError> {
    match reply {
        Reply::Report(report) => Ok(*report),
        _ => Err(invalid("the answer is no report").into()),
    }
}

#[cfg(test)]
mod tests {
    use rand::RngCore;
    use tickproof_core::codec::Reader;

    use super::*;
    use crate::wire::pack;

    /// Any bytes.
    struct Anything;

    impl Encoded for Anything {
        fn encode(&self, _: &mut Vec<u8>) {}

        fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
            reader.take(reader.rest().len()).map(|_| Self)
        }
    }

    #[test]
    fn a_long_checkpoint_is_unpacked_only_if_a_fair_share_of_it_was_sent() {
        let mut bytes = vec![0; 2 * MAX_EPOCH_BYTES + (16 << 20)];
        let is_unpacked = |bytes: &[u8]| decode::<Anything>(&pack(bytes), MAX_DATA_BYTES).is_ok();
        assert!(is_unpacked(&bytes[..2 * MAX_EPOCH_BYTES]) && !is_unpacked(&bytes));
        rand::rng().fill_bytes(&mut bytes[..1 << 20]);
        assert!(is_unpacked(&bytes));
    }
}
