//! Sends datagrams as whole Ethernet frames. Whatever is not a plain case is left to the ordinary socket.

mod frame;
mod hops;
mod interface;
mod netlink;
mod xdp;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use self::hops::{Hop, Hops};
pub use self::interface::Interface;
use self::xdp::{MAX_PACKET_BYTES, Ring};
use crate::queue::Queue;
use crate::{Ends, Sent};

/// The IP and UDP headers, of IPv4 and of IPv6.
const HEADER_BYTES: [usize; 2] = [28, 48];
/// A longer train costs less through the socket, where it stays in one piece as far as the card.
const MAX_TRAIN: usize = 3;

/// One thread's way to an [`Interface`].
pub(crate) struct Framer {
    bound: SocketAddr,
    hops: Hops,
    ring: Arc<Mutex<Ring>>,
    is_flushed: bool,
    /// Scratch space: where each of a queue's trains goes.
    found: Vec<Option<Hop>>,
}

impl Framer {
    pub fn new(interface: &Interface, bound: SocketAddr) -> io::Result<Self> {
        let hops = Hops::new(&interface.name, interface.index, bound.port())?;
        Ok(Self { bound, hops, ring: interface.ring(), is_flushed: true, found: Vec::new() })
    }

    /// Sends the trains that it can, and leaves the others in the queue. Says whether the card has taken every frame.
    pub fn take(&mut self, queue: &mut Queue, sent: &mut Sent) -> bool {
        if queue.trains.is_empty() && self.is_flushed {
            return true;
        }
        self.hops.follow(Instant::now());
        let addresses = |ends: Ends| {
            [ends.local.unwrap_or(self.bound.ip()), ends.remote.ip()].map(|ip| ip.to_canonical())
        };
        // All are looked up first, so that their cache misses overlap.
        self.found.extend(queue.trains.iter().map(|train| {
            let [from, to] = addresses(train.ends);
            let bytes = HEADER_BYTES[usize::from(to.is_ipv6())] + train.segment.min(train.bytes.len());
            let is_plain = train.bytes.len() <= MAX_TRAIN * train.segment && from.is_ipv6() == to.is_ipv6();
            is_plain
                .then(|| self.hops.find((from, to, train.ends.remote.port())))?
                .filter(|hop| bytes <= hop.mtu.min(MAX_PACKET_BYTES))
        }));
        let (mut ring, mut found) = (self.ring.lock(), self.found.drain(..));
        ring.take_back();
        queue.trains.retain(|train| {
            let Some(hop) = found.next().flatten() else { return true };
            for datagram in queue.bytes[train.bytes.clone()].chunks(train.segment) {
                let ports = [self.bound.port(), train.ends.remote.port()];
                let taken = u64::from(
                    ring.queue(|room| frame::write(&hop, addresses(train.ends), ports, datagram, room)),
                );
                (sent.datagrams, sent.frames) = (sent.datagrams + taken, sent.frames + taken);
                sent.refused += 1 - taken;
            }
            false
        });
        self.is_flushed = ring.kick();
        self.is_flushed
    }
}
