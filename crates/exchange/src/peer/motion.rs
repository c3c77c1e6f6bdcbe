//! Tells a connection that is slow from one that stands still.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_publisher::link::Socket;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};

/// When a connection last made progress. Clones share it.
#[derive(Clone)]
pub(crate) struct Motion(Arc<Mutex<Instant>>);

impl Motion {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    fn note(&self) {
        *self.0.lock() = Instant::now();
    }

    /// Notes that `socket` has connected, and from now on whatever passes through it.
    pub(crate) fn watch(&self, socket: Box<dyn Socket>) -> Box<dyn Socket> {
        self.note();
        Box::new(Watched { socket, motion: self.clone() })
    }

    /// Runs `work` until nothing has moved for `limit`.
    pub(crate) async fn unless_still<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let (mut work, mut since) = (pin!(work), Instant::now());
        loop {
            let outcome = timeout_at(since + limit, &mut work).await;
            let moved = *self.0.lock();
            if outcome.is_ok() || moved <= since {
                return outcome;
            }
            since = moved;
        }
    }
}

struct Watched {
    socket: Box<dyn Socket>,
    motion: Motion,
}

impl Watched {
    fn noting<T>(&self, polled: Poll<T>) -> Poll<T> {
        if polled.is_ready() {
            self.motion.note();
        }
        polled
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let polled = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.noting(polled)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let polled = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.noting(polled)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let polled = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.noting(polled)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
