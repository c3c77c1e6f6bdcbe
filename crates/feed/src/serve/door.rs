//! Greets new connections, on the history thread so that no crowd of them can delay an epoch.

use std::io::{self, Cursor};
use std::net::SocketAddr;
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::Digest;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::calls;
use super::closed::Papers;
use super::gate::{Caller, Gate};
use super::links::Links;
use super::room::Room;
use crate::node::Node;
use crate::register::{self, Keeper};
use crate::wire::{
    self, EXTENDED_PREAMBLE, Hello, MAX_REQUEST_BYTES, PREAMBLE, PREFIX, Refusal, Reply, Request, invalid,
};

/// The pause after a failed accept, which usually means that descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// What opening a link counts as, in requests.
const OPENING: usize = 40;
/// While a node is paused every relay dials again and again. The default of 128 would then shut callers out for
/// a second after it woke.
const BACKLOG: i32 = 4096;

/// How a connection has come to a node.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It began with [`PREFIX`], and this is all that has been read from it.
    Direct(Vec<u8>),
    /// Its request for the [upgrade](wire::UPGRADE) has been granted.
    Upgraded,
}

pub(crate) struct Door {
    node: Arc<Node>,
    gate: Arc<Gate>,
    pub links: Links,
    /// A relay of the operator's has one.
    pub register: OnceLock<Arc<Keeper>>,
    /// Those that have yet to say who they are.
    waiting: Room,
    history: Handle,
    own_calls: Handle,
    warnings: [Once; 2],
}

impl Door {
    /// Starts the task that serves links on `live`. Calls are served on `history`, or on `own_calls` if
    /// they come from a relay of the operator's.
    pub fn new(node: Arc<Node>, live: &Handle, history: &Handle, own_calls: &Handle) -> Arc<Self> {
        let (gate, storing) = (Arc::new(Gate::new(node.clone(), live, history)), node.clone());
        history.spawn(async move { storing.issues.store().await });
        let (links, waiting) =
            (Links::start(node.clone(), gate.clone(), live), Room::new(node.limits.connections / 2));
        Arc::new(Self {
            node,
            gate,
            links,
            register: OnceLock::new(),
            waiting,
            history: history.clone(),
            own_calls: own_calls.clone(),
            warnings: [Once::new(), Once::new()],
        })
    }

    pub fn listen(self: &Arc<Self>, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        socket2::SockRef::from(&listener).listen(BACKLOG)?;
        let _entered = self.history.enter();
        let (listener, door) = (TcpListener::from_std(listener)?, self.clone());
        tokio::spawn(async move {
            loop {
                match listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
                    Ok(socket) => door.admit(socket, Arrival::Direct(Vec::new())),
                    Err(_) => sleep(ACCEPT_PAUSE).await,
                }
            }
        });
        Ok(())
    }

    pub fn admit(self: &Arc<Self>, socket: std::net::TcpStream, arrival: Arrival) {
        let (Ok(peer), door) = (socket.peer_addr(), self.clone()) else { return };
        let task = self.history.spawn(async move {
            if let Err(error) = door.greet(socket, peer, arrival).await {
                tracing::debug!(%peer, %error, "a feed connection failed");
            }
        });
        self.node.meters.refusals.add(self.waiting.add(peer.ip(), task.abort_handle()).into());
    }

    async fn greet(&self, socket: std::net::TcpStream, peer: SocketAddr, arrival: Arrival) -> io::Result<()> {
        let (is_proxied, early) = match arrival {
            Arrival::Direct(early) => (false, early),
            Arrival::Upgraded => (true, Vec::new()),
        };
        socket.set_nonblocking(true)?;
        let (mut socket, mut early) = (TcpStream::from_std(socket)?, Cursor::new(early));
        if !tickproof_dial::suit_far_line(&socket) {
            self.warnings[0].call_once(|| {
                tracing::warn!(
                    "TCP may not use BBR, so far relays get history slowly: run `modprobe tcp_bbr`"
                );
            });
        }
        let (preamble, first) = read_opening(&mut (&mut early).chain(&mut socket)).await?;
        if preamble == register::PREAMBLE {
            return Keeper::admit(self.register.get().cloned(), socket, peer.ip(), first).await;
        }
        let hello = match self.read_hello(preamble, &first, peer)? {
            Ok(hello) => hello,
            Err(refusal) => return wire::write_frame(&mut socket, &Reply::Refused(refusal).frame()).await,
        };
        // Only calls are owed to the exchange. Whoever shields a relay with a web server offers no live feed.
        if is_proxied && hello.link {
            return Err(invalid("only calls are served through a web server"));
        }
        let mut certificate = None;
        if hello.certified {
            let challenge = Digest(rand::random());
            wire::write_frame(&mut socket, &Reply::Challenge(challenge).frame()).await?;
            let Request::Answer(answer) = read_request(&mut socket).await? else {
                return Err(invalid("no answer"));
            };
            let is_answered = self.gate.is_answered(&answer, &challenge, socket.local_addr()?);
            certificate = is_answered.then_some(answer.certificate);
        }
        let caller = match &certificate {
            _ if is_proxied => Caller::Proxied,
            Some(certificate) => self.gate.identify(certificate),
            None => Caller::Stranger,
        };
        let checks_tokens = hello.extensions.checks_tokens == Some(true);
        let papers = Papers { key: certificate.map(|it| it.key), checks_tokens };
        let (_, share) = self.gate.standing(&caller);
        let task = if hello.link {
            share.requests.pass(OPENING).await;
            self.links.open(socket.into_std()?, (caller, papers), share.clone())
        } else {
            let (node, gate, socket) = (self.node.clone(), self.gate.clone(), socket.into_std()?);
            let thread = if caller.own_address().is_some() { &self.own_calls } else { &self.history };
            let serve = async move {
                calls::serve(&node, &gate, &caller, papers, early, TcpStream::from_std(socket)?).await
            };
            thread.spawn(serve).abort_handle()
        };
        self.node.meters.refusals.add(share.connections.add(peer.ip(), task).into());
        Ok(())
    }

    fn read_hello(
        &self,
        preamble: [u8; 4],
        frame: &Bytes,
        peer: SocketAddr,
    ) -> io::Result<Result<Hello, Refusal>> {
        let is_known = [PREAMBLE, EXTENDED_PREAMBLE].contains(&preamble);
        let Some(request) = Request::decode(frame).ok().filter(|_| is_known) else {
            self.warnings[1].call_once(|| {
                tracing::warn!(%peer, "refused a caller of another release: upgrade the older of the two");
            });
            return Ok(Err(Refusal::Version));
        };
        Ok(match request {
            Request::Hello(hello) if hello.feed != self.node.feed.id => Err(Refusal::OtherFeed),
            Request::Hello(hello) if hello.node == self.node.id => Err(Refusal::Itself),
            Request::Hello(hello) => Ok(hello),
            _ => return Err(invalid("no hello")),
        })
    }
}

/// A connection's preamble and its first frame.
async fn read_opening(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<([u8; 4], Bytes)> {
    let mut preamble = [0; 4];
    timeout(wire::SILENCE, reader.read_exact(&mut preamble)).await??;
    if !preamble.starts_with(&PREFIX) {
        return Err(invalid("not the feed's protocol"));
    }
    Ok((preamble, wire::read_frame(reader, MAX_REQUEST_BYTES).await?))
}

async fn read_request(socket: &mut TcpStream) -> io::Result<Request> {
    Request::decode(&wire::read_frame(socket, MAX_REQUEST_BYTES).await?).map_err(invalid)
}
