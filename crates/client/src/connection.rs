//! The connection of one link.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tickproof_failover::{LinkId, Subscriber};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::clock;
use crate::dial::{Dialed, Dialing};

/// Requests that may wait for a relay to read them: two thousand of the longest query.
const MAX_UNSENT_BYTES: usize = 32 << 20;

pub(crate) struct Connection {
    pub link: LinkId,
    state: State,
    unsent: Vec<u8>,
}

enum State {
    Dialing(Dialing),
    Open(Dialed),
}

impl Connection {
    pub fn new(link: LinkId, dialing: Dialing) -> Self {
        Self { link, state: State::Dialing(dialing), unsent: Vec::new() }
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.unsent.extend_from_slice(bytes);
    }

    /// Where to knock for datagrams.
    pub fn peer(&self) -> Option<SocketAddr> {
        let State::Open(Dialed { peer, .. }) = &self.state else { return None };
        *peer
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
        ready!(Pin::new(pipe).poll_read(context, &mut buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(io::Error::other("it closed the connection")));
        }
        subscriber.handle_bytes(self.link, buffer.filled(), clock::now());
        Poll::Ready(Ok(()))
    }
}
