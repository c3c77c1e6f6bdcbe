//! The salted tree over the quotes' digests. No verifier knows its shape.
//!
//! Interest in a lane falls about as one over its place, so each octave of slots is as likely to be asked for as the next.
//! The octaves hang from a balanced tree, and each is a plain tree itself.

use std::ops::Range;

use tickproof_core::proof::quote::{ADDRESSES, ROOT_ADDRESS, Salt, Short};
use tickproof_core::{Digest, Tag};

use crate::fetch::fetch;
use crate::hashes::salted;
use crate::threads::Threads;

/// The most leaves: sixteen octaves. Every epoch hashes all of them, so lanes in later places go by the directory.
pub(super) const MAX_SLOTS: usize = (1 << 16) - 1;
/// The most leaves that are hashed level by level. Their nodes fit the processor's cache.
const RUN_SLOTS: usize = 2048;
/// About how many leaves one thread hashes in a microsecond, with the nodes above them.
const SLOTS_A_MICRO: usize = 15;

/// A node of some paths.
#[derive(Clone, Copy, Debug)]
pub enum Step<'a> {
    /// An inner node, and whether the paths open its left child and its right.
    Fork(bool, bool),
    /// The leaf at the slot with this index among those that were given.
    Leaf(usize),
    /// A node that they do not open.
    Sibling(&'a Short),
}

pub(super) struct SaltedTree {
    pub root: Short,
    /// For each slot but the last, the children of the node that [splits](split) after it. A leaf's lowest siblings thus lie
    /// together.
    pairs: Vec<[Short; 2]>,
}

/// The first slot under the right child of the node over the slots from `start` to before `end`.
#[inline]
fn split(start: u32, end: u32) -> u32 {
    // Counted from 1, the slots of an octave share their highest bit.
    let (first, last) = (start + 1, end);
    match (first.ilog2(), last.ilog2(), (first ^ last).ilog2()) {
        (low, high, _) if low < high => (1 << (low + high).div_ceil(2)) - 1,
        (.., differing) => (last >> differing << differing) - 1,
    }
}

impl SaltedTree {
    /// About what one thread takes for so many leaves.
    pub fn micros(slots: usize) -> usize {
        slots / SLOTS_A_MICRO
    }

    pub fn new(salt: &Salt, digests: &[Digest], threads: Threads) -> Self {
        let mut pairs = vec![[Short::default(); 2]; digests.len() - 1];
        Self { root: hash(salt, ROOT_ADDRESS, 0, digests, &mut pairs, threads), pairs }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.pairs[..])
    }

    #[inline]
    pub fn fetch_path(&self, slot: u32) {
        const NEAR: usize = 8;
        let first = ((slot as usize + 1) / NEAR * NEAR).saturating_sub(1).min(self.pairs.len());
        fetch(&self.pairs[first..self.pairs.len().min(first + NEAR)]);
    }

    #[inline]
    pub fn walk(&self, slots: &[u32], each: &mut impl FnMut(Step<'_>)) {
        self.walk_under(0, self.pairs.len() as u32 + 1, slots, 0, each);
    }

    /// The same under the node over the slots from `start` to before `end`. So many of all the slots lie `before` it.
    fn walk_under(
        &self,
        start: u32,
        end: u32,
        slots: &[u32],
        before: usize,
        each: &mut impl FnMut(Step<'_>),
    ) {
        if let [slot] = *slots {
            return self.walk_to(slot, start..end, before, each);
        }
        let middle = split(start, end);
        let (lefts, rights) = slots.split_at(slots.partition_point(|slot| *slot < middle));
        let [left, right] = &self.pairs[middle as usize - 1];
        each(Step::Fork(!lefts.is_empty(), !rights.is_empty()));
        match lefts {
            [] => each(Step::Sibling(left)),
            _ => self.walk_under(start, middle, lefts, before, each),
        }
        match rights {
            [] => each(Step::Sibling(right)),
            _ => self.walk_under(middle, end, rights, before + lefts.len(), each),
        }
    }

    /// The same for one slot, on whose own path most nodes lie.
    #[inline]
    fn walk_to(&self, slot: u32, mut under: Range<u32>, before: usize, each: &mut impl FnMut(Step<'_>)) {
        let (mut rights, mut count) = ([&self.root; ADDRESSES.ilog2() as usize], 0);
        while under.len() > 1 {
            let middle = split(under.start, under.end);
            let [left, right] = &self.pairs[middle as usize - 1];
            each(Step::Fork(slot < middle, slot >= middle));
            if slot < middle {
                (rights[count], count, under.end) = (right, count + 1, middle);
            } else {
                each(Step::Sibling(left));
                under.start = middle;
            }
        }
        each(Step::Leaf(before));
        rights[..count].iter().rev().for_each(|right| each(Step::Sibling(right)));
    }
}

/// The node at `address`, whose leaves have these `digests` from slot `start` on. It fills in the `pairs` beneath it.
fn hash(
    salt: &Salt,
    address: u32,
    start: u32,
    digests: &[Digest],
    pairs: &mut [[Short; 2]],
    threads: Threads,
) -> Short {
    let slots = digests.len();
    if slots <= RUN_SLOTS && slots.is_power_of_two() && (start as usize + 1).is_multiple_of(slots) {
        return hash_perfect(salt, address, digests, pairs);
    }
    let middle = split(start, start + slots as u32);
    let (lefts, rights) = digests.split_at((middle - start) as usize);
    let (left_pairs, rest) = pairs.split_at_mut(lefts.len() - 1);
    let (own, right_pairs) = rest.split_first_mut().expect("it has two children");
    let threads = if slots > RUN_SLOTS { threads } else { Threads::NONE };
    *own = threads
        .join(
            || hash(salt, 2 * address, start, lefts, left_pairs, threads),
            || hash(salt, 2 * address + 1, middle, rights, right_pairs, threads),
        )
        .into();
    salt.pair(address, own)
}

/// The same if all its leaves lie at one depth.
fn hash_perfect(salt: &Salt, address: u32, digests: &[Digest], pairs: &mut [[Short; 2]]) -> Short {
    let top = digests.len().ilog2();
    let mut level = salted(salt, Tag::QuoteLeaf, address << top, digests, |digest| &digest.0);
    for height in 0..top {
        let children = level.as_chunks().0;
        let places = pairs[(1 << height) - 1..].iter_mut().step_by(2 << height);
        places.zip(children).for_each(|(place, pair)| *place = *pair);
        level = salted(salt, Tag::QuotePair, address << (top - height - 1), children, |pair: &[Short; 2]| {
            pair.as_flattened().try_into().expect("two halves make a whole")
        });
    }
    level[0]
}
