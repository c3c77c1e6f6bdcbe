//! The sockets that carry datagrams to and from every relay. One that cannot be sent counts as lost.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;

use crate::route::Route;

/// Room for a few seconds of updates while the application is busy, if the system grants it.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;
/// How long a name's addresses are used before they are looked up again.
const NAMES_LAST: Duration = Duration::from_secs(60);
/// Datagrams that may wait for a name's first lookup. A further one replaces the oldest.
const MAX_WAITING: usize = 4;

type Lookup = Pin<Box<dyn Future<Output = io::Result<Vec<SocketAddr>>> + Send>>;

#[derive(Default)]
pub(crate) struct Datagrams {
    sockets: Sockets,
    /// Relays that are known by name.
    names: HashMap<Arc<str>, Name>,
    lookups: Vec<(Arc<str>, Lookup)>,
}

#[derive(Default)]
struct Name {
    route: Route,
    looked_up_at: Option<Instant>,
    waiting: VecDeque<Vec<u8>>,
}

/// For IPv4 and IPv6, each opened when first needed. The second handle sends at once, where Tokio's would first
/// wait to be polled.
#[derive(Default)]
struct Sockets([Option<(UdpSocket, std::net::UdpSocket)>; 2]);

impl Datagrams {
    /// For a name that has no address yet, [`Self::flush`] sends it.
    pub fn send(&mut self, relay: Arc<str>, bytes: Vec<u8>) {
        if let Ok(to) = relay.parse() {
            return self.sockets.send(to, &bytes);
        }
        let name = self.names.entry(relay.clone()).or_default();
        let is_due = name.route.is_empty() || name.looked_up_at.is_none_or(|at| at.elapsed() > NAMES_LAST);
        if is_due && self.lookups.iter().all(|(other, _)| *other != relay) {
            name.looked_up_at = Some(Instant::now());
            self.lookups
                .push((relay.clone(), Box::pin(async move { tickproof_dial::resolve(&relay).await })));
        }
        name.route.choose(Instant::now()).iter().for_each(|to| self.sockets.send(*to, &bytes));
        if name.route.is_empty() {
            name.waiting.drain(..(name.waiting.len() + 1).saturating_sub(MAX_WAITING));
            name.waiting.push_back(bytes);
        }
    }

    /// Takes in the lookups that have ended, and sends what waited for them. Returns whether any had.
    pub fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let before = self.lookups.len();
        self.lookups.retain_mut(|(relay, lookup)| {
            let Poll::Ready(found) = lookup.as_mut().poll(context) else { return true };
            let name = self.names.entry(relay.clone()).or_default();
            // While the name service fails, the last addresses serve.
            found.into_iter().for_each(|addresses| name.route.set(addresses));
            for bytes in name.waiting.drain(..) {
                name.route.choose(Instant::now()).iter().for_each(|to| self.sockets.send(*to, &bytes));
            }
            false
        });
        self.lookups.len() < before
    }

    /// Passes the next datagram to `take`, which names the relay that it came from if it was genuine.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        take: impl FnOnce(&[u8]) -> Option<Arc<str>>,
    ) -> Poll<()> {
        let mut read = ReadBuf::new(buffer);
        let mut polls = self.sockets.0.iter().flatten().map(|(it, _)| it.poll_recv_from(context, &mut read));
        let Some(received) = polls.find(Poll::is_ready) else { return Poll::Pending };
        // An error is the network's complaint about an earlier datagram.
        if let Poll::Ready(Ok(from)) = received
            && !self.has_lost(from)
            && let Some(name) = take(read.filled()).and_then(|relay| self.names.get_mut(&relay))
        {
            name.route.heard(from);
        }
        Poll::Ready(())
    }

    /// Whether an address answered after another of the same name had. It may be another machine.
    fn has_lost(&self, from: SocketAddr) -> bool {
        let routes = || self.names.values().map(|name| &name.route);
        routes().any(|route| route.has_lost(from)) && !routes().any(|route| route.uses(from))
    }
}

impl Sockets {
    fn send(&mut self, to: SocketAddr, bytes: &[u8]) {
        let socket = &mut self.0[usize::from(to.is_ipv6())];
        if socket.is_none() && Handle::try_current().is_ok() {
            *socket = bind(to).ok();
        }
        socket.iter().for_each(|(_, sender)| drop(sender.send_to(bytes, to)));
    }
}

fn bind(peer: SocketAddr) -> io::Result<(UdpSocket, std::net::UdpSocket)> {
    let any: SocketAddr =
        if peer.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let socket = std::net::UdpSocket::bind(any)?;
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES).ok();
    Ok((UdpSocket::from_std(socket.try_clone()?)?, socket))
}
