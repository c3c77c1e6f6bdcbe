//! A relay's link to one upstream: it dials, moves bytes, and decides nothing.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use tickproof_core::{MS, Nanos, SECOND, nanos};
use tickproof_dial::TcpInfo;
use tickproof_protocol::Backoff;
use tokio::io::BufReader;
use tokio::sync::mpsc;

use crate::caller::{Source, ask};
use crate::node::Node;
use crate::pace::{Pace, now, sleep_until};
use crate::receiver::Transmit;
use crate::wire::web::Socket;
use crate::wire::{
    self, CallError, MAX_EPOCH_BYTES, MAX_REQUEST_BYTES, Refusal, Reply, Request, Route, Udp, invalid, key_of,
};

/// Requests that wait for the stream: over ten seconds of them.
const MAX_QUEUED_FRAMES: usize = 1024;
/// Frames read from one upstream in a second, so that a flood of genuine ones cannot take the thread. A long one
/// counts once more for each so many bytes, which allows 128 MiB a second, and so do each so many datagrams.
const FRAMES_PER_S: u64 = 2000;
const FRAME_BYTES: usize = 64 << 10;
const FRAME_DATAGRAMS: usize = 16;
/// The pause before an upstream is dialled again, and the same after it refused or was left.
const REDIAL: [Backoff; 2] =
    [Backoff { first: 100 * MS, longest: 500 * MS }, Backoff { first: SECOND, longest: 8 * SECOND }];
/// How often the log repeats itself about an upstream. A link that lasts so long clears the record.
const WARN_EVERY: Nanos = 30 * SECOND;

/// What a link tells the driver.
pub(super) enum News {
    /// With the link's key and round trip. Dropping the outbox ends the link.
    Linked(u64, Nanos, Outbox),
    Frame(Bytes),
    Datagrams(Vec<Bytes>),
    Closed,
}

/// Sends to an upstream.
pub(super) struct Outbox {
    frames: mpsc::Sender<Bytes>,
    udp: Option<(Arc<Udp>, Route)>,
}

impl Outbox {
    /// False if the link is stuck.
    pub fn send(&self, transmit: Transmit) -> bool {
        match transmit {
            Transmit::Frame(frame) => return self.frames.try_send(frame).is_ok(),
            Transmit::Datagram(bytes) => {
                self.udp.iter().for_each(|(udp, route)| udp.send(*route, &bytes, bytes.len()))
            }
        }
        true
    }
}

/// The driver's, for the upstream with this number.
struct Inbox(usize, mpsc::Sender<(usize, News)>);

impl Inbox {
    async fn tell(&self, news: News) -> io::Result<()> {
        self.1.send((self.0, news)).await.map_err(|_| io::Error::other("the relay is stopping"))
    }
}

/// Keeps a link to the upstream with this number for as long as anybody listens.
pub(super) async fn keep(
    node: Arc<Node>,
    sources: Arc<[Source]>,
    index: usize,
    inbox: mpsc::Sender<(usize, News)>,
) {
    let (mut failures, mut warn_at, mut was_itself) = (0, 0, false);
    let inbox = Inbox(index, inbox);
    loop {
        let (dialled_at, address, was_closed) = (now(), sources[index].address(), node.roster.is_closed());
        let outcome = carry(&node, &sources[index], &address, &inbox).await;
        sources[index].set_link(None);
        if inbox.tell(News::Closed).await.is_err() {
            return;
        }
        // The upstream may hold a list that closes the feed, or lack the one that names this relay.
        if matches!(outcome, Err(CallError::Refused(Refusal::Closed | Refusal::Version))) {
            Source::new(address.clone(), false).swap_lists(&node).await;
        }
        if node.roster.is_closed() && !was_closed {
            continue;
        }
        // A site's relays may share one list. But a balancer leads elsewhere next time, and the refusal is not signed.
        let is_itself = matches!(outcome, Err(CallError::Refused(Refusal::Itself)));
        match &outcome {
            _ if is_itself && was_itself => {}
            _ if is_itself => tracing::info!(upstream = address, "this upstream leads to the relay itself"),
            Err(error) if now() >= warn_at => {
                tracing::warn!(upstream = address, %error, "no link to an upstream");
                warn_at = now() + WARN_EVERY;
            }
            _ => {}
        }
        was_itself = is_itself;
        failures = if now() > dialled_at + WARN_EVERY { 0 } else { failures };
        let pause =
            REDIAL[usize::from(!matches!(outcome, Err(CallError::Io(_))))].pause(failures, rand::random());
        failures += 1;
        sleep_until(now() + pause).await;
    }
}

