//! A run of lanes, and its step from one epoch to the next. Blocks share nothing, so threads can share them out.

use std::sync::Arc;

use tickproof_core::codec::Malformed;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::{LaneLabel, Node, PAGE_EPOCHS, Totals};
use tickproof_core::{Digest, Tag};

use super::gathered::Gathered;
use crate::body::{Place, Segment, summarise};
use crate::links::{EMPTY, Strip, chain_base};
use crate::names::Names;
use crate::span::Peaks;
use crate::store::Part;

/// Lanes in a block. It is part of the format, since a page file is hashed block by block.
pub(crate) const BLOCK_LANES: usize = 128;

/// The top of one symbol's tree over time, or the market's.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lane {
    /// Where its encoded [`LaneLabel`] is in its block's labels.
    label: Place,
    /// A bit for each epoch of the open page in which it has a segment.
    pub mask: u32,
    pub root: Digest,
    /// The digest over its finished pages.
    pub spine: Digest,
    /// The digests of the open page's chains of bars and of links, if it has a segment there.
    pub chains: [Digest; 2],
}

/// Everything is in flat lists, so that proofs made in the order of lanes read memory in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Block {
    pub lanes: Vec<Lane>,
    labels: Arc<[u8]>,
    pub totals: Vec<Totals>,
    pub peaks: Arc<Vec<Peaks>>,
}

/// One block's share of an epoch.
pub(super) struct Step<'a> {
    pub epoch: u64,
    pub names: &'a Names,
    /// The id of the block's first lane.
    pub first: usize,
    pub block: &'a mut Arc<Block>,
    pub gathered: &'a mut [Gathered],
    /// Which lanes need a new label. Those that trade are added.
    pub changed: &'a mut [bool],
    /// By lane.
    pub segments: &'a [(u32, &'a Segment<'a>)],
}

/// What a step makes beside the block.
pub(super) struct Made {
    pub strip: Strip,
    /// The directory's leaves that changed.
    pub leaves: Vec<(usize, Digest)>,
    /// At a page's end, the block's part of the page file.
    pub records: Option<Part>,
}

impl Step<'_> {
    pub fn run(mut self) -> Result<Made, Malformed> {
        let strip = self.append()?;
        let records = (self.epoch + 1).is_multiple_of(PAGE_EPOCHS).then(|| self.seal());
        let mut leaves = Vec::new();
        if self.changed.contains(&true) {
            Arc::make_mut(self.block).relabel(self.names, self.first, self.changed, &mut leaves);
        }
        Ok(Made { strip, leaves, records })
    }

    /// Adds the segments to the open page.
    fn append(&mut self) -> Result<Strip, Malformed> {
        let (epoch, offset, mut strip) =
            (self.epoch, self.epoch % PAGE_EPOCHS, Strip::new(self.segments.len()));
        if self.segments.is_empty() {
            return Ok(strip);
        }
        let block = Arc::make_mut(self.block);
        for (id, segment) in self.segments {
            let (index, summary) = (*id as usize - self.first, summarise(segment.root)?);
            let (lane, totals, stats) = (&mut block.lanes[index], &mut block.totals[index], summary.total());
            if lane.mask >> offset & 1 == 1 {
                return Err(Malformed("a symbol has two segments in one epoch"));
            }
            *totals =
                Totals { sums: totals.sums.plus(&stats.sums), scale: totals.scale.common(summary.scale) };
            let [bars, links] =
                if lane.mask == 0 { [chain_base(epoch - offset, lane.spine); 2] } else { lane.chains };
            lane.chains = [
                strip.push_bar(*id, bars, epoch, summary.scale, &stats),
                strip.links.push(links, epoch, segment.digest, segment.place, segment.root, &stats),
            ];
            lane.mask |= 1 << offset;
            self.gathered[index].add(offset as u8, &summary, &stats, segment.place);
            self.changed[index] = true;
        }
        Ok(strip)
    }

    /// Turns each lane's open page, if it has trades, into a peak, and returns the lanes' records.
    fn seal(&mut self) -> Part {
        let (block, page, mut label) = (Arc::make_mut(self.block), self.epoch / PAGE_EPOCHS, Vec::new());
        // A record's digests, a merge, and its rows.
        let estimate =
            |lane: &Lane| if lane.mask == 0 { 0 } else { 450 + 24 * lane.mask.count_ones() as usize };
        let mut records = Part::with_capacity(block.lanes.iter().map(estimate).sum());
        for (index, gathered) in self.gathered.iter_mut().enumerate() {
            let Lane { mask, spine, chains: [_, links], .. } = block.lanes[index];
            if mask == 0 {
                records.skip_lane();
                continue;
            }
            let (labels, mut columns) = (gathered.columns.labels(), [*EMPTY; COLUMNS + 1]);
            for (at, label) in labels.iter().enumerate().rev() {
                columns[at] = Node { tag: Tag::Column, label }.digest(&[columns[at + 1]]);
            }
            let (child, mut peaks) = (Node::PAGE.digest(&[columns[0], links]), Peaks::default());
            let put_merges = |out: &mut _| {
                peaks = block.peaks[index].with_page(page, gathered.summary, child, &mut label, out)
            };
            let digests = [columns[0], columns[1], columns[2], links, spine];
            records.put_lane(put_merges, mask, digests, labels, &gathered.places);
            gathered.clear();
            block.set_peaks(index, peaks);
            self.changed[index] = true;
        }
        records.hashed()
    }
}

impl Block {
    /// Adds a lane at a page's end, or one with no trades. It has no label until [`Self::relabel`].
    pub(super) fn add_lane(&mut self, totals: Totals, peaks: Peaks) {
        self.lanes.push(Lane::default());
        self.totals.push(totals);
        Arc::make_mut(&mut self.peaks).push(Peaks::default());
        self.set_peaks(self.lanes.len() - 1, peaks);
    }

    /// A lane's encoded label.
    #[inline]
    pub fn label(&self, lane: &Lane) -> &[u8] {
        &self.labels[lane.label.range()]
    }

    /// Makes `peaks` all that a lane has.
    fn set_peaks(&mut self, index: usize, peaks: Peaks) {
        let lane = &mut self.lanes[index];
        (lane.mask, lane.spine) = (0, peaks.spine());
        Arc::make_mut(&mut self.peaks)[index] = peaks;
    }

    /// Brings the labels and roots of the `changed` lanes up to date, and adds their leaves of the directory.
    pub(super) fn relabel(
        &mut self,
        names: &Names,
        first: usize,
        changed: &[bool],
        leaves: &mut Vec<(usize, Digest)>,
    ) {
        let mut labels = Vec::with_capacity(self.labels.len() + 256);
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let start = labels.len();
            if changed[index] {
                lane.root = if lane.mask == 0 { lane.spine } else { Node::PAGE.digest(&lane.chains) };
                let (name, next) = &names.lanes[first + index];
                LaneLabel { name, next, totals: self.totals[index] }.put(&mut labels);
                leaves.push((
                    first + index,
                    Node { tag: Tag::Lane, label: &labels[start..] }.digest(&[lane.root]),
                ));
            } else {
                labels.extend_from_slice(&self.labels[lane.label.range()]);
            }
            lane.label = Place { offset: start as u32, len: (labels.len() - start) as u32 };
        }
        self.labels = labels.into();
    }
}
