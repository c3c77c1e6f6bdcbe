//! A run of places, and its step from one epoch to the next. Blocks share nothing, so threads can share them out.

use std::sync::{Arc, LazyLock};

use tickproof_core::codec::Encoded;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::node::{EpochLabel, Node, PAGE_EPOCHS};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Format, Tag};

use super::gathered::{Added, Gathered, GatheredBlock};
use super::past::Past;
use crate::directory::{BLOCK_LANES, Leaf, Leaves};
use crate::fetch::fetch;
use crate::hashes::Hashes;
use crate::integers::{gcd, offsets};
use crate::ladder::{Both, Ladders, Of, SPAN_HEIGHT, SPAN_TRADES, tally_loose};
use crate::links::{Strip, chain_base};
use crate::market::Traded;
use crate::patched::Patched;
use crate::span::EMPTY;
use crate::store::Part;
use crate::threads::Threads;

/// The lanes that one thread seals at a time, where a block is shared out.
const JOB_LANES: usize = 8;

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
    /// The digest of its lanes' numbers and unfinished rungs.
    pub fn carried(&self, Leaves { len, leaves, .. }: &Leaves) -> Digest {
        // All is read before any is hashed, so that the cache misses overlap.
        let mut bytes = Vec::with_capacity(len * (4 + 8 + 2 * size_of::<Digest>()));
        for (leaf, past) in (0..*len).map(|index| (&leaves[index], &self.pasts[index])) {
            bytes.extend_from_slice(&leaf.lane.to_le_bytes());
            bytes.extend_from_slice(&past.pages_code().to_le_bytes());
            bytes.extend_from_slice(&past.spans.digest().0);
            bytes.extend_from_slice(&past.waiting.digest().0);
        }
        Digest::of(Tag::Carry, &bytes)
    }
}

/// One block's share of an epoch.
pub(super) struct Step<'a> {
    pub epoch: u64,
    pub format: Format,
    /// Which block it is.
    pub index: usize,
    /// Those that share its lanes out.
    pub threads: Threads,
    pub block: &'a mut Arc<Block>,
    pub leaves: &'a mut Arc<Leaves>,
    pub gathered: &'a mut GatheredBlock,
    /// A bit for each leaf to be hashed again.
    pub changed: &'a mut u128,
}

impl Step<'_> {
    /// Adds segments, in the order of their places, to the open page.
    pub fn append(self, segments: &mut [Added<'_>]) -> (Strip, Vec<Traded>) {
        Hashes::with(|hashes| self.append_with(segments, hashes))
    }

    fn append_with(self, segments: &mut [Added<'_>], hashes: &mut Hashes) -> (Strip, Vec<Traded>) {
        let (epoch, offset, count) = (self.epoch, self.epoch % PAGE_EPOCHS, segments.len());
        let (mut strip, mut traded) = (Strip::new(count), Vec::with_capacity(count));
        let indices =
            segments.iter().fold(0, |indices, added| indices | 1 << (added.place as usize % BLOCK_LANES));
        let (mut lanes, mut leaves) =
            (Arc::make_mut(self.block).lanes.edit(indices), Arc::make_mut(self.leaves).leaves.edit(indices));
        *self.changed |= indices;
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

            let prices = Prices::of(stats);
            hashes.add(|input| prices.put_chained(&leaf.chain, input));
            (leaf.totals.sums, leaf.totals.scale) =
                (leaf.totals.sums.plus(&stats.sums), leaf.totals.scale.common(scale));
            if self.format == Format::Two {
                leaf.totals.close = prices.close;
                leaf.tick = [prices.low, prices.high, prices.open, prices.close]
                    .iter()
                    .fold(leaf.tick, |tick, price| gcd(price.0.unsigned_abs(), tick));
            }
            traded.extend((!segment.is_market()).then_some(Traded {
                lane: leaf.lane,
                sums: stats.sums,
                scale,
                prices,
            }));
        }
        let mut digests = hashes.finish();
        for index in offsets(indices) {
            let [bars, links, prices] = std::array::from_fn(|_| digests.next().expect("a lane has three"));
            lanes[index].chains = [bars, links];
            if self.format == Format::Two {
                leaves[index].chain = prices;
            }
        }
        drop(digests);
        offsets(indices)
            .for_each(|index| hashes.add(|input| Node::PAGE.put_hashed(&lanes[index].chains, input)));
        offsets(indices).zip(hashes.finish()).for_each(|(index, tree)| leaves[index].tree = tree);
        (strip, traded)
    }

    /// Turns each lane's open page, if it has trades, into a peak. Returns the block's part of the page file, and each
    /// such lane with how often it traded.
    pub fn seal(self) -> (Part, Vec<(u32, u64)>) {
        let (Block { lanes, pasts }, Leaves { len, leaves, .. }) =
            (Arc::make_mut(self.block), Arc::make_mut(self.leaves));
        let mut gathered = std::mem::take(self.gathered);
        gathered.resize_with(*len, || None);
        let due = (0..*len).filter(|index| gathered[*index].is_some() || self.format == Format::One);
        let due = due.fold(0, |due, index| due | 1 << index);
        *self.changed |= due;
        let lanes = std::mem::replace(lanes, IDLE_LANES.clone());
        let all = offsets(due).map(|index| &lanes[index]).zip(leaves.each_mut(due)).zip(pasts.each_mut(due));
        let mut all = Vec::from_iter(all.zip(offsets(due).map(|index| gathered[index].take())));
        let jobs = all.chunks_mut(if self.threads.are_several() { JOB_LANES } else { BLOCK_LANES }).collect();
        let sealed = self.threads.map(jobs, |job| {
            // A record's digests, a merge, its rows and its ladders.
            let estimate =
                |lane: &Lane| if lane.mask == 0 { 0 } else { 700 + 40 * lane.mask.count_ones() as usize };
            let mut records = Part::with_capacity(job.iter().map(|(((lane, _), _), _)| estimate(lane)).sum());
            let mut counts = Vec::with_capacity(job.len());
            let mut rest = job;
            while let Some((((lane, leaf), past), gathered)) = rest.split_off_first_mut() {
                // As in gathering, the next two lanes are fetched meanwhile.
                rest.get(1).and_then(|(_, later)| later.as_deref()).into_iter().for_each(fetch);
                if let Some(((_, past), Some(next))) = rest.first() {
                    next.fetch_page();
                    past.peaks.newest().into_iter().for_each(fetch);
                }
                let Some(gathered) = gathered.take() else {
                    records.skip_lane(self.format);
                    continue;
                };
                counts.push((leaf.lane, gathered.summary.total().sums.count));
                let ending = Ending { page: self.epoch / PAGE_EPOCHS, format: self.format, lane, past };
                **past = ending.finish(*gathered, leaf, &mut records);
                leaf.tree = past.peaks.spine();
            }
            (records, counts)
        });
        let (parts, counts): (Vec<Part>, Vec<_>) = sealed.into_iter().unzip();
        (parts.into_iter().reduce(Part::followed_by).unwrap_or_default().hashed(), counts.concat())
    }
}

