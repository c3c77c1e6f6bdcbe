//! The links and bars of a page's chains, laid out so that most proofs touch little memory and no body.

use std::sync::Arc;

use tickproof_core::proof::node::Node;
use tickproof_core::proof::stats::{Scale, Stats};
use tickproof_core::query::Bounds;
use tickproof_core::{Digest, MAX_SYMBOLS, Price, Tag};

use crate::GENUINE;
use crate::body::{Place, Segment, closed_root};
use crate::directory::BLOCK_LANES;
use crate::ladder::{Ladder, Ladders};
use crate::span::{EMPTY, split};
use crate::write::put_bar;
use tickproof_core::proof::lane::Prices;

/// What a proof needs of one segment unless it opens it.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    /// Of all its trades.
    pub bounds: Bounds,
    open: Price,
    close: Price,
    pub ladder: Option<Box<Hung>>,
    /// The digest of the chain before it.
    pub older: Digest,
    pub place: Place,
    /// Where its first bytes are in [`Links::tops`].
    top: Place,
    /// How many of those are its closed root: a bare leaf, or a summary and its child's digest.
    pub root_len: u32,
}

/// A segment's ladder, with all that a proof needs which does not climb it.
#[derive(Clone, Debug)]
pub(crate) struct Hung {
    /// Links that are read from disk have it only if they are for a proof that may climb it.
    pub ladder: Option<Arc<Ladder>>,
    pub digests: Ladders,
    /// That of the node which hangs it beside the summary's child.
    pub digest: Digest,
}

impl Link {
    /// Its link in the lane's chain of prices.
    #[inline]
    pub fn prices(&self) -> Prices {
        let Self { bounds: Bounds { price: (low, high), qty: (_, max_qty) }, open, close, .. } = *self;
        Prices { low, high, open, close, max_qty }
    }

    /// The digest of its segment, which starts with `top`. Few proofs close a segment whose link they open.
    pub fn segment_digest(&self, top: &[u8]) -> Digest {
        let (_, root, child) = closed_root(top).expect(GENUINE);
        root.digest(self.ladder.as_ref().map(|hung| hung.digest).or(child).as_slice())
    }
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

    /// Adds a segment to the chain whose digest is `older`, and returns the segment's digest with its ladder.
    pub fn push(
        &mut self,
        older: Digest,
        segment: &Segment<'_>,
        stats: &Stats,
        ladder: Option<Arc<Ladder>>,
    ) -> Digest {
        let (mut digest, top) =
            (segment.digest, Place { offset: self.tops.len() as u32, len: segment.root.len() as u32 });
        let ladder = ladder.map(|ladder| {
            let (_, sum, child) = closed_root(segment.root).expect(GENUINE);
            let digests = Ladders::default().with(&ladder);
            let child = digests.digest(child.unwrap_or_default());
            digest = sum.digest(&[child]);
            Box::new(Hung { ladder: Some(ladder), digests, digest: child })
        });
        self.tops.extend_from_slice(segment.root);
        let (bounds, open, close, place) =
            (stats.bounds(), stats.open.price, stats.close.price, segment.place);
        self.links.push(Link { bounds, open, close, ladder, older, place, top, root_len: top.len });
        digest
    }

    /// Frees the last link's ladder, and keeps its digests.
    pub fn drop_ladder(&mut self) {
        self.links
            .last_mut()
            .and_then(|link| link.ladder.as_mut())
            .into_iter()
            .for_each(|hung| hung.ladder = None);
    }

    /// Frees the room for more. It copies, since the allocator shrinks a block only by half or more.
    pub fn shrink(&mut self) {
        self.tops = self.tops.clone();
    }

    /// Keeps the bytes that follow the last segment's root too.
    pub fn extend_top(&mut self, bytes: &[u8]) {
        self.tops.extend_from_slice(bytes);
        self.links.last_mut().expect("a link was pushed").top.len += bytes.len() as u32;
    }

    #[inline]
    pub fn get(&self, index: usize) -> &Link {
        &self.links[index]
    }

    /// The first bytes of the segment of one of its links.
    #[inline]
    pub fn top(&self, link: &Link) -> &[u8] {
        &self.tops[link.top.range()]
    }

    pub fn memory_bytes(&self) -> usize {
        let hung = self.links.iter().filter_map(|link| link.ladder.as_deref());
        let ladder_bytes =
            |hung: &Hung| size_of::<Hung>() + hung.ladder.as_ref().map_or(0, |ladder| ladder.memory_bytes());
        self.links.capacity() * size_of::<Link>()
            + self.tops.capacity()
            + hung.map(ladder_bytes).sum::<usize>()
    }
}

/// About what a bar takes with the digest before it.
const BAR_BYTES: usize = 56;

