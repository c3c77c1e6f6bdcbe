//! A subscriber's socket, with TLS and WebSocket taken off if its first bytes ask for them.

mod bursts;
mod tls;

use std::io::{self, ErrorKind, Read, Write};
use std::slice;

use mio::net::TcpStream;
use socket2::SockRef;
use tickproof_delivery::relay::RESEND_MARGIN;
use tickproof_dial::{TcpInfo, set_resend_margin};
use tickproof_feed::Arrival;
use tickproof_forest::fetch::fetch_all;
use tickproof_protocol::PREAMBLE;

use self::bursts::Bursts;
use self::tls::Tls;
use crate::Certificate;
use crate::websocket::{self, WebSocket};

/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;
/// The first byte of a preamble. No HTTP method that a browser sends starts with it.
const BARE: u8 = PREAMBLE[0];
/// The most that is read of one connection before the next has its turn.
const READ_BYTES: usize = 4096;

/// A byte stream that never blocks, and holds no buffer while its peer keeps up.
pub(crate) struct Connection {
    socket: TcpStream,
    /// What the kernel has not taken yet, from `sent` on.
    unsent: Vec<u8>,
    sent: usize,
    kind: Kind,
    bursts: Bursts,
    is_far: bool,
}

enum Kind {
    /// Too few bytes have come to tell.
    Unknown(Vec<u8>),
    Bare,
    Layered(Layers),
}

struct Layers {
    tls: Option<Box<Tls>>,
    framing: Framing,
}

enum Framing {
    Unknown,
    Bare,
    WebSocket(Box<WebSocket>),
}

/// Scratch space that connections share.
#[derive(Default)]
pub(crate) struct Buffers {
    /// What the last [`Connection::receive`] gave.
    pub plain: Vec<u8>,
    /// Bytes that are to go inside TLS.
    inner: Vec<u8>,
    /// Bytes for a socket. [`Connection::wrap`] adds to them, and its other methods replace them.
    pub wire: Vec<u8>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Received {
    All,
    /// More may wait.
    More,
    /// The peer is a downstream relay or an exchange node.
    Feed(Arrival),
}

impl Connection {
    pub fn new(socket: TcpStream) -> Self {
        let is_far = TcpInfo::of(&socket).round_trip > RESEND_MARGIN;
        if is_far {
            set_resend_margin(&socket, RESEND_MARGIN);
        }
        Self {
            socket,
            unsent: Vec::new(),
            sent: 0,
            kind: Kind::Unknown(Vec::new()),
            bursts: Bursts::default(),
            is_far,
        }
    }

    /// Whether the network cannot read it.
    pub fn is_encrypted(&self) -> bool {
        matches!(&self.kind, Kind::Layered(layers) if layers.tls.is_some())
    }

    /// Whether the next [`Self::receive`] may take the public-key arithmetic of a TLS handshake.
    pub fn awaits_keys(&self) -> bool {
        match &self.kind {
            Kind::Unknown(earlier) => {
                let mut next = [0];
                let peek = || self.socket.peek(&mut next).ok().map(|_| next[0]);
                earlier.first().copied().or_else(peek) == Some(TLS_HANDSHAKE)
            }
            Kind::Bare => false,
            Kind::Layered(layers) => layers.tls.as_ref().is_some_and(|tls| !tls.has_keys()),
        }
    }

    /// Whether the kernel has refused bytes that are still waiting.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// See [`Wire::resends_soon`](tickproof_delivery::relay::Wire::resends_soon).
    pub fn resends_soon(&self) -> bool {
        let info = TcpInfo::of(&self.socket);
        info.resend_after.is_some_and(|after| after < 2 * info.round_trip)
    }

    /// See [`Wire::is_far_and_lossy`](tickproof_delivery::relay::Wire::is_far_and_lossy).
    pub fn is_far_and_lossy(&self) -> bool {
        self.is_far
            .then(|| TcpInfo::of(&self.socket))
            .is_some_and(|info| info.retransmitted > info.sent / 100)
    }

