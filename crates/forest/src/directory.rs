//! The directory as of one epoch: a plain tree with a leaf for each lane.
//!
//! A lane keeps its number for ever, and its *place* in the tree only for a page. Busy lanes come first, so they share
//! their paths, and an epoch copies and hashes few blocks however many symbols lie idle.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tickproof_core::codec::Put;
use tickproof_core::format1::LaneLabel;
use tickproof_core::merkle::{self, put_pair};
use tickproof_core::proof::lane::{ON_SIBLINGS, put_hashed_leaf, put_history};
use tickproof_core::proof::node::Node;
use tickproof_core::proof::totals::Totals;
use tickproof_core::{Digest, Format, Stint, Tag};

use crate::Tree;
use crate::fetch::{fetch, fetch_shared};
use crate::hashes::Hashes;
use crate::integers::offsets;
use crate::logs::Logs;
use crate::names::Names;
use crate::patched::Patched;
use crate::prove::Flat;
use crate::span::EMPTY;
use crate::write::put_lane_label;

const BLOCK_HEIGHT: u32 = 7;
/// Places in a block, which is what an epoch copies and a thread works on. Page files are hashed block by block.
pub(crate) const BLOCK_LANES: usize = 1 << BLOCK_HEIGHT;

/// All that a proof needs of a lane, unless it opens the tree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Leaf {
    pub totals: Totals,
    pub lane: u32,
    /// The lane whose name sorts next, or 0.
    pub next: u32,
    /// Divides every price in the chain since this node loaded the lane. It is not signed.
    pub tick: u64,
    pub history: Digest,
    pub chain: Digest,
    pub tree: Digest,
    /// Its own.
    pub digest: Digest,
}

impl Leaf {
    /// A lane with no trades.
    pub fn new(lane: u32, next: u32) -> Self {
        let zeros = Digest::default();
        Self {
            totals: Totals::ZERO,
            lane,
            next,
            tick: 0,
            history: zeros,
            chain: zeros,
            tree: *EMPTY,
            digest: zeros,
        }
    }

    fn rehash(leaves: &mut [&mut Self], names: &Names, logs: &Logs, format: Format, hashes: &mut Hashes) {
        // Names lie all over memory, and here their cache misses overlap.
        let lanes = leaves.iter().flat_map(|leaf| [leaf.lane, leaf.next]);
        lanes.clone().for_each(|lane| fetch(names.get(lane)));
        lanes.for_each(|lane| fetch(&**names.get(lane)));
        if format == Format::Two {
            leaves.iter().for_each(|leaf| hashes.add(|input| put_history(&leaf.chain, &leaf.tree, input)));
            leaves.iter_mut().zip(hashes.finish()).for_each(|(leaf, history)| leaf.history = history);
        }
        leaves.iter().for_each(|leaf| hashes.add(|input| leaf.put_hashed(names, format, input)));
        leaves
            .iter_mut()
            .zip(hashes.finish())
            .for_each(|(leaf, digest)| leaf.digest = logs.of(leaf.lane).wrap(digest));
    }

    /// Puts what its digest is of.
    #[inline]
    fn put_hashed(&self, names: &Names, format: Format, input: &mut Hashes) {
        if format == Format::Two {
            return put_hashed_leaf(
                names.of_leaf(self.lane),
                names.get(self.next),
                &self.totals,
                &self.history,
                input,
            );
        }
        let label = &mut Vec::new();
        self.put_label(names, label);
        Node { tag: Tag::Lane, label }.put_hashed(&[self.tree], input);
    }

    /// Its label in format 1.
    pub fn put_label(&self, names: &Names, out: &mut Vec<u8>) {
        put_lane_label(
            &LaneLabel { name: names.get(self.lane), next: names.get(self.next), totals: self.totals },
            out,
        );
    }
}

/// One block's leaves, and the nodes above them.
#[derive(Clone, Debug)]
pub(crate) struct Leaves {
    /// How many of its places have a lane.
    pub len: usize,
    pub leaves: Patched<Leaf>,
    /// From the root down, and each level from the left.
    nodes: Patched<Digest>,
}

impl Default for Leaves {
    fn default() -> Self {
        let leaves = Patched::repeat(Leaf::new(0, 0), BLOCK_LANES);
        Self { len: 0, leaves, nodes: Patched::repeat(Digest::default(), BLOCK_LANES) }
    }
}

impl Leaves {
    /// The root is number 1, and the children of `number` are twice that and the next.
    #[inline]
    fn node(&self, number: usize) -> &Digest {
        number
            .checked_sub(BLOCK_LANES)
            .map_or_else(|| &self.nodes[number], |index| &self.leaves[index].digest)
    }

