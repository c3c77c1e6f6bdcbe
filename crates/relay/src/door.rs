//! Accepts connections and deals them to the workers.
//!
//! It has a thread of its own because the kernel queues only a few thousand, and a subscriber that finds
//! the queue full waits a second for TCP to try again.

use std::io::{self, ErrorKind, Write};
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::{SockRef, TcpKeepalive};
use tickproof_core::wire::{Refusal, Reply};

use crate::mail::{MAIL, Mail};
use crate::quota::Claim;
use crate::relay::Shared;

/// Connections that the kernel may queue. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Unsent bytes that the kernel holds for one connection, so that a slow reader costs little there too.
const KERNEL_UNSENT_BYTES: u32 = 128 * 1024;
/// How long a peer may take nothing, or answer nothing, before the kernel ends its connection.
const DEAD_AFTER: Duration = Duration::from_secs(120);
/// The pause after `accept` fails, which it does while the machine is out of files or memory.
const RETRY_AFTER: Duration = Duration::from_millis(10);

/// An accepted connection.
pub(crate) struct Arrival {
    pub socket: TcpStream,
    pub peer: IpAddr,
    pub claim: Claim,
    pub at: Instant,
}

pub(crate) struct Door {
    listener: TcpListener,
    poll: Poll,
}

/// Has a socket deliver what was written to it before it closes. Otherwise it is reset.
pub(crate) fn close_in_order(socket: &TcpStream) {
    let _ = SockRef::from(socket).set_linger(None);
}

impl Door {
    /// Prepares for up to `sockets` connections. The waker makes [`Door::run`] return.
    pub fn new(listener: std::net::TcpListener, sockets: usize) -> io::Result<(Self, Waker)> {
        // Accepted sockets inherit all of these.
        let options = SockRef::from(&listener);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(DEAD_AFTER / 2))?;
        // If the process dies, each subscriber hears of it by one packet, where an orderly close takes four.
        options.set_linger(Some(Duration::ZERO))?;
        #[cfg(target_os = "linux")]
        {
            options.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
            options.set_tcp_user_timeout(Some(DEAD_AFTER))?;
        }
        options.set_nonblocking(true)?;
        options.listen(BACKLOG)?;
        // Linux closes a dead process's files from the highest number down, so from up there the port stops
        // accepting before any subscriber hears. It also grows the table of files, which would pause `accept` later.
        let highest = rustix::io::fcntl_dupfd_cloexec(listener.as_fd(), sockets.min(1 << 17) as i32);
        let listener = highest.map_or(listener, Into::into);
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, Token(0), Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), MAIL)?;
        Ok((Self { listener, poll }, waker))
    }

    pub fn run(mut self, shared: &Shared) {
        let (mut events, mut turn) = (Events::with_capacity(2), 0);
        let mut full = Vec::new();
        // Seats never take every file, so it is a crowd at the door that has, and that must stay away for long.
        let reason = "this relay has no open files left";
        Reply::Refused { id: None, refusal: Refusal::Congested, reason }.encode(&mut full);
        loop {
            let pause = match self.listener.accept() {
                Ok((mut socket, from)) => {
                    if let Some(claim) = shared.admission.sockets.try_claim(1, shared.admission.max_sockets) {
                        turn = (turn + 1) % shared.mailboxes.len();
                        shared.mailboxes[turn].post(Mail::Arrival(Arrival {
                            socket,
                            peer: from.ip(),
                            claim,
                            at: Instant::now(),
                        }));
                    } else {
                        shared.metrics.add_refusal(Refusal::Congested);
                        close_in_order(&socket);
                        let _ = socket.write(&full);
                    }
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    Some(RETRY_AFTER)
                }
            };
            if self.poll.poll(&mut events, pause).is_ok() && events.iter().any(|event| event.token() == MAIL)
            {
                return;
            }
        }
    }
}
