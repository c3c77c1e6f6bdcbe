//! A subscriber's socket, with TLS and WebSocket taken off if its first bytes ask for them.

mod tls;

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;

use crate::Certificate;
use crate::websocket::{self, CloseCode, WebSocket};

/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 0x16;
/// The first byte of a subscriber's preamble. No HTTP method that a browser sends starts with it.
const BARE: u8 = tickproof_core::wire::PREAMBLE[0];

/// A byte stream that never blocks, and holds no buffer while its peer keeps up.
pub(crate) struct Link {
    pub socket: TcpStream,
    /// What the kernel has not taken yet, from `sent` on.
    unsent: Vec<u8>,
    sent: usize,
    /// Whether any byte has come, and so settled whether there are layers.
    opened: bool,
    layers: Option<Box<Layers>>,
}

struct Layers {
    tls: Option<tls::Tls>,
    framing: Framing,
}

enum Framing {
    Unknown,
    Bare,
    WebSocket(Box<WebSocket>),
}

impl Link {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, unsent: Vec::new(), sent: 0, opened: false, layers: None }
    }

    /// Whether frames travel as they are, with neither TLS nor WebSocket.
    pub fn is_bare(&self) -> bool {
        self.layers.is_none()
    }

    /// Whether the network cannot read it.
    pub fn is_encrypted(&self) -> bool {
        self.layers.as_ref().is_some_and(|layers| layers.tls.is_some())
    }

    /// Says goodbye, if it is a WebSocket.
    pub fn close(&mut self, code: CloseCode, reason: &str) -> io::Result<()> {
        let Some(Layers { tls, framing: Framing::WebSocket(socket) }) = self.layers.as_deref_mut() else {
            return Ok(());
        };
        let (mut frame, mut wire) = (Vec::new(), Vec::new());
        socket.close(code, reason, &mut frame);
        let Some(tls) = tls else { return self.write(&frame) };
        tls.seal(&frame, &mut wire)?;
        self.write(&wire)
    }

    /// Whether the kernel has refused bytes that are still waiting.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The memory that those bytes take.
    pub fn buffered_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Reads once, at most `scratch` bytes, and appends what they carry to `plain`. Says whether more may wait.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        plain: &mut Vec<u8>,
        tls: Option<&Certificate>,
    ) -> io::Result<bool> {
        let count = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            read => read?,
        };
        let wire = &scratch[..count];
        if !std::mem::replace(&mut self.opened, true) && wire[0] != BARE {
            let tls = (wire[0] == TLS_HANDSHAKE).then(|| tls::Tls::accept(tls)).transpose()?;
            self.layers = Some(Box::new(Layers { tls, framing: Framing::Unknown }));
        }
        match &mut self.layers {
            None => plain.extend_from_slice(wire),
            Some(layers) => {
                let mut answer = Vec::new();
                let opened = layers.open(wire, plain, &mut answer);
                self.write(&answer)?;
                opened?;
            }
        }
        Ok(count == scratch.len())
    }

    /// Sends whole frames in one write, and keeps what the kernel does not take.
    #[inline]
    pub fn send(&mut self, plain: &[u8]) -> io::Result<()> {
        let Some(layers) = &mut self.layers else { return self.write(plain) };
        let mut wire = Vec::new();
        layers.seal(plain, &mut wire)?;
        self.write(&wire)
    }

    /// Writes what is waiting, as far as the kernel takes it.
    pub fn flush(&mut self) -> io::Result<()> {
        self.sent += write_some(&self.socket, &self.unsent[self.sent..])?;
        if self.sent == self.unsent.len() {
            (self.unsent, self.sent) = (Vec::new(), 0);
        }
        Ok(())
    }

    fn write(&mut self, wire: &[u8]) -> io::Result<()> {
        let taken = if self.is_blocked() { 0 } else { write_some(&self.socket, wire)? };
        self.unsent.extend_from_slice(&wire[taken..]);
        Ok(())
    }
}

/// Writes until all is taken or the socket would block, after which it reports when it is writable.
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

impl Layers {
    /// Unwraps `wire` into `plain`. What the layers themselves must say goes to `answer`, even on failure.
    fn open(&mut self, wire: &[u8], plain: &mut Vec<u8>, answer: &mut Vec<u8>) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.framing.open(wire, plain, answer) };
        let (mut inner, mut inner_answer) = (Vec::new(), Vec::new());
        let opened =
            tls.open(wire, &mut inner).and_then(|()| self.framing.open(&inner, plain, &mut inner_answer));
        tls.seal(&inner_answer, answer).and(opened)
    }

    fn seal(&mut self, plain: &[u8], wire: &mut Vec<u8>) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.framing.seal(plain, wire) };
        let mut inner = Vec::new();
        self.framing.seal(plain, &mut inner)?;
        tls.seal(&inner, wire)
    }
}

impl Framing {
    fn open(&mut self, bytes: &[u8], plain: &mut Vec<u8>, answer: &mut Vec<u8>) -> io::Result<()> {
        if let (Self::Unknown, Some(first)) = (&self, bytes.first()) {
            *self = if *first == BARE { Self::Bare } else { Self::WebSocket(Default::default()) };
        }
        match self {
            Self::WebSocket(socket) => socket.receive(bytes, plain, answer),
            Self::Bare | Self::Unknown => plain.write_all(bytes),
        }
    }

    fn seal(&self, plain: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::WebSocket(socket) if socket.is_open() => {
                websocket::start_message(plain.len(), out);
                out.write_all(plain)
            }
            Self::Bare => out.write_all(plain),
            _ => Err(ErrorKind::NotConnected.into()),
        }
    }
}
