//! A run of places, and its step from one epoch to the next. Blocks share nothing, so threads can share them out.

use std::sync::{Arc, LazyLock};

use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS};
use tickproof_core::{Digest, Format, HashInput, Tag};

use super::gathered::{Added, GatheredBlock};
use super::past::Past;
use super::sealed::{Sealed, seal_all};
use crate::directory::{BLOCK_LANES, Leaf, Leaves};
use crate::fetch::{fetch, fetch_shared};
use crate::hashes::Hashes;
use crate::integers::{gcd, offsets};
use crate::links::{Strip, chain_base};
use crate::patched::{Edit, Patched};
use crate::quotes::Trading;
use crate::store::Part;
use crate::threads::Threads;

/// The lanes that one thread seals at a time, where a block is shared out.
const JOB_LANES: usize = 8;
/// A [run](runs) ends once it has this many blocks, or this many lanes that are due.
pub(super) const RUN_BLOCKS: usize = 32;
const RUN_LANES: usize = 96;

/// The top of one symbol's tree over time, or the market's. It is zeros while the lane has no segment in the open page.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lane {
    /// A bit for each epoch of the open page in which it has a segment.
    pub mask: u32,
    /// The digest over its finished pages.
    pub spine: Digest,
    /// The digests of the open page's chains of bars and of links.
    pub chains: [Digest; 2],
}

/// What every block starts a page with, so that idle lanes take no memory here.
static IDLE_LANES: LazyLock<Patched<Lane>> = LazyLock::new(|| Patched::repeat(Lane::default(), BLOCK_LANES));

/// In the order of places.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub lanes: Patched<Lane>,
    pub pasts: Patched<Past>,
}

impl Default for Block {
    fn default() -> Self {
        Self { lanes: IDLE_LANES.clone(), pasts: Patched::repeat(Past::default(), BLOCK_LANES) }
    }
}

impl Block {
    /// For each block, the digest of its lanes' numbers and unfinished rungs. It comes with its count of lanes.
    pub fn carried(blocks: &[(&Self, usize)]) -> Vec<Digest> {
        blocks.iter().for_each(|(block, _)| fetch(*block));
        Hashes::with(|hashes| {
            for (nth, (block, lanes)) in blocks.iter().enumerate() {
                blocks.get(nth + 1).inspect(|(next, _)| next.pasts.iter().for_each(Past::fetch_carried));
                hashes.add(|input| {
                    input.put(&[Tag::Carry as u8]);
                    block.pasts.iter().take(*lanes).for_each(|past| past.put_carried(input));
                });
            }
            hashes.finish().collect()
        })
    }
}

/// Cuts blocks into the *runs* that one thread takes at a time, given how many `lanes` of each are due.
///
/// On a wide market most blocks have one or two. In a run their cache misses overlap, and their digests are made together.
pub(super) fn runs<T>(blocks: &mut [T], lanes: impl Fn(&T) -> usize) -> Vec<&mut [T]> {
    let mut run = (0, 0);
    let is_last = |block: &T| {
        let grown = (run.0 + 1, run.1 + lanes(block));
        let is_full = grown.0 == RUN_BLOCKS || grown.1 >= RUN_LANES;
        run = if is_full { (0, 0) } else { grown };
        is_full
    };
    blocks.split_inclusive_mut(is_last).collect()
}

/// One block's share of an epoch.
pub(super) struct Step<'a> {
    pub epoch: u64,
    pub format: Format,
    /// Those that share its lanes out.
    pub threads: Threads,
    pub block: &'a mut Arc<Block>,
    pub leaves: &'a mut Arc<Leaves>,
    pub gathered: &'a mut GatheredBlock,
}

/// A block whose lanes at some indices have new segments, and wait for their digests.
struct Appended<'a> {
    indices: u128,
    lanes: Edit<'a, Lane>,
    leaves: Edit<'a, Leaf>,
}