/// One epoch's links and bars in a run of blocks, in which fewer than 255 lanes have traded.
#[derive(Debug)]
pub(crate) struct Strip {
    /// Each block's index, and for each of its places which link and bar are its own, or a number past the last.
    positions: Vec<(u32, [u8; BLOCK_LANES])>,
    pub links: Links,
    /// Each as the digest of the chain before it, and then its label.
    bars: Vec<u8>,
    /// Where each bar is.
    bar_places: Vec<Place>,
}

impl Strip {
    /// With room for these `segments` of so many `blocks`.
    pub fn new<'a>(blocks: usize, segments: impl Iterator<Item = &'a Segment<'a>>) -> Self {
        let (count, top_bytes) =
            segments.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.root.len()));
        assert!(count < usize::from(u8::MAX), "a run has too many lanes");
        Self {
            positions: Vec::with_capacity(blocks),
            links: Links { links: Vec::with_capacity(count), tops: Vec::with_capacity(top_bytes) },
            bars: Vec::with_capacity(BAR_BYTES * count),
            bar_places: Vec::with_capacity(count),
        }
    }

    /// Adds the bar of the lane at `place` to the chain whose digest is `older`, and returns its node. The
    /// caller adds the lane's link too. Places must rise.
    pub fn push_bar(
        &mut self,
        place: u32,
        older: Digest,
        epoch: u64,
        scale: Scale,
        stats: &Stats,
    ) -> Node<'_> {
        let block = place / BLOCK_LANES as u32;
        let (_, positions) = match self.positions.last_mut() {
            Some(last) if last.0 == block => last,
            _ => self.positions.push_mut((block, [u8::MAX; BLOCK_LANES])),
        };
        positions[place as usize % BLOCK_LANES] = self.bar_places.len() as u8;
        let start = self.bars.len();
        self.bars.extend_from_slice(&older.0);
        put_bar(epoch, scale, stats, &mut self.bars);
        self.bar_places.push(Place { offset: start as u32, len: (self.bars.len() - start) as u32 });
        Node { tag: Tag::Bar, label: &self.bars[start + size_of::<Digest>()..] }
    }
}

/// One epoch's strips.
#[derive(Clone, Debug)]
pub(crate) struct Strips {
    strips: Arc<[Strip]>,
    /// For each block, its strip or a number past the last, and which of that strip's blocks it is.
    blocks: Arc<[(u16, u8)]>,
}

impl Strips {
    /// Takes them in the order of their places.
    pub fn new(strips: Vec<Strip>) -> Self {
        const { assert!(MAX_SYMBOLS / BLOCK_LANES < u16::MAX as usize) };
        let mut blocks = Vec::new();
        for (number, strip) in (0..).zip(&strips) {
            for (nth, (block, _)) in (0..).zip(&strip.positions) {
                blocks.resize(*block as usize, (u16::MAX, 0));
                blocks.push((number, nth));
            }
        }
        Self { strips: strips.into(), blocks: blocks.into() }
    }

    /// Without the segments' ladders.
    pub fn memory_bytes(&self) -> usize {
        let bytes = |Strip { positions, links, bars, .. }: &Strip| {
            size_of_val(&positions[..])
                + size_of_val(&links.links[..])
                + links.tops.capacity()
                + bars.capacity()
        };
        size_of_val(&*self.blocks) + size_of_val(&*self.strips) + self.strips.iter().map(bytes).sum::<usize>()
    }

    #[inline]
    fn find(&self, place: u32) -> Option<(&Strip, usize)> {
        let &(number, nth) = self.blocks.get(place as usize / BLOCK_LANES)?;
        let strip = self.strips.get(usize::from(number))?;
        Some((strip, strip.positions[usize::from(nth)].1[place as usize % BLOCK_LANES].into()))
    }

    /// The link of the lane at `place`, if it has a segment.
    #[inline]
    pub fn find_link(&self, place: u32) -> Option<&Link> {
        self.find(place).and_then(|(strip, position)| strip.links.links.get(position))
    }

    /// Where the link is of the lane at `place`, which has a segment.
    #[inline]
    pub fn link(&self, place: u32) -> (&Links, usize) {
        let (strip, position) = self.find(place).expect("the lane has a segment");
        (&strip.links, position)
    }

    /// The digest of the chain before that lane's bar, and the bar's label.
    #[inline]
    pub fn bar(&self, place: u32) -> (&[u8], &[u8]) {
        let (strip, position) = self.find(place).expect("the lane has a segment");
        strip.bars[strip.bar_places[position].range()].split_at(size_of::<Digest>())
    }
}

/// The digest that both chains of the page from `page_start` on begin with. It leads to the pages before.
pub(crate) fn chain_base(page_start: u64, spine: Digest) -> Digest {
    split(page_start, spine, *EMPTY)
}
