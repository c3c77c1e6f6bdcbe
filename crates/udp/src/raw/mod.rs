//! Sends datagrams as whole Ethernet frames. Whatever is not a plain case is left to the ordinary socket.

mod hops;
mod netlink;
mod packet;
mod xdp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use etherparse::PacketBuilder;
use parking_lot::Mutex;

use self::hops::Hops;
use self::netlink::Netlink;
use crate::{Ends, Sent};

/// The hops that a packet may take, as Linux has it by default.
const HOP_LIMIT: u8 = 64;
/// The IPv6 and UDP headers, which are longer than IPv4's.
const HEADER_BYTES: [usize; 2] = [28, 48];
/// Frames that leave in one system call.
const BATCH: usize = 32;
/// A longer train costs less through the socket, where it stays in one piece as far as the card.
const MAX_TRAIN: usize = 3;

/// A network interface that a process may write frames to.
pub struct Interface {
    name: String,
    index: u32,
    rings: Vec<Arc<Mutex<xdp::Ring>>>,
    users: AtomicUsize,
}

impl Interface {
    /// Opens it for as many `threads`.
    pub fn open(name: &str, threads: usize) -> io::Result<Self> {
        let index = Netlink::open()?.card(name)?.index;
        let mut rings = Vec::new();
        if std::env::var_os("TICKPROOF_PACKET_SOCKET").is_none() {
            rings.push(Arc::new(xdp::Ring::open(index, 0)?.into()));
            let more = (1..threads as u32).map_while(|queue| xdp::Ring::open(index, queue).ok());
            rings.extend(more.map(|ring| Arc::new(ring.into())));
        }
        Ok(Self { name: name.into(), index, rings, users: 0.into() })
    }
}

enum Sender {
    Xdp(Arc<Mutex<xdp::Ring>>),
    Packet(packet::Socket),
}

/// One thread's way to an [`Interface`].
pub(crate) struct Framer {
    bound: SocketAddr,
    hops: Hops,
    sender: Sender,
    frames: Vec<u8>,
    /// Where each frame ends.
    ends: Vec<usize>,
}

impl Framer {
    pub fn new(interface: &Interface, bound: SocketAddr) -> io::Result<Self> {
        let sender = match interface.rings.len() {
            0 => Sender::Packet(packet::Socket::open(interface.index)?),
            rings => Sender::Xdp(interface.rings[interface.users.fetch_add(1, Relaxed) % rings].clone()),
        };
        let hops = Hops::new(&interface.name, interface.index)?;
        Ok(Self { bound, hops, sender, frames: Vec::new(), ends: Vec::new() })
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
        let Some(hop) = hop.filter(|hop| packet_bytes <= hop.mtu.min(1500)) else { return false };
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

    pub fn flush(&mut self, sent: &mut Sent) {
        if self.ends.is_empty() {
            return;
        }
        let mut start = 0;
        let frames = self.ends.iter().map(|end| &self.frames[std::mem::replace(&mut start, *end)..*end]);
        let taken = match &mut self.sender {
            Sender::Xdp(ring) => ring.lock().send(frames),
            Sender::Packet(socket) => socket.send(frames),
        };
        sent.datagrams += taken as u64;
        sent.frames += taken as u64;
        sent.refused += (self.ends.len() - taken) as u64;
        self.frames.clear();
        self.ends.clear();
    }
}
