//! WebSocket inside TLS, as a page served by HTTPS reaches a relay.

use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use data_encoding::BASE64URL_NOPAD;
use mio::net::TcpStream;
use rustls::{ClientConfig, ClientConnection, NamedGroup, RootCertStore, Stream};
use tickproof_protocol::AHEAD;
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Bytes, Message};

/// The files that [`issue_certificate`] writes.
pub const CERTIFICATE_FILE: &str = "tls-cert";
pub const KEY_FILE: &str = "tls-key";
const NAME: &str = "relay";
/// What follows the request's path.
const REQUEST: &str = "HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

/// Writes a certificate and its key into `dir`. Returns the certificate, and the flags that give a relay both.
pub fn issue_certificate(dir: &Path) -> Result<(Vec<u8>, Vec<String>)> {
    // P-256, as most sites that do not use RSA have.
    let (key, mut flags) = (rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?, Vec::new());
    let certificate = rcgen::CertificateParams::new([NAME.into()])?.self_signed(&key)?;
    for (flag, file, pem) in
        [("--tls-cert", CERTIFICATE_FILE, certificate.pem()), ("--tls-key", KEY_FILE, key.serialize_pem())]
    {
        let path = dir.join(file);
        std::fs::write(&path, pem)?;
        flags.push(format!("{flag}={}", path.display()));
    }
    Ok((certificate.der().to_vec(), flags))
}

/// Settings that trust that certificate, and shake hands as browsers do, in full each time.
pub fn trusting(certificate: &[u8]) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add(certificate.into())?;
    let mut provider = Arc::unwrap_or_clone(tickproof_publisher::tls::provider());
    provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
    let builder = ClientConfig::builder_with_provider(provider.into());
    let mut config =
        builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config.into())
}

/// One connection's layers.
pub struct Browser {
    tls: ClientConnection,
    /// How many of the stream's first bytes the request may have [ahead](AHEAD), until it has been made.
    ahead_bytes: Option<usize>,
    /// The answer to the request, until it is whole.
    response: Option<Vec<u8>>,
    socket: WebSocketContext,
    unread: Bytes,
}

impl Browser {
    pub fn new(config: Arc<ClientConfig>, ahead_bytes: usize) -> io::Result<Self> {
        let tls = ClientConnection::new(config, NAME.try_into().expect("it is a name"))
            .map_err(io::Error::other)?;
        let socket =
            WebSocketContext::new(Role::Client, Some(WebSocketConfig::default().read_buffer_size(4096)));
        Ok(Self {
            tls,
            ahead_bytes: Some(ahead_bytes),
            response: Some(Vec::new()),
            socket,
            unread: Bytes::new(),
        })
    }

    /// Sends `unsent` as a message, once the relay has answered the request.
    pub fn send(&mut self, stream: &mut TcpStream, unsent: &mut Vec<u8>) -> io::Result<()> {
        if let Some(most) = self.ahead_bytes.take() {
            let query = match &unsent[..unsent.len().min(most)] {
                [] => String::new(),
                ahead => format!("?{AHEAD}{}", BASE64URL_NOPAD.encode(ahead)),
            };
            self.tls.writer().write_all(format!("GET /{query} {REQUEST}").as_bytes())?;
        }
        let stream = &mut Stream::new(&mut self.tls, stream);
        while let Some(response) = &mut self.response {
            let mut byte = [0];
            stream.read_exact(&mut byte)?;
            response.push(byte[0]);
            self.response.take_if(|response| response.ends_with(b"\r\n\r\n"));
        }
        if !unsent.is_empty() {
            self.socket.write(stream, Message::binary(std::mem::take(unsent))).map_err(to_io)?;
        }
        self.socket.flush(stream).map_err(to_io)
    }

    /// Fills `buffer` as far as messages have come.
    pub fn receive(&mut self, stream: &mut TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut count, stream) = (0, &mut UntilEmpty { stream, is_empty: false });
        while self.response.is_none() && count < buffer.len() {
            if self.unread.is_empty() {
                match self.socket.read(&mut Stream::new(&mut self.tls, stream)).map_err(to_io) {
                    Ok(Message::Binary(bytes)) => self.unread = bytes,
                    Ok(_) => {}
                    Err(error) if count == 0 => return Err(error),
                    Err(_) => break,
                }
            }
            let part = self.unread.split_to(self.unread.len().min(buffer.len() - count));
            count += (&part[..]).read(&mut buffer[count..])?;
        }
        if count == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(count) }
    }
}

/// Spares the system call that would find a socket empty after a short read. Whatever comes later is announced anew.
struct UntilEmpty<'a> {
    stream: &'a mut TcpStream,
    is_empty: bool,
}

impl Read for UntilEmpty<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_empty {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.stream.read(buffer).inspect(|count| self.is_empty = (1..buffer.len()).contains(count))
    }
}

impl Write for UntilEmpty<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

fn to_io(error: tungstenite::Error) -> io::Error {
    if let tungstenite::Error::Io(error) = error { error } else { io::Error::other(error) }
}