    /// Fetches what changing a copy's leaves at `indices` reads.
    pub fn fetch(&self, indices: u128) {
        self.leaves.fetch(indices);
        self.nodes.fetch_counts();
    }

    /// Hashes those leaves of each block that have a bit, and their ancestors.
    pub fn rehash(blocks: &mut [(&mut Arc<Self>, u128)], names: &Names, logs: &Logs, format: Format) {
        blocks.iter().for_each(|(block, _)| fetch_shared(block, size_of::<Self>()));
        for (block, changed) in &*blocks {
            block.leaves.fetch_items(*changed);
            offsets(siblings(*changed) & !changed).for_each(|index| fetch(&block.leaves[index].digest));
            let nodes = ancestors(*changed);
            block.nodes.fetch(nodes | siblings(nodes));
        }
        let mut blocks =
            Vec::from_iter(blocks.iter_mut().map(|(block, changed)| (Arc::make_mut(block), *changed)));
        Hashes::with(|hashes| {
            let mut leaves = Vec::with_capacity(2 * BLOCK_LANES);
            blocks.iter_mut().for_each(|(block, changed)| leaves.extend(block.leaves.each_mut(*changed)));
            Leaf::rehash(&mut leaves, names, logs, format, hashes);
            Self::rehash_nodes(&mut blocks, hashes);
        });
    }

    /// Hashes the nodes above the changed leaves, one height after another.
    fn rehash_nodes(blocks: &mut [(&mut Self, u128)], hashes: &mut Hashes) {
        let (mut due, mut edits) = (Vec::with_capacity(2 * BLOCK_LANES), Vec::with_capacity(blocks.len()));
        for (block, (Self { len, leaves, nodes }, changed)) in blocks.iter_mut().enumerate() {
            due.extend(offsets(*changed).map(|index| (block, BLOCK_LANES + index)));
            edits.push((*len, &*leaves, nodes.edit(ancestors(*changed))));
        }
        for below in 0..BLOCK_HEIGHT {
            due.iter_mut().for_each(|(_, number)| *number /= 2);
            due.dedup();
            for &(block, number) in &due {
                let (len, leaves, nodes) = &mut edits[block];
                let child =
                    |child| if below == 0 { &leaves[child - BLOCK_LANES].digest } else { &nodes[child] };
                // Only the last of all can lack its right child.
                if ((2 * number + 1) << below) - BLOCK_LANES < *len {
                    hashes.add(|input| put_pair(child(2 * number), child(2 * number + 1), input));
                } else {
                    nodes[number] = *child(2 * number);
                }
            }
            due.iter()
                .zip(hashes.finish())
                .for_each(|(&(block, number), digest)| edits[block].2[number] = digest);
        }
    }
}

/// A bit for the number of each node above those leaves of a block that have a bit.
fn ancestors(leaves: u128) -> u128 {
    let mut nodes = 1;
    for index in offsets(leaves) {
        let mut number = (BLOCK_LANES + index) / 2;
        while nodes >> number & 1 == 0 {
            (nodes, number) = (nodes | 1 << number, number / 2);
        }
    }
    nodes & !1
}

/// A bit for the sibling of each node or leaf that has one.
fn siblings(bits: u128) -> u128 {
    const LEFT: u128 = u128::MAX / 3;
    (bits & LEFT) << 1 | bits >> 1 & LEFT
}

/// Each lane's place. A lane that is newer than the list has the place of its number.
#[derive(Clone, Debug, Default)]
pub(crate) struct Places(pub Arc<Vec<u32>>);

