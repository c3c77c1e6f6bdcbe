//! The links of a page's chain, laid out so that most proofs touch little memory and no body.

use std::sync::LazyLock;

use tickproof_core::proof::node::{EpochLabel, Node};
use tickproof_core::proof::stats::Stats;
use tickproof_core::query::Bounds;
use tickproof_core::{Digest, Tag};

use crate::body::Place;

/// The digest of no trades.
pub(crate) static EMPTY: LazyLock<Digest> = LazyLock::new(|| Node::EMPTY.digest(&[]));

/// What a proof needs of one segment unless it opens it.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    /// Of all its trades.
    pub bounds: Bounds,
    /// The digest of the chain before it.
    pub older: Digest,
    pub segment: Digest,
    pub place: Place,
    /// Where its root is in [`Links::roots`].
    root: Place,
}

/// Links in one allocation: one epoch's by lane, or one lane's through a page.
#[derive(Debug, Default)]
pub(crate) struct Links {
    links: Vec<Link>,
    /// Each segment's root as a proof shows it closed: a bare leaf, or a summary and its child's digest.
    roots: Vec<u8>,
}

impl Links {
    pub fn with_capacity(links: usize) -> Self {
        Self { links: Vec::with_capacity(links), roots: Vec::with_capacity(96 * links) }
    }

    /// Adds the segment of `epoch` to the chain whose digest is `older`, and returns the chain's new digest.
    pub fn push(
        &mut self,
        older: Digest,
        epoch: u64,
        segment: Digest,
        place: Place,
        root: &[u8],
        stats: &Stats,
    ) -> Digest {
        let at = Place { offset: self.roots.len() as u32, len: root.len() as u32 };
        self.roots.extend_from_slice(root);
        self.links.push(Link { bounds: stats.bounds(), older, segment, place, root: at });
        EpochLabel::new(epoch).node(Tag::Link).digest(&[older, segment])
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    /// A link and its closed root.
    #[inline]
    pub fn get(&self, index: usize) -> (&Link, &[u8]) {
        let link = &self.links[index];
        (link, &self.roots[link.root.range()])
    }

    pub fn memory_bytes(&self) -> usize {
        self.links.capacity() * size_of::<Link>() + self.roots.capacity()
    }
}

/// One epoch's links.
#[derive(Debug, Default)]
pub(crate) struct Strip {
    /// For each lane with a segment, which link is its own.
    pub positions: Vec<u32>,
    pub links: Links,
}

impl Strip {
    #[inline]
    pub fn link(&self, id: u32) -> (&Link, &[u8]) {
        self.links.get(self.positions[id as usize] as usize)
    }
}

/// The positions of the bits that are set, lowest first.
pub(crate) fn offsets(mask: u32) -> impl Iterator<Item = usize> + Clone {
    let masks = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    masks.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}
