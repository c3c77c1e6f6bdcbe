//! The one form of every tree node: a tag, a label behind its length, and children.
//!
//! A node's digest is the hash of its tag, length and label, followed by the digests of its children.

use std::ops::Range;

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Digest, Epoch, HashInput, Hasher, Tag};

/// Epochs in a page: the unit of the trees over time, and of storage.
pub const PAGE_EPOCHS: u64 = 32;

/// In a proof, in place of a [`Tag::Sum`] and its label: its child follows, and the label is worked out from that.
pub const OPENED_SUM: u8 = 63;
/// In place of a [`Tag::Link`] and its label: this, plus how far its epoch lies before the last that it can be.
pub const NEAR_LINK: u8 = 64;
/// In place of a [`Tag::List`] or [`Tag::Ladders`] and its label of one byte: these, plus that byte.
pub const SHORT_LIST: u8 = 80;
/// See [`SHORT_LIST`].
pub const SHORT_LADDERS: u8 = 96;
/// What is added to any of those three is below this.
pub const SHORT_RANGE: u8 = 16;

/// Every tag that a node can have, indexed by its code.
const NODE_TAGS: [Option<Tag>; Tag::Rungs as usize + 1] = {
    use Tag::{Bar, Column, Empty, Fork, Ladders, Link, List, Page, Rungs, Span, Split, Sum, Symbol, Trades};
    let mut tags = [None; Rungs as usize + 1];
    let mut all: &[Tag] = &[
        Empty,
        Trades,
        Sum,
        List,
        Symbol,
        Link,
        Bar,
        Column,
        Page,
        Span,
        Split,
        Ladders,
        Fork,
        Rungs,
        Tag::Market,
        Tag::Amendments,
        Tag::Sources,
        Tag::Streams,
    ];
    while let [tag, rest @ ..] = all {
        (tags[*tag as usize], all) = (Some(*tag), rest);
    }
    tags
};

/// A node without its children.
#[derive(Clone, Copy, Debug)]
pub struct Node<'a> {
    /// Its kind.
    pub tag: Tag,
    /// What it says.
    pub label: &'a [u8],
}

impl<'a> Node<'a> {
    /// The node of a lane with no trades.
    pub const EMPTY: Self = Self { tag: Tag::Empty, label: &[] };
    /// A page, whose children are its bars or columns, and its chain of segments.
    pub const PAGE: Self = Self { tag: Tag::Page, label: &[] };

    /// Reads a tag and a label.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let tag =
            NODE_TAGS.get(usize::from(reader.byte()?)).copied().flatten().ok_or(Malformed("unknown node"))?;
        Ok(Self { tag, label: reader.blob()? })
    }

    /// The same in a proof, where a list or a node of ladders may be one byte.
    #[inline]
    pub(crate) fn read_shortened(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let mut short = |tag, code| read_short(reader, code).map(|label| Self { tag, label });
        short(Tag::List, SHORT_LIST)
            .or_else(|| short(Tag::Ladders, SHORT_LADDERS))
            .map_or_else(|| Self::read(reader), Ok)
    }

    /// Appends the tag and the label.
    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.push(self.tag as u8);
        out.put_blob(self.label);
    }

    /// The node's hash, waiting for its children's digests.
    #[inline]
    pub fn hasher(&self) -> Hasher {
        let mut hasher = Hasher::new(self.tag);
        self.put_label(&mut hasher);
        hasher
    }

    #[inline]
    fn put_label(&self, input: &mut impl HashInput) {
        input.put(&(self.label.len() as u32).to_le_bytes()).put(self.label);
    }

    /// The node's digest, given its children's.
    #[inline]
    pub fn digest(&self, children: &[Digest]) -> Digest {
        Digest::of_parts(|input| self.put_hashed(children, input))
    }

    /// What that is the digest of.
    #[inline]
    pub fn put_hashed(&self, children: &[Digest], input: &mut impl HashInput) {
        self.put_label(input.put(&[self.tag as u8]));
        children.iter().for_each(|child| _ = input.put(&child.0));
    }
}

/// Steps over the next byte if it is `code` plus a small number, and returns that number as a label.
#[inline]
pub(crate) fn read_short(reader: &mut Reader<'_>, code: u8) -> Option<&'static [u8]> {
    const NUMBERS: &[u8] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
    let added = usize::from(reader.rest().first()?.checked_sub(code)?);
    NUMBERS.get(added..=added).inspect(|_| _ = reader.byte())
}

/// The label of a [`Tag::Link`] or [`Tag::Split`]: an epoch, without leading zero bytes.
#[derive(Clone, Copy, Debug)]
pub struct EpochLabel([u8; 8]);

impl EpochLabel {
    /// The label for `epoch`.
    pub fn new(epoch: u64) -> Self {
        Self(epoch.to_be_bytes())
    }

    /// The node with this label.
    #[inline]
    pub fn node(&self, tag: Tag) -> Node<'_> {
        Node { tag, label: &self.0[u64::from_be_bytes(self.0).leading_zeros() as usize / 8..] }
    }

    /// The epoch in a label.
    pub fn read(label: &[u8]) -> Result<u64, Malformed> {
        if label.len() > 6 {
            return Err(Malformed("epoch out of range"));
        }
        Ok(label.iter().fold(0, |epoch, byte| epoch << 8 | u64::from(*byte)))
    }
}

/// The label of a [`Tag::Span`].
#[derive(Clone, Debug)]
pub struct SpanLabel<'a> {
    /// It holds 2<sup>`height`</sup> pages with trades.
    pub height: u8,
    /// From the start of the first of them to the end of the last.
    pub epochs: Range<u64>,
    /// The encoded summary.
    pub summary: &'a [u8],
}

impl<'a> SpanLabel<'a> {
    /// Reads a label.
    #[inline]
    pub fn read(label: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(label);
        let height = reader.byte()?;
        let start = Epoch::decode(&mut reader)?.0 * PAGE_EPOCHS;
        let end = start + Epoch::decode(&mut reader)?.0 * PAGE_EPOCHS;
        Ok(Self { height, epochs: start..end, summary: reader.rest() })
    }
}
