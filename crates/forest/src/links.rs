//! The links and bars of a page's chains, laid out so that most proofs touch little memory and no body.

use std::sync::{Arc, LazyLock};

use tickproof_core::proof::bars::put_bar;
use tickproof_core::proof::node::{EpochLabel, Node};
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::query::Bounds;
use tickproof_core::{Digest, Tag};

use crate::body::Place;
use crate::span::split;
use crate::state::BLOCK_LANES;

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
    /// Where its first bytes are in [`Links::tops`].
    top: Place,
    /// How many of those are its closed root: a bare leaf, or a summary and its child's digest.
    pub root_len: u32,
}

/// Links in one allocation: one epoch's by lane, or one lane's through a page.
#[derive(Debug, Default)]
pub(crate) struct Links {
    links: Vec<Link>,
    tops: Vec<u8>,
}

impl Links {
    pub fn with_capacity(links: usize) -> Self {
        Self { links: Vec::with_capacity(links), tops: Vec::with_capacity(96 * links) }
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
        let at = Place { offset: self.tops.len() as u32, len: root.len() as u32 };
        self.tops.extend_from_slice(root);
        self.links.push(Link { bounds: stats.bounds(), older, segment, place, top: at, root_len: at.len });
        EpochLabel::new(epoch).node(Tag::Link).digest(&[older, segment])
    }

    /// Keeps the bytes that follow the last segment's root too.
    pub fn extend_top(&mut self, bytes: &[u8]) {
        self.tops.extend_from_slice(bytes);
        self.links.last_mut().expect("a link was pushed").top.len += bytes.len() as u32;
    }

    /// A link and the first bytes of its segment.
    #[inline]
    pub fn get(&self, index: usize) -> (&Link, &[u8]) {
        let link = &self.links[index];
        (link, &self.tops[link.top.range()])
    }

    pub fn memory_bytes(&self) -> usize {
        self.links.capacity() * size_of::<Link>() + self.tops.capacity()
    }
}

/// One epoch's links and bars in one block of lanes.
#[derive(Debug)]
pub(crate) struct Strip {
    /// For each lane with a segment, which link and bar are its own.
    positions: [u8; BLOCK_LANES],
    pub links: Links,
    /// Each as the digest of the chain before it, and then its label.
    bars: Vec<u8>,
    /// Where each bar is.
    bar_places: Vec<Place>,
}

impl Strip {
    /// With room for `segments`.
    pub fn new(segments: usize) -> Self {
        Self {
            positions: [0; BLOCK_LANES],
            links: Links::with_capacity(segments),
            bars: Vec::with_capacity(64 * segments),
            bar_places: Vec::with_capacity(segments),
        }
    }

    /// Adds lane `id`'s bar to the chain whose digest is `older`, and returns the chain's new digest. The
    /// caller adds the lane's link too.
    pub fn push_bar(&mut self, id: u32, older: Digest, epoch: u64, scale: Scale, stats: &Stats) -> Digest {
        self.positions[id as usize % BLOCK_LANES] = self.bar_places.len() as u8;
        let start = self.bars.len();
        self.bars.extend_from_slice(&older.0);
        put_bar(epoch, scale, stats, &mut self.bars);
        self.bar_places.push(Place { offset: start as u32, len: (self.bars.len() - start) as u32 });
        Node { tag: Tag::Bar, label: &self.bars[start + size_of::<Digest>()..] }.digest(&[older])
    }
}

/// One epoch's strip of each block. Ask only for lanes that have a segment in it.
#[derive(Clone, Debug)]
pub(crate) struct Strips(Arc<[Strip]>);

impl From<Vec<Strip>> for Strips {
    fn from(strips: Vec<Strip>) -> Self {
        Self(strips.into())
    }
}

impl Strips {
    #[inline]
    fn find(&self, id: u32) -> (&Strip, usize) {
        let strip = &self.0[id as usize / BLOCK_LANES];
        (strip, strip.positions[id as usize % BLOCK_LANES].into())
    }

    /// Lane `id`'s link and the first bytes of its segment.
    #[inline]
    pub fn link(&self, id: u32) -> (&Link, &[u8]) {
        let (strip, position) = self.find(id);
        strip.links.get(position)
    }

    /// The digest of the chain before lane `id`'s bar, and that bar's label.
    #[inline]
    pub fn bar(&self, id: u32) -> (&[u8], &[u8]) {
        let (strip, position) = self.find(id);
        strip.bars[strip.bar_places[position].range()].split_at(size_of::<Digest>())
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