/// A bit for the index of each segment's lane in its block.
fn indices(segments: &[Added<'_>]) -> u128 {
    segments.iter().fold(0, |indices, added| indices | 1 << (added.place as usize % BLOCK_LANES))
}

impl Step<'_> {
    fn fetch(&self) {
        fetch_shared(self.block, size_of::<Block>());
        fetch_shared(self.leaves, size_of::<Leaves>());
    }

    /// Fetches what changing the leaves at `indices` reads, once [`Self::fetch`] has had time.
    fn fetch_leaves(&self, indices: u128) {
        self.leaves.fetch(indices);
        self.block.lanes.fetch(indices);
        self.block.pasts.fetch_counts();
    }

    /// Adds each block's segments, in the order of their places, to the open page. Returns their strip, and what the
    /// lanes' quotes need of them.
    pub fn append(run: &mut [(Self, &mut [Added<'_>])]) -> (Strip, Vec<Trading>) {
        run.iter().for_each(|(step, _)| step.fetch());
        run.iter().for_each(|(step, segments)| step.fetch_leaves(indices(segments)));
        let (format, segments) = (run[0].0.format, run.iter().flat_map(|(_, segments)| segments.iter()));
        let mut traded = Vec::with_capacity(segments.clone().count());
        let mut strip = Strip::new(run.len(), segments.map(|added| added.segment));
        Hashes::with(|hashes| {
            let added = run.iter_mut().map(|(step, it)| step.add(it, &mut strip, &mut traded, hashes));
            let mut blocks = Vec::from_iter(added);
            let mut digests = hashes.finish();
            for Appended { indices, lanes, leaves } in &mut blocks {
                for index in offsets(*indices) {
                    let [bars, links, prices] =
                        std::array::from_fn(|_| digests.next().expect("a lane has three"));
                    lanes[index].chains = [bars, links];
                    if format == Format::Two {
                        leaves[index].chain = prices;
                    }
                }
            }
            drop(digests);
            for Appended { indices, lanes, .. } in &blocks {
                offsets(*indices)
                    .for_each(|index| hashes.add(|input| Node::PAGE.put_hashed(&lanes[index].chains, input)));
            }
            let mut trees = hashes.finish();
            for Appended { indices, leaves, .. } in &mut blocks {
                offsets(*indices).zip(&mut trees).for_each(|(index, tree)| leaves[index].tree = tree);
            }
        });
        (strip, traded)
    }

    /// Adds its segments, and gives `hashes` the next link of each lane's three chains.
    fn add(
        &mut self,
        segments: &mut [Added<'_>],
        strip: &mut Strip,
        traded: &mut Vec<Trading>,
        hashes: &mut Hashes,
    ) -> Appended<'_> {
        let (epoch, offset, indices) = (self.epoch, self.epoch % PAGE_EPOCHS, indices(segments));
        let (mut lanes, mut leaves) =
            (Arc::make_mut(self.block).lanes.edit(indices), Arc::make_mut(self.leaves).leaves.edit(indices));
        let label = EpochLabel::new(epoch);
        for &mut Added { place, segment, scale, ref stats, ref mut ladder } in &mut *segments {
            let index = place as usize % BLOCK_LANES;
            let (lane, leaf) = (&mut lanes[index], &mut leaves[index]);
            if lane.mask == 0 {
                (lane.spine, lane.chains) = (leaf.tree, [chain_base(epoch - offset, leaf.tree); 2]);
            }
            let [bars, links] = lane.chains;
            hashes.add(|input| strip.push_bar(place, bars, epoch, scale, stats).put_hashed(&[bars], input));
            let digest = strip.links.push(links, segment, stats, ladder.take());
            hashes.add(|input| label.node(Tag::Link).put_hashed(&[links, digest], input));
            lane.mask |= 1 << offset;

            let (prices, before) =
                (Prices::of(stats), (leaf.totals.sums.count > 0).then_some(leaf.totals.close));
            hashes.add(|input| prices.put_chained(&leaf.chain, input));
            (leaf.totals.sums, leaf.totals.scale) =
                (leaf.totals.sums.plus(&stats.sums), leaf.totals.scale.common(scale));
            if self.format == Format::Two {
                leaf.totals.close = prices.close;
                leaf.tick = [prices.low, prices.high, prices.open, prices.close]
                    .iter()
                    .fold(leaf.tick, |tick, price| gcd(price.0.unsigned_abs(), tick));
                traded.push(Trading { lane: leaf.lane, prices, before, totals: leaf.totals });
            }
        }
        Appended { indices, lanes, leaves }
    }

    /// How many of its lanes have traded in the open page.
    pub fn traded(&self) -> usize {
        self.gathered.lanes.len()
    }

    /// Turns each lane's open page, if it has trades, into a peak. Returns each block's part of the page file, and each
    /// such lane with how often it traded.
    pub fn seal(run: &mut [Self]) -> (Vec<Part>, Vec<(u32, u64)>) {
        for step in &*run {
            step.fetch();
            fetch(&step.gathered.lanes[..]);
        }
        let Self { epoch, format, threads, .. } = run[0];
        let blocks = run.iter_mut().map(|step| step.gathered.take_unsealed(step.block, u32::MAX));
        let mut due = Vec::from_iter(blocks.flatten());
        let jobs = due.chunks_mut(if threads.are_several() { JOB_LANES } else { usize::MAX }).collect();
        threads.map(jobs, |lanes| seal_all(lanes, epoch / PAGE_EPOCHS, format));
        for step @ Self { block, gathered, .. } in &*run {
            step.fetch_leaves(gathered.indices);
            block.pasts.fetch(gathered.indices);
            gathered.lanes.iter().flatten().for_each(|lane| fetch(&lane.sealed));
        }
        for Self { block, gathered, .. } in &*run {
            block.pasts.copied(gathered.indices).for_each(Past::fetch_counts);
            gathered.lanes.iter().flatten().flat_map(|lane| &lane.sealed).for_each(Sealed::fetch);
        }
        let mut counts = Vec::with_capacity(run.iter().map(Self::traded).sum());
        (run.iter_mut().map(|step| step.seal_lanes(&mut counts)).collect(), counts)
    }

    fn seal_lanes(&mut self, counts: &mut Vec<(u32, u64)>) -> Part {
        let (format, indices) = (self.format, self.gathered.indices);
        let all = Vec::from_iter(self.gathered.each().flat_map(|(_, lane)| &mut lane.sealed));
        let mut part = Part::with_capacity(all.iter().map(|sealed| sealed.bytes.len()).sum());
        let (Block { lanes, pasts }, Leaves { len, leaves, .. }) =
            (Arc::make_mut(self.block), Arc::make_mut(self.leaves));
        let (mut pasts, mut leaves, mut next) = (pasts.edit(indices), leaves.edit(indices), 0);
        for (index, Sealed { past, trades, bytes, record_len }) in offsets(indices).zip(all) {
            part.skip_lanes(index - std::mem::replace(&mut next, index + 1), format);
            part.put_lane(past.lane, bytes.split_at(*record_len), format);
            counts.push((past.lane, *trades));
            leaves[index].tree = past.peaks.spine();
            // The old one is freed later, with the rest of what the lane has gathered.
            std::mem::swap(&mut pasts[index], past);
        }
        part.skip_lanes(*len - next, format);
        *lanes = IDLE_LANES.clone();
        part
    }
}
