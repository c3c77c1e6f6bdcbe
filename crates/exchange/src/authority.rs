//! The feed's own certificate authority.

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use serde::{Deserialize, Serialize};
use tickproof_publisher::tls::{ANY_NODE, Credentials, Identity};

/// Issues certificates that never expire, so that no bad clock can fail a handshake. They are
/// withdrawn through the replicated log instead.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Authority {
    certificate: String,
    key: String,
}

fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "tickproof exchange authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        Ok(Self { certificate: own_params().self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    pub(crate) fn issue(&self, identity: Identity) -> Result<Credentials> {
        let (mut names, mut uses) =
            (vec![identity.certificate_name()], vec![ExtendedKeyUsagePurpose::ClientAuth]);
        if let Identity::Node(_) = identity {
            names.push(ANY_NODE.into());
            uses.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, identity.certificate_name());
        params.extended_key_usages = uses;
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate =
            params.signed_by(&key, &Issuer::new(own_params(), KeyPair::from_pem(&self.key)?))?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: certificate.pem(),
            key: key.serialize_pem(),
        })
    }
}
