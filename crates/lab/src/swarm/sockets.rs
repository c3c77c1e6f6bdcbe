//! Datagram sockets that hundreds of seats share. Each seat sends from its own address, and gets what comes to that.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use foldhash::HashMap;
use libc::{in_addr, in_pktinfo};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrIn, sendmsg};
use parking_lot::Mutex;
use socket2::SockRef;
use tickproof_udp::{Inbox, Port};

/// The bit that marks a shared socket's token. The rest is its number.
pub const SHARED_SOCKET: usize = 1 << (usize::BITS - 3);
/// The buffer that a [`Port`] asks for.
const BUFFER_BYTES: usize = 8 << 20;
/// Each seat's part of a socket's buffer: seconds of the standard mix, where a socket is emptied every few milliseconds.
const BYTES_PER_SEAT: usize = 16 << 10;

/// The shared sockets of one crew of workers.
#[derive(Default)]
pub struct SharedSockets(Vec<SharedSocket>);

struct SharedSocket {
    port: Arc<Mutex<Port>>,
    /// Each seat's index in the crew, by its address.
    seats: HashMap<IpAddr, u32>,
    most_seats: usize,
}

/// One seat's use of a shared socket.
#[derive(Clone)]
pub struct Outlet {
    /// Sending takes no lock, or a thread of low priority could hold up the one that reads.
    file: RawFd,
    _port: Arc<Mutex<Port>>,
    address: IpAddr,
}

impl SharedSockets {
    /// Adds a seat. Two with the same address get different sockets, and so different ports.
    pub fn add(&mut self, index: usize, address: IpAddr) -> io::Result<Outlet> {
        let fits = |socket: &&mut SharedSocket| {
            socket.seats.len() < socket.most_seats && !socket.seats.contains_key(&address)
        };
        let socket = match self.0.iter_mut().rfind(fits) {
            Some(socket) => socket,
            None => self.0.push_mut(SharedSocket::bind()?),
        };
        socket.seats.insert(address, index as u32);
        Ok(Outlet { file: socket.port.lock().as_raw_fd(), _port: socket.port.clone(), address })
    }

    /// Has `registry` report each socket under its number, with [`SHARED_SOCKET`] added.
    pub fn register(&self, registry: &Registry) -> io::Result<()> {
        self.0.iter().enumerate().try_for_each(|(number, socket)| {
            let file = socket.port.lock().as_raw_fd();
            registry.register(&mut SourceFd(&file), Token(number | SHARED_SOCKET), Interest::READABLE)
        })
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Empties a socket, and passes on each datagram with the index of its seat.
    pub fn receive(&self, number: usize, inbox: &mut Inbox, mut each: impl FnMut(usize, &[u8])) {
        let (SharedSocket { port, seats, .. }, mut has_more) = (&self.0[number], true);
        while has_more {
            has_more = port.lock().receive(inbox);
            for (ends, bytes) in inbox.datagrams() {
                ends.local
                    .and_then(|address| seats.get(&address))
                    .inspect(|index| each(**index as usize, bytes));
            }
        }
    }
}

impl SharedSocket {
    /// A plain socket finds the port, since for a [`Port`] the kernel may choose one that another already has.
    fn bind() -> io::Result<Self> {
        let trial = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        SockRef::from(&trial).set_recv_buffer_size(BUFFER_BYTES)?;
        let (address, bytes) = (trial.local_addr()?, SockRef::from(&trial).recv_buffer_size()?);
        drop(trial);
        let port = Arc::new(Mutex::new(Port::bind(address)?));
        Ok(Self { port, seats: HashMap::default(), most_seats: bytes / BYTES_PER_SEAT })
    }
}

impl Outlet {
    /// Sends at once. What the kernel does not take is lost.
    pub fn send(&self, remote: SocketAddr, bytes: &[u8]) {
        let (SocketAddr::V4(remote), IpAddr::V4(local)) = (remote, self.address) else { return };
        let ipi_spec_dst = in_addr { s_addr: local.to_bits().to_be() };
        let source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: in_addr { s_addr: 0 } };
        let (control, remote) = ([ControlMessage::Ipv4PacketInfo(&source)], SockaddrIn::from(remote));
        let _ = sendmsg(self.file, &[IoSlice::new(bytes)], &control, MsgFlags::empty(), Some(&remote));
    }
}
