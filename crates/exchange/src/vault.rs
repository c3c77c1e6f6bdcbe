//! Carries signing keys through the log, encrypted, so that no data folder or backup of one holds a secret.
//!
//! At first that is under the vault key, which every `node.toml` has. A replaced member keeps its file. So later keys are
//! encrypted once under each member's own key, and once under an *heir key* for those that are yet to join. The heir key
//! of a node's number leads by hashing to those of lower numbers, and to none of a higher.

use std::fmt;
use std::iter::successors;

use anyhow::{Context, Result};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{Delegation, Signer};

use crate::files::NodeFile;
use crate::member::NodeId;

/// The numbers from this on share one heir key.
const LAST_HEIR: NodeId = 1 << 14;

/// One encrypted copy of a signing key, with its tag.
const COPY_BYTES: usize = 48;

/// 32 secret bytes, written in hex and never printed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Secret(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl Secret {
    pub(crate) fn random() -> Self {
        Self(rand::random())
    }

    /// One for this `purpose`, which tells nothing of `secret`.
    pub(crate) fn derive(secret: &[u8], purpose: &str) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), purpose.as_bytes());
        Self(std::array::from_fn(|index| tag.as_ref()[index]))
    }

    /// The heir key of this number.
    pub(crate) fn heir(root_key: &Self, id: NodeId) -> Self {
        let last = Self::derive(&root_key.0, "tickproof last heir key 1");
        (id..LAST_HEIR).fold(last, |key, _| key.heir_before())
    }

    fn heir_before(&self) -> Self {
        Self::derive(&self.0, "tickproof heir key 1")
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// The keys with which one node opens signing keys.
#[derive(Clone)]
pub(crate) struct Vault {
    pub(crate) common: Secret,
    /// It comes from the node's TLS key, so the files of every release have one.
    pub(crate) own: Secret,
    heirs: Vec<Secret>,
}

impl Vault {
    pub(crate) fn of(file: &NodeFile) -> Self {
        let tls_key = String::from_iter(file.tls.key.split_whitespace());
        let heirs = successors(file.heir_key.clone(), |key| Some(key.heir_before()));
        Self {
            common: file.vault_key.clone(),
            own: Secret::derive(tls_key.as_bytes(), "tickproof member's own key 1"),
            heirs: heirs.take(file.id.min(LAST_HEIR) as usize + 1).collect(),
        }
    }
}

/// A signing key, encrypted under keys that only the nodes' and the operator's files hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    delegation: Vec<u8>,
    nonce: [u8; NONCE_LEN],
    /// A copy under each.
    ciphertext: Vec<u8>,
}

pub(crate) fn cipher(key: &Secret) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("the key has 32 bytes"))
}

impl WrappedKey {
    pub(crate) fn wrap(under: &[Secret], signing_key: &Secret, delegation: &Delegation) -> Self {
        let nonce = rand::random();
        let copy = |key| {
            let mut copy = signing_key.0.to_vec();
            cipher(key)
                .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut copy)
                .expect("32 bytes are within the cipher's limit");
            copy
        };
        Self { delegation: delegation.to_bytes(), nonce, ciphertext: under.iter().flat_map(copy).collect() }
    }

    pub(crate) fn delegation(&self) -> Result<Delegation> {
        Ok(Delegation::from_bytes(&self.delegation)?)
    }

    pub(crate) fn signer(&self, vault: &Vault) -> Result<Signer> {
        self.signer_under([&vault.common, &vault.own].into_iter().chain(&vault.heirs))
    }

    pub(crate) fn signer_under<'a>(&self, keys: impl IntoIterator<Item = &'a Secret>) -> Result<Signer> {
        let open = |key, copy: &[u8]| {
            let (nonce, mut bytes) = (Nonce::assume_unique_for_key(self.nonce), copy.to_vec());
            cipher(key).open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.first_chunk().copied()
        };
        let secret =
            keys.into_iter().find_map(|key| self.ciphertext.chunks(COPY_BYTES).find_map(|it| open(key, it)));
        let secret = secret.context(
            "node.toml does not open the signing key: it was edited, or its member was replaced, or it has yet to \
             join and needs `members prepare` again",
        )?;
        Signer::new(&secret, self.delegation()?).context("the delegation is for another key")
    }
}
