//! Connects to a relay: by TCP, perhaps through a proxy, perhaps under TLS, perhaps as a WebSocket.
//!
//! Results need no TLS to be right. It hides them and the queries from the network.

use std::collections::HashSet;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use tickproof_session::Address;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, NamedGroup, RootCertStore, crypto};

use crate::pipe::Pipe;
use crate::proxy::{Proxies, Proxy};
use crate::websocket::WebSocket;

pub(crate) type Dialing = Pin<Box<dyn Future<Output = io::Result<Box<dyn Pipe>>> + Send>>;

/// The text holds no usable certificate.
#[derive(Debug, thiserror::Error)]
#[error("no usable PEM certificate was found")]
pub struct TrustError;

pub(crate) struct Dialer {
    tls: Tls,
    proxies: Proxies,
    /// Relays at whose addresses a web server has answered.
    fronted: HashSet<Arc<str>>,
}

/// Made from the system's roots when first needed.
#[derive(Clone, Default)]
struct Tls(Arc<OnceLock<TlsConnector>>);

impl Dialer {
    pub fn new(proxies: Proxies) -> Self {
        Self { tls: Tls::default(), proxies, fronted: HashSet::new() }
    }

    pub fn trust(&mut self, pem: &[u8]) -> Result<(), TrustError> {
        let roots = roots(CertificateDer::pem_slice_iter(pem).filter_map(Result::ok));
        if roots.is_empty() {
            return Err(TrustError);
        }
        self.tls = Tls(Arc::new(connector(roots).into()));
        Ok(())
    }

    /// Whether datagrams may go to a relay. They would pass its proxy by.
    pub fn is_direct(&self, relay: &str) -> bool {
        matches!(self.proxies, Proxies::None)
            || relay.parse().is_ok_and(|relay| matches!(self.proxies.find(&relay), Ok(None)))
    }

    /// Has a relay dialled as a WebSocket from now on, and returns whether that is a change.
    pub fn note_web_server(&mut self, relay: &Arc<str>) -> bool {
        !relay.starts_with("ws://") && !relay.starts_with("wss://") && self.fronted.insert(relay.clone())
    }

    pub fn dial(&self, relay: &str) -> Dialing {
        let (tls, is_fronted) = (self.tls.clone(), self.fronted.contains(relay));
        let route = relay.parse().map_err(io::Error::other).and_then(|to| Ok((self.proxies.find(&to)?, to)));
        Box::pin(async move {
            let (proxy, relay): (_, Address) = route?;
            let pipe = match proxy {
                Some(proxy) => tunnel(&proxy, &relay, &tls).await.map_err(|error| {
                    io::Error::other(format!(
                        "the proxy {} (HTTPS_PROXY): {error}",
                        proxy.address().endpoint()
                    ))
                })?,
                None => connect(&relay).await?,
            };
            let pipe = tls.wrap(pipe, &relay).await?;
            match relay.path.as_deref().or(is_fronted.then_some("/")) {
                Some(path) => Ok(Box::new(WebSocket::open(pipe, &relay, path).await?) as Box<dyn Pipe>),
                None => Ok(pipe),
            }
        })
    }
}

impl Tls {
    async fn wrap(&self, pipe: Box<dyn Pipe>, peer: &Address) -> io::Result<Box<dyn Pipe>> {
        if !peer.tls {
            return Ok(pipe);
        }
        let name =
            ServerName::try_from(peer.host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
        let connector =
            self.0.get_or_init(|| connector(roots(rustls_native_certs::load_native_certs().certs)));
        Ok(Box::new(connector.connect(name, pipe).await?))
    }
}

async fn tunnel(proxy: &Proxy, relay: &Address, tls: &Tls) -> io::Result<Box<dyn Pipe>> {
    let pipe = tls.wrap(connect(&proxy.address()).await?, &proxy.address()).await?;
    proxy.tunnel(pipe, relay).await
}

async fn connect(peer: &Address) -> io::Result<Box<dyn Pipe>> {
    let stream = tickproof_dial::connect(&peer.endpoint()).await?;
    // Nothing unsent matters once a link is dropped, and the kernel would go on repeating it into a full network.
    stream.set_zero_linger()?;
    Ok(Box::new(stream))
}

fn roots(certificates: impl IntoIterator<Item = CertificateDer<'static>>) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    roots
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly and everywhere")]
fn connector(roots: RootCertStore) -> TlsConnector {
    let mut provider = crypto::ring::default_provider();
    // A relay declines P-384, so offering that first would cost a round trip.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    TlsConnector::from(Arc::new(config))
}
