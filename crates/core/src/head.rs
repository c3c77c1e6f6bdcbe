//! The one statement that the exchange signs for each epoch.

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Digest, Epoch, Feed, Standing, Tag};

/// How an epoch's trees are made. A feed changes its format only at the start of a page, and never back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Format {
    /// That of the first release, which old history and recordings have.
    One,
    /// That of every new feed.
    #[default]
    Two,
}

/// Commits to the whole feed up to the end of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Head {
    /// The newest epoch covered.
    pub epoch: Epoch,
    /// Which signing key signs it.
    pub serial: u32,
    /// How its trees are made.
    pub format: Format,
    /// Leaves in the directory: the market, and one for each symbol.
    pub lanes: u32,
    /// The pair of the directory's root and the root of tables, or in format 1 the former alone.
    pub directory: Digest,
    /// The digest of the [`Details`].
    pub details: Digest,
    /// That of the sources, once the feed signs their progress. Format 1 has none.
    pub standing: Option<Standing>,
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
    /// Commits to the newest page file, which names the one before, and to what a checkpoint there holds.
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

/// A signature of a node of one epoch's directory, not yet checked. Whoever checks it computes the node's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignedNode {
    /// The epoch, as in a head.
    pub epoch: Epoch,
    /// Which signing key signs it.
    pub serial: u32,
    /// As in that epoch's head. Only an [anchor](crate::evidence::Anchor)'s frame carries it, at its end.
    pub standing: Option<Standing>,
    /// Over [`Self::message`].
    pub signature: [u8; 64],
}

impl SignedNode {
    /// The bytes that are signed, if the node's digest is `node`.
    pub fn message(&self, feed: &Feed, node: &Digest) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::Node);
        self.epoch.encode(&mut out);
        out.put_varint(self.serial.into());
        node.encode(&mut out);
        self.standing.inspect(|standing| standing.put(self.epoch, &mut out));
        out
    }
}

impl Encoded for SignedNode {
    fn encode(&self, out: &mut Vec<u8>) {
        self.epoch.encode(out);
        out.put_varint(self.serial.into());
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (epoch, serial) = (Epoch::decode(reader)?, reader.varint32()?);
        Ok(Self { epoch, serial, standing: None, signature: reader.array()? })
    }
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
        // No head has no lanes, so a zero in their place marks the later format, and a second zero a standing.
        out.extend((self.format == Format::Two).then_some(0));
        if let Some(standing) = self.standing {
            out.push(0);
            standing.put(self.epoch, out);
        }
        out.put_varint(self.lanes.into());
        self.directory.encode(out);
        self.details.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (epoch, serial) = (Epoch::decode(reader)?, reader.varint32()?);
        let format = if reader.skip(0) { Format::Two } else { Format::One };
        let standing = reader.skip(0).then(|| Standing::read(epoch, reader)).transpose()?;
        Ok(Self {
            epoch,
            serial,
            format,
            standing,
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
