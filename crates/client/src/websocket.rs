//! A WebSocket as a stream of bytes, for a relay behind a web server.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use tickproof_dial::{Upgraded, upgrade, upgrade_request};
use tickproof_session::Address;
use tokio::io::{AsyncRead, AsyncWrite, Join, ReadBuf, ReadHalf, WriteHalf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Bytes, Message};

use crate::pipe::Pipe;

/// The longest message that a relay takes.
const MAX_SENT_BYTES: usize = 256 << 10;
/// Room for the longest update, and whatever a relay writes along with it.
const MAX_RECEIVED_BYTES: usize = 80 << 20;
/// Room for a message and many pongs. A peer that reads none of those gets only the newest.
const MAX_UNWRITTEN_BYTES: usize = 4 * MAX_SENT_BYTES;

pub(crate) struct WebSocket {
    messages: WebSocketStream<Join<Rationed, WriteHalf<Box<dyn Pipe>>>>,
    unread: Bytes,
}

/// Gives one read for each poll of its WebSocket. A peer can send frames with no bytes in them for ever, and must not keep
/// the timers and the other relays waiting.
struct Rationed {
    pipe: ReadHalf<Box<dyn Pipe>>,
    may_read: bool,
}

impl WebSocket {
    pub async fn open(pipe: Box<dyn Pipe>, relay: &Address, path: &str) -> io::Result<Self> {
        let key = generate_key();
        let request = upgrade_request(&relay.endpoint(), relay.tls, path, "websocket")
            .header("sec-websocket-version", "13")
            .header("sec-websocket-key", &key);
        // tungstenite's own handshake refuses a valid answer whose `Connection` lists more than `Upgrade`.
        let Upgraded { connection, headers, early } = upgrade(pipe, request).await?;
        if headers.get("sec-websocket-accept").is_none_or(|it| *it != derive_accept_key(key.as_bytes())) {
            return Err(io::Error::other("it did not answer as a WebSocket"));
        }
        Ok(Self::over(connection, early.into()).await)
    }

    /// Carries on after the handshake, behind which the `early` bytes have come.
    async fn over(pipe: Box<dyn Pipe>, early: Vec<u8>) -> Self {
        let limit = Some(MAX_RECEIVED_BYTES);
        let config = WebSocketConfig::default()
            .max_message_size(limit)
            .max_frame_size(limit)
            .max_write_buffer_size(MAX_UNWRITTEN_BYTES);
        let (pipe, output) = tokio::io::split(pipe);
        let pipe = tokio::io::join(Rationed { pipe, may_read: true }, output);
        let messages = WebSocketStream::from_partially_read(pipe, early, Role::Client, Some(config)).await;
        Self { messages, unread: Bytes::new() }
    }
}

impl AsyncRead for Rationed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !std::mem::take(&mut self.may_read) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut self.pipe).poll_read(context, out)
    }
}

impl AsyncRead for WebSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.messages.get_mut().reader_mut().may_read = true;
        while self.unread.is_empty() {
            match ready!(self.messages.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Text(_)) => return Poll::Ready(Err(io::Error::other("it sent text"))),
                Some(Message::Close(_)) | None => break,
                Some(_) => {}
            }
        }
        let length = out.remaining().min(self.unread.len());
        out.put_slice(&self.unread.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WebSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let piece = &bytes[..bytes.len().min(MAX_SENT_BYTES)];
        let sent = ready!(self.messages.poll_ready_unpin(context))
            .and_then(|()| self.messages.start_send_unpin(Message::binary(piece.to_vec())));
        Poll::Ready(sent.map(|()| piece.len()).map_err(io::Error::other))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_flush_unpin(context).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.messages.poll_close_unpin(context).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Waker;

    use futures_util::FutureExt;
    use parking_lot::Mutex;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Bytes that are always ready, as from a peer that sends faster than they are read.
    struct Flood(Arc<Mutex<io::Cursor<Vec<u8>>>>);

    impl AsyncRead for Flood {
        fn poll_read(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            out: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            Pin::new(&mut *self.0.lock()).poll_read(context, out)
        }
    }

    #[test]
    fn one_poll_reads_only_a_little_of_a_flood_that_holds_no_bytes() {
        const FRAMES: usize = 1 << 20;
        // Empty messages, and the empty fragments of one.
        for flood in [[0x82, 0].repeat(FRAMES), [vec![0x02, 0], [0, 0].repeat(FRAMES)].concat()] {
            let flood = Arc::new(Mutex::new(io::Cursor::new(flood)));
            let pipe = Box::new(tokio::io::join(Flood(flood.clone()), tokio::io::sink()));
            let mut socket = WebSocket::over(pipe, Vec::new()).now_or_never().unwrap();
            let context = &mut Context::from_waker(Waker::noop());
            assert!(Pin::new(&mut socket).poll_read(context, &mut ReadBuf::new(&mut [0])).is_pending());
            assert!(flood.lock().position() < FRAMES as u64);
        }
    }

    #[tokio::test]
    async fn pongs_that_the_peer_does_not_read_take_bounded_memory() {
        let pings = [vec![0x89, 125], vec![0; 125]].concat().repeat(40_000);
        let (mut peer, output) = tokio::io::duplex(4096);
        let pipe = Box::new(tokio::io::join(io::Cursor::new([pings, vec![0x82, 1, 7]].concat()), output));
        let mut socket = WebSocket::over(pipe, Vec::new()).await;
        assert_eq!(socket.read_u8().await.unwrap(), 7);
        let mut pongs = Vec::new();
        _ = tokio::join!(async move { socket.flush().await }, peer.read_to_end(&mut pongs));
        assert!((1..2 << 20).contains(&pongs.len()), "{}", pongs.len());
    }
}
