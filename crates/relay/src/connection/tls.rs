//! TLS towards subscribers, without I/O.
//!
//! It uses the library's unbuffered interface, since the other keeps 4 KiB for each connection's reading.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};

/// The most that may wait for the end of its record, or of a handshake's message in several records.
const MAX_UNREAD_BYTES: usize = 64 << 10;
/// More than any cipher adds to one record.
const RECORD_EXTRA_BYTES: usize = 32;

pub(super) struct Tls {
    connection: UnbufferedServerConnection,
    /// Bytes from the peer that the library has yet to use up.
    unread: Vec<u8>,
    /// After an error, the library may only be asked for its alert.
    has_failed: bool,
}

impl Tls {
    pub fn accept(config: Arc<ServerConfig>) -> io::Result<Self> {
        let connection = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Self { connection, unread: Vec::new(), has_failed: false })
    }

    /// Whether the costly part of the handshake is over.
    pub fn has_keys(&self) -> bool {
        !self.connection.is_handshaking() || self.connection.negotiated_key_exchange_group().is_some()
    }

    /// Takes the peer's next bytes. Appends what they carry to `plain`, and TLS's own answers to `wire`, even on failure.
    pub fn open(&mut self, bytes: &[u8], plain: &mut Vec<u8>, wire: &mut Vec<u8>) -> io::Result<()> {
        self.unread.extend_from_slice(bytes);
        self.advance(&[], plain, wire)?;
        match self.unread.len() {
            0 => self.unread = Vec::new(),
            1..=MAX_UNREAD_BYTES => {}
            _ => return Err(io::Error::other("the TLS handshake is too long")),
        }
        Ok(())
    }

    /// Appends `plain` encrypted.
    #[inline]
    pub fn seal(&mut self, plain: &[u8], wire: &mut Vec<u8>) -> io::Result<()> {
        // `open` has left no whole record to receive.
        self.advance(plain, &mut Vec::new(), wire)
    }

    /// Does all that the library asks for, and then encrypts `to_send`.
    fn advance(&mut self, to_send: &[u8], received: &mut Vec<u8>, wire: &mut Vec<u8>) -> io::Result<()> {
        let mut outcome = if self.has_failed { Err(ErrorKind::NotConnected.into()) } else { Ok(()) };
        while !self.has_failed || self.connection.wants_write() {
            let UnbufferedStatus { discard, state } = self.connection.process_tls_records(&mut self.unread);
            let is_last =
                matches!(state, Ok(ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake));
            let mut used = discard;
            match state {
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    append(wire, to_send.len() + RECORD_EXTRA_BYTES, |room| {
                        match traffic.encrypt(to_send, room) {
                            Err(EncryptError::InsufficientSize(lack)) => Ok(lack.required_size),
                            written => written.map_err(io::Error::other),
                        }
                    })?;
                }
                Ok(ConnectionState::EncodeTlsData(mut record)) => {
                    append(wire, 0, |room| match record.encode(room) {
                        Err(EncodeError::InsufficientSize(lack)) => Ok(lack.required_size),
                        written => written.map_err(io::Error::other),
                    })?;
                }
                Ok(ConnectionState::TransmitTlsData(flight)) => flight.done(),
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(record) = traffic.next_record().transpose().map_err(io::Error::other)? {
                        received.extend_from_slice(record.payload);
                        used += record.discard;
                    }
                }
                Ok(ConnectionState::BlockedHandshake) if to_send.is_empty() => {}
                Ok(ConnectionState::PeerClosed) => outcome = Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => return Err(ErrorKind::NotConnected.into()),
                Err(error) => (self.has_failed, outcome) = (true, Err(io::Error::other(error))),
            }
            self.unread.drain(..used);
            if is_last {
                break;
            }
        }
        outcome
    }
}