/// One lane at the end of a page in which it has traded.
struct Ending<'a> {
    page: u64,
    format: Format,
    lane: &'a Lane,
    past: &'a Past,
}

impl Ending<'_> {
    /// Appends its record, and returns its past with the page.
    fn finish(&self, mut gathered: Gathered, leaf: &Leaf, records: &mut Part) -> Past {
        let ((rungs, loose), Gathered { summary, columns, places, ladders: mut stored, settled, .. }) =
            (gathered.rungs(), gathered);
        let (labels, mut digests, links) = (columns.labels(), [*EMPTY; COLUMNS + 1], self.lane.chains[1]);
        for (at, label) in labels.iter().enumerate().rev() {
            digests[at] = Node { tag: Tag::Column, label }.digest(&[digests[at + 1]]);
        }

        let (mut listed, mut blobs) = (Vec::new(), Vec::new());
        let mut hang = |height: u8, rungs: &Both, by_time: Digest, blobs: &mut Vec<u8>| {
            let mut ladders = Ladders::default();
            for (axis, rungs) in Axis::ALL.into_iter().zip(rungs) {
                let blob_at = stored.len() + 1;
                rungs.iter().for_each(|rungs| {
                    ladders = ladders.with(&Of::Span(height, axis).build(rungs, &mut stored))
                });
                blobs.extend_from_slice(stored.get(blob_at..).unwrap_or(&[0]));
            }
            if !ladders.is_empty() {
                listed.push(height);
                ladders.encode(&mut listed);
            }
            ladders.digest(by_time)
        };
        let child = Node::PAGE.digest(&[digests[0], hang(0, &rungs, links, &mut blobs)]);
        let past = settled.unwrap_or_else(|| self.past.settled(leaf.lane, self.format));
        let wrap = |height: u8, summary: &Summary, split: Digest| {
            let count = summary.sides.iter().map(|side| side.sums.count).sum();
            if height != 2 * SPAN_HEIGHT && (height != SPAN_HEIGHT || count < SPAN_TRADES) {
                return split;
            }
            let all =
                past.span_rungs(height, if loose.is_empty() { rungs.clone() } else { tally_loose(&loose) });
            hang(
                height,
                &all.map(|rungs| rungs.filter(|rungs| rungs.count() == count)),
                split,
                &mut Vec::new(),
            )
        };
        let mut merges = Vec::with_capacity(512);
        let peaks = past.peaks.with_page(
            self.page,
            past.pages.map_or(u32::MAX, u64::trailing_ones),
            summary,
            child,
            wrap,
            &mut merges,
        );

        let digests = [digests[0], digests[1], digests[2], links, self.lane.spine];
        let ladders = (self.format == Format::Two).then_some((leaf.lane, &listed[..], &stored[..]));
        records.put_lane(ladders, &merges, self.lane.mask, digests, labels, &places);
        past.with_page(peaks, &blobs, &loose)
    }
}