/// Ends well only if the driver hangs up.
async fn carry(node: &Node, source: &Source, address: &str, inbox: &Inbox) -> Result<(), CallError> {
    let mut socket = node.connect(address, true).await?;
    let Reply::Welcome(welcome) = wire::read_reply(&mut socket, MAX_REQUEST_BYTES).await? else {
        return Err(invalid("no welcome").into());
    };
    if welcome.stranger && node.upstreams().iter().any(|upstream| upstream == address) {
        let cause = if node.credentials.is_some() {
            "are not for a listed address, or are replaced"
        } else {
            "were not given"
        };
        tracing::info!(upstream = address, "linked as a stranger, since credentials {cause}");
    }
    let remote = SocketAddr::new(socket.peer_addr()?.ip(), welcome.port);
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let udp = (welcome.port != 0).then(|| Udp::bind(SocketAddr::new(any, 0)).ok().map(Arc::new)).flatten();
    let ((frames, mut queued), route) = (mpsc::channel(MAX_QUEUED_FRAMES), Route { remote, local: None });
    let outbox = Outbox { frames, udp: udp.clone().map(|udp| (udp, route)) };
    source.set_link(Some(address));
    inbox.tell(News::Linked(welcome.key, nanos(TcpInfo::of(&socket).round_trip), outbox)).await?;

    let (reader, mut writer) = socket.split();
    let receive = async {
        let (Some(udp), mut buffer, mut datagrams) = (&udp, Vec::new(), Vec::new()) else {
            return std::future::pending().await;
        };
        let pace = Pace::new(FRAMES_PER_S * FRAME_DATAGRAMS as u64);
        loop {
            udp.receive(&mut buffer, &mut datagrams).await;
            let own = Vec::from_iter(
                datagrams
                    .drain(..)
                    .map(|(_, bytes)| bytes)
                    .filter(|bytes| key_of(bytes) == Some(welcome.key)),
            );
            if !own.is_empty() {
                pace.pass(own.len()).await;
                inbox.tell(News::Datagrams(own)).await?;
            }
        }
    };
    let read = async {
        let (mut reader, pace) = (BufReader::new(reader), Pace::new(FRAMES_PER_S));
        loop {
            let frame = wire::read_frame(&mut reader, MAX_EPOCH_BYTES).await?;
            if let Ok(Reply::Refused(refusal)) = Reply::decode(&frame) {
                return Err(refusal.into());
            }
            pace.pass(1 + frame.len() / FRAME_BYTES).await;
            inbox.tell(News::Frame(frame)).await?;
        }
    };
    let write = async {
        while let Some(frame) = queued.recv().await {
            wire::write_frame(&mut writer, &frame).await?;
        }
        Ok(())
    };
    let show = async {
        show_head(node, address).await;
        std::future::pending().await
    };
    // Pieces go before the stream's word that they were sent.
    tokio::select! {
        biased;
        ended = receive => ended,
        ended = read => ended,
        ended = write => ended,
        never = show => never,
    }
}

/// The upstream may be a member whose disk was rolled back, and its own call to this relay's address may reach another
/// relay behind the same load balancer.
async fn show_head(node: &Node, address: &str) -> Option<Reply> {
    let request = Request::Holds(node.credentials.as_ref().and(node.newest())?.into());
    ask(&mut Socket::Left(node.connect(address, false).await.ok()?), &request).await.ok()
}
