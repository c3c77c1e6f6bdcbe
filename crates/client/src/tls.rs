//! TLS, and whose certificates are trusted.
//!
//! Results need no TLS to be right. It hides them and the queries from the network.

use std::io;
use std::sync::{Arc, OnceLock};

use tickproof_session::Address;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, NamedGroup, RootCertStore, SignatureScheme,
    crypto,
};

use crate::pipe::Pipe;

const UNTRUSTED: &str = "its TLS certificate is not trusted: it is self-signed, or its issuer is unknown here, \
    or it came without its intermediate certificates";

/// The text holds no usable certificate.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no usable PEM certificate was found")]
pub struct TrustError;

/// By default it is made from the system's roots when first needed.
#[derive(Clone, Default)]
pub(crate) struct Tls(Arc<OnceLock<Result<TlsConnector, TrustError>>>);

/// The usual checks, except that a trusted certificate may also be the server's own. `openssl req -x509` marks what it
/// makes as an authority's, which rustls alone would refuse, although curl and browsers take it.
#[derive(Debug)]
struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    trusted: Vec<CertificateDer<'static>>,
}

impl Tls {
    pub fn trusting(pem: &[u8]) -> Result<Self, TrustError> {
        let connector = connector(CertificateDer::pem_slice_iter(pem).filter_map(Result::ok).collect())?;
        Ok(Self(Arc::new(Ok(connector).into())))
    }

    pub async fn wrap(&self, pipe: Box<dyn Pipe>, peer: &Address) -> io::Result<Box<dyn Pipe>> {
        if !peer.tls {
            return Ok(pipe);
        }
        let name =
            ServerName::try_from(peer.host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)?;
        let Ok(connector) = self.0.get_or_init(|| connector(rustls_native_certs::load_native_certs().certs))
        else {
            return Err(io::Error::other("this system has no root certificates for TLS"));
        };
        match connector.connect(name, pipe).await {
            Ok(stream) => Ok(Box::new(stream)),
            Err(error) => Err(match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
                    io::Error::other(UNTRUSTED)
                }
                _ => error,
            }),
        }
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly and everywhere")]
fn connector(trusted: Vec<CertificateDer<'static>>) -> Result<TlsConnector, TrustError> {
    let (mut provider, mut roots) = (crypto::ring::default_provider(), RootCertStore::empty());
    // A relay declines P-384, so offering that first would cost a round trip.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    roots.add_parsable_certificates(trusted.iter().cloned());
    let provider = Arc::new(provider);
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build();
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { usual: usual.or(Err(TrustError))?, trusted }))
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(own, intermediates, name, ocsp, now) {
            // The dates are checked before this error is given, and the name after.
            Err(Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity)) =>
            {
                if !self.trusted.contains(own) {
                    return Err(CertificateError::UnknownIssuer.into());
                }
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
