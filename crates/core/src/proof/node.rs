//! The one form of every tree node: a tag, a label behind its length, and children.
//!
//! A node's digest is the hash of its tag, length and label, followed by the digests of its children.

use std::ops::Range;

use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::{Digest, Epoch, Hasher, Tag};

/// Epochs in a page: the unit of the trees over time, and of storage.
pub const PAGE_EPOCHS: u64 = 32;

/// Every tag that a node can have, indexed by its code.
const NODE_TAGS: [Option<Tag>; Tag::Rungs as usize + 1] = {
    use Tag::{Bar, Column, Empty, Fork, Ladders, Link, List, Page, Rungs, Span, Split, Sum, Symbol, Trades};
    let mut tags = [None; Rungs as usize + 1];
    let mut all: &[Tag] =
        &[Empty, Trades, Sum, List, Symbol, Link, Bar, Column, Page, Span, Split, Ladders, Fork, Rungs];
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
        hasher.put(&(self.label.len() as u32).to_le_bytes()).put(self.label);
        hasher
    }

    /// The node's digest, given its children's.
    #[inline]
    pub fn digest(&self, children: &[Digest]) -> Digest {
        let mut hasher = self.hasher();
        children.iter().for_each(|child| _ = hasher.put(&child.0));
        hasher.finish()
    }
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
