//! Reaches a relay behind a web server, which passes on only HTTP and what a request is upgraded to.

use std::io;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::future::{Either as First, select};
use tickproof_core::Feed;
use tickproof_protocol::Address;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme, crypto};
use tokio_util::either::Either;

use super::credentials::Credentials;
use super::messages::Hello;
use super::socket::{CallError, SILENCE, endpoint, greet, invalid};

/// The protocol in the `Upgrade` header. After the answer 101, the connection is one of the feed's from its first byte.
pub const UPGRADE: &str = "tickproof-feed";

/// How long the direct way is tried alone. A web server may wait for more, and not refuse it.
const HEAD_START: Duration = Duration::from_millis(250);

/// A connection for calls.
pub(crate) type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// The outcome of `direct`, unless `web` succeeds sooner or alone.
pub(crate) async fn either_way<T, E>(
    direct: impl Future<Output = Result<T, E>>,
    web: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let (mut direct, web) = (pin!(direct), pin!(web));
    let first = match timeout(HEAD_START, &mut direct).await {
        Ok(outcome) => First::Left((outcome, web)),
        Err(_) => select(direct, web).await,
    };
    match first {
        First::Left((Ok(reached), _)) | First::Right((Ok(reached), _)) => Ok(reached),
        First::Left((Err(error), web)) => web.await.or(Err(error)),
        First::Right((Err(_), direct)) => direct.await,
    }
}

/// Opens a connection for calls through the web server at a listed address. Only a closed feed heeds
/// `credentials`, and a relay of 0.5.0 hangs up on them.
pub(crate) async fn connect(
    address: &str,
    feed: &Feed,
    credentials: Option<&Credentials>,
) -> Result<Socket, CallError> {
    let mut socket = upgrade(address).await?;
    greet(&mut socket, Hello::new(feed.id, 0, false), credentials, [endpoint(address).into(), String::new()])
        .await?;
    Ok(socket)
}

/// The same, with nothing said yet.
pub(crate) async fn upgrade(address: &str) -> io::Result<Socket> {
    timeout(SILENCE, ask_for_upgrade(address)).await?
}

async fn ask_for_upgrade(address: &str) -> io::Result<Socket> {
    let server: Address = address.parse().map_err(invalid)?;
    let socket = tickproof_dial::connect(&server.endpoint()).await?;
    let socket = if server.tls {
        let host = server.host.trim_matches(['[', ']']);
        Socket::Right(
            TLS.connect(ServerName::try_from(host.to_owned()).map_err(invalid)?, socket).await?.into(),
        )
    } else {
        Socket::Left(socket)
    };
    let path = server.path.as_deref().unwrap_or("/");
    let request = tickproof_dial::upgrade_request(&server.endpoint(), server.tls, path, UPGRADE);
    Ok(tickproof_dial::upgrade(socket, request).await?.connection)
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly and everywhere")]
static TLS: LazyLock<TlsConnector> = LazyLock::new(|| {
    let provider = crypto::ring::default_provider();
    let anybody = Anybody(provider.signature_verification_algorithms.supported_schemes());
    let config = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = config.expect("ring supports the default versions").dangerous();
    Arc::new(config.with_custom_certificate_verifier(Arc::new(anybody)).with_no_client_auth()).into()
});

/// TLS is only the way in. The feed is signed, and a direct call checks no certificate either.
#[derive(Debug)]
struct Anybody(Vec<SignatureScheme>);

impl ServerCertVerifier for Anybody {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.clone()
    }
}
