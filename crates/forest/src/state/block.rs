//! A run of places, and its step from one epoch to the next. Blocks share nothing, so threads can share them out.

use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::lane::Prices;
use tickproof_core::proof::node::{Node, PAGE_EPOCHS};
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Format, Tag};

use super::gathered::{Gathered, GatheredBlock};
use super::past::{Both, Past};
use crate::body::{Segment, summarise};
use crate::directory::{BLOCK_LANES, Leaf, Leaves};
use crate::ladder::{Ladders, Of, PAGE_TRADES, SPAN_HEIGHT};
use crate::links::{EMPTY, Strip, chain_base};
use crate::market::Traded;
use crate::names::Names;
use crate::store::Part;

/// The top of one symbol's tree over time, or the market's.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lane {
    /// A bit for each epoch of the open page in which it has a segment.
    pub mask: u32,
    /// The digest over its finished pages.
    pub spine: Digest,
    /// The digests of the open page's chains of bars and of links, if it has a segment there.
    pub chains: [Digest; 2],
}

/// In the order of places.
#[derive(Clone, Debug, Default)]
pub(crate) struct Block {
    pub lanes: Vec<Lane>,
    pub pasts: Arc<Vec<Past>>,
}

/// One block's share of an epoch.
pub(super) struct Step<'a> {
    pub epoch: u64,
    pub format: Format,
    pub names: &'a Names,
    pub block: &'a mut Arc<Block>,
    pub leaves: &'a mut Arc<Leaves>,
    pub gathered: &'a mut GatheredBlock,
    /// A bit for each leaf to be hashed again. Those that trade are added.
    pub changed: &'a mut u128,
    /// With their places.
    pub segments: &'a [(u32, &'a Segment<'a>)],
}

/// What a step makes beside the block.
pub(super) struct Made {
    pub strip: Strip,
    /// What its symbols traded.
    pub traded: Vec<Traded>,
    /// At a page's end, the block's part of the page file.
    pub records: Option<Part>,
    /// And each lane that traded in the page, with how often.
    pub counts: Vec<(u32, u64)>,
}

