//! Takes work off a page's end, which every result waits for, and does it in the time between epochs.
//!
//! A lane's rungs of the page before join those of its spans at some time in this page. On a wide market most lanes trade once or twice in a page. They are sealed during its last epochs, and again if they
//! trade again. No digest depends on how much of this is done. See `journal/wide-page-ends.md`.

use tickproof_core::proof::node::PAGE_EPOCHS;

use super::State;
use super::gathered::Scratch;
use super::sealed::seal_all;
use crate::directory::BLOCK_LANES;
use crate::fetch::fetch;

/// By the epochs that are left of the page: the most segments of a lane that is unlikely to trade again in those.
const QUIET_SEGMENTS: [u32; 7] = [0, 18, 5, 3, 2, 1, 1];
/// Lanes take turns over this many of a page's epochs to be settled.
const SETTLING_EPOCHS: usize = 26;
/// About how many lanes are taken at a time. An epoch that comes meanwhile waits for that many.
const TURN_LANES: usize = 64;

impl State {
    /// Does a little of that work if this is the newest state, and says whether there may be more.
    pub fn work_ahead(&self) -> bool {
        let Some(scratch) = &mut *self.scratch.0.lock() else { return false };
        self.seal_ahead(scratch) || self.settle_ahead(scratch) || scratch.free_spent()
    }

    /// Settles those lanes of the next blocks whose turn has come, and says whether there were any.
    fn settle_ahead(&self, Scratch { blocks, next_ahead: (next, _), .. }: &mut Scratch) -> bool {
        let has_turn = |index: &usize| index % SETTLING_EPOCHS < (self.end % PAGE_EPOCHS) as usize;
        let turns = (0..BLOCK_LANES).filter(has_turn).fold(0, |turns, index| turns | 1 << index);
        let (mut blocks, mut due) = (blocks.iter_mut().zip(self.blocks.iter()).skip(*next), Vec::new());
        while due.len() < TURN_LANES
            && let Some((gathered, block)) = blocks.next()
        {
            let indices = gathered.unsettled & turns;
            gathered.unsettled ^= indices;
            due.extend(gathered.some(indices).map(|(index, lane)| (&block.pasts[index], &mut lane.settled)));
            *next += 1;
        }
        for (past, settled) in &due {
            fetch(*past);
            fetch(&**settled);
        }
        due.iter().for_each(|(past, _)| past.fetch_counts());
        for nth in 0..due.len() {
            due.get(nth + 1).inspect(|(next, _)| next.fetch_rungs());
            *due[nth].1 = Some(due[nth].0.settled(self.format));
        }
        !due.is_empty()
    }

    /// Seals the quiet lanes of the next blocks, and says whether there were any.
    fn seal_ahead(&self, Scratch { blocks, next_ahead: (_, next), .. }: &mut Scratch) -> bool {
        let left = PAGE_EPOCHS - self.end % PAGE_EPOCHS;
        let Some(&segments) = QUIET_SEGMENTS.get(left as usize) else { return false };
        let (mut blocks, mut due) = (blocks.iter_mut().zip(self.blocks.iter()).skip(*next), Vec::new());
        while due.len() < TURN_LANES
            && let Some((gathered, block)) = blocks.next()
        {
            due.extend(gathered.take_unsealed(block, segments));
            *next += 1;
        }
        seal_all(&mut due, self.end / PAGE_EPOCHS, self.format);
        !due.is_empty()
    }
}

impl Scratch {
    /// Call it for each epoch. A node with no time to spare must also have freed the page before by this one's end.
    pub(super) fn pass(&mut self, epoch: u64) {
        let (left, blocks) = ((PAGE_EPOCHS - epoch % PAGE_EPOCHS) as usize, self.spent.len());
        self.spent.truncate(blocks - blocks / left);
        self.next_ahead = (0, 0);
    }

    /// Frees some of what was gathered of the page before, and says whether there was any.
    fn free_spent(&mut self) -> bool {
        let mut lanes = Vec::new();
        while lanes.len() < TURN_LANES
            && let Some(block) = self.spent.pop()
        {
            lanes.extend(block.lanes.into_iter().flatten().inspect(|lane| fetch(&**lane)));
        }
        !lanes.is_empty()
    }
}
