//! TLS towards subscribers, without I/O.

use std::io::{self, ErrorKind, Read, Write};

use rustls::ServerConnection;

use crate::Certificate;

pub(super) struct Tls(ServerConnection);

impl Tls {
    pub fn accept(certificate: Option<&Certificate>) -> io::Result<Self> {
        let certificate = certificate.ok_or_else(|| io::Error::other("this relay has no TLS certificate"))?;
        let mut connection = ServerConnection::new(certificate.server()).map_err(io::Error::other)?;
        // `seal` empties the buffer at once, so the connection's limit is the only one needed.
        connection.set_buffer_limit(None);
        Ok(Self(connection))
    }

    /// Whether the costly part of the handshake is over.
    pub fn has_keys(&self) -> bool {
        !self.0.is_handshaking() || self.0.negotiated_key_exchange_group().is_some()
    }

    pub fn open(&mut self, mut wire: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        while !wire.is_empty() {
            self.0.read_tls(&mut wire)?;
            self.0.process_new_packets().map_err(io::Error::other)?;
            match self.0.reader().read_to_end(plain) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                ended => return ended.and(Err(ErrorKind::UnexpectedEof.into())),
            }
        }
        Ok(())
    }

    /// Appends `plain` encrypted, after whatever the handshake has to say.
    pub fn seal(&mut self, plain: &[u8], wire: &mut Vec<u8>) -> io::Result<()> {
        self.0.writer().write_all(plain)?;
        while self.0.wants_write() {
            self.0.write_tls(wire)?;
        }
        Ok(())
    }
}
