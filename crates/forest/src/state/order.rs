//! Gives lanes their places for the next page.

use std::cmp::Reverse;
use std::sync::Arc;

use super::block::{Block, runs};
use super::{Changed, Past, State};
use crate::directory::{Leaf, Leaves};
use crate::threads::Threads;

impl State {
    /// Moves the lanes that traded in the page to the first places, the busiest first. Those that they displace take
    /// the places that they leave, so the work follows the lanes that trade.
    pub(super) fn reorder(&mut self, mut counts: Vec<(u32, u64)>, changed: &mut Changed, threads: Threads) {
        counts.sort_unstable_by_key(|(lane, count)| (Reverse(*count), *lane));
        let sources: Vec<u32> = counts.iter().map(|(lane, _)| self.directory.places.of(*lane)).collect();
        let (mut is_idle, mut left) = (vec![true; sources.len()], Vec::new());
        for &place in &sources {
            is_idle.get_mut(place as usize).map_or_else(|| left.push(place), |idle| *idle = false);
        }
        left.sort_unstable();
        let displaced = (0..).zip(is_idle).filter(|(_, idle)| *idle).map(|(place, _)| place).zip(left);
        let moves = sources.into_iter().zip(0..).chain(displaced).filter(|(from, to)| from != to);
        let mut moves = Vec::from_iter(moves);
        moves.sort_unstable_by_key(|(from, _)| *from);
        moves.iter().for_each(|(from, _)| changed.mark(*from));
        if !moves.is_empty() {
            self.move_lanes(&moves, threads);
        }
    }

    /// Moves lanes from some rising places to others. Every place that is left is filled again.
    fn move_lanes(&mut self, moves: &[(u32, u32)], threads: Threads) {
        let (mut places, mut moved) = (self.directory.places.0.to_vec(), Changed::default());
        places.extend(places.len() as u32..self.lanes() as u32);
        moves.iter().for_each(|(from, _)| moved.mark(*from));
        let directory = Arc::make_mut(&mut self.directory);
        let blocks = Arc::make_mut(&mut self.blocks).iter_mut().zip(&mut directory.blocks).zip(moved.0);
        let blocks = blocks.map(|((block, leaves), indices)| Slots { block, leaves, indices });
        let mut blocks = Vec::from_iter(blocks.filter(|slots| slots.indices != 0));

        let mut lifted = threads.map(runs(&mut blocks, Slots::len), lift);
        let mut arrivals = Vec::from_iter(moves.iter().map(|(_, to)| *to).zip(lifted.iter_mut().flatten()));
        arrivals.iter().for_each(|(to, (_, past))| places[past.lane as usize] = *to);
        arrivals.sort_unstable_by_key(|(to, _)| *to);
        let mut rest = &mut arrivals[..];
        let jobs = runs(&mut blocks, Slots::len).into_iter().map(|run| {
            (rest.split_off_mut(..run.iter().map(Slots::len).sum()).expect("as many come as leave"), run)
        });
        threads.map(jobs.collect(), |(arrivals, run)| {
            for (slot, (_, (leaf, past))) in run.iter_mut().flat_map(Slots::each).zip(arrivals) {
                (*slot.0, *slot.1) = (*leaf, std::mem::take(past));
            }
        });
        directory.places.0 = Arc::new(places);
    }
}

/// One block's places that change.
struct Slots<'a> {
    block: &'a mut Arc<Block>,
    leaves: &'a mut Arc<Leaves>,
    indices: u128,
}

impl Slots<'_> {
    fn len(&self) -> usize {
        self.indices.count_ones() as usize
    }

    fn each(&mut self) -> impl Iterator<Item = (&mut Leaf, &mut Past)> {
        let leaves = Arc::make_mut(self.leaves).leaves.each_mut(self.indices);
        leaves.zip(Arc::make_mut(self.block).pasts.each_mut(self.indices))
    }
}

/// Takes the lanes out of their places. Pasts are moved, since a copy would touch all that they point to.
fn lift(run: &mut [Slots<'_>]) -> Vec<(Leaf, Past)> {
    for Slots { block, leaves, indices } in &*run {
        leaves.leaves.fetch_items(*indices);
        block.pasts.fetch_items(*indices);
    }
    let mut lanes = Vec::with_capacity(run.iter().map(Slots::len).sum());
    lanes.extend(run.iter_mut().flat_map(Slots::each).map(|(leaf, past)| (*leaf, std::mem::take(past))));
    lanes
}
