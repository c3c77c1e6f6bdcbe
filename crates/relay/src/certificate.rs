//! A relay's own TLS certificate. It hides queries from the network; no promise depends on it.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{NamedGroup, ServerConfig};
use x509_parser::certificate::X509Certificate;

/// The roots that this machine trusts, as subscribers most likely do.
static ROOTS: LazyLock<Vec<CertificateDer<'static>>> =
    LazyLock::new(|| rustls_native_certs::load_native_certs().certs);

/// A certificate chain and its key, as their PEM files held them when they were last read.
#[derive(Debug)]
pub struct Certificate {
    chain_path: PathBuf,
    key_path: PathBuf,
    loaded: RwLock<Loaded>,
}

#[derive(Debug)]
struct Loaded {
    chain: Vec<CertificateDer<'static>>,
    server: Arc<ServerConfig>,
    validities: Vec<Validity>,
}

/// When a certificate holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    pub from: SystemTime,
    pub until: SystemTime,
    /// If not, it only leads from a trusted root to an older one, for old systems.
    pub is_needed: bool,
}

impl Certificate {
    /// Reads a certificate chain and its private key from PEM files.
    pub fn load(chain: &Path, key: &Path) -> Result<Self> {
        Ok(Self { chain_path: chain.into(), key_path: key.into(), loaded: Loaded::read(chain, key)?.into() })
    }

    /// Reads the files again, for connections from now on. After an error the certificate stays as it was.
    pub(crate) fn reload(&self) -> Result<()> {
        let new = Loaded::read(&self.chain_path, &self.key_path)?;
        if new.chain != self.loaded.read().chain {
            *self.loaded.write() = new;
            tracing::info!(file = %self.chain_path.display(), "took up a new TLS certificate");
        }
        Ok(())
    }

    pub(crate) fn server(&self) -> Arc<ServerConfig> {
        self.loaded.read().server.clone()
    }

    /// That of the relay's own certificate, then its issuer's, and so on.
    pub(crate) fn validities(&self) -> Vec<Validity> {
        self.loaded.read().validities.clone()
    }

    /// From when subscribers refuse it.
    pub(crate) fn end(&self) -> SystemTime {
        let ends = self.validities().into_iter().filter(|it| it.is_needed).map(|it| it.until);
        ends.min().expect("a chain is not empty")
    }
}

impl Loaded {
    fn read(chain_path: &Path, key_path: &Path) -> Result<Self> {
        let unreadable = || format!("cannot read certificates from {}", chain_path.display());
        let chain = CertificateDer::pem_file_iter(chain_path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(unreadable)?;
        let validities = validities(&chain).with_context(unreadable)?;
        let key = PrivateKeyDer::from_pem_file(key_path)
            .with_context(|| format!("cannot read a private key from {}", key_path.display()))?;
        // P-384 takes twenty times as long, and it is the subscriber that chooses.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only a C compiler")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let mut server = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .context("the TLS certificate and key cannot be used together")?;
        // A subscriber that connects again mostly does so to another relay.
        server.send_tls13_tickets = 0;
        Ok(Self { chain, server: server.into(), validities })
    }
}

/// Follows the issuers from the first certificate, as a subscriber would. A root is left out, since subscribers use their
/// own copy. Of an issuer's several certificates, the one that lasts longest counts.
fn validities(chain: &[CertificateDer<'_>]) -> Result<Vec<Validity>> {
    let parsed = chain.iter().map(|der| Ok(x509_parser::parse_x509_certificate(der)?.1));
    let chain = parsed.collect::<Result<Vec<_>>>()?;
    let (own, others) = chain.split_first().context("there is none")?;
    let path = std::iter::successors(Some(own), |last| {
        let issuers = others.iter().filter(|it| it.subject == last.issuer && it.subject != it.issuer);
        issuers.max_by_key(|it| it.validity.not_after)
    });
    let mut is_needed = true;
    let validities = path.take(chain.len()).enumerate().map(|(depth, certificate)| {
        is_needed &= depth == 0 || !is_trusted(certificate);
        Validity::of(certificate, is_needed)
    });
    Ok(validities.collect())
}

fn is_trusted(certificate: &X509Certificate<'_>) -> bool {
    let mut roots = ROOTS.iter().filter_map(|der| x509_parser::parse_x509_certificate(der).ok());
    roots.any(|(_, root)| {
        root.subject == certificate.subject && root.subject_pki.raw == certificate.subject_pki.raw
    })
}

impl Validity {
    fn of(certificate: &X509Certificate<'_>, is_needed: bool) -> Self {
        let [from, until] = [certificate.validity.not_before, certificate.validity.not_after]
            .map(|time| SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64));
        Self { from, until, is_needed }
    }
}
