//! The links and bars of a page's chains, laid out so that most proofs touch little memory and no body.

use std::sync::LazyLock;

use tickproof_core::proof::bars::put_bar;
use tickproof_core::proof::node::{EpochLabel, Node};
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::query::Bounds;
use tickproof_core::{Digest, Tag};

use crate::body::Place;
use crate::span::split;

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

/// One epoch's links and bars.
#[derive(Debug, Default)]
pub(crate) struct Strip {
    /// For each lane with a segment, which link and bar are its own.
    positions: Vec<u32>,
    pub links: Links,
    /// Each as the digest of the chain before it, and then its label.
    bars: Vec<u8>,
    /// Where each bar starts, and then where the last one ends.
    bar_edges: Vec<u32>,
}

impl Strip {
    /// With room for `segments` of `lanes` lanes.
    pub fn new(lanes: usize, segments: usize) -> Self {
        Self {
            positions: vec![0; if segments == 0 { 0 } else { lanes }],
            links: Links::with_capacity(segments),
            bars: Vec::with_capacity(60 * segments),
            bar_edges: vec![0],
        }
    }

    /// Adds lane `id`'s bar to the chain whose digest is `older`, and returns the chain's new digest. The
    /// caller adds the lane's link too.
    pub fn push_bar(&mut self, id: u32, older: Digest, epoch: u64, scale: Scale, stats: &Stats) -> Digest {
        self.positions[id as usize] = self.bar_edges.len() as u32 - 1;
        self.bars.extend_from_slice(&older.0);
        let start = self.bars.len();
        put_bar(epoch, scale, stats, &mut self.bars);
        self.bar_edges.push(self.bars.len() as u32);
        Node { tag: Tag::Bar, label: &self.bars[start..] }.digest(&[older])
    }

    #[inline]
    pub fn link(&self, id: u32) -> (&Link, &[u8]) {
        self.links.get(self.positions[id as usize] as usize)
    }

    /// The digest of the chain before lane `id`'s bar, and that bar's label.
    #[inline]
    pub fn bar(&self, id: u32) -> (&[u8], &[u8]) {
        let position = self.positions[id as usize] as usize;
        self.bars[self.bar_edges[position] as usize..self.bar_edges[position + 1] as usize]
            .split_at(size_of::<Digest>())
    }
}

/// The digest that both chains of the page from `page_start` on begin with. It leads to the pages before.
pub(crate) fn chain_base(page_start: u64, spine: Digest) -> Digest {
    split(page_start, spine, *EMPTY)
}

/// The positions of the bits that are set, lowest first.
pub(crate) fn offsets(mask: u32) -> impl Iterator<Item = usize> + Clone {
    let masks = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    masks.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}
