//! The trees as of one epoch, and the step from one epoch to the next.

mod block;
mod crew;
mod gathered;

use std::sync::Arc;

use tickproof_core::merkle::Tree;
use tickproof_core::proof::node::{PAGE_EPOCHS, Totals};
use tickproof_core::{Digest, MAX_SYMBOLS};

pub(crate) use self::block::BLOCK_LANES;
use self::block::{Block, Lane, Made, Step};
use self::crew::Crew;
use self::gathered::{Gathered, Handover};
use crate::body::Segment;
use crate::links::Strips;
use crate::names::Names;
use crate::span::Peaks;
use crate::store::{PageFile, PageHeader, Part};
use crate::tables::Tables;
use crate::{Body, ForestError};

/// The segments in an epoch that are worth sharing among threads: about 3 ms of work.
const MANY_SEGMENTS: usize = 1500;

/// Immutable once shared.
#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    /// The next epoch.
    pub end: u64,
    pub names: Arc<Names>,
    blocks: Vec<Arc<Block>>,
    gathered: Handover,
    /// One for each epoch of the open page.
    pub strips: Vec<Strips>,
    /// The digests of the open page's bodies.
    bodies: Vec<Digest>,
    pub directory: Tree,
    pub tables: Tables,
    /// The digest of the newest page file.
    pub page: Digest,
}

/// What finishing a page makes.
pub(crate) struct Finished {
    pub file: Arc<PageFile>,
    pub strips: Vec<Strips>,
}

impl State {
    /// The state before epoch 0.
    pub fn genesis() -> Self {
        Self::with_lanes([("", Totals::ZERO, Peaks::default())])
    }

