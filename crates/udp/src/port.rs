//! One thread's socket on a shared UDP port.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};

use nix::sys::socket::{setsockopt, sockopt as nix_sockopt};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};

use crate::batch::Batch;
use crate::queue::{Queue, Train};
use crate::raw::Framer;
use crate::{Ends, Inbox, Interface, RouteNote, Sent};

/// Asked of the kernel for each direction: an epoch's datagrams, or the requests of a mass failover.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// Datagrams leave once this much waits. Each change between the sender's code and the kernel's starts with cold
/// caches, and this much still fits a core's own.
const BATCH_BYTES: usize = 192 << 10;

/// One thread's socket on a port. The kernel gives each peer's datagrams to one of the port's sockets.
pub struct Port {
    socket: UdpSocket,
    address: SocketAddr,
    queue: Queue,
    batch: Batch,
    framer: Option<Framer>,
    sent: Sent,
}

impl Port {
    /// Binds a socket that never blocks, beside any others of this user's on the address.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        // Never fragment: on a narrower path the datagram is lost, and its subscriber asks for smaller ones.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::PROBE)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
            sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::PROBE)?;
        }
        match address {
            _ if !address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => setsockopt(&socket, nix_sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, nix_sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        let address = socket.local_addr()?;
        Ok(Self {
            socket,
            address,
            queue: Queue::default(),
            batch: Batch::default(),
            framer: None,
            sent: Sent::default(),
        })
    }

    /// Where it is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// From now on, [noted](Self::send_noted) datagrams whose route leads through `interface` leave as raw frames.
    pub fn send_raw(&mut self, interface: &Interface) -> io::Result<()> {
        self.framer = Some(Framer::new(interface, self.address)?);
        Ok(())
    }

    /// Has the kernel drop the datagrams that a classic BPF program rejects, or with `None` ends that.
    pub fn set_filter(&self, program: Option<&[SockFilter]>) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        program.map_or_else(|| socket.detach_filter(), |program| socket.attach_filter(program))
    }

    /// Replaces what `inbox` holds, and says whether more may wait.
    pub fn receive(&self, inbox: &mut Inbox) -> bool {
        inbox.fill(&self.socket)
    }

    /// Queues a train: datagrams of `segment` bytes each, but for the last. They leave by the next [`Self::flush`].
    #[inline]
    pub fn send(&mut self, ends: Ends, train: &[u8], segment: usize) {
        let start = self.queue.bytes.len();
        self.queue.bytes.extend_from_slice(train);
        self.queue.trains.push(Train { ends, bytes: start..self.queue.bytes.len(), segment });
        if self.queue.bytes.len() >= BATCH_BYTES {
            self.flush();
        }
    }

    /// The same for a peer that is sent to again and again, and so may get raw frames.
    #[inline]
    pub fn send_noted(&mut self, ends: Ends, note: &mut RouteNote, train: &[u8], segment: usize) {
        if !self
            .framer
            .as_mut()
            .is_some_and(|framer| framer.offer(ends, note, train, segment, &mut self.sent))
        {
            self.send(ends, train, segment);
        }
    }

    /// Sends all that is queued. After a false, raw frames still wait for the card: call it again in a millisecond.
    pub fn flush(&mut self) -> bool {
        let is_flushed = self.framer.as_mut().is_none_or(Framer::flush);
        self.batch.send(&self.queue, &self.socket, &mut self.sent, std::time::Instant::now);
        self.queue.bytes.clear();
        self.queue.trains.clear();
        is_flushed
    }

    /// Whether the kernel has lately refused a datagram as longer than its own interface takes. The whole train is lost then, so
    /// no peer can tell what was wrong.
    #[inline]
    pub fn is_narrow(&self) -> bool {
        self.batch.narrow_at.is_some()
    }

    /// The counts so far.
    pub fn sent(&self) -> Sent {
        self.sent
    }
}

impl AsRawFd for Port {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
