//! Writes a reader's events straight to its socket, once the HTTP library has sent the response's head.
//!
//! The library's buffers would double the server's memory, and running it for each event would delay every later
//! reader. See `journal/serve.md`.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::StreamBody;
use hyper::Version;
use hyper::body::Body;
use socket2::SockRef;
use tickproof_ops::Backlog;
use tokio::io::{AsyncReadExt, AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::failure::Failure;
use crate::reader::Reader;

/// A reader that is behind gets several events in one write, but no further one after so many, or so many bytes.
const BATCH_EVENTS: usize = 16;
const BATCH_BYTES: usize = 16 * 1024;

/// The last bytes of a stream that is whole. A proxy may hide every other sign of a cut.
pub(crate) const END: &[u8] = b": end\n\n";

/// The body of a response to `/watch`.
pub(crate) struct Stream {
    reader: Reader,
    is_chunked: bool,
}

/// Where a stream asks for its connection.
pub(crate) type Claim = UnboundedSender<Box<Stream>>;

/// What the HTTP library writes to. It stops the library at the first flush after a claim, when all before is sent.
pub(crate) struct Handover<'a> {
    socket: WriteHalf<'a>,
    claims: UnboundedReceiver<Box<Stream>>,
    /// The stream for which it has stopped the library.
    pub stream: Option<Box<Stream>>,
}

impl Stream {
    /// A body with no bytes of its own, which makes the claim when it is first read.
    pub fn body(
        reader: Reader,
        version: Version,
        claim: Claim,
    ) -> impl Body<Data = Bytes, Error = Infallible> {
        StreamBody::new(futures_util::stream::once(async move {
            _ = claim.send(Box::new(Self { reader, is_chunked: version != Version::HTTP_10 }));
            std::future::pending().await
        }))
    }

    /// Returns once the stream has ended, or the reader has left.
    pub async fn run(&mut self, socket: &mut TcpStream) {
        let (mut input, output) = socket.split();
        tokio::select! {
            biased;
            _ = self.send_events(output.as_ref()) => {}
            () = async { while let Ok(1..) = input.read(&mut [0; 64]).await {} } => {}
        }
    }

    async fn send_events(&mut self, socket: &TcpStream) -> io::Result<()> {
        // With no chunks, only a reset tells of a cut. The kernel sends it even if this process is killed.
        SockRef::from(socket).set_linger((!self.is_chunked).then_some(Duration::ZERO))?;
        let (mut texts, mut backlog) = (Vec::new(), Backlog::new(socket).ok_or(io::ErrorKind::NotConnected)?);
        while let Some(text) = self
            .reader
            .next(socket, &mut backlog)
            .await
            .map_err(|Failure(_, reason)| io::Error::other(reason))?
        {
            texts.push(text);
            // A reader that lags must have each result judged behind the one before.
            while self.reader.has_more()
                && backlog.lag().is_zero()
                && texts.len() < BATCH_EVENTS
                && length(&texts) < BATCH_BYTES
                && let Some(Ok(Some(text))) = self.reader.next(socket, &mut backlog).now_or_never()
            {
                texts.push(text);
            }
            self.send(socket, &texts, &mut backlog).await?;
            texts.clear();
        }
        self.send(socket, &[END.into()], &mut backlog).await?;
        // An empty chunk tells a stream that has ended from one that was cut.
        self.send(socket, &[], &mut backlog).await?;
        SockRef::from(socket).set_linger(None)
    }

    async fn send(&self, socket: &TcpStream, texts: &[Bytes], backlog: &mut Backlog) -> io::Result<()> {
        let size = format!("{:x}\r\n", length(texts));
        let [before, after] = [size.as_bytes(), b"\r\n"].map(|part| self.is_chunked.then_some(part));
        let parts = before.into_iter().chain(texts.iter().map(|text| &text[..])).chain(after);
        let mut parts = &mut Vec::from_iter(parts.map(IoSlice::new))[..];
        backlog.note_write(parts.iter().map(|part| part.len()).sum());
        while !parts.is_empty() {
            let sent =
                socket.async_io(Interest::WRITABLE, || SockRef::from(socket).send_vectored(parts)).await?;
            IoSlice::advance_slices(&mut parts, sent);
        }
        Ok(())
    }
}

fn length(texts: &[Bytes]) -> usize {
    texts.iter().map(Bytes::len).sum()
}

impl<'a> Handover<'a> {
    pub fn new(socket: WriteHalf<'a>) -> (Self, Claim) {
        let (claim, claims) = unbounded_channel();
        (Self { socket, claims, stream: None }, claim)
    }
}

impl AsyncWrite for Handover<'_> {
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Poll::Ready(Some(stream)) = self.claims.poll_recv(context) else { return Poll::Ready(Ok(())) };
        self.stream = Some(stream);
        Poll::Ready(Err(io::Error::other("a stream has taken the connection")))
    }

    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
