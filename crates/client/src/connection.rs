//! The connection of one link.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tickproof_delivery::LinkId;
use tickproof_protocol::Request;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::dial::{Dialer, Dialing};
use crate::pipe::Pipe;

/// Requests that may wait for a relay to read them: two thousand of the longest query.
const MAX_UNSENT_BYTES: usize = 32 << 20;
/// How a web server's answer starts. One that has failed to read a request may leave its headers out.
const WEB_ANSWERS: [&[u8]; 3] = [b"HTTP/1.", b"<html", b"<!DOCTYPE"];
/// Some web servers answer only once they have read a whole line. No query has this id, and its last byte is a line end.
const LINE_END: Request = Request::Drop(0xa000_0000);

pub(crate) struct Connection {
    pub link: LinkId,
    relay: Arc<str>,
    state: State,
    /// What is to be written. Until the peer has spoken, it also holds what may have to be written again.
    outgoing: Vec<u8>,
    written: usize,
    has_spoken: bool,
}

enum State {
    Dialing(Dialing),
    Open(Box<dyn Pipe>),
}

impl Connection {
    pub fn new(link: LinkId, relay: Arc<str>, dialer: &Dialer) -> Self {
        let state = State::Dialing(dialer.dial(&relay));
        Self { link, relay, state, outgoing: Vec::new(), written: 0, has_spoken: false }
    }

    pub fn send(&mut self, bytes: &[u8]) {
        let is_first = self.outgoing.is_empty() && !self.has_spoken;
        self.outgoing.extend_from_slice(bytes);
        if is_first {
            LINE_END.encode_frame(&mut self.outgoing);
        }
    }

    /// Writes what the socket takes. A failure shows when reading, after the relay's last words.
    pub fn flush(&mut self, context: &mut Context<'_>) {
        let State::Open(pipe) = &mut self.state else { return };
        while let unsent @ [_, ..] = &self.outgoing[self.written..]
            && let Poll::Ready(Ok(written @ 1..)) = Pin::new(&mut *pipe).poll_write(context, unsent)
        {
            self.written += written;
        }
        let _ = Pin::new(pipe).poll_flush(context);
        if self.has_spoken {
            self.outgoing.drain(..std::mem::take(&mut self.written));
        }
    }

    /// The next bytes from the relay. They are empty when it has only become ready to be written to.
    pub fn poll_receive<'a>(
        &mut self,
        context: &mut Context<'_>,
        buffer: &'a mut [u8],
        dialer: &mut Dialer,
    ) -> Poll<io::Result<&'a [u8]>> {
        if self.outgoing.len() > MAX_UNSENT_BYTES {
            return Poll::Ready(Err(io::Error::other("it does not read requests")));
        }
        let pipe = match &mut self.state {
            State::Open(pipe) => pipe,
            State::Dialing(dialing) => {
                self.state = State::Open(ready!(dialing.as_mut().poll(context))?);
                return Poll::Ready(Ok(&[]));
            }
        };
        let mut read = ReadBuf::new(buffer);
        ready!(Pin::new(pipe).poll_read(context, &mut read))?;
        let length = read.filled().len();
        let bytes = &buffer[..length];
        Poll::Ready(if bytes.is_empty() {
            Err(io::Error::other("it closed the connection"))
        } else if self.has_spoken || !WEB_ANSWERS.iter().any(|start| bytes.starts_with(start)) {
            self.has_spoken = true;
            Ok(bytes)
        } else if dialer.note_web_server(&self.relay) {
            (self.state, self.written) = (State::Dialing(dialer.dial(&self.relay)), 0);
            Ok(&[])
        } else {
            Err(io::Error::other("a web server answered in its place"))
        })
    }
}
