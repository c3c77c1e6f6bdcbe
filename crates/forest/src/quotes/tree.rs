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

/// The heights above a leaf whose siblings are fetched. The higher ones are shared by many, and so at hand.
const FETCHED_HEIGHTS: u32 = 7;

/// Paths in the making.
struct Paths<'a, L> {
    /// Two bits for each opened node, of which the newest are yet to be appended.
    codes: &'a mut Vec<u8>,
    word: u64,
    bits: u32,
    nodes: &'a mut Vec<u8>,
    put_leaf: L,
}

impl<L> Paths<'_, L> {
    #[inline]
    fn put_code(&mut self, left: bool, right: bool) {
        self.word |= (u64::from(left) | u64::from(right) << 1) << self.bits;
        self.bits = (self.bits + 2) % u64::BITS;
        if self.bits == 0 {
            self.codes.extend_from_slice(&std::mem::take(&mut self.word).to_le_bytes());
        }
    }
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

    /// How many leaves it has.
    #[inline]
    pub fn slots(&self) -> usize {
        self.pairs.len() + 1
    }

    #[inline]
    pub fn fetch_path(&self, slot: u32) {
        for height in 0..FETCHED_HEIGHTS {
            let middle = ((slot as usize + 1) >> height | 1) << height;
            self.pairs.get(middle.wrapping_sub(2)).inspect(|pair| fetch(&pair[0][0]));
        }
    }

    #[inline]
    pub fn put_paths(
        &self,
        slots: &[u32],
        [codes, nodes]: [&mut Vec<u8>; 2],
        put_leaf: impl FnMut(usize, &mut Vec<u8>),
    ) {
        let mut paths = Paths { codes, word: 0, bits: 0, nodes, put_leaf };
        self.put_under(0..self.slots() as u32, slots, 0, &mut paths);
        paths.codes.extend_from_slice(&paths.word.to_le_bytes()[..paths.bits.div_ceil(u8::BITS) as usize]);
    }

    /// The same `under` the node over some slots. So many of all the wanted slots lie `before` it.
    fn put_under(
        &self,
        under: Range<u32>,
        slots: &[u32],
        before: usize,
        paths: &mut Paths<'_, impl FnMut(usize, &mut Vec<u8>)>,
    ) {
        if let [slot] = *slots {
            return self.put_path(slot, under, before, paths);
        }
        let middle = split(under.start, under.end);
        let (lefts, rights) = slots.split_at(slots.partition_point(|slot| *slot < middle));
        let [left, right] = &self.pairs[middle as usize - 1];
        paths.put_code(!lefts.is_empty(), !rights.is_empty());
        match lefts {
            [] => paths.nodes.extend_from_slice(left),
            _ => self.put_under(under.start..middle, lefts, before, paths),
        }
        match rights {
            [] => paths.nodes.extend_from_slice(right),
            _ => self.put_under(middle..under.end, rights, before + lefts.len(), paths),
        }
    }

    /// The same for one slot, on whose own path most nodes lie. Its turns are as good as random, so none is a branch.
    #[inline]
    fn put_path(
        &self,
        slot: u32,
        Range { mut start, mut end }: Range<u32>,
        before: usize,
        paths: &mut Paths<'_, impl FnMut(usize, &mut Vec<u8>)>,
    ) {
        let (mut rights, mut count) = ([0u16; ADDRESSES.ilog2() as usize + 1], 0);
        while end - start > 1 {
            let middle = split(start, end);
            let is_left = slot < middle;
            paths.put_code(is_left, !is_left);
            paths.nodes.extend_from_slice(&self.pairs[middle as usize - 1][0]);
            paths.nodes.truncate(paths.nodes.len() - size_of::<Short>() * usize::from(is_left));
            (rights[count], count) = (middle as u16 - 1, count + usize::from(is_left));
            (start, end) = std::hint::select_unpredictable(is_left, (start, middle), (middle, end));
        }
        paths.put_code(false, false);
        (paths.put_leaf)(before, paths.nodes);
        for pair in rights[..count].iter().rev() {
            paths.nodes.extend_from_slice(&self.pairs[usize::from(*pair)][1]);
        }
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
