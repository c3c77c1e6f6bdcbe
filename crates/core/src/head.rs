//! The one statement that the exchange signs for each epoch.

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Digest, Epoch, Feed, Tag};

/// Commits to the whole feed up to the end of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Head {
    /// The newest epoch covered.
    pub epoch: Epoch,
    /// Which signing key signs it.
    pub serial: u32,
    /// Leaves in the directory: the market, and one for each symbol.
    pub lanes: u32,
    /// The root of the directory.
    pub directory: Digest,
    /// The digest of the [`Details`].
    pub details: Digest,
}

/// The part of a head that most updates do not need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Details {
    /// Trades since the genesis, which is also the last sequence number.
    pub trade_count: u64,
    /// The digest of the head before, or zeros.
    pub previous: Digest,
    /// The digest of this epoch's body, so that a relay can pass it on before rebuilding.
    pub body: Digest,
    /// The digest of the newest page file, or zeros. Each page file names the one before.
    pub page: Digest,
    /// The root of the tree of every epoch's table of totals.
    pub tables: Digest,
    /// The root of the nonces that arrived during this epoch.
    pub nonces: Digest,
}

/// A head and its Ed25519 signature, not yet checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignedHead {
    /// The statement.
    pub head: Head,
    /// Over [`Head::message`].
    pub signature: [u8; 64],
}

impl Head {
    /// The bytes that are signed.
    pub fn message(&self, feed: &Feed) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::Head);
        self.encode(&mut out);
        out
    }

    /// The hash of [`Self::message`], by which the next head names this one.
    pub fn digest(&self, feed: &Feed) -> Digest {
        Digest::of(Tag::Head, &self.message(feed)[1..])
    }
}

impl Details {
    /// What [`Head::details`] holds.
    pub fn digest(&self) -> Digest {
        Digest::of(Tag::Details, &self.to_bytes())
    }
}

impl Encoded for Head {
    fn encode(&self, out: &mut Vec<u8>) {
        self.epoch.encode(out);
        out.put_varint(self.serial.into());
        out.put_varint(self.lanes.into());
        self.directory.encode(out);
        self.details.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            epoch: Epoch::decode(reader)?,
            serial: reader.varint32()?,
            lanes: reader.varint32()?,
            directory: Digest::decode(reader)?,
            details: Digest::decode(reader)?,
        })
    }
}

impl Encoded for Details {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.trade_count);
        for digest in [self.previous, self.body, self.page, self.tables, self.nonces] {
            digest.encode(out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            trade_count: reader.varint()?,
            previous: Digest::decode(reader)?,
            body: Digest::decode(reader)?,
            page: Digest::decode(reader)?,
            tables: Digest::decode(reader)?,
            nonces: Digest::decode(reader)?,
        })
    }
}

impl Encoded for SignedHead {
    fn encode(&self, out: &mut Vec<u8>) {
        self.head.encode(out);
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { head: Head::decode(reader)?, signature: reader.array()? })
    }
}