    /// A state at a page's end with these lanes. The caller sets its end, its page and its tables.
    pub fn with_lanes<'a>(lanes: impl IntoIterator<Item = (&'a str, Totals, Peaks)>) -> Self {
        let (mut state, mut leaves) = (Self::default(), Vec::new());
        for (name, totals, peaks) in lanes {
            state.add_lane(name, totals, peaks);
        }
        let mut changed = vec![true; state.lanes()];
        Arc::make_mut(&mut state.names).relink(&mut changed);
        for (first, block) in (0..).step_by(BLOCK_LANES).zip(&mut state.blocks) {
            Arc::make_mut(block).relabel(&state.names, first, &changed[first..], &mut leaves);
        }
        state.directory.update(leaves);
        state
    }

    /// How many lanes there are.
    #[inline]
    pub fn lanes(&self) -> usize {
        self.names.lanes.len()
    }

    /// A lane and its encoded label.
    #[inline]
    pub fn lane(&self, id: u32) -> (&Lane, &[u8]) {
        let block = &self.blocks[id as usize / BLOCK_LANES];
        let lane = &block.lanes[id as usize % BLOCK_LANES];
        (lane, block.label(lane))
    }

    /// A lane's peaks.
    #[inline]
    pub fn peaks(&self, id: u32) -> &Peaks {
        &self.blocks[id as usize / BLOCK_LANES].peaks[id as usize % BLOCK_LANES]
    }

    /// Trades since the genesis.
    pub fn trade_count(&self) -> u64 {
        self.blocks[0].totals[0].sums.count
    }

    /// Every symbol's running totals.
    pub fn table(&self) -> Arc<[Totals]> {
        let totals = |id: usize| self.blocks[id / BLOCK_LANES].totals[id % BLOCK_LANES];
        (1..self.lanes()).map(totals).collect()
    }

    /// The first epoch of the open page.
    pub fn page_start(&self) -> u64 {
        self.end - self.end % PAGE_EPOCHS
    }

    /// The state after one more epoch, and the page that this finishes, if any.
    pub fn next(&self, body: &Body, body_digest: Digest) -> Result<(Self, Option<Finished>), ForestError> {
        let (mut next, segments) = (Self { end: self.end + 1, ..self.clone() }, body.rebuild()?);
        let segments = next.by_lane(&segments)?;
        let mut changed = vec![false; self.lanes()];
        if next.lanes() > self.lanes() {
            changed.resize(next.lanes(), true);
            Arc::make_mut(&mut next.names).relink(&mut changed);
        }
        let mut gathered = self.take_gathered();
        gathered.resize_with(next.lanes(), Gathered::default);

        let ends_page = next.end.is_multiple_of(PAGE_EPOCHS);
        let crew = Crew::new(segments.len() >= MANY_SEGMENTS || (ends_page && next.blocks.len() > 1));
        let (mut steps, mut rest) = (Vec::new(), segments.as_slice());
        let lists =
            next.blocks.iter_mut().zip(gathered.chunks_mut(BLOCK_LANES)).zip(changed.chunks_mut(BLOCK_LANES));
        for (first, ((block, gathered), changed)) in (0..).step_by(BLOCK_LANES).zip(lists) {
            let segments;
            (segments, rest) =
                rest.split_at(rest.partition_point(|(id, _)| (*id as usize) < first + BLOCK_LANES));
            steps.push(Step {
                epoch: self.end,
                names: &next.names,
                first,
                block,
                gathered,
                changed,
                segments,
            });
        }
        let (mut strips, mut leaves, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        for made in crew.map(steps, Step::run) {
            let Made { strip, leaves: changed, records } = made?;
            strips.push(strip);
            leaves.extend(changed);
            parts.extend(records);
        }
        next.gathered = gathered.into();
        next.strips.push(strips.into());
        next.bodies.push(body_digest);

        let mut directory = std::mem::take(&mut next.directory);
        let finish = || {
            next.tables.append(next.end, &next.names.chain, next.table());
            ends_page.then(|| next.finish_page(parts))
        };
        let (finished, ()) = crew.join(finish, || directory.update(leaves));
        Ok((Self { directory, ..next }, finished))
    }

    /// Puts the segments in the order of their lanes, which it adds for new symbols.
    fn by_lane<'a>(
        &mut self,
        segments: &'a [Segment<'a>],
    ) -> Result<Vec<(u32, &'a Segment<'a>)>, ForestError> {
        let (mut by_lane, mut new) = (Vec::with_capacity(segments.len()), Vec::new());
        for segment in segments {
            match self.names.ids.get(segment.name) {
                Some(id) => by_lane.push((*id, segment)),
                None => new.push(segment),
            }
        }
        // Busy symbols are asked for together, and neighbours share their paths through the directory.
        new.sort_by_key(|segment| std::cmp::Reverse(segment.place.len));
        for segment in new {
            let known = self.names.ids.get(segment.name).copied();
            by_lane.push((
                known.unwrap_or_else(|| self.add_lane(segment.name, Totals::ZERO, Peaks::default())),
                segment,
            ));
        }
        by_lane.sort_unstable_by_key(|(id, _)| *id);
        if self.lanes() > MAX_SYMBOLS + 1 {
            Err(ForestError::OverLimit("too many symbols"))
        } else {
            Ok(by_lane)
        }
    }

    fn add_lane(&mut self, name: &str, totals: Totals, peaks: Peaks) -> u32 {
        let id = Arc::make_mut(&mut self.names).add(name);
        self.blocks.resize_with(self.lanes().div_ceil(BLOCK_LANES), Arc::default);
        Arc::make_mut(&mut self.blocks[id as usize / BLOCK_LANES]).add_lane(totals, peaks);
        id
    }

    /// Makes the file of the page that has just ended, from each block's records.
    fn finish_page(&mut self, mut parts: Vec<Part>) -> Finished {
        let page = self.end / PAGE_EPOCHS - 1;
        parts.insert(0, Part::rows(&self.tables.rows));
        let (peaks, tables) = (self.tables.peaks.clone(), self.tables.digests.clone());
        let (bodies, finished) = (std::mem::take(&mut self.bodies), self.tables.seal(page));
        let file;
        (file, self.page) =
            PageFile::build(PageHeader { page, previous: self.page, bodies, tables, peaks, finished }, parts);
        Finished { file: Arc::new(file), strips: std::mem::take(&mut self.strips) }
    }
}
