//! When a worker reads its UDP socket.
//!
//! Renewals and echoes come one by one, and waking for one costs as much as ten updates. So after a request the socket
//! is left unwatched for a moment, and read when that is over or the worker is awake anyway.

use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use tickproof_core::{MS, Nanos};
use tickproof_udp::{Ends, Inbox, Port};

/// The longest that a request waits for that. It is well within the jitter that subscribers allow for.
const REST: Nanos = 5 * MS;
/// Batches of datagrams that are read in a turn: about as many requests as a turn can answer.
const TURN_READS: usize = 4;

pub(super) struct Reader {
    inbox: Inbox,
    token: Token,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The next datagram wakes the worker.
    Watched,
    /// It has, and the socket is still watched.
    Woken,
    /// It is to be read by then.
    Unwatched(Nanos),
}

impl Reader {
    /// Its socket's events will have this `token`.
    pub fn new(token: Token) -> Self {
        Self { inbox: Inbox::default(), token, state: State::Unwatched(0) }
    }

    pub fn notice(&mut self) {
        self.state = State::Woken;
    }

    /// When to call [`Self::read`] if no event comes.
    pub fn deadline(&self) -> Option<Nanos> {
        if let State::Unwatched(until) = self.state { Some(until) } else { None }
    }

    /// Gives `take` some of the datagrams that wait.
    pub fn read(&mut self, port: &Port, registry: &Registry, now: Nanos, mut take: impl FnMut(Ends, &[u8])) {
        let socket = &mut SourceFd(&port.as_raw_fd());
        match self.state {
            State::Watched => return,
            State::Woken => registry.deregister(socket).expect("the socket is watched"),
            State::Unwatched(_) => {}
        }
        let (mut count, mut reads) = (0, 0..TURN_READS);
        let mut has_more = true;
        while has_more && reads.next().is_some() {
            has_more = port.receive(&mut self.inbox);
            count += self.inbox.datagrams().map(|(ends, bytes)| take(ends, bytes)).count();
        }
        self.state = match self.state {
            _ if has_more => State::Unwatched(now),
            // A crowd must not overflow the socket's buffer.
            _ if reads.start > 1 => State::Unwatched(now + MS),
            State::Unwatched(until) if count == 0 && now < until => self.state,
            _ if count == 0 && registry.register(socket, self.token, Interest::READABLE).is_ok() => {
                State::Watched
            }
            _ => State::Unwatched(now + REST),
        };
    }
}