impl Step<'_> {
    /// At a page's end this leaves the hashing of leaves for when they have their new places.
    pub fn run(mut self) -> Result<Made, Malformed> {
        let mut made = self.append()?;
        if (self.epoch + 1).is_multiple_of(PAGE_EPOCHS) {
            made.records = Some(self.seal(&mut made.counts));
        } else {
            Arc::make_mut(self.leaves).rehash(*self.changed, self.names, self.format);
        }
        Ok(made)
    }

    /// Adds the segments to the open page.
    fn append(&mut self) -> Result<Made, Malformed> {
        let (epoch, offset, count) = (self.epoch, self.epoch % PAGE_EPOCHS, self.segments.len());
        let (mut strip, mut traded) = (Strip::new(count), Vec::with_capacity(count));
        let (block, leaves) = (Arc::make_mut(self.block), Arc::make_mut(self.leaves));
        self.gathered.resize_with(BLOCK_LANES, || None);
        for (place, segment) in self.segments {
            let (index, summary) = (*place as usize % BLOCK_LANES, summarise(segment.root)?);
            let (lane, leaf, stats) = (&mut block.lanes[index], &mut leaves.leaves[index], summary.total());
            if lane.mask >> offset & 1 == 1 || stats.is_empty() {
                return Err(Malformed("a symbol has two segments in one epoch, or an empty one"));
            }
            let gathered =
                self.gathered[index].get_or_insert_with(|| Gathered::new(leaf.lane == 0, self.format));
            let ladder = gathered.add(offset as u8, segment, &summary, &stats)?;
            let [bars, links] =
                if lane.mask == 0 { [chain_base(epoch - offset, lane.spine); 2] } else { lane.chains };
            lane.chains = [
                strip.push_bar(*place, bars, epoch, summary.scale, &stats),
                strip.links.push(links, epoch, segment, &stats, ladder.map(Arc::new)),
            ];
            lane.mask |= 1 << offset;

            let prices = Prices::of(&stats);
            leaf.tree = Node::PAGE.digest(&lane.chains);
            (leaf.totals.sums, leaf.totals.scale) =
                (leaf.totals.sums.plus(&stats.sums), leaf.totals.scale.common(summary.scale));
            if self.format == Format::Two {
                (leaf.chain, leaf.totals.close) = (prices.chained(&leaf.chain), prices.close);
                leaf.tick = [prices.low, prices.high, prices.open, prices.close]
                    .iter()
                    .fold(leaf.tick, |tick, price| gcd(price.0.unsigned_abs(), tick));
            }
            traded.extend((leaf.lane > 0).then_some(Traded {
                lane: leaf.lane,
                sums: stats.sums,
                scale: summary.scale,
                prices,
            }));
            *self.changed |= 1 << index;
        }
        Ok(Made { strip, traded, records: None, counts: Vec::new() })
    }

    /// Turns each lane's open page, if it has trades, into a peak, and returns the lanes' records.
    fn seal(&mut self, counts: &mut Vec<(u32, u64)>) -> Part {
        let (block, leaves) = (Arc::make_mut(self.block), Arc::make_mut(self.leaves));
        // A record's digests, a merge, and its rows.
        let estimate =
            |lane: &Lane| if lane.mask == 0 { 0 } else { 700 + 24 * lane.mask.count_ones() as usize };
        let mut records = Part::with_capacity(block.lanes.iter().map(estimate).sum());
        for (index, gathered) in std::mem::take(self.gathered).into_iter().take(block.lanes.len()).enumerate()
        {
            let (lane, leaf) = (&mut block.lanes[index], &mut leaves.leaves[index]);
            let Some(gathered) = gathered else {
                records.skip_lane(self.format);
                continue;
            };
            counts.push((leaf.lane, gathered.summary.total().sums.count));
            let past = &mut Arc::make_mut(&mut block.pasts)[index];
            let ending = Ending { page: self.epoch / PAGE_EPOCHS, format: self.format, lane, past };
            *past = ending.finish(*gathered, leaf, &mut records);
            (lane.mask, lane.spine, leaf.tree) = (0, past.peaks.spine(), past.peaks.spine());
            *self.changed |= 1 << index;
        }
        records.hashed()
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
    fn finish(&self, gathered: Gathered, leaf: &Leaf, records: &mut Part) -> Past {
        let Gathered { summary, columns, places, tallies, ladders: mut stored, .. } = gathered;
        let (labels, mut digests, links) = (columns.labels(), [*EMPTY; COLUMNS + 1], self.lane.chains[1]);
        for (at, label) in labels.iter().enumerate().rev() {
            digests[at] = Node { tag: Tag::Column, label }.digest(&[digests[at + 1]]);
        }
        let all = summary.total();
        let rungs = tallies.map(|tally| tally.filter(|_| all.sums.count >= PAGE_TRADES)?.finish());

        let mut listed = Vec::new();
        let mut hang = |height: u8, rungs: &Both, summary: &Summary, by_time: Digest| {
            let mut ladders = Ladders::default();
            for (axis, rungs) in
                Axis::ALL.into_iter().zip(rungs).filter_map(|(axis, rungs)| Some((axis, rungs.as_ref()?)))
            {
                ladders = ladders.with(&Of::Span(height, axis).build(
                    rungs,
                    &Coding::new(axis, summary),
                    &mut stored,
                ));
            }
            if !ladders.is_empty() {
                listed.push(height);
                ladders.encode(&mut listed);
            }
            ladders.digest(by_time)
        };
        let child = Node::PAGE.digest(&[digests[0], hang(0, &rungs, &summary, links)]);
        let (spans, carried) = self.past.add_page(rungs, leaf.totals.scale, all.low);
        let wrap = |height: u8, summary: &Summary, split: Digest| {
            let rungs = spans
                .get(usize::from(height / SPAN_HEIGHT).wrapping_sub(1))
                .filter(|_| height.is_multiple_of(SPAN_HEIGHT));
            rungs.map_or(split, |rungs| hang(height, rungs, summary, split))
        };
        let mut merges = Vec::with_capacity(512);
        let peaks = self.past.peaks.with_page(self.page, summary, child, wrap, &mut merges);

        let digests = [digests[0], digests[1], digests[2], links, self.lane.spine];
        let ladders = (self.format == Format::Two).then_some((leaf.lane, &listed[..], &stored[..]));
        records.put_lane(ladders, &merges, self.lane.mask, digests, labels, &places);
        Past::new(peaks, &carried)
    }
}

fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