    /// The memory that those bytes take.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Reads once, and leaves what that carried in `buffers`, even if it ends in an error.
    pub fn receive(
        &mut self,
        buffers: &mut Buffers,
        certificate: Option<&Certificate>,
    ) -> io::Result<Received> {
        buffers.plain.clear();
        let mut bytes = [0; READ_BYTES];
        let count = match self.socket.read(&mut bytes) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Received::All),
            read => read?,
        };
        let (mut wire, start) = (&bytes[..count], &mut Vec::new());
        if let Kind::Unknown(earlier) = &mut self.kind {
            earlier.extend_from_slice(wire);
            if earlier.len() < PREAMBLE.len() {
                return Ok(Received::All);
            } else if earlier.starts_with(&tickproof_feed::PREFIX) {
                return Ok(Received::Feed(Arrival::Direct(std::mem::take(earlier))));
            }
            std::mem::swap(start, earlier);
            (self.kind, wire) = (Kind::of(start[0], certificate)?, start);
        }
        if let Kind::Layered(layers) = &mut self.kind {
            let (opened, is_feed) = (layers.open(wire, buffers), layers.is_feed());
            self.write(&buffers.wire).and(opened)?;
            if is_feed {
                // Beside TLS, the feed is served in the clear.
                let upgraded = (!self.is_encrypted()).then_some(Received::Feed(Arrival::Upgraded));
                return upgraded.ok_or(ErrorKind::Unsupported.into());
            }
        } else {
            buffers.plain.extend_from_slice(wire);
        }
        Ok(if count == READ_BYTES { Received::More } else { Received::All })
    }

    /// Sends whole frames in one write, and keeps what the kernel does not take.
    pub fn send(&mut self, plain: &[u8], buffers: &mut Buffers) -> io::Result<()> {
        if let Kind::Bare = self.kind {
            return self.write(plain);
        }
        buffers.wire.clear();
        self.wrap(plain, buffers)?;
        self.write(&buffers.wire)
    }

    /// Has the processor fetch what [`Self::wrap`] will read, which was last used an epoch or more ago.
    #[inline]
    pub fn fetch_ahead(&self) {
        let Kind::Layered(Layers { tls, framing }) = &self.kind else { return };
        if let Some(tls) = tls {
            fetch_all::<Tls>(slice::from_ref(tls));
        }
        if let Framing::WebSocket(socket) = framing {
            fetch_all::<WebSocket>(slice::from_ref(socket));
        }
    }

    /// The first half of [`Self::send`]. What it adds to `buffers.wire` must be this connection's next write.
    #[inline]
    pub fn wrap(&mut self, plain: &[u8], buffers: &mut Buffers) -> io::Result<()> {
        let layers = match &mut self.kind {
            Kind::Bare => return buffers.wire.write_all(plain),
            Kind::Layered(layers) => layers,
            // Frames would be nonsense to a peer that speaks TLS or HTTP.
            Kind::Unknown(_) => return Err(ErrorKind::NotConnected.into()),
        };
        buffers.inner.clear();
        match &layers.framing {
            Framing::WebSocket(socket) if socket.is_open() => {
                websocket::start_message(plain.len(), &mut buffers.inner)
            }
            Framing::Bare => {}
            _ => return Err(ErrorKind::NotConnected.into()),
        }
        buffers.inner.extend_from_slice(plain);
        layers.seal(buffers)
    }

    /// The second half of [`Self::send`].
    #[inline]
    pub fn write(&mut self, wire: &[u8]) -> io::Result<()> {
        self.bursts.prepare(&self.socket, wire.len());
        let taken = if self.is_blocked() { 0 } else { write_some(&self.socket, wire)? };
        self.unsent.extend_from_slice(&wire[taken..]);
        Ok(())
    }

    /// Writes what is waiting, as far as the kernel takes it.
    pub fn flush(&mut self) -> io::Result<()> {
        self.sent += write_some(&self.socket, &self.unsent[self.sent..])?;
        if self.sent == self.unsent.len() {
            (self.unsent, self.sent) = (Vec::new(), 0);
        }
        Ok(())
    }

    /// Says goodbye in each layer. A peer that has stopped reading is reset, which frees the kernel's memory too.
    pub fn close(mut self, buffers: &mut Buffers) {
        if let Kind::Layered(layers) = &mut self.kind {
            buffers.inner.clear();
            buffers.wire.clear();
            if let Framing::WebSocket(socket) = &mut layers.framing {
                socket.close(&mut buffers.inner);
            }
            // It ends whether or not that fits.
            _ = layers.seal(buffers).and_then(|()| self.write(&buffers.wire));
        }
        if !self.is_blocked() {
            close_in_order(&self.socket);
        }
    }

    pub fn into_socket(self) -> TcpStream {
        close_in_order(&self.socket);
        self.socket
    }
}

/// Has a socket deliver what was written to it before it closes. Otherwise it is reset.
pub(crate) fn close_in_order(socket: &TcpStream) {
    _ = SockRef::from(socket).set_linger(None);
}

/// Writes until all is taken or the socket would block, after which it reports when it is writable.
#[inline]
fn write_some(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut taken = 0;
    while taken < bytes.len() {
        match socket.write(&bytes[taken..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            written => taken += written?,
        }
    }
    Ok(taken)
}

impl Kind {
    fn of(first_byte: u8, certificate: Option<&Certificate>) -> io::Result<Self> {
        let tls = match first_byte {
            BARE => return Ok(Self::Bare),
            TLS_HANDSHAKE => {
                let certificate =
                    certificate.ok_or_else(|| io::Error::other("this relay has no TLS certificate"))?;
                Some(Box::new(Tls::accept(certificate.server())?))
            }
            _ => None,
        };
        Ok(Self::Layered(Layers { tls, framing: Framing::Unknown }))
    }
}

impl Layers {
    fn is_feed(&self) -> bool {
        matches!(&self.framing, Framing::WebSocket(socket) if socket.is_feed())
    }

    /// Unwraps `wire` into `plain`. What the layers themselves must say is left in `buffers.wire`, even on failure.
    fn open(&mut self, wire: &[u8], buffers: &mut Buffers) -> io::Result<()> {
        let mut decrypted = Vec::new();
        buffers.wire.clear();
        let (bytes, ended) = match &mut self.tls {
            Some(tls) => {
                let ended = tls.open(wire, &mut decrypted, &mut buffers.wire);
                (&decrypted[..], ended)
            }
            None => (wire, Ok(())),
        };
        if let (Framing::Unknown, Some(first)) = (&self.framing, bytes.first()) {
            self.framing = if *first == BARE { Framing::Bare } else { Framing::WebSocket(Box::default()) };
        }
        buffers.inner.clear();
        let opened = match &mut self.framing {
            Framing::WebSocket(socket) => socket.receive(bytes, &mut buffers.plain, &mut buffers.inner),
            Framing::Bare | Framing::Unknown => buffers.plain.write_all(bytes),
        };
        self.seal(buffers).and(opened).and(ended)
    }

    /// Adds `buffers.inner` to `buffers.wire`.
    #[inline]
    fn seal(&mut self, Buffers { inner, wire, .. }: &mut Buffers) -> io::Result<()> {
        match &mut self.tls {
            Some(tls) => tls.seal(inner, wire),
            None => wire.write_all(inner),
        }
    }
}