impl Places {
    /// Whether they are the same list. Each page's end may make a new one.
    #[inline]
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    #[inline]
    pub fn of(&self, lane: u32) -> u32 {
        self.0.get(lane as usize).copied().unwrap_or(lane)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Directory {
    pub blocks: Vec<Arc<Leaves>>,
    pub places: Places,
    pub logs: Logs,
    /// Over the blocks' roots.
    top: Tree,
}

/// A leaf to prove: its place, and its index among its update's leaves unless its digest is to be shown.
pub(crate) type Wanted = (u32, Option<u32>);

impl Directory {
    pub fn len(&self) -> usize {
        self.blocks.last().map_or(0, |last| (self.blocks.len() - 1) * BLOCK_LANES + last.len)
    }

    pub fn root(&self) -> Digest {
        self.top.root()
    }

    #[inline]
    pub fn at(&self, place: u32) -> &Leaf {
        &self.blocks[place as usize / BLOCK_LANES].leaves[place as usize % BLOCK_LANES]
    }

    /// Call [`Leaves::rehash`] and [`Self::rehash_top`] after the last change.
    pub fn at_mut(&mut self, place: u32) -> &mut Leaf {
        Arc::make_mut(&mut self.blocks[place as usize / BLOCK_LANES])
            .leaves
            .get_mut(place as usize % BLOCK_LANES)
    }

    /// A lane's place and leaf, if it exists yet.
    #[inline]
    pub fn find(&self, lane: u32) -> Option<(u32, &Leaf)> {
        let place = self.places.of(lane);
        let (block, index) = (self.blocks.get(place as usize / BLOCK_LANES)?, place as usize % BLOCK_LANES);
        (index < block.len).then(|| (place, &block.leaves[index]))
    }

    /// The memory that it does not share with an `earlier` one.
    pub fn bytes_beyond(&self, earlier: &Self) -> usize {
        let own = |(index, block): (usize, &Arc<Leaves>)| match earlier.blocks.get(index) {
            Some(old) if Arc::ptr_eq(block, old) => 0,
            old => {
                block.leaves.bytes_beyond(old.map(|old| &old.leaves))
                    + block.nodes.bytes_beyond(old.map(|old| &old.nodes))
            }
        };
        let top = self.blocks.len() * size_of::<(Arc<Leaves>, [Digest; 2])>();
        if std::ptr::eq(self, earlier) {
            0
        } else {
            top + self.blocks.iter().enumerate().map(own).sum::<usize>()
        }
    }

    /// Takes in the roots of these blocks, which are in rising order.
    pub fn rehash_top(&mut self, blocks: impl Iterator<Item = usize>) {
        self.top.update(blocks.map(|block| (block, *self.blocks[block].node(1))));
    }

    /// The node over the places from `index << height` on.
    #[inline]
    pub fn node(&self, height: u32, index: u32) -> &Digest {
        match BLOCK_HEIGHT.checked_sub(height) {
            Some(rise) => {
                self.blocks[(index >> rise) as usize].node((1 << rise | index & ((1 << rise) - 1)) as usize)
            }
            None => self.top.node(height - BLOCK_HEIGHT, index as usize),
        }
    }

    /// Fetches the lowest siblings above a place. The higher ones are shared by many, and so at hand.
    #[inline]
    pub fn fetch_path(&self, place: u32) {
        const HEIGHTS: usize = 3;
        let (block, leaf) =
            (&self.blocks[place as usize / BLOCK_LANES], BLOCK_LANES + place as usize % BLOCK_LANES);
        (0..HEIGHTS).for_each(|height| fetch(block.node((leaf >> height) ^ 1)));
    }

    /// Writes the paths from some leaves, in rising order, to the root. It reads what it can from its `flat` copy.
    pub fn put_paths(&self, flat: Flat<'_>, wanted: &[Wanted], paths: &mut impl PathSink) {
        self.put_paths_under(flat, merkle::height(self.len() as u32), 0, wanted, paths);
    }

    /// The same to the node at `height` and `index`.
    pub fn put_paths_under(
        &self,
        flat: Flat<'_>,
        height: u32,
        index: u32,
        wanted: &[Wanted],
        paths: &mut impl PathSink,
    ) {
        if wanted.is_empty() {
            return paths.digest(self.node(height, index));
        }
        // Each bit of a place is a turn of its path. Masks of them spare the branches that a recursion would mispredict.
        let (last, all) = (self.len() as u32 - 1, (1 << height) - 1);
        let node = |height, index| flat.node(height, index).unwrap_or_else(|| self.node(height, index));
        let mut below_fork = all;
        for (at, &(place, leaf)) in wanted.iter().enumerate() {
            let sibling = |height: u32| node(height, (place >> height) ^ 1);
            let mut lefts = place & below_fork;
            while let Some(height) = lefts.checked_ilog2() {
                paths.digest(sibling(height));
                lefts ^= 1 << height;
            }
            match leaf {
                Some(leaf) => paths.leaf(leaf),
                None => paths.digest(node(0, place)),
            }
            // It climbs to where the next path leaves it. Above the fork with the last place, nothing is to its right.
            below_fork = wanted.get(at + 1).map_or(all, |(next, _)| (1 << (place ^ next).ilog2()) - 1);
            let whole = below_fork & (((place ^ last) + 1).next_power_of_two() - 1);
            let mut rights = !place & whole;
            paths.pairs((place & whole).trailing_ones());
            while rights != 0 {
                let height = rights.trailing_zeros();
                paths.digest(sibling(height));
                paths.pairs(1 + ((place & whole) >> (height + 1)).trailing_ones());
                rights &= rights - 1;
            }
            paths.pairs((place & (below_fork ^ whole)).count_ones());
        }
    }
}

/// Writes what [`merkle::read_paths`] reads: nodes from left to right, each followed by the pairs that it ends.
pub(crate) struct Paths<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    nodes: u64,
    /// Where the last node's code is.
    code: usize,
    /// The number of leaves, which come before held siblings in the indices, and the number of those.
    counts: (u32, u32),
    /// The held siblings, if they have been worked out.
    held: Option<&'a Siblings>,
    refers: bool,
    siblings: u32,
}

/// The digests that some paths have shown.
#[derive(Default)]
pub(crate) struct Siblings {
    digests: Vec<Digest>,
    /// The place of each among them, by its first bytes.
    places: FxHashMap<u64, u32>,
}

impl Siblings {
    /// Becomes those of the paths that `write` makes, and returns how many they are.
    pub fn gather(&mut self, write: impl FnOnce(&mut Self)) -> u32 {
        self.digests.clear();
        write(self);
        self.places.clear();
        self.places.extend(self.digests.iter().map(prefix).zip(0..));
        self.digests.len() as u32
    }

