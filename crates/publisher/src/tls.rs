//! Mutual TLS under the feed's own certificate authority.
//!
//! A caller states its [`Identity`] in its first message, and the node checks that the caller's
//! certificate carries that identity's name. So a publisher's certificate cannot replicate.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use tickproof_protocol::THIS_RELEASE;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::link::{Link, Socket};
use crate::protocol::Reply;

/// Names the version of every message that follows the handshake. A caller offers no other, so it never talks to a node
/// that would skip its extensions unread.
const PROTOCOL: &[u8] = b"tickproof-exchange/3";

/// That of release 0.5.0. Its publishers are served, as ones that send no extensions.
const UNEXTENDED_PROTOCOL: &[u8] = b"tickproof-exchange/2";

/// A caller of this version is let in only to be told to upgrade.
const FIRST_PROTOCOL: &[u8] = b"tickproof-exchange/1";

const UPGRADE_ORDER: &str =
    "Upgrade all members together with the operator's commands, and then the publishers";

/// How long a caller that is turned away has to make its first request. A member's spare connection makes none.
const REQUEST_TIME: Duration = Duration::from_secs(2);

/// The name in every node's certificate, for callers that take any node.
pub const ANY_NODE: &str = "node.tickproof.invalid";

/// The cryptography behind every TLS connection.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, and builds in seconds with a C compiler alone"
)]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// A time within the dates of every certificate that a feed issues. The log says which are valid, so no clock has a say.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

/// Whom a certificate was issued to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Identity {
    /// The exchange node with this number.
    Node(u64),
    /// The publisher with this number.
    Publisher(u64),
    /// The holder of `operator.toml`.
    Operator,
}

impl Identity {
    /// The DNS name that stands for this identity in a certificate. It is never resolved.
    pub fn certificate_name(self) -> String {
        match self {
            Self::Node(id) => format!("node-{id}.tickproof.invalid"),
            Self::Publisher(id) => format!("publisher-{id}.tickproof.invalid"),
            Self::Operator => "operator.tickproof.invalid".into(),
        }
    }

    pub(crate) fn holds(self, certificate: &CertificateDer<'_>) -> bool {
        let name = ServerName::try_from(self.certificate_name()).expect("it is a DNS name");
        ParsedCertificate::try_from(certificate)
            .and_then(|parsed| rustls::client::verify_server_name(&parsed, &name))
            .is_ok()
    }
}

fn peer_certificate(session: &CommonState) -> io::Result<CertificateDer<'static>> {
    let certificate = session.peer_certificates().and_then(<[_]>::first).cloned();
    certificate.ok_or_else(|| io::Error::other("the other end has no certificate"))
}

/// A certificate, its key and the authority to trust, all in PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// The feed's certificate authority, the only one trusted.
    pub authority: String,
    /// The holder's certificate.
    pub certificate: String,
    /// The holder's private key.
    pub key: String,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

type Parsed = (RootCertStore, Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

impl Credentials {
    fn parse(&self) -> io::Result<Parsed> {
        // The parser's own error quotes the text, which may be the key.
        let bad = |field: &'static str| {
            move |_| {
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("tls.{field} is not valid PEM; check its line ends"),
                )
            }
        };
        let authority =
            CertificateDer::from_pem_slice(self.authority.as_bytes()).map_err(bad("authority"))?;
        let own = CertificateDer::from_pem_slice(self.certificate.as_bytes()).map_err(bad("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(bad("key"))?;
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(io::Error::other)?;
        Ok((roots, vec![own], key))
    }
}

/// Calls exchange nodes as one identity.
#[derive(Clone)]
pub struct Caller {
    connector: TlsConnector,
    identity: Identity,
}

impl Caller {
    /// Fails if the credentials do not parse.
    pub fn new(credentials: &Credentials, identity: Identity) -> io::Result<Self> {
        let (roots, chain, key) = credentials.parse()?;
        let mut config = ClientConfig::builder_with_details(provider(), Arc::new(FixedTime))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_root_certificates(roots).with_client_auth_cert(chain, key))
            .map_err(io::Error::other)?;
        config.alpn_protocols = vec![PROTOCOL.to_vec()];
        Ok(Self { connector: Arc::new(config).into(), identity })
    }

    /// Authenticates both ends. The other end must be `node`, or without one any node of this exchange.
    pub async fn call(&self, socket: Box<dyn Socket>, node: Option<u64>) -> io::Result<Link> {
        let name = node.map_or(ANY_NODE.into(), |id| Identity::Node(id).certificate_name());
        let name = ServerName::try_from(name).map_err(io::Error::other)?;
        let stream = self.connector.connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                    let reason = format!(
                        "it does not speak the protocol of this program's release, {THIS_RELEASE}. {UPGRADE_ORDER}"
                    );
                    io::Error::new(io::ErrorKind::Unsupported, reason)
                }
                _ => error,
            }
        })?;
        let certificate = peer_certificate(stream.get_ref().1)?;
        let mut link = Link::new(Box::new(stream), certificate);
        link.outgoing.send(&self.identity).await?;
        Ok(link)
    }
}

/// Answers calls on an exchange node.
#[derive(Clone)]
pub struct Answerer(TlsAcceptor);

