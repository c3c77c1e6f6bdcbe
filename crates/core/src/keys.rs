//! The offline root key, and the signing keys that it delegates to.

use ed25519_dalek::{Signer as _, SigningKey};

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::proof::quote::Short;
use crate::proof::quoted::{SignedStatement, Statement};
use crate::{Digest, Epoch, Feed, Head, PublicKey, SignedHead, SignedNode, Stint, Tag, Timeline};

/// The root key's grant: `key` may sign the epochs from `first` to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delegation {
    /// Rises with each new key.
    pub serial: u32,
    /// The signing key.
    pub key: PublicKey,
    /// The first epoch that it may sign.
    pub first: Epoch,
    /// The last epoch that it may sign.
    pub last: Epoch,
    /// The root key's, over [`Self::message`].
    pub signature: [u8; 64],
}

impl Delegation {
    /// The bytes that are signed.
    pub fn message(&self, feed: &Feed) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::Delegation);
        self.encode(&mut out);
        out.truncate(out.len() - self.signature.len());
        out
    }

    /// Whether it has the first serial of a recovery's [`Timeline`], so that `first` is the branch.
    pub fn starts_timeline(&self) -> bool {
        self.serial > 0 && self.serial.is_multiple_of(Timeline::SERIALS)
    }

    /// Whether the key may sign `epoch`.
    pub fn covers(&self, epoch: Epoch) -> bool {
        (self.first..=self.last).contains(&epoch)
    }
}

impl Encoded for Delegation {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.serial.into());
        out.extend_from_slice(&self.key.0);
        self.first.encode(out);
        self.last.encode(out);
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            serial: reader.varint32()?,
            key: PublicKey(reader.array()?),
            first: Epoch::decode(reader)?,
            last: Epoch::decode(reader)?,
            signature: reader.array()?,
        })
    }
}

/// The secret that subscribers pin the public half of. No running node holds it.
pub struct RootKey(SigningKey);

impl RootKey {
    /// From 32 random bytes.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(secret))
    }

    /// What goes in the feed file.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a message that starts with [`Feed::signing_prefix`].
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }

    /// Lets `key` sign the epochs from `first` to `last`.
    pub fn delegate(
        &self,
        feed: &Feed,
        serial: u32,
        key: PublicKey,
        first: Epoch,
        last: Epoch,
    ) -> Delegation {
        let unsigned = Delegation { serial, key, first, last, signature: [0; 64] };
        Delegation { signature: self.sign(&unsigned.message(feed)), ..unsigned }
    }
}

/// A signing key with its delegation. Signatures are deterministic, so all nodes make the same.
#[derive(Clone)]
pub struct Signer {
    key: SigningKey,
    delegation: Delegation,
}

impl Signer {
    /// Pairs a secret with its delegation, unless that is for another key.
    pub fn new(secret: &[u8; 32], delegation: Delegation) -> Option<Self> {
        (PublicKey::of(secret) == delegation.key)
            .then(|| Self { key: SigningKey::from_bytes(secret), delegation })
    }

    /// What subscribers need to check this key's heads.
    pub fn delegation(&self) -> &Delegation {
        &self.delegation
    }

    /// Signs a digest that is no node of a directory, and so proves nothing to a subscriber.
    pub fn sign_node(&self, feed: &Feed, epoch: Epoch, node: &Digest) -> SignedNode {
        self.sign_node_under(feed, &Head { epoch, ..Head::default() }, node)
    }

    /// Signs a node of the directory of the committed epoch that has this head.
    pub fn sign_node_under(&self, feed: &Feed, head: &Head, node: &Digest) -> SignedNode {
        let Head { epoch, standing, .. } = *head;
        let unsigned = SignedNode { epoch, serial: self.delegation.serial, standing, signature: [0; 64] };
        SignedNode { signature: self.key.sign(&unsigned.message(feed, node)).to_bytes(), ..unsigned }
    }

    /// Signs what a committed epoch's quotes and movers say. See [`Statement::message`].
    pub fn sign_statement(
        &self,
        feed: &Feed,
        statement: Statement,
        stint: &Stint,
        root: Option<&Short>,
    ) -> SignedStatement {
        SignedStatement {
            signature: self.key.sign(&statement.message(feed, stint, root)).to_bytes(),
            statement,
        }
    }

    /// Signs a head.
    pub fn sign(&self, feed: &Feed, head: Head) -> SignedHead {
        SignedHead { head, signature: self.key.sign(&head.message(feed)).to_bytes() }
    }
}
