//! One subscriber's non-blocking sockets.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use nix::errno::Errno;
use socket2::{Domain, Socket, Type};
use tickproof_core::Fetch;
use tickproof_delivery::LinkId;

use super::Scene;
use super::browser::Browser;
use super::guest::Prefetch;

/// A socket's token is its seat's, with one of the bits from here on that says which of the seat's sockets it is.
const SOCKETS_SHIFT: u32 = 40;
/// All those bits.
pub const ANY_SOCKET: usize = DATAGRAM * 2 - (1 << SOCKETS_SHIFT);
/// That of its socket for datagrams.
pub const DATAGRAM: usize = 1 << (SOCKETS_SHIFT + LINK_BITS);
const LINK_BITS: u32 = 16;

/// The bit of a connection. Two may have the same, and are then read together.
pub fn bit_of(link: LinkId) -> usize {
    1 << (SOCKETS_SHIFT + link.0 % LINK_BITS)
}

/// The socket option of Linux 6.3 that narrows the ports from which the kernel chooses.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;

/// Where a subscriber's packets come from.
pub struct Origin {
    /// The place of its address among the subscribers'.
    pub place: u32,
    /// The ports that it keeps to, if it cannot have that address.
    pub ports: Option<RangeInclusive<u16>>,
}

impl Origin {
    pub(super) fn of(Scene { run, local_ports, .. }: &Scene, seat: u64) -> Self {
        let place = run.workload.address_of(seat);
        Self { place, ports: run.workload.ports_of(place, local_ports) }
    }

    #[allow(unsafe_code, reason = "no library has this option")]
    fn socket(&self, relay: SocketAddr, kind: Type) -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(relay), kind.nonblocking(), None)?;
        if let Some(ports) = self.ports.as_ref().filter(|_| source(relay, self.place).is_none()) {
            let range = u32::from(*ports.end()) << 16 | u32::from(*ports.start());
            let (file, value) = (socket.as_raw_fd(), (&raw const range).cast());
            // SAFETY: the socket is open, and `value` points at four bytes that outlive the call.
            Errno::result(unsafe {
                libc::setsockopt(file, libc::IPPROTO_IP, IP_LOCAL_PORT_RANGE, value, 4)
            })?;
        }
        Ok(socket)
    }
}

/// A connection and what is waiting to be sent on it.
pub struct Dialled {
    stream: TcpStream,
    unsent: Vec<u8>,
    browser: Option<Box<Browser>>,
}

impl Dialled {
    /// Starts to connect, from `origin`. A failure may also show at the first read or write.
    pub fn open(address: SocketAddr, origin: &Origin) -> io::Result<Self> {
        let socket = origin.socket(address, Type::STREAM)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_linger(Some(Duration::ZERO))?;
        if let Some(source) = source(address, origin.place) {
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

    /// Has the processor fetch its layers.
    #[inline]
    pub fn fetch_ahead(&self) {
        self.browser.as_deref().into_iter().for_each(Prefetch::one);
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
pub fn bind_datagrams(relay: SocketAddr, origin: &Origin) -> io::Result<UdpSocket> {
    let any = if relay.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = origin.socket(relay, Type::DGRAM)?;
    socket.bind(&source(relay, origin.place).unwrap_or(SocketAddr::new(any, 0)).into())?;
    Ok(UdpSocket::from_std(socket.into()))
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
