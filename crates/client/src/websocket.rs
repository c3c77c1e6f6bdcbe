//! A WebSocket as a stream of bytes, for a relay behind a web server.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use tickproof_dial::{Upgraded, upgrade, upgrade_request};
use tickproof_session::Address;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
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

pub(crate) struct WebSocket {
    messages: WebSocketStream<Box<dyn Pipe>>,
    unread: Bytes,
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
        let limit = Some(MAX_RECEIVED_BYTES);
        let config = WebSocketConfig::default().max_message_size(limit).max_frame_size(limit);
        let messages =
            WebSocketStream::from_partially_read(connection, early.into(), Role::Client, Some(config)).await;
        Ok(Self { messages, unread: Bytes::new() })
    }
}

impl AsyncRead for WebSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            match ready!(self.messages.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Text(_)) => return Poll::Ready(Err(io::Error::other("it sent text"))),
                Some(Message::Close(_)) | None => break,
                // A peer that sends nothing but pings must not keep the timers from running.
                Some(_) => {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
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
