//! Reads what comes by datagram, on a thread of its own: it answers pings, and hands the rest to the workers.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use tickproof_core::wire::{self, Ping, Repair};

use super::addressee;
use super::usher::Usher;
use crate::mail::{MAIL, Mail};
use crate::metrics::Count;
use crate::relay::Shared;

/// The pause after each round of reading, since a wake-up costs more than several updates.
const PAUSE: Duration = Duration::from_millis(10);
/// Datagrams read in a round, so that a flood of them takes part of one core at most.
const ROUND: usize = 500;

pub(crate) struct Inbox(Poll);

impl Inbox {
    /// The waker makes [`Inbox::run`] return.
    pub fn new(sockets: &[UdpSocket]) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        for socket in sockets {
            poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(0), Interest::READABLE)?;
        }
        let waker = Waker::new(poll.registry(), MAIL)?;
        Ok((Self(poll), waker))
    }

    pub fn run(mut self, shared: &Shared) {
        let (mut events, mut drained) = (Events::with_capacity(shared.udp.len() + 1), true);
        let mut usher = Usher::new();
        loop {
            let polled = self.0.poll(&mut events, (!drained).then_some(Duration::ZERO));
            if polled.is_ok() && events.iter().any(|event| event.token() == MAIL) {
                return;
            }
            drained = true;
            for socket in &shared.udp {
                drained &=
                    (0..ROUND.div_ceil(shared.udp.len())).any(|_| read(socket, &mut usher, shared).is_err());
            }
            std::thread::sleep(PAUSE);
        }
    }
}

fn read(socket: &UdpSocket, usher: &mut Usher, shared: &Shared) -> io::Result<()> {
    let mut buffer = [0; 64];
    let (length, from) = socket.recv_from(&mut buffer)?;
    if let Some(ping) = Ping::decode(&buffer[..length]) {
        shared.metrics.add(Count::Pings, 1);
        // An answer that the kernel does not take is one that was lost.
        let _ = socket.send_to(&ping.answer(usher.judge(&ping, shared)), from);
    } else if let Some(ticket) = wire::read_knock(&buffer[..length])
        && let Some(mailbox) = shared.mailboxes.get(addressee(&ticket).0)
    {
        mailbox.leave(Mail::Knock(ticket, from));
    } else if let Some(repair) = Repair::decode(&buffer[..length])
        && let Some(mailbox) = shared.mailboxes.get(addressee(&repair.ticket).0)
    {
        mailbox.post(Mail::Repair(repair, from));
    }
    Ok(())
}
