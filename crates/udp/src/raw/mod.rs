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

use self::hops::Hops;
pub use self::interface::Interface;
use self::xdp::{MAX_PACKET_BYTES, Ring};
use crate::{Ends, RouteNote, Sent};

/// The IP and UDP headers, of IPv4 and of IPv6.
const HEADER_BYTES: [usize; 2] = [28, 48];
/// A longer train costs less through the socket, where it stays in one piece as far as the card.
const MAX_TRAIN: usize = 3;
/// Frames leave once this many trains wait, so that the ring has room for them all.
const BATCH_TRAINS: usize = 128;

/// One thread's way to an [`Interface`].
pub(crate) struct Framer {
    bound: SocketAddr,
    hops: Hops,
    ring: Arc<Mutex<Ring>>,
    is_flushed: bool,
    /// The trains that it has been offered since the last flush.
    offered: usize,
}

impl Framer {
    pub fn new(interface: &Interface, bound: SocketAddr) -> io::Result<Self> {
        let hops = Hops::new(&interface.name, interface.index, bound.port())?;
        Ok(Self { bound, hops, ring: interface.ring(), is_flushed: true, offered: 0 })
    }

    /// Writes a train's frames into the ring, or says that the train is left to the socket.
    #[inline]
    pub fn offer(
        &mut self,
        ends: Ends,
        note: &mut RouteNote,
        train: &[u8],
        segment: usize,
        sent: &mut Sent,
    ) -> bool {
        if self.offered == BATCH_TRAINS {
            self.flush();
        }
        if self.offered == 0 {
            self.hops.follow(Instant::now());
            self.ring.lock().take_back();
        }
        self.offered += 1;
        let addresses @ [from, to] =
            [ends.local.unwrap_or(self.bound.ip()), ends.remote.ip()].map(|ip| ip.to_canonical());
        let bytes = HEADER_BYTES[usize::from(to.is_ipv6())] + segment.min(train.len());
        let is_plain = train.len() <= MAX_TRAIN * segment && from.is_ipv6() == to.is_ipv6();
        let hop = is_plain.then(|| self.hops.find((from, to, ends.remote.port()), note)).flatten();
        let Some(hop) = hop.filter(|hop| bytes <= hop.mtu.min(MAX_PACKET_BYTES)) else { return false };
        let (mut ring, ports) = (self.ring.lock(), [self.bound.port(), ends.remote.port()]);
        for datagram in train.chunks(segment) {
            let taken = u64::from(ring.queue(|room| frame::write(&hop, addresses, ports, datagram, room)));
            (sent.datagrams, sent.frames) = (sent.datagrams + taken, sent.frames + taken);
            sent.refused += 1 - taken;
        }
        true
    }

    /// Sends the frames that it has written, and says whether the card has taken them all.
    pub fn flush(&mut self) -> bool {
        if std::mem::take(&mut self.offered) > 0 || !self.is_flushed {
            self.is_flushed = self.ring.lock().kick();
        }
        self.is_flushed
    }
}
