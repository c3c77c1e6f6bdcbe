//! One subscriber's non-blocking sockets.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

use super::browser::Browser;

/// The bit that marks a datagram socket's events, in its seat's token.
pub const DATAGRAM: usize = 1 << (usize::BITS - 2);

/// A connection and what is waiting to be sent on it.
pub struct Dialled {
    stream: TcpStream,
    unsent: Vec<u8>,
    browser: Option<Box<Browser>>,
}

impl Dialled {
    /// Starts to connect, from the subscribers' address at `place`. A failure may also show at the first read or write.
    pub fn open(address: SocketAddr, place: u32) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_linger(Some(Duration::ZERO))?;
        if let Some(source) = source(address, place) {
            socket.bind(&source.into())?;
        }
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Ok(Self { stream: TcpStream::from_std(socket.into()), unsent: Vec::new(), browser: None }),
        }
    }

    /// Has it speak as a browser does. Call it before anything is sent.
    pub fn speak_as(&mut self, browser: Browser) {
        self.browser = Some(Box::new(browser));
    }

    /// Has `registry` report this link under `token`.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Undoes [`Self::register`].
    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    /// Sends what is waiting and then `bytes`, as far as the socket takes them.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.unsent.extend_from_slice(bytes);
        if let Some(browser) = &mut self.browser {
            let sent = browser.send(&mut self.stream, &mut self.unsent);
            return sent
                .or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) });
        }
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
        let read = match &mut self.browser {
            Some(browser) => browser.receive(&mut self.stream, buffer),
            None => self.stream.read(buffer),
        };
        match read {
            Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection")),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    }
}

/// A socket for one subscriber's datagrams alone.
pub fn bind_datagrams(relay: SocketAddr, place: u32) -> io::Result<UdpSocket> {
    let any = if relay.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind(source(relay, place).unwrap_or(SocketAddr::new(any, 0)))
}

/// A seat's own address on loopback or a line. One address has 28,000 ports, and finding a free one slows down when half are taken.
pub fn source(relay: SocketAddr, place: u32) -> Option<SocketAddr> {
    let first = match relay.ip() {
        ip if ip == Ipv4Addr::LOCALHOST => Ipv4Addr::new(127, 1, 0, 0),
        ip if ip == crate::line::SERVERS => crate::line::SUBSCRIBERS,
        _ => return None,
    };
    Some((Ipv4Addr::from_bits(first.to_bits() + place), 0).into())
}
