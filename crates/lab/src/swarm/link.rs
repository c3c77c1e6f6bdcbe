//! One subscriber's non-blocking connection to one relay.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

/// The bit that marks a datagram socket's events, in its connection's token.
pub const DATAGRAM: usize = 1 << (usize::BITS - 2);

/// A connection and what is waiting to be sent on it.
pub struct Link {
    stream: TcpStream,
    unsent: Vec<u8>,
    /// Its own, since a shared one would flatter the relay's cost on loopback.
    datagrams: Option<UdpSocket>,
}

impl Link {
    /// Starts to connect. A failure may also show at the first read or write.
    pub fn open(address: SocketAddr, seat: u64) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        if address.ip() == Ipv4Addr::LOCALHOST {
            // One source address has 28,000 ports, and finding a free one slows down when half are taken.
            let source = Ipv4Addr::from_bits(0x7f01_0000 + (seat % (1 << 22)) as u32);
            socket.bind(&SocketAddr::new(IpAddr::V4(source), 0).into())?;
        }
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Ok(Self { stream: TcpStream::from_std(socket.into()), unsent: Vec::new(), datagrams: None }),
        }
    }

    /// Has `registry` report this link under `token`, and its datagrams with [`DATAGRAM`] added.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.datagrams.iter_mut().try_for_each(|socket| {
            registry.register(socket, Token(token.0 | DATAGRAM), Interest::READABLE)
        })?;
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Undoes [`Self::register`].
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.datagrams.iter_mut().try_for_each(|socket| registry.deregister(socket))?;
        registry.deregister(&mut self.stream)
    }

    /// Sends what is waiting and then `bytes`, as far as the socket takes them.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unsent.extend_from_slice(bytes);
        while !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(count) => self.unsent = self.unsent.split_off(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads what has come, which may be nothing. The end of the stream is an error.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stream.read(buffer) {
            Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    }

    /// Sends a datagram to the relay, from the connection's address.
    pub fn knock(&mut self, bytes: &[u8], registry: &Registry, token: Token) -> io::Result<()> {
        if self.datagrams.is_none() {
            let mut socket = UdpSocket::bind(SocketAddr::new(self.stream.local_addr()?.ip(), 0))?;
            socket.connect(self.stream.peer_addr()?)?;
            registry.register(&mut socket, Token(token.0 | DATAGRAM), Interest::READABLE)?;
            self.datagrams = Some(socket);
        }
        // A knock that fails is one that was lost, and is repeated.
        self.datagrams.iter().for_each(|socket| drop(socket.send(bytes)));
        Ok(())
    }

    /// The length of the next datagram, if one has come.
    pub fn receive_datagram(&self, buffer: &mut [u8]) -> Option<usize> {
        self.datagrams.as_ref()?.recv(buffer).ok()
    }
}