    #[inline]
    fn find(&self, digest: &Digest) -> Option<u32> {
        self.places.get(&prefix(digest)).copied().filter(|place| self.digests[*place as usize] == *digest)
    }
}

#[inline]
fn prefix(digest: &Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

/// Takes the nodes of some paths from left to right.
pub(crate) trait PathSink {
    fn digest(&mut self, digest: &Digest);
    fn leaf(&mut self, _index: u32) {}
    /// Joins the last two subtrees.
    fn pair(&mut self) {
        self.pairs(1);
    }
    /// Does that so many times.
    fn pairs(&mut self, _count: u32) {}
    /// Ends the paths with the stamp of the stint that signs them.
    fn stamp(&mut self, stint: &Stint);
}

impl PathSink for Siblings {
    #[inline]
    fn digest(&mut self, digest: &Digest) {
        self.digests.push(*digest);
    }

    fn stamp(&mut self, stint: &Stint) {
        self.digests.extend(stint.stamp());
    }
}

impl<'a> Paths<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        out.push(0);
        Self {
            start: out.len() - 1,
            out,
            nodes: 0,
            code: 0,
            counts: (0, 0),
            held: None,
            refers: false,
            siblings: 0,
        }
    }

    /// Has it refer to the `count` siblings that the subscriber holds: to the stamp, which is their last, and to any
    /// that are given in `held`. The update has `leaves` leaves.
    pub fn building_on(self, count: u32, held: Option<&'a Siblings>, leaves: usize) -> Self {
        Self { counts: (leaves as u32, count), held, ..self }
    }

    #[inline]
    fn node(&mut self, code: u8) {
        (self.code, self.nodes) = (self.out.len(), self.nodes + 1);
        self.out.push(code);
    }

    /// Refers to the sibling that the subscriber holds from the same point of its last paths.
    #[inline]
    pub fn held_sibling(&mut self) {
        (self.siblings, self.refers) = (self.siblings + 1, true);
        self.leaf(self.counts.0 + self.siblings - 1);
    }

    /// Returns how many of its nodes are no leaves.
    #[inline]
    pub fn finish(self) -> u32 {
        if self.nodes < 0x80 && !self.refers {
            self.out[self.start] = self.nodes as u8;
        } else {
            let end = self.out.len();
            if self.refers {
                self.out.push(ON_SIBLINGS);
                self.out.put_varint(self.counts.1.into());
            }
            self.out.put_varint(self.nodes);
            let count = SmallVec::<[u8; 16]>::from_slice(&self.out[end..]);
            self.out.pop();
            self.out.copy_within(self.start + 1..end, self.start + count.len());
            self.out[self.start..][..count.len()].copy_from_slice(&count);
        }
        self.siblings
    }
}

impl PathSink for Paths<'_> {
    #[inline(always)]
    fn digest(&mut self, digest: &Digest) {
        self.siblings += 1;
        if let Some(index) = self.held.and_then(|held| Some(self.counts.0 + held.find(digest)?)) {
            self.refers = true;
            return self.leaf(index);
        }
        let mut node = [0; 1 + size_of::<Digest>()];
        node[1..].copy_from_slice(&digest.0);
        (self.code, self.nodes) = (self.out.len(), self.nodes + 1);
        self.out.extend_from_slice(&node);
    }

    #[inline]
    fn leaf(&mut self, index: u32) {
        self.node(1);
        self.out.put_varint(index.into());
    }

    #[inline]
    fn pairs(&mut self, count: u32) {
        self.out[self.code] += 2 * count as u8;
    }

    #[inline]
    fn stamp(&mut self, stint: &Stint) {
        let Some(stamp) = stint.stamp() else { return };
        match self.counts {
            (_, 0) => self.digest(&stamp),
            (leaves, held) => {
                (self.siblings, self.refers) = (self.siblings + 1, true);
                self.leaf(leaves.saturating_add(held - 1));
            }
        }
        self.pair();
    }
}
