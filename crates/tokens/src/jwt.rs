//! Has `jsonwebtoken` sign and check with the Ed25519 that the rest of the project uses. Its own choices bring RSA or a C library.

use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::signature::{Error, Signer, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::Serialize;
use serde::de::IgnoredAny;
use tickproof_core::{PublicKey, SecretKey};

/// What precedes a secret in PKCS #8. Keys have that form, in case the application has installed another provider.
const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: |_, key| {
        Ok(Box::new(Ed25519(SecretKey::new(&array(key.as_bytes().strip_prefix(PKCS8))?))))
    },
    verifier_factory: |_, key| Ok(Box::new(Ed25519(PublicKey(array(key.try_get_as_bytes().ok())?)))),
    key_utils: KeyUtils::new_unimplemented(),
};

pub(crate) fn sign(claims: &impl Serialize, key: &SecretKey) -> String {
    PROVIDER.install_default().ok();
    let key = EncodingKey::from_ed_der(&[PKCS8, key.secret()].concat());
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &key).expect("claims are JSON")
}

/// Checks the header and the signature, and no claim.
pub(crate) fn is_signed(token: &str, key: &PublicKey) -> bool {
    PROVIDER.install_default().ok();
    let mut validation = Validation::new(Algorithm::EdDSA);
    (validation.validate_exp, validation.validate_aud) = (false, false);
    validation.required_spec_claims.clear();
    jsonwebtoken::decode::<IgnoredAny>(token, &DecodingKey::from_ed_der(&key.0), &validation).is_ok()
}

fn array(bytes: Option<&[u8]>) -> Result<[u8; 32]> {
    bytes.and_then(|bytes| bytes.try_into().ok()).ok_or(ErrorKind::InvalidEddsaKey.into())
}

struct Ed25519<K>(K);

impl Signer<Vec<u8>> for Ed25519<SecretKey> {
    fn try_sign(&self, message: &[u8]) -> std::result::Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).into())
    }
}

impl JwtSigner for Ed25519<SecretKey> {
    fn algorithm(&self) -> Algorithm {
        Algorithm::EdDSA
    }
}

impl Verifier<Vec<u8>> for Ed25519<PublicKey> {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> std::result::Result<(), Error> {
        self.0.verify(message, signature[..].try_into().or(Err(Error::new()))?).or(Err(Error::new()))
    }
}

impl JwtVerifier for Ed25519<PublicKey> {
    fn algorithm(&self) -> Algorithm {
        Algorithm::EdDSA
    }
}
