//! Connects to a relay, by TCP or TLS.
//!
//! Results need no TLS to be right. It hides them and the queries from the network.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

/// Starts the address of a relay that is reached by TLS.
pub(crate) const TLS: &str = "tls://";

pub(crate) trait Pipe: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Pipe for T {}

pub(crate) struct Dialed {
    pub pipe: Box<dyn Pipe>,
    /// Where to knock for datagrams. `None` under TLS, since they would travel in the clear.
    pub peer: Option<SocketAddr>,
}

pub(crate) type Dialing = Pin<Box<dyn Future<Output = io::Result<Dialed>> + Send>>;

/// The text holds no usable certificate.
#[derive(Debug, thiserror::Error)]
#[error("no usable PEM certificate was found")]
pub struct TrustError;

#[derive(Default)]
pub(crate) struct Dialer {
    /// Made from the system's roots when first needed.
    tls: Option<TlsConnector>,
}

impl Dialer {
    pub fn trust(&mut self, pem: &[u8]) -> Result<(), TrustError> {
        let roots = roots(CertificateDer::pem_slice_iter(pem).filter_map(Result::ok));
        if roots.is_empty() {
            return Err(TrustError);
        }
        self.tls = Some(connector(roots));
        Ok(())
    }

    pub fn dial(&mut self, relay: Arc<str>) -> Dialing {
        let Some(address) = relay.strip_prefix(TLS).map(str::to_owned) else {
            return Box::pin(async move {
                let stream = connect(&relay).await?;
                Ok(Dialed { peer: Some(stream.peer_addr()?), pipe: Box::new(stream) })
            });
        };
        let system = || connector(roots(rustls_native_certs::load_native_certs().certs));
        let tls = self.tls.get_or_insert_with(system).clone();
        Box::pin(async move {
            let host = address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
            let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            Ok(Dialed { pipe: Box::new(tls.connect(name, connect(&address).await?).await?), peer: None })
        })
    }
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let stream = tickproof_dial::connect(address).await?;
    // Nothing unsent matters once a link is dropped, and the kernel would go on repeating it into a full network.
    stream.set_zero_linger()?;
    Ok(stream)
}

fn roots(certificates: impl IntoIterator<Item = CertificateDer<'static>>) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    roots
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly and everywhere")]
fn connector(roots: RootCertStore) -> TlsConnector {
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    TlsConnector::from(Arc::new(config))
}