/// Appends what `write` puts in the room that it is given. It returns its length, even if that did not fit.
#[inline]
fn append(
    wire: &mut Vec<u8>,
    mut room: usize,
    mut write: impl FnMut(&mut [u8]) -> io::Result<usize>,
) -> io::Result<()> {
    let start = wire.len();
    loop {
        wire.resize(start + room, 0);
        let length = write(&mut wire[start..]).inspect_err(|_| wire.truncate(start))?;
        if length <= room {
            wire.truncate(start + length);
            return Ok(());
        }
        room = length;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
    use rustls::version::{TLS12, TLS13};
    use rustls::{ClientConfig, ClientConnection, RootCertStore, SupportedProtocolVersion, Tls13CipherSuite};

    use super::*;

    /// A real key lasts for 2^24, which a browser is sent in 19 days.
    const RECORDS_PER_KEY: u64 = 1000;

    fn provider() -> Arc<CryptoProvider> {
        #[allow(deprecated, reason = "it is the relay's own provider")]
        let mut provider = rustls::crypto::ring::default_provider();
        let usual = provider.cipher_suites[0].tls13().unwrap();
        let common = CipherSuiteCommon { confidentiality_limit: RECORDS_PER_KEY, ..usual.common };
        provider.cipher_suites[0] = (&*Box::leak(Box::new(Tls13CipherSuite { common, ..*usual }))).into();
        provider.into()
    }

    struct Pair {
        client: ClientConnection,
        server: Tls,
        /// What the server has yet to send, and what each end has been given.
        wire: Vec<u8>,
        received: [Vec<u8>; 2],
    }

    impl Pair {
        /// The client cuts its handshake into many records.
        fn new(version: &'static SupportedProtocolVersion) -> Self {
            let made = rcgen::generate_simple_self_signed(["relay".to_owned()]).unwrap();
            let (mut roots, chain) = (RootCertStore::empty(), vec![made.cert.der().clone()]);
            roots.add(made.cert.der().clone()).unwrap();
            let builder =
                ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
            let config =
                builder.unwrap().with_no_client_auth().with_single_cert(chain, made.signing_key.into());
            let server = Tls::accept(config.unwrap().into()).unwrap();
            let builder = ClientConfig::builder_with_provider(provider());
            let builder = builder.with_protocol_versions(&[version]).unwrap();
            let mut config = builder.with_root_certificates(roots).with_no_client_auth();
            config.max_fragment_size = Some(64);
            let client = ClientConnection::new(config.into(), "relay".try_into().unwrap()).unwrap();
            Self { client, server, wire: Vec::new(), received: Default::default() }
        }

        /// Carries bytes both ways until none are left. The server gets them in pieces of `size`.
        fn settle(&mut self, size: usize) -> io::Result<()> {
            loop {
                let (down, mut up) = (std::mem::take(&mut self.wire), Vec::new());
                let mut rest = &down[..];
                while !rest.is_empty() {
                    self.client.read_tls(&mut rest)?;
                    self.client.process_new_packets().map_err(io::Error::other)?;
                    _ = self.client.reader().read_to_end(&mut self.received[0]);
                }
                while self.client.write_tls(&mut up)? > 0 {}
                if up.is_empty() {
                    return Ok(());
                }
                for piece in up.chunks(size) {
                    self.server.open(piece, &mut self.received[1], &mut self.wire)?;
                    self.server.seal(&[], &mut self.wire)?;
                }
            }
        }
    }

    #[test]
    fn both_streams_are_whole_however_they_are_cut_and_through_new_keys() {
        let long: Vec<u8> = (0..=250).cycle().take(50_000).collect();
        for (version, size) in [&TLS12, &TLS13].into_iter().flat_map(|it| [1, 7, 4096].map(|size| (it, size)))
        {
            let mut pair = Pair::new(version);
            pair.settle(size).unwrap();
            for part in [&long[..1], &long[1..]] {
                assert_eq!(pair.client.refresh_traffic_keys().is_ok(), version == &TLS13);
                pair.client.writer().write_all(part).unwrap();
                pair.settle(size).unwrap();
                pair.server.seal(part, &mut pair.wire).unwrap();
            }
            assert_eq!(pair.server.unread.capacity(), 0);
            pair.client.send_close_notify();
            assert_eq!(pair.settle(size).unwrap_err().kind(), ErrorKind::UnexpectedEof);
            assert!(pair.received.iter().all(|received| *received == long));
        }
    }

    #[test]
    fn a_worn_out_key_is_replaced_and_nothing_is_lost() {
        let (mut pair, mut sent) = (Pair::new(&TLS13), Vec::new());
        pair.settle(4096).unwrap();
        for (round, length) in (0..3 * RECORDS_PER_KEY).zip([1, 1, 40_000].into_iter().cycle()) {
            sent.resize(sent.len() + length, round as u8);
            pair.server.seal(&sent[sent.len() - length..], &mut pair.wire).unwrap();
        }
        pair.settle(4096).unwrap();
        assert!(pair.received[0] == sent);
    }

    #[test]
    fn a_damaged_record_gets_an_alert_and_then_nothing() {
        let forged = [&[0x17, 3, 3, 0, 40][..], &[0; 40]].concat();
        for record in [&forged[..], b"no record"] {
            let mut pair = Pair::new(&TLS13);
            pair.settle(4096).unwrap();
            pair.server.open(record, &mut pair.received[1], &mut pair.wire).unwrap_err();
            assert!(pair.settle(4096).unwrap_err().to_string().contains("alert"));
            pair.server.seal(b"more", &mut pair.wire).unwrap_err();
            assert!(pair.wire.is_empty() && pair.received[1].is_empty());
        }
    }

    #[test]
    fn a_handshake_in_records_of_a_byte_takes_bounded_memory() {
        let (mut server, mut wire) = (Pair::new(&TLS13).server, Vec::new());
        let hello = [1, 0, 0xff, 0].into_iter().chain(std::iter::repeat(0));
        let taken =
            hello.take_while(|it| server.open(&[0x16, 3, 1, 0, 1, *it], &mut Vec::new(), &mut wire).is_ok());
        assert!(taken.count() * 6 <= MAX_UNREAD_BYTES);
    }
}
