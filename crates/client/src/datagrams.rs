//! The sockets that knock, ping and take updates. A datagram that cannot be sent counts as one that was lost.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::ReadBuf;
use tokio::net::{UdpSocket, lookup_host};

use crate::dial::TLS;

/// Pings that may wait for their relays' addresses. A further one replaces the oldest.
const MAX_LOOKUPS: usize = 16;

type Lookup = Pin<Box<dyn Future<Output = Vec<SocketAddr>> + Send>>;

#[derive(Default)]
pub(crate) struct Datagrams {
    /// For IPv4 and IPv6, each opened when first needed. The second handle sends at once, where Tokio's would
    /// first wait to be polled.
    sockets: [Option<(UdpSocket, std::net::UdpSocket)>; 2],
    pings: Vec<(Lookup, Vec<u8>)>,
}

impl Datagrams {
    pub fn send(&mut self, to: SocketAddr, bytes: &[u8]) {
        let socket = &mut self.sockets[usize::from(to.is_ipv6())];
        if socket.is_none() {
            *socket = bind(to).ok();
        }
        socket.iter().for_each(|(_, sender)| drop(sender.send_to(bytes, to)));
    }

    /// Queues a ping for [`Self::flush`], unless the relay is reached by TLS and so gets nothing in the clear.
    pub fn ping(&mut self, relay: Arc<str>, bytes: Vec<u8>) {
        if !relay.starts_with(TLS) {
            self.pings.drain(..(self.pings.len() + 1).saturating_sub(MAX_LOOKUPS));
            let lookup = async move { lookup_host(&*relay).await.into_iter().flatten().collect() };
            self.pings.push((Box::pin(lookup), bytes));
        }
    }

    /// Sends the pings whose relays' addresses are known, to each of them.
    pub fn flush(&mut self, context: &mut Context<'_>) {
        for (mut lookup, bytes) in std::mem::take(&mut self.pings) {
            match lookup.as_mut().poll(context) {
                Poll::Ready(addresses) => addresses.into_iter().for_each(|to| self.send(to, &bytes)),
                Poll::Pending => self.pings.push((lookup, bytes)),
            }
        }
    }

    /// The next datagram. The network's complaint about an earlier one reads as an empty one.
    pub fn poll_receive<'a>(&self, context: &mut Context<'_>, buffer: &'a mut [u8]) -> Poll<&'a [u8]> {
        let mut read = ReadBuf::new(buffer);
        let mut sockets = self.sockets.iter().flatten();
        if !sockets.any(|(socket, _)| socket.poll_recv_from(context, &mut read).is_ready()) {
            return Poll::Pending;
        }
        let length = read.filled().len();
        Poll::Ready(&buffer[..length])
    }
}

fn bind(peer: SocketAddr) -> io::Result<(UdpSocket, std::net::UdpSocket)> {
    let any: SocketAddr =
        if peer.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let socket = std::net::UdpSocket::bind(any)?;
    socket.set_nonblocking(true)?;
    Ok((UdpSocket::from_std(socket.try_clone()?)?, socket))
}
