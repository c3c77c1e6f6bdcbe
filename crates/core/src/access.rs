//! Who may read a closed feed.

use std::collections::BTreeMap;

use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};

use crate::PublicKey;
use crate::codec::{Encoded, Malformed, Put, Reader};

/// The keys that open a closed feed. The root key signs them with the list of relays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The key by which relays know the exchange's members, which fetch history back from them.
    pub members_key: PublicKey,
    /// The keys that may issue tokens, by their names.
    pub issuers: BTreeMap<String, PublicKey>,
}

impl Access {
    /// The most issuers, since every subscriber downloads them.
    pub const MAX_ISSUERS: usize = 256;
    /// The longest name of one.
    pub const MAX_NAME_BYTES: usize = 32;
    /// The most that it takes when encoded.
    pub const MAX_BYTES: usize = 34 + Self::MAX_ISSUERS * (Self::MAX_NAME_BYTES + 33);
}

impl Encoded for Access {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.members_key.0);
        out.put_varint(self.issuers.len() as u64);
        for (name, key) in &self.issuers {
            out.put_blob(name.as_bytes());
            out.extend_from_slice(&key.0);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (members_key, mut issuers) = (PublicKey(reader.array()?), BTreeMap::new());
        for count in 0..reader.length()? {
            let name = reader.text()?;
            if count == Self::MAX_ISSUERS || name.len() > Self::MAX_NAME_BYTES {
                return Err(Malformed("too many issuers, or too long a name"));
            }
            issuers.insert(name.to_owned(), PublicKey(reader.array()?));
        }
        Ok(Self { members_key, issuers })
    }
}

/// The Ed25519 key of a token's issuer, or of its holder.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// From 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(secret))
    }

    /// Those bytes.
    pub fn secret(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a message.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}
