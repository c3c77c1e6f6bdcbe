//! Carries signing keys through the log, encrypted, so that no data folder or backup of one holds a secret.

use std::fmt;

use anyhow::{Context, Result};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{Delegation, Signer};

/// 32 secret bytes, written in hex and never printed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Secret(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Secret {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// A signing key, encrypted under the vault key that only the nodes' and the operator's files hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    delegation: Vec<u8>,
    nonce: [u8; NONCE_LEN],
    ciphertext: Vec<u8>,
}

fn cipher(vault_key: &Secret) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &vault_key.0).expect("the key has 32 bytes"))
}

impl WrappedKey {
    pub(crate) fn wrap(vault_key: &Secret, signing_key: &Secret, delegation: &Delegation) -> Self {
        let (nonce, mut ciphertext) = (rand::random(), signing_key.0.to_vec());
        cipher(vault_key)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut ciphertext)
            .expect("32 bytes are within the cipher's limit");
        Self { delegation: delegation.to_bytes(), nonce, ciphertext }
    }

    pub(crate) fn signer(&self, vault_key: &Secret) -> Result<Signer> {
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(self.nonce), self.ciphertext.clone());
        let secret = cipher(vault_key).open_in_place(nonce, Aad::empty(), &mut bytes).ok();
        let secret = secret
            .and_then(|secret| secret.first_chunk())
            .context("vault_key does not open the signing key")?;
        Signer::new(secret, Delegation::from_bytes(&self.delegation)?)
            .context("the delegation is for another key")
    }
}