impl Answerer {
    /// Fails if the credentials do not parse.
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        let (roots, chain, key) = credentials.parse()?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider())
            .build()
            .map_err(io::Error::other)?;
        let mut config = ServerConfig::builder_with_details(provider(), Arc::new(FixedTime))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_client_cert_verifier(verifier).with_single_cert(chain, key))
            .map_err(io::Error::other)?;
        config.alpn_protocols = [PROTOCOL, UNEXTENDED_PROTOCOL, FIRST_PROTOCOL].map(Vec::from).into();
        Ok(Self(Arc::new(config).into()))
    }

    /// Authenticates both ends, and returns the identity that the caller proved. One of another version is an error
    /// of the kind `Unsupported`.
    pub async fn answer(&self, socket: Box<dyn Socket>) -> io::Result<(Identity, Link)> {
        let stream = self.0.accept(socket).await?;
        let certificate = peer_certificate(stream.get_ref().1)?;
        let version = stream.get_ref().1.alpn_protocol().map(Vec::from);
        let mut link = Link::new(Box::new(stream), certificate);
        let identity: Identity = link.incoming.receive().await?;
        if !link.incoming.is_from(identity) {
            let reason = format!("the caller's certificate is not for {}", identity.certificate_name());
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        if let (Some(PROTOCOL), _) | (Some(UNEXTENDED_PROTOCOL), Identity::Publisher(_)) =
            (version.as_deref(), identity)
        {
            return Ok((identity, link));
        }
        let reason = format!(
            "the caller is of an earlier release than this member's, {THIS_RELEASE}. {UPGRADE_ORDER}"
        );
        timeout(REQUEST_TIME, turn_away(identity, link, &reason)).await.ok();
        Err(io::Error::new(io::ErrorKind::Unsupported, reason))
    }
}

/// Answers a caller's first request, in the form that every version reads.
async fn turn_away(identity: Identity, mut link: Link, reason: &str) -> io::Result<()> {
    link.incoming.receive::<()>().await?;
    match identity {
        Identity::Publisher(_) => link.outgoing.send(&Reply::Refused(reason.into())).await?,
        Identity::Operator | Identity::Node(_) => link.outgoing.send(&Err::<(), _>(reason)).await?,
    }
    // Closing with a request unread would reset the connection, and could lose the reason.
    loop {
        link.incoming.receive::<()>().await?;
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair};
    use serde::de::DeserializeOwned;

    use super::*;

    /// Those of a node that is its own authority, and also publisher 1 and the operator.
    fn credentials_until(year: i32) -> Credentials {
        let identities = [Identity::Publisher(1), Identity::Node(1), Identity::Operator];
        let (key, mut names) =
            (KeyPair::generate().unwrap(), Vec::from(identities.map(Identity::certificate_name)));
        names.push(ANY_NODE.into());
        let mut params = CertificateParams::new(names).unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        let certificate = params.self_signed(&key).unwrap().pem();
        Credentials { authority: certificate.clone(), certificate, key: key.serialize_pem() }
    }

    /// What a caller that speaks `protocol` is told by a node that hangs up on those whom it would serve.
    async fn answer_to<T: DeserializeOwned>(identity: Identity, protocol: &[u8]) -> io::Result<T> {
        let (credentials, (near, far)) = (credentials_until(4096), tokio::io::duplex(1 << 16));
        let (mut caller, answerer) = (Caller::new(&credentials, identity)?, Answerer::new(&credentials)?);
        let mut config = ClientConfig::clone(caller.connector.config());
        config.alpn_protocols = vec![protocol.into()];
        caller.connector = Arc::new(config).into();
        let call = async {
            let mut link = caller.call(Box::new(near), None).await?;
            link.outgoing.send(&"a request").await?;
            link.incoming.receive().await
        };
        tokio::join!(call, async { answerer.answer(Box::new(far)).await.map(drop) }).0
    }

    #[tokio::test]
    async fn the_machines_clock_has_no_say_in_a_handshake() {
        // This clock is outside these dates, as one that was reset to 1970 is outside those of a feed's certificates.
        let (credentials, (near, far)) = (credentials_until(2002), tokio::io::duplex(1 << 16));
        let caller = Caller::new(&credentials, Identity::Publisher(1)).unwrap();
        let answerer = Answerer::new(&credentials).unwrap();
        tokio::try_join!(caller.call(Box::new(near), None), answerer.answer(Box::new(far))).unwrap();
    }

    #[tokio::test]
    async fn callers_of_other_versions_are_told_to_upgrade() {
        let publisher = async |protocol| answer_to::<Reply>(Identity::Publisher(1), protocol).await;
        assert!(
            matches!(publisher(FIRST_PROTOCOL).await, Ok(Reply::Refused(reason)) if reason.ends_with(UPGRADE_ORDER))
        );
        assert_eq!(publisher(UNEXTENDED_PROTOCOL).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        assert!(publisher(b"tickproof-exchange/99").await.unwrap_err().to_string().ends_with(UPGRADE_ORDER));
        for identity in [Identity::Node(1), Identity::Operator] {
            let answer: Result<(), String> = answer_to(identity, UNEXTENDED_PROTOCOL).await.unwrap();
            assert!(answer.unwrap_err().ends_with(UPGRADE_ORDER));
        }
    }
}
