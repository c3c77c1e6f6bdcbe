//! The sockets of one link.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tickproof_core::subscriber::{LinkId, Subscriber};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UdpSocket;

use crate::clock;
use crate::dial::{Dialed, Dialing};

/// Requests that may wait for a relay to read them: two thousand of the longest query.
const MAX_UNSENT_BYTES: usize = 32 << 20;

pub(crate) struct Connection {
    pub link: LinkId,
    state: State,
    unsent: Vec<u8>,
    /// The second handle sends at once, where Tokio's would first wait to be polled.
    datagrams: Option<(UdpSocket, std::net::UdpSocket)>,
}

enum State {
    Dialing(Dialing),
    Open(Dialed),
}

impl Connection {
    pub fn new(link: LinkId, dialing: Dialing) -> Self {
        Self { link, state: State::Dialing(dialing), unsent: Vec::new(), datagrams: None }
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.unsent.extend_from_slice(bytes);
    }

    /// A knock that fails only leaves the updates on the connection.
    pub fn knock(&mut self, bytes: &[u8]) {
        if let (State::Open(Dialed { peer: Some(peer), .. }), None) = (&self.state, &self.datagrams) {
            self.datagrams = datagram_socket(*peer).ok();
        }
        if let Some((_, sender)) = &self.datagrams {
            let _ = sender.send(bytes);
        }
    }

    /// Writes what the socket takes. A failure shows when reading, after the relay's last words.
    pub fn flush(&mut self, context: &mut Context<'_>) {
        let State::Open(Dialed { pipe, .. }) = &mut self.state else { return };
        while !self.unsent.is_empty()
            && let Poll::Ready(Ok(written @ 1..)) = Pin::new(&mut *pipe).poll_write(context, &self.unsent)
        {
            self.unsent.drain(..written);
        }
        let _ = Pin::new(pipe).poll_flush(context);
    }

    /// Ready when it has connected, or has passed something to `subscriber`, or has ended with an error.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        subscriber: &mut Subscriber,
    ) -> Poll<io::Result<()>> {
        if self.unsent.len() > MAX_UNSENT_BYTES {
            return Poll::Ready(Err(io::Error::other("it does not read requests")));
        }
        let pipe = match &mut self.state {
            State::Open(Dialed { pipe, .. }) => pipe,
            State::Dialing(dialing) => {
                self.state = State::Open(ready!(dialing.as_mut().poll(context))?);
                return Poll::Ready(Ok(()));
            }
        };
        let mut buffer = ReadBuf::new(buffer);
        if Pin::new(pipe).poll_read(context, &mut buffer)?.is_ready() {
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::Error::other("it closed the connection")));
            }
            subscriber.handle_bytes(self.link, buffer.filled(), clock::now());
        } else {
            let Some((socket, _)) = &self.datagrams else { return Poll::Pending };
            // An error here is the network's answer to an earlier knock.
            if ready!(socket.poll_recv(context, &mut buffer)).is_ok() {
                subscriber.handle_datagram(self.link, buffer.filled(), clock::now());
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn datagram_socket(peer: SocketAddr) -> io::Result<(UdpSocket, std::net::UdpSocket)> {
    let any: SocketAddr =
        if peer.is_ipv4() { (Ipv4Addr::UNSPECIFIED, 0).into() } else { (Ipv6Addr::UNSPECIFIED, 0).into() };
    let socket = std::net::UdpSocket::bind(any)?;
    socket.connect(peer)?;
    socket.set_nonblocking(true)?;
    Ok((UdpSocket::from_std(socket.try_clone()?)?, socket))
}
