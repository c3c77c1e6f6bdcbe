//! Seals one lane's open page: makes its record for the page's file, and its past with that page.

use tickproof_core::codec::Encoded;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::node::Node;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Digest, Format, Tag};

use super::block::{Block, Lane};
use super::gathered::{Gathered, GatheredBlock};
use super::past::Past;
use crate::fetch::fetch;
use crate::hashes::{GROUP, Hashes};
use crate::integers::offsets;
use crate::ladder::{Both, Ladders, Of, SPAN_HEIGHT, SPAN_TRADES, tally_loose};
use crate::span::{EMPTY, Peak};
use crate::store::Record;

/// What a lane's page comes to, unless the lane trades again in it.
#[derive(Debug)]
pub(super) struct Sealed {
    pub past: Past,
    pub trades: u64,
    /// Its record, and then all its ladders' rungs.
    pub bytes: Vec<u8>,
    pub record_len: usize,
}

impl Sealed {
    /// Fetches what the page's end reads.
    pub fn fetch(&self) {
        fetch(&self.bytes[..]);
        self.past.peaks.newest().inspect(|peak| fetch(&peak.spine));
    }
}

/// A lane that is to be sealed.
pub(super) struct Unsealed<'a>(&'a Lane, &'a Past, &'a mut Gathered);

impl GatheredBlock {
    /// Its unsealed lanes with at most so many `segments`. The caller must seal them all.
    pub fn take_unsealed<'a>(
        &'a mut self,
        block: &'a Block,
        segments: u32,
    ) -> impl Iterator<Item = Unsealed<'a>> {
        let due = offsets(self.unsealed).filter(|index| block.lanes[*index].mask.count_ones() <= segments);
        let due = due.fold(0u128, |due, index| due | 1 << index);
        (self.unsealed, self.unsettled) = (self.unsealed ^ due, self.unsettled & !due);
        self.some(due).map(|(index, gathered)| Unsealed(&block.lanes[index], &block.pasts[index], gathered))
    }
}

/// Seals what the `lanes` have gathered of `page`.
pub(super) fn seal_all(lanes: &mut [Unsealed<'_>], page: u64, format: Format) {
    for group in lanes.chunks_mut(GROUP) {
        // Each step follows one pointer further, so that its cache misses overlap.
        for Unsealed(lane, past, gathered) in &*group {
            fetch(*lane);
            fetch(*past);
            fetch(&**gathered);
        }
        for Unsealed(_, past, gathered) in &*group {
            past.fetch();
            gathered.fetch_columns();
        }
        group.iter().flat_map(|Unsealed(_, past, _)| past.peaks.newest()).for_each(Peak::fetch_span);
        group[0].2.fetch_page();
        for (nth, digests) in column_digests(group).into_iter().enumerate().take(group.len()) {
            group.get(nth + 1).inspect(|Unsealed(.., next)| next.fetch_page());
            let Unsealed(lane, past, gathered) = &mut group[nth];
            gathered.sealed = Some(seal(lane, past, gathered, digests, page, format));
        }
    }
}

/// For each of some lanes, the digest of each column, which covers the columns after it.
fn column_digests(lanes: &[Unsealed<'_>]) -> [[Digest; COLUMNS]; GROUP] {
    let mut all = [[*EMPTY; COLUMNS]; GROUP];
    Hashes::with(|hashes| {
        for at in (0..COLUMNS).rev() {
            for (Unsealed(.., gathered), digests) in lanes.iter().zip(&all) {
                let column = Node { tag: Tag::Column, label: &gathered.columns.labels()[at] };
                hashes.add(|input| column.put_hashed(&[*digests.get(at + 1).unwrap_or(&EMPTY)], input));
            }
            all.iter_mut().zip(hashes.finish()).for_each(|(digests, digest)| digests[at] = digest);
        }
    });
    all
}

/// More segments can still be added to `gathered` afterwards.
fn seal(
    lane: &Lane,
    past: &Past,
    gathered: &mut Gathered,
    digests: [Digest; COLUMNS],
    page: u64,
    format: Format,
) -> Sealed {
    let ((rungs, loose), Gathered { summary, columns, places, ladders: stored, settled, .. }) =
        (gathered.rungs(), gathered);
    let segments_len = stored.len();
    let (labels, links) = (columns.labels(), lane.chains[1]);

    let (mut listed, mut blobs) = (Vec::new(), Vec::new());
    let mut hang = |height: u8, rungs: &Both, by_time: Digest, blobs: &mut Vec<u8>| {
        let mut ladders = Ladders::default();
        for (axis, rungs) in Axis::ALL.into_iter().zip(rungs) {
            let blob_at = stored.len() + 1;
            rungs
                .iter()
                .for_each(|rungs| ladders = ladders.with(&Of::Span(height, axis).build(rungs, stored)));
            blobs.extend_from_slice(stored.get(blob_at..).unwrap_or(&[0]));
        }
        if !ladders.is_empty() {
            listed.push(height);
            ladders.encode(&mut listed);
        }
        ladders.digest(by_time)
    };
    let child = Node::PAGE.digest(&[digests[0], hang(0, &rungs, links, &mut blobs)]);
    let past = &*settled.get_or_insert_with(|| past.settled(format));
    let wrap = |height: u8, summary: &Summary, split: Digest| {
        let count = summary.sides.iter().map(|side| side.sums.count).sum();
        if height != 2 * SPAN_HEIGHT && (height != SPAN_HEIGHT || count < SPAN_TRADES) {
            return split;
        }
        let all = past.span_rungs(height, if loose.is_empty() { rungs.clone() } else { tally_loose(&loose) });
        hang(height, &all.map(|rungs| rungs.filter(|rungs| rungs.count() == count)), split, &mut Vec::new())
    };
    let mut merges = Vec::with_capacity(512);
    let peaks = past.peaks.with_page(
        page,
        past.pages().map_or(u32::MAX, u64::trailing_ones),
        *summary,
        child,
        wrap,
        &mut merges,
    );

    let digests = [digests[0], digests[1], digests[2], links, lane.spine];
    let listed = (format == Format::Two).then_some(&listed[..]);
    let mut bytes = Record::build(listed, &merges, lane.mask, digests, labels, places, stored.len());
    let (record_len, trades) =
        (bytes.len(), summary.sides.iter().fold(0u64, |sum, side| sum.wrapping_add(side.sums.count)));
    bytes.extend_from_slice(stored);
    stored.truncate(segments_len);
    Sealed { past: past.with_page(peaks, &blobs, &loose), trades, bytes, record_len }
}
