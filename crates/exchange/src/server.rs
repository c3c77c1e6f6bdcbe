//! The node's TLS port: authenticates each caller, and serves it as what it proved to be.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tickproof_publisher::link::{Connection, Link, Outgoing};
use tickproof_publisher::tls::{Answerer, Identity};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::io::InspectReader;

use crate::ledger::MAX_LIVE_STREAMS;
use crate::member::NodeId;
use crate::open_files::Caps;
use crate::peer::{GREETING_TIME, MAX_MESSAGE_BYTES, SPARE_LIFE, Service};
use crate::recovery::missing_files;
use crate::refusal::Refusal;
use crate::shared::Shared;
use crate::{admin, ingest, nonce_roots};

/// The connections of one publisher beside those that have a place to wait in: its streams, and as many again that come and go.
const MAX_CONNECTIONS_EACH: usize = 2 * MAX_LIVE_STREAMS;

/// Those of a revoked publisher or a replaced member, which is let in only to be told so.
const MAX_CONNECTIONS_REVOKED: usize = 4;

/// How often a connection's certificate is checked against the log. It leaves the time to say why it is refused.
const RECHECK_EVERY: Duration = Duration::from_secs(10);

/// The addresses that are named in the log for calling with another version.
const MAX_OUTDATED: usize = 512;

/// A connection is closed once its caller has left data unanswered for this long, so that one that has vanished does not
/// keep its seat for the quarter of an hour that TCP would allow.
const UNANSWERED_TIME: Duration = Duration::from_secs(20);

/// A member's connection that is idle for this long is closed.
const IDLE_TIME: Duration = Duration::from_secs(3600);

pub(crate) async fn listen(shared: Arc<Shared>, listener: TcpListener, answerer: Answerer, caps: Caps) {
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let (mut recent, mut outdated) = (VecDeque::new(), BTreeSet::new());
    let mut seats = HashMap::<Identity, Arc<()>>::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((socket, from)) => {
                    let (answerer, socket) = (answerer.clone(), Connection::new(socket));
                    socket.give_up_after(UNANSWERED_TIME);
                    let trials = shared.consensus.trials.clone();
                    let socket = InspectReader::new(socket, move |bytes| trials.received.add(bytes.len()));
                    let handshake = async move { (from, answerer.answer(Box::new(socket)).await) };
                    recent.push_back(handshakes.spawn(timeout(GREETING_TIME, handshake)));
                    // The oldest goes, so that strangers who connect and say nothing cannot keep members out.
                    if recent.len() > caps.handshakes && let Some(oldest) = recent.pop_front() {
                        oldest.abort();
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            },
            Some(finished) = handshakes.join_next() => match finished {
                Ok(Ok((_, Ok((identity, link))))) => {
                    let seat = seats.entry(identity).or_default().clone();
                    let most = match identity {
                        _ if is_revoked(&shared, identity) => MAX_CONNECTIONS_REVOKED,
                        Identity::Publisher(id) => MAX_CONNECTIONS_EACH + shared.seats.waiting(id),
                        _ => MAX_CONNECTIONS_EACH,
                    };
                    // The map holds one count.
                    let has_seat = Arc::strong_count(&seat) <= most + 1 && connections.len() < caps.connections;
                    if has_seat || is_trusted(&shared, identity) {
                        connections.spawn(serve(shared.clone(), identity, link).map(move |()| drop(seat)));
                    }
                }
                Ok(Ok((from, Err(error)))) if error.kind() == io::ErrorKind::Unsupported => {
                    let is_news = outdated.len() < MAX_OUTDATED && outdated.insert(from.ip());
                    if is_news {
                        tracing::warn!(%from, "refused a caller, since {error}");
                    }
                }
                Ok(Ok((from, Err(error)))) => tracing::debug!(%from, %error, "a handshake failed"),
                _ => {}
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Whether it is exempt from a publisher's limits, as a member is until it has been replaced.
fn is_trusted(shared: &Shared, identity: Identity) -> bool {
    match identity {
        Identity::Node(id) => !shared.ledger.lock().is_retired(id),
        Identity::Publisher(_) => false,
        Identity::Operator => true,
    }
}

/// A node that has not caught up may only be ignorant of a publisher.
fn is_revoked(shared: &Shared, identity: Identity) -> bool {
    match identity {
        Identity::Publisher(id) => {
            shared.outlet.is_serving() && !shared.ledger.lock().streams.is_admitted(id)
        }
        Identity::Node(_) | Identity::Operator => !is_trusted(shared, identity),
    }
}

async fn serve(shared: Arc<Shared>, identity: Identity, link: Link) {
    let served = async {
        match identity {
            Identity::Node(id) => drop(serve_member(&shared, id, link).await),
            Identity::Publisher(id) => ingest::serve(&shared, id, link).await,
            Identity::Operator => drop(serve_operator(&shared, link).await),
        }
    };
    let revoked = async {
        while !is_revoked(&shared, identity) {
            sleep(RECHECK_EVERY).await;
        }
        sleep(RECHECK_EVERY).await;
    };
    tokio::select! {
        () = served => {}
        () = revoked => {}
    }
}

async fn serve_member(shared: &Shared, from: NodeId, mut link: Link) -> io::Result<()> {
    let service = timeout(2 * SPARE_LIFE, link.incoming.receive()).await??;
    if is_trusted(shared, Identity::Node(from)) {
        link.incoming.allow(MAX_MESSAGE_BYTES);
    }
    match service {
        Service::Consensus => {
            let doubt = &shared.agreement.doubt;
            answer_each(shared, from, link, |message| shared.consensus.answer(from, message, doubt)).await
        }
        Service::Entries => {
            let ledger = shared.ledger.clone();
            shared.consensus.follow(link, move || !ledger.lock().is_retired(from)).await
        }
        Service::Clock => answer_each(shared, from, link, |()| ready(Ok(shared.dialer.host.wall_ns()))).await,
        Service::NonceRoots => {
            answer_each(shared, from, link, |roots| ready(nonce_roots::take(shared, roots))).await
        }
        Service::Gaps => {
            answer_each(shared, from, link, |question| missing_files::answer(shared, question)).await
        }
        Service::Heads => {
            shared.agreement.report(&mut link.outgoing, || shared.consensus.votes_for(from)).await
        }
    }
}

async fn answer_each<R: DeserializeOwned, T: Serialize, F: Future<Output = Result<T>>>(
    shared: &Shared,
    from: NodeId,
    mut link: Link,
    answer: impl Fn(R) -> F,
) -> io::Result<()> {
    loop {
        let request = timeout(IDLE_TIME, link.incoming.receive()).await??;
        if shared.ledger.lock().is_retired(from) {
            return link.outgoing.send(&Err::<(), _>(Refusal::replaced(from))).await;
        }
        reply(&mut link.outgoing, answer(request).await).await?;
    }
}

async fn serve_operator(shared: &Shared, mut link: Link) -> io::Result<()> {
    link.incoming.allow(MAX_MESSAGE_BYTES);
    loop {
        let order = timeout(IDLE_TIME, link.incoming.receive()).await??;
        tokio::select! {
            answer = admin::obey(shared, order) => reply(&mut link.outgoing, answer).await?,
            // The operator has given up.
            _ = link.incoming.receive::<()>() => return Ok(()),
        }
    }
}

async fn reply<T: Serialize>(outgoing: &mut Outgoing, answer: Result<T>) -> io::Result<()> {
    outgoing.send(&answer.map_err(Refusal::from)).await
}
