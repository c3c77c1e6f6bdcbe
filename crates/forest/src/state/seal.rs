//! Finishes a page. One epoch in 32 does, so this work sets the p99 of every wait, and threads share it.

use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;
use tickproof_core::Tag;
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::proof::node::{Node, PAGE_EPOCHS};

use super::gathered::Gathered;
use super::{Finished, Lane, State};
use crate::links::EMPTY;
use crate::span::{Peak, add_page};
use crate::store::{PageFile, PageHeader, Parts};

/// The most threads at work.
const THREADS: usize = 4;
/// The lanes that a thread takes at a time. Equal shares would not do, since the oldest lanes are the busiest.
const BLOCK_LANES: usize = 128;

/// What sealing makes of some lanes.
#[derive(Default)]
struct Block {
    records: Parts,
    /// The new peaks of those that have trades in the page.
    peaks: Vec<(usize, Arc<[Peak]>)>,
}

impl State {
    /// Turns each lane's open page, if it has trades, into a peak, and rehashes. That empties `gathered`.
    pub(super) fn seal(&mut self, gathered: &mut [Gathered], changed: &mut [bool]) -> Finished {
        let page = self.end / PAGE_EPOCHS - 1;
        let mut blocks = Vec::new();
        blocks.resize_with(self.lanes.len().div_ceil(BLOCK_LANES), Block::default);
        let threads = blocks.len().min(THREADS);
        let queue =
            Mutex::new((0..).step_by(BLOCK_LANES).zip(gathered.chunks_mut(BLOCK_LANES)).zip(&mut blocks));
        let work = || {
            for ((first, gathered), block) in std::iter::from_fn(|| queue.lock().next()) {
                *block = self.seal_lanes(page, first, gathered);
            }
        };
        thread::scope(|scope| {
            (1..threads).for_each(|_| _ = scope.spawn(work));
            work();
        });

        let (mut parts, mut sealed) = (vec![Parts::rows(&self.tables.rows)], Vec::new());
        for Block { records, peaks } in blocks {
            parts.push(records);
            sealed.extend(peaks);
        }
        let (peaks, tables) = (self.tables.peaks.clone(), self.tables.digests.clone());
        let (bodies, finished) = (std::mem::take(&mut self.bodies), self.tables.seal(page));
        let header = PageHeader { page, previous: self.page, bodies, tables, peaks, finished };
        let (file, digest) = thread::scope(|scope| {
            let file = scope.spawn(|| PageFile::build(header, &parts));
            for (id, peaks) in sealed {
                self.set_peaks(id, peaks);
                (self.lanes[id].mask, changed[id]) = (0, true);
            }
            self.rehash(changed);
            file.join().expect("building a file does not panic")
        });
        self.page = digest;
        Finished { file: Arc::new(file), strips: std::mem::take(&mut self.strips) }
    }

    fn seal_lanes(&self, page: u64, first: usize, gathered: &mut [Gathered]) -> Block {
        let (mut block, mut peaks) = (Block::default(), Vec::new());
        for (id, gathered) in (first..).zip(gathered) {
            let Lane { mask, spine, chains: [_, links], .. } = self.lanes[id];
            if mask == 0 {
                block.records.skip_lane();
                continue;
            }
            let (labels, mut digests) = (gathered.columns.labels(), [*EMPTY; COLUMNS + 1]);
            for (index, label) in labels.iter().enumerate().rev() {
                digests[index] = Node { tag: Tag::Column, label }.digest(&[digests[index + 1]]);
            }
            peaks.extend_from_slice(&self.peaks[id]);
            let merges =
                add_page(&mut peaks, page, gathered.summary, Node::PAGE.digest(&[digests[0], links]));
            let digests = [digests[0], digests[1], digests[2], links, spine];
            block.records.put_lane(&merges, mask, digests, labels, &gathered.places);
            gathered.clear();
            block.peaks.push((id, peaks.drain(..).collect()));
        }
        block
    }
}
