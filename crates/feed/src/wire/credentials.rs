//! How a server knows a relay: by a key that only that relay holds, which the feed's root key has certified.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Feed, PublicKey, Rejection, RootKey};
use tickproof_disk::{Readers, RealDisk};

use super::codec::{Field, fields, variants};

/// The start of each signed message. No tag of the proof format is a letter, so neither can pass for a head.
const CERTIFICATE: &[u8] = b"tickproof relay certificate 1\0";
const ANSWER: &[u8] = b"tickproof relay answer 1\0";
const ATTESTATION: &[u8] = b"tickproof relay attestation 1\0";
const REVOCATION: &[u8] = b"tickproof publisher revocation 1\0";

/// Whose relay holds some credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Holder {
    /// A relay company's. They count while its address is on the relay list.
    Company,
    /// The operator's own, which feeds the companies' relays.
    Operator,
}

/// The root key's word that `key` is held by the relay at `address`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub(crate) address: String,
    pub(crate) holder: Holder,
    /// Of two for one address, a server takes only the later once it has seen that.
    pub(crate) issued_ms: u64,
    pub(crate) key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// `relay-N.toml`: a certificate, and the secret half of its key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    #[serde(flatten)]
    pub(crate) certificate: Certificate,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

/// A caller's answer to a server's challenge.
///
/// It names the server twice, as it was dialled and as it was reached. A server takes it only if one of the two
/// is its own, so one that is shown an answer cannot pass it to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub(crate) certificate: Certificate,
    pub(crate) server: [String; 2],
    signature: [u8; 64],
}

/// A relay's signature under a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Attestation {
    certificate: Certificate,
    signature: [u8; 64],
}

/// The root key's word that a publisher may publish no more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The random number in its certificate, or from 2^63 on one that stands for its name, which is new no more.
    pub publisher: u64,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Revocation {
    /// Signs one.
    pub fn sign(feed: &Feed, root: &RootKey, publisher: u64) -> Self {
        Self { publisher, signature: root.sign(&Self::message(feed, publisher)) }
    }

    pub(crate) fn verify(&self, feed: &Feed) -> Result<(), Rejection> {
        feed.root_key.verify(&Self::message(feed, self.publisher), &self.signature)
    }

    fn message(feed: &Feed, publisher: u64) -> Vec<u8> {
        [REVOCATION, &feed.id.0, &publisher.to_le_bytes()].concat()
    }
}

/// Why a file of credentials cannot be used. No message quotes the file, which is secret.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// It cannot be read.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Read(PathBuf, io::Error),
    /// It is some other file.
    #[error("{} holds no relay's credentials; `tickproof relays issue` makes them", .0.display())]
    Format(PathBuf),
    /// The feed's root key did not sign it.
    #[error("{} is for another feed, or has been edited", .0.display())]
    Foreign(PathBuf),
}

impl Credentials {
    /// Makes a key for the relay at `address`, and certifies it.
    pub fn issue(feed: &Feed, root: &RootKey, address: &str, holder: Holder, issued_ms: u64) -> Self {
        let mut credentials = Self::unsigned(address, holder, issued_ms, rand::random());
        credentials.certificate.signature = root.sign(&credentials.certificate.message(feed));
        credentials
    }

    /// Those of the exchange node that serves the feed at `address`. Nodes that hold the same `secret` know each
    /// other by it, and need no signature.
    pub fn of_member(address: &str, secret: &[u8; 32]) -> Self {
        let derived = SigningKey::from_bytes(secret).sign(b"tickproof member's feed key 1").to_bytes();
        Self::unsigned(address, Holder::Operator, 0, std::array::from_fn(|index| derived[index]))
    }

    fn unsigned(address: &str, holder: Holder, issued_ms: u64, secret: [u8; 32]) -> Self {
        let (address, key) = (address.to_owned(), PublicKey::of(&secret));
        Self { certificate: Certificate { address, holder, issued_ms, key, signature: [0; 64] }, secret }
    }

    /// Reads a file, and checks that it is for `feed`.
    pub fn load(path: &Path, feed: &Feed) -> Result<Self, CredentialsError> {
        let bytes = fs::read(path).map_err(|error| CredentialsError::Read(path.into(), error))?;
        let credentials: Self =
            toml::from_slice(&bytes).map_err(|_| CredentialsError::Format(path.into()))?;
        credentials.are_for(feed).then_some(credentials).ok_or_else(|| CredentialsError::Foreign(path.into()))
    }

    /// The relay's, as it was given when they were issued.
    pub fn address(&self) -> &str {
        &self.certificate.address
    }

    /// The public half of their key.
    pub fn key(&self) -> PublicKey {
        self.certificate.key
    }

    pub(crate) fn are_for(&self, feed: &Feed) -> bool {
        self.certificate.verify(feed).is_ok() && self.certificate.key == PublicKey::of(&self.secret)
    }

    /// Writes a new file that only its owner can read. It never overwrites one.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        tickproof_disk::create(&RealDisk, path, text.as_bytes(), Readers::Owner)
    }

    /// Answers the challenge of `server`: the address that was dialled, and the socket address that was reached.
    pub fn answer(&self, challenge: &Digest, server: [String; 2]) -> Answer {
        let signature = SigningKey::from_bytes(&self.secret).sign(&Answer::message(challenge, &server));
        Answer { certificate: self.certificate.clone(), server, signature: signature.to_bytes() }
    }

    pub(crate) fn attest(&self, statement: &[u8]) -> Attestation {
        let signature = SigningKey::from_bytes(&self.secret).sign(&[ATTESTATION, statement].concat());
        Attestation { certificate: self.certificate.clone(), signature: signature.to_bytes() }
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.certificate.fmt(f)
    }
}

impl Certificate {
    pub(crate) fn verify(&self, feed: &Feed) -> Result<(), Rejection> {
        feed.root_key.verify(&self.message(feed), &self.signature)
    }

    fn message(&self, feed: &Feed) -> Vec<u8> {
        let bytes = self.bytes();
        [CERTIFICATE, &feed.id.0, &bytes[..bytes.len() - self.signature.len()]].concat()
    }
}

impl Answer {
    /// Checks that the holder of the certificate's key made it for this challenge.
    pub(crate) fn verify(&self, challenge: &Digest) -> Result<(), Rejection> {
        self.certificate.key.verify(&Self::message(challenge, &self.server), &self.signature)
    }

    fn message(challenge: &Digest, server: &[String; 2]) -> Vec<u8> {
        [ANSWER, &challenge.0, &server.bytes()].concat()
    }
}

impl Attestation {
    /// Its certificate, if that is genuine and its holder has signed this statement.
    pub(crate) fn author(&self, feed: &Feed, statement: &[u8]) -> Option<&Certificate> {
        let signed = self.certificate.key.verify(&[ATTESTATION, statement].concat(), &self.signature);
        signed.and_then(|()| self.certificate.verify(feed)).is_ok().then_some(&self.certificate)
    }
}

variants!(Holder: 0 Company, 1 Operator);
fields!(Certificate: address, holder, issued_ms, key, signature);
fields!(Answer: certificate, server, signature);
fields!(Attestation: certificate, signature);
fields!(Revocation: publisher, signature);
