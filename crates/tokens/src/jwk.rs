//! Ed25519 keys as JSON Web Keys (RFC 8037), which every JWT library reads.

use std::path::{Path, PathBuf};
use std::{fs, io};

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use tickproof_core::{PublicKey, SecretKey};

/// A public key, and perhaps its secret half.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jwk {
    kty: String,
    crv: String,
    x: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    d: Option<String>,
}

/// Why a key cannot be used. No message quotes it, since it may be secret.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// Its file cannot be read. The name is left out, since a key or a token may have been given in its place.
    #[error("cannot read the key's file: {0}")]
    Read(io::Error),
    /// That is some other file.
    #[error("{} holds no secret Ed25519 key as a JWK; `tickproof tokens key` makes one", .0.display())]
    Format(PathBuf),
    /// The text is no public key.
    #[error("a public key is 43 characters of base64url, as `tickproof tokens key` prints it")]
    Public,
}

impl Jwk {
    /// That of a public key.
    pub fn public(key: &PublicKey) -> Self {
        Self { kty: "OKP".into(), crv: "Ed25519".into(), x: key_text(key), d: None }
    }

    /// That of a secret key.
    pub fn secret(key: &SecretKey) -> Self {
        Self { d: Some(BASE64URL_NOPAD.encode(key.secret())), ..Self::public(&key.public()) }
    }

    /// Its public half, if it is an Ed25519 key.
    pub fn public_key(&self) -> Option<PublicKey> {
        read_public_key(&self.x).ok().filter(|_| self.kty == "OKP" && self.crv == "Ed25519")
    }
}

/// A public key as people and tokens write it, which is a JWK's `x`.
pub fn key_text(key: &PublicKey) -> String {
    BASE64URL_NOPAD.encode(&key.0)
}

/// Undoes [`key_text`].
pub fn read_public_key(text: &str) -> Result<PublicKey, KeyError> {
    read_bytes(text).map(PublicKey).ok_or(KeyError::Public)
}

/// Reads a file with a secret key.
pub fn load_key(path: &Path) -> Result<SecretKey, KeyError> {
    let text = fs::read_to_string(path).map_err(KeyError::Read)?;
    let read = |jwk: Jwk| {
        Some(SecretKey::new(&read_bytes(jwk.d.as_ref()?)?))
            .filter(|key| Some(key.public()) == jwk.public_key())
    };
    let jwk = serde_json::from_str(text.trim_start_matches('\u{feff}')).ok();
    jwk.and_then(read).ok_or_else(|| KeyError::Format(path.into()))
}

fn read_bytes(text: &str) -> Option<[u8; 32]> {
    BASE64URL_NOPAD.decode(text.as_bytes()).ok()?.try_into().ok()
}

#[test]
fn a_key_that_is_given_in_place_of_its_file_is_not_shown() {
    let jwk = Jwk::secret(&SecretKey::new(&[1; 32]));
    let error = load_key(serde_json::to_string(&jwk).unwrap().as_ref()).err().unwrap();
    assert!(!format!("{error} {error:?}").contains(&jwk.d.unwrap()), "{error}");
}
