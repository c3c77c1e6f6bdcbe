//! TLS towards subscribers. It hides queries from the network; no promise depends on it.

use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection};

/// A relay's own certificate and key, which have nothing to do with the exchange's.
#[derive(Clone, Debug)]
pub struct TlsIdentity(pub(crate) Arc<ServerConfig>);

impl TlsIdentity {
    /// Reads a certificate chain and its private key from PEM files.
    pub fn load(chain: &Path, key: &Path) -> anyhow::Result<Self> {
        let chain = CertificateDer::pem_file_iter(chain)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(|| format!("cannot read certificates from {}", chain.display()))?;
        let key = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read a private key from {}", key.display()))?;
        let config = ServerConfig::builder_with_provider(tickproof_publisher::tls::provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("the TLS certificate and key cannot be used together")?;
        Ok(Self(Arc::new(config)))
    }
}

pub(super) struct Tls(ServerConnection);

impl Tls {
    pub fn accept(config: Option<&Arc<ServerConfig>>) -> io::Result<Self> {
        let config = config.ok_or_else(|| io::Error::other("this relay has no TLS certificate"))?;
        let mut connection = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
        // `seal` empties the buffer at once, so the link's limit is the only one needed.
        connection.set_buffer_limit(None);
        Ok(Self(connection))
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
