//! Carries one connection between a subscriber and the honest relay.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tickproof_core::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, PREAMBLE, split_frame};
use tickproof_relay::websocket::{OPENING, Upgraded};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::{ORDERS_EVERY, Session, Shared, Treatment};

/// Bytes kept back for one connection. Past this, the honest relay sees a slow reader.
const MAX_HELD_BYTES: usize = 4 << 20;
/// How long a new connection may stay silent.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves a new connection, plain or WebSocket.
pub(super) async fn serve(shared: &Shared, mut outer: TcpStream) -> Result<()> {
    outer.set_nodelay(true)?;
    let opening = first_bytes(&mut outer).await?;
    if opening != OPENING {
        return carry(shared, outer, opening).await;
    }
    let mut outer = timeout(GREETING_TIMEOUT, Upgraded::accept(outer, &opening)).await??;
    let preamble = first_bytes(&mut outer).await?;
    carry(shared, outer, preamble).await
}

async fn first_bytes(from: &mut (impl AsyncRead + Unpin)) -> Result<[u8; 4]> {
    let mut bytes = [0; 4];
    timeout(GREETING_TIMEOUT, from.read_exact(&mut bytes)).await??;
    Ok(bytes)
}

/// Lies to subscribers. Anyone else, such as a relay that follows the feed, gets the honest relay's bytes.
async fn carry(
    shared: &Shared,
    mut outer: impl AsyncRead + AsyncWrite + Unpin,
    preamble: [u8; 4],
) -> Result<()> {
    let mut inner = TcpStream::connect(shared.honest).await?;
    inner.set_nodelay(true)?;
    inner.write_all(&preamble).await?;
    if preamble != PREAMBLE {
        tokio::io::copy_bidirectional(&mut outer, &mut inner).await?;
        return Ok(());
    }
    let link = Link {
        shared,
        session: Mutex::new(Session::new(shared.feed, rand::random())),
        opened: Instant::now(),
    };
    let ((from_subscriber, to_subscriber), (from_relay, to_relay)) = (tokio::io::split(outer), inner.split());
    tokio::select! {
        ended = link.carry_requests(from_subscriber, to_relay) => ended,
        ended = link.carry_replies(from_relay, to_subscriber) => ended,
    }
}

struct Link<'a> {
    shared: &'a Shared,
    session: Mutex<Session>,
    opened: Instant,
}

impl Link<'_> {
    async fn carry_requests(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut unread = BytesMut::new();
        while from.read_buf(&mut unread).await? > 0 {
            while let Some((frame, used)) = split_frame(&unread, MAX_REQUEST_BYTES)? {
                if self.session.lock().handle_request(frame, self.opened.elapsed()) {
                    to.write_all(&unread[..used]).await?;
                }
                unread.advance(used);
            }
        }
        Ok(())
    }

    async fn carry_replies(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> Result<()> {
        let mut unread = BytesMut::new();
        let (mut held, mut held_bytes) = (VecDeque::<(Instant, Bytes)>::new(), 0);
        loop {
            unread.reserve(2048);
            tokio::select! {
                read = from.read_buf(&mut unread), if held_bytes < MAX_HELD_BYTES => {
                    if read? == 0 {
                        return Ok(());
                    }
                }
                () = sleep(ORDERS_EVERY), if !held.is_empty() => {}
            }
            let delay = self.session.lock().delay(self.shared.orders(), self.opened.elapsed());
            let frames = self.treat(&mut unread).await?;
            if !frames.is_empty() {
                // Falling behind or silent counts as one lie, however long it lasts.
                self.shared.told.fetch_add(u64::from(held.is_empty() && !delay.is_zero()), Relaxed);
                held_bytes += frames.len();
                held.push_back((Instant::now(), frames.into()));
            }
            while let Some((_, frames)) = held.pop_front_if(|(since, _)| since.elapsed() >= delay) {
                held_bytes -= frames.len();
                to.write_all(&frames).await?;
                to.flush().await?;
            }
        }
    }

    /// Takes the whole frames out of `unread`, and returns what to send in their place.
    async fn treat(&self, unread: &mut BytesMut) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        while let Some((frame, used)) = split_frame(unread, MAX_REPLY_BYTES)? {
            let treatment =
                self.session.lock().handle_reply(frame, self.shared.orders(), self.opened.elapsed());
            let lie = match treatment {
                Treatment::Pass => None,
                Treatment::Replace(frames) => Some(frames),
                Treatment::Doctor(victim) => self.shared.doctored(victim).await.map(|mut frames| {
                    self.session.lock().restore_head(&mut frames);
                    frames
                }),
            };
            self.shared.told.fetch_add(lie.is_some().into(), Relaxed);
            out.extend_from_slice(lie.as_deref().unwrap_or(&unread[..used]));
            unread.advance(used);
        }
        Ok(out)
    }
}
