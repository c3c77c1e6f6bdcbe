//! WebSocket and TLS, on the same port as everything else.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tickproof_relay::Certificate;
use tungstenite::{Bytes, Message, WebSocket};

use crate::peer::{EVERYTHING, Note, Peer, Pipe, VWAP, dial, hold};
use crate::source::Source;

/// A byte stream over messages of a few bytes each, with a ping before each.
pub struct Messages<S>(WebSocket<S>, Bytes);

impl<S: Pipe> Messages<S> {
    pub fn open(pipe: S) -> Self {
        Self(
            tungstenite::client("ws://localhost/", pipe).map_err(|error| error.to_string()).unwrap().0,
            Bytes::new(),
        )
    }
}

impl<S: Pipe> Read for Messages<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.1.is_empty() {
            match self.0.read() {
                Ok(Message::Binary(bytes)) => self.1 = bytes,
                Err(tungstenite::Error::Io(error)) => return Err(error),
                Ok(Message::Close(frame)) => return Err(io::Error::other(format!("{frame:?}"))),
                other => assert_eq!(other.unwrap(), Message::Pong("ping".into())),
            }
        }
        (&self.1.split_to(buffer.len().min(self.1.len()))[..]).read(buffer)
    }
}

impl<S: Pipe> Write for Messages<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let part = &bytes[..bytes.len().min(7)];
        self.0.send(Message::Ping("ping".into())).map_err(io::Error::other)?;
        self.0.send(Message::binary(part.to_vec())).map_err(io::Error::other)?;
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Passes writes on a byte at a time.
struct Trickle<S>(S);

impl<S: Read> Read for Trickle<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl<S: Write> Write for Trickle<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        std::thread::sleep(std::time::Duration::from_micros(100));
        self.0.write(&bytes[..1])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// A relay's identity, and a way to speak TLS that trusts it.
pub fn certificate() -> (Arc<Certificate>, impl Fn(TcpStream) -> Box<dyn Pipe>) {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let (chain, key) = (dir.path().join("chain.pem"), dir.path().join("key.pem"));
    std::fs::write(&chain, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    assert!(format!("{:#}", Certificate::load(&chain, &chain).unwrap_err()).contains("private key from"));
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "it is the relay's own provider")]
    let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = Arc::new(
        builder
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    );
    let encrypt = move |socket| {
        let connection = ClientConnection::new(config.clone(), "localhost".try_into().unwrap()).unwrap();
        Box::new(StreamOwned::new(connection, socket)) as _
    };
    (Certificate::load(&chain, &key).unwrap().into(), encrypt)
}

#[test]
fn every_transport_carries_small_and_large_results() {
    let mut source = Source::new(2000);
    source.step(50);
    let (identity, encrypt) = certificate();
    let relay = source.relay(|config| config.certificate = Some(identity));
    let mut peers = [
        Peer::over(&source, dial(&relay)),
        Peer::over(&source, encrypt(dial(&relay))),
        Peer::over(&source, Messages::open(Trickle(dial(&relay)))),
        Peer::over(&source, Messages::open(encrypt(dial(&relay)))),
    ];
    for peer in &mut peers {
        peer.subscribe(VWAP, source.newest());
        peer.subscribe(EVERYTHING, source.newest());
    }
    hold(&mut source, &mut peers, 10);
}

#[test]
fn a_refused_browser_hears_why_and_then_gets_a_code() {
    let source = Source::new(10);
    let relay = source.relay(|_| {});
    let (mut socket, mut answer) = (Messages::open(dial(&relay)), Vec::new());
    socket.write_all(b"TPS1").unwrap();
    assert!(socket.read_to_end(&mut answer).unwrap_err().to_string().contains("code: Normal"));
    assert!(answer.ends_with(b"upgrade the older of the two programs"));
}

#[test]
fn other_http_gets_plain_text_and_tls_needs_a_certificate() {
    let source = Source::new(10);
    let relay = source.relay(|_| {});
    let (mut socket, mut answer) = (dial(&relay), String::new());
    socket.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 426") && answer.ends_with("serves no pages.\n"), "{answer}");
    assert_eq!(Peer::over(&source, certificate().1(dial(&relay))).note(), Note::Closed);
}
