//! The one check of a signature.

use ed25519_dalek::{Signature, SigningKey, VerifyingKey};

use crate::Rejection;

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// The public half of a 32-byte secret.
    pub fn of(secret: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(secret).verifying_key().to_bytes())
    }

    /// Checks a signature, refusing weak keys and malleable encodings.
    pub fn verify(&self, message: &[u8], signature: &[u8; 64]) -> Result<(), Rejection> {
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(message, &Signature::from_bytes(signature)))
            .map_err(|_| Rejection::BadSignature)
    }
}
