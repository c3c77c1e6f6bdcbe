//! Sends datagrams as whole Ethernet frames. Whatever is not a plain case is left to the ordinary socket.

mod hops;
mod interface;
mod netlink;
mod xdp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use etherparse::PacketBuilder;
use parking_lot::Mutex;

use self::hops::Hops;
pub use self::interface::Interface;
use self::xdp::{MAX_PACKET_BYTES, Ring};
use crate::{Ends, Sent};

/// The hops that a packet may take, as Linux has it by default.
const HOP_LIMIT: u8 = 64;
/// The IP and UDP headers, of IPv4 and of IPv6.
const HEADER_BYTES: [usize; 2] = [28, 48];
/// Frames that leave in one system call.
const BATCH: usize = 32;
/// A longer train costs less through the socket, where it stays in one piece as far as the card.
const MAX_TRAIN: usize = 3;

/// One thread's way to an [`Interface`].
pub(crate) struct Framer {
    bound: SocketAddr,
    hops: Hops,
    ring: Arc<Mutex<Ring>>,
    is_flushed: bool,
    frames: Vec<u8>,
    /// Where each frame ends.
    ends: Vec<usize>,
}

impl Framer {
    pub fn new(interface: &Interface, bound: SocketAddr) -> io::Result<Self> {
        let hops = Hops::new(&interface.name, interface.index)?;
        Ok(Self {
            bound,
            hops,
            ring: interface.ring(),
            is_flushed: true,
            frames: Vec::new(),
            ends: Vec::new(),
        })
    }

    /// Says whether it took the train.
    #[inline]
    pub fn send(&mut self, ends: Ends, train: &[u8], segment: usize, sent: &mut Sent) -> bool {
        if self.ends.is_empty() {
            self.hops.follow(Instant::now());
        }
        let [from, to] =
            [ends.local.unwrap_or(self.bound.ip()), ends.remote.ip()].map(|ip| ip.to_canonical());
        let packet_bytes = HEADER_BYTES[usize::from(to.is_ipv6())] + segment.min(train.len());
        let hop = (train.len() <= MAX_TRAIN * segment).then(|| self.hops.find(from, to)).flatten();
        let Some(hop) = hop.filter(|hop| packet_bytes <= hop.mtu.min(MAX_PACKET_BYTES)) else { return false };
        for datagram in train.chunks(segment) {
            let frame = PacketBuilder::ethernet2(hop.from, hop.to);
            let packet = match (from, to) {
                (IpAddr::V4(from), IpAddr::V4(to)) => frame.ipv4(from.octets(), to.octets(), HOP_LIMIT),
                (IpAddr::V6(from), IpAddr::V6(to)) => frame.ipv6(from.octets(), to.octets(), HOP_LIMIT),
                _ => return false,
            };
            let udp = packet.udp(self.bound.port(), ends.remote.port());
            udp.write_to_vec(&mut self.frames, datagram).expect("it fits the MTU");
            self.ends.push(self.frames.len());
        }
        if self.ends.len() >= BATCH {
            self.flush(sent);
        }
        true
    }

    /// Says whether the card has taken them all. If not, call it again soon.
    pub fn flush(&mut self, sent: &mut Sent) -> bool {
        if !self.ends.is_empty() || !self.is_flushed {
            let mut start = 0;
            let frames = self.ends.iter().map(|end| &self.frames[std::mem::replace(&mut start, *end)..*end]);
            let mut ring = self.ring.lock();
            let taken = ring.queue(frames) as u64;
            self.is_flushed = ring.kick();
            sent.datagrams += taken;
            sent.frames += taken;
            sent.refused += self.ends.len() as u64 - taken;
            self.frames.clear();
            self.ends.clear();
        }
        self.is_flushed
    }
}
