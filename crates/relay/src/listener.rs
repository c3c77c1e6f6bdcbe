//! Accepts connections and deals them to the workers.
//!
//! It has a thread of its own because the kernel queues only a few thousand, and a subscriber that finds
//! the queue full waits a second for TCP to try again.

use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::SockRef;
use tickproof_core::Refusal;
use tickproof_protocol::Reply;

use crate::connection::close_in_order;
use crate::mailbox::{MAIL, Mail};
use crate::shared::Shared;

/// Connections that the kernel may queue. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Unsent bytes that the kernel holds for one connection, so that a slow reader costs little there too.
const KERNEL_UNSENT_BYTES: u32 = 128 * 1024;
/// The pause while no worker has time, or after `accept` fails, which it does while the machine is out of files or memory.
const RETRY_AFTER: Duration = Duration::from_millis(10);
/// How long connections wait for a file before they are refused. After an outage each subscriber opens several, and soon closes all but one.
const FILE_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Listener {
    listener: TcpListener,
    poll: Poll,
    is_open: bool,
}

impl Listener {
    /// Prepares for up to `sockets` connections. The waker makes [`Listener::run`] return.
    pub fn new(listener: std::net::TcpListener, sockets: usize) -> io::Result<(Self, Waker)> {
        // Accepted sockets inherit all of these.
        let options = SockRef::from(&listener);
        options.set_tcp_nodelay(true)?;
        // If the process dies, each subscriber hears of it by one packet, where an orderly close takes four.
        options.set_linger(Some(Duration::ZERO))?;
        options.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
        options.set_nonblocking(true)?;
        options.listen(BACKLOG)?;
        // Linux closes a dead process's files from the highest number down, so from up there the port stops
        // accepting before any subscriber hears. It also grows the table of files, which would pause `accept` later.
        let highest = rustix::io::fcntl_dupfd_cloexec(listener.as_fd(), sockets.min(1 << 17) as i32);
        let listener = highest.map_or(listener, Into::into);
        let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
        poll.registry().register(&mut listener, Token(0), Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), MAIL)?;
        Ok((Self { listener, poll, is_open: true }, waker))
    }

    /// While no worker has time, the kernel's queue takes nothing more, so that it drops connections before their handshake.
    fn set_open(&mut self, is_open: bool) {
        if std::mem::replace(&mut self.is_open, is_open) != is_open
            && let Err(error) = SockRef::from(&self.listener).listen(if is_open { BACKLOG } else { 0 })
        {
            tracing::debug!(%error, "cannot change the queue of connections");
        }
    }

    pub fn run(mut self, shared: &Shared) {
        let (mut events, mut turn) = (Events::with_capacity(2), 0);
        let (mut full, mut lacks_files_since) = (Vec::new(), None);
        // Leases never take every file, so it is a crowd of newcomers that has, and that must stay away for long.
        let reason = "this relay has no open files left";
        Reply::Refused { id: None, refusal: Refusal::Congested, reason }.encode(&mut full);
        // An address that has its share cannot be left to wait in the kernel's queue, where it would hold up the others.
        let (mut bye, mut over_share): (_, Option<[Instant; 2]>) = (Vec::new(), None);
        Reply::Bye.encode(&mut bye);
        loop {
            let (workers, now) = (shared.mailboxes.len(), Instant::now());
            let has_time =
                |worker: &usize| shared.reports[*worker].lock().backed_up_at.is_none_or(|at| now < at);
            lacks_files_since = shared.files.are_taken().then(|| lacks_files_since.unwrap_or(now));
            let waits_for_file = lacks_files_since.is_some_and(|since| now - since < FILE_WAIT);
            let next =
                (1..=workers).map(|step| (turn + step) % workers).find(has_time).filter(|_| !waits_for_file);
            self.set_open(next.is_some());
            let accepted = next
                .ok_or(io::Error::from(ErrorKind::ResourceBusy))
                .and_then(|next| Ok((next, self.listener.accept()?)));
            let pause = match accepted {
                Ok((next, (mut socket, from))) => {
                    if let Some(file) = shared.files.take(from.ip()) {
                        turn = next;
                        shared.mailboxes[turn].post(Mail::Accepted(socket, from.ip(), file));
                    } else {
                        let since = over_share
                            .filter(|[_, last]| now - *last < FILE_WAIT)
                            .map_or(now, |[since, _]| since);
                        over_share = Some([since, now]);
                        let may_pass = !shared.files.are_taken() && now - since < FILE_WAIT;
                        shared.turned_away.fetch_add(1, Relaxed);
                        close_in_order(&socket);
                        let _ = socket.write(if may_pass { &bye } else { &full });
                    }
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => None,
                Err(_) if next.is_none() => Some(RETRY_AFTER),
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
