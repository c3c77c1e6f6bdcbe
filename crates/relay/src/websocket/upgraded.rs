//! A [`WebSocket`] as a Tokio byte stream.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::{WebSocket, invalid, start_message};

/// Pongs wait for the next write. A peer that piles up more than this of them is dropped.
const MAX_PONG_BYTES: usize = 4096;
/// How much is read at once. Subscribers send little.
const READ_BYTES: usize = 2048;

/// Reads and writes the subscriber's stream over a connection that began with [`super::OPENING`].
#[derive(Debug)]
pub struct Upgraded<S> {
    stream: S,
    socket: WebSocket,
    unread: Vec<u8>,
    pongs: Vec<u8>,
    /// What must be written before the current message's bytes, and how many of those are still to come.
    header: Vec<u8>,
    owed: usize,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Upgraded<S> {
    /// Answers the handshake. The caller limits how long that may take.
    pub async fn accept(mut stream: S, already_read: &[u8]) -> io::Result<Self> {
        let (mut socket, mut unread, mut bytes) = (WebSocket::default(), Vec::new(), already_read.to_vec());
        loop {
            let mut out = Vec::new();
            let outcome = socket.receive(&bytes, &mut unread, &mut out);
            stream.write_all(&out).await?;
            stream.flush().await?;
            outcome?;
            if socket.is_open() {
                return Ok(Self { stream, socket, unread, pongs: Vec::new(), header: Vec::new(), owed: 0 });
            }
            bytes = Vec::with_capacity(READ_BYTES);
            if stream.read_buf(&mut bytes).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Upgraded<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.unread.is_empty() {
            let mut bytes = [0; READ_BYTES];
            let mut bytes = ReadBuf::new(&mut bytes);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut bytes))?;
            if bytes.filled().is_empty() {
                break;
            }
            this.socket.receive(bytes.filled(), &mut this.unread, &mut this.pongs)?;
            if this.pongs.len() > MAX_PONG_BYTES {
                return Poll::Ready(Err(invalid("too many pings")));
            }
        }
        let length = this.unread.len().min(buffer.remaining());
        buffer.put_slice(this.unread.drain(..length).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Upgraded<S> {
    /// Starts a message of all of `bytes`, without copying them. It ends once that many have been written.
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        if this.owed == 0 {
            this.header.append(&mut this.pongs);
            start_message(bytes.len(), &mut this.header);
            this.owed = bytes.len();
        }
        loop {
            let parts = [&this.header, &bytes[..bytes.len().min(this.owed)]].map(IoSlice::new);
            let written = ready!(Pin::new(&mut this.stream).poll_write_vectored(context, &parts))?;
            let of_header = this.header.drain(..written.min(this.header.len())).len();
            if written == 0 || written > of_header {
                this.owed -= written - of_header;
                return Poll::Ready(Ok(written - of_header));
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(context)
    }
}
