//! Gives lanes their places for the next page.

use std::sync::Arc;

use super::block::{Block, runs};
use super::{Changed, Past, State};
use crate::directory::{BLOCK_LANES, Leaf, Leaves};
use crate::fetch::fetch;
use crate::integers::{rank, sorted_by_number};
use crate::threads::Threads;

impl State {
    /// Moves the lanes that traded in the page to the first places, the busiest first. Those that they displace take
    /// the places that they leave, so the work follows the lanes that trade.
    pub(super) fn reorder(&mut self, counts: Vec<(u32, u64)>, changed: &mut Changed, threads: Threads) {
        let most = counts.iter().fold(0, |most, (_, count)| most.max(*count));
        let by_lane = sorted_by_number(&counts, |(lane, _)| *lane);
        let by_count = sorted_by_number(by_lane, |(_, count)| most - count);
        let sources: Vec<u32> = by_count.iter().map(|(lane, _)| self.directory.places.of(*lane)).collect();
        let (mut is_idle, mut left) = (vec![true; sources.len()], Vec::new());
        for &place in &sources {
            is_idle.get_mut(place as usize).map_or_else(|| left.push(place), |idle| *idle = false);
        }
        left.sort_unstable();
        let displaced = (0..).zip(is_idle).filter(|(_, idle)| *idle).map(|(place, _)| place).zip(left);
        let moves = sources.into_iter().zip(0..).chain(displaced).filter(|(from, to)| from != to);
        let moves = Vec::from_iter(moves);
        let moves = Vec::from_iter(sorted_by_number(&moves, |(from, _)| *from).into_iter().copied());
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
        let blocks =
            Arc::make_mut(&mut self.blocks).iter_mut().zip(&mut directory.blocks).zip(moved.0.clone());
        let blocks = blocks.map(|((block, leaves), indices)| Slots { block, leaves, indices });
        let mut blocks = Vec::from_iter(blocks.filter(|slots| slots.indices != 0));

        let (mut lifted, numbers): (Vec<_>, Vec<_>) =
            threads.map(runs(&mut blocks, Slots::len), lift).into_iter().unzip();
        moves.iter().zip(numbers.iter().flatten()).for_each(|((_, to), lane)| places[*lane as usize] = *to);
        let mut arrivals = Vec::from_iter(std::iter::repeat_with(|| None).take(moves.len()));
        // The places that are left are those that are filled, so a lane's turn to arrive is its new place's among them.
        let mut before = Vec::with_capacity(moved.0.len());
        moved.0.iter().fold(0, |count, indices| *before.push_mut(count) + indices.count_ones() as usize);
        for (&(_, to), lane) in moves.iter().zip(lifted.iter_mut().flatten()) {
            let (block, index) = (to as usize / BLOCK_LANES, to as usize % BLOCK_LANES);
            arrivals[before[block] + rank(moved.0[block], index)] = Some(lane);
        }
        let mut rest = &mut arrivals[..];
        let jobs = runs(&mut blocks, Slots::len).into_iter().map(|run| {
            (rest.split_off_mut(..run.iter().map(Slots::len).sum()).expect("as many come as leave"), run)
        });
        threads.map(jobs.collect(), |(arrivals, run)| {
            arrivals.iter().flatten().for_each(|lane| fetch(&**lane));
            for (slot, (leaf, past)) in
                run.iter_mut().flat_map(Slots::each).zip(arrivals.iter_mut().flatten())
            {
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

/// Takes the lanes out of their places, and lists their numbers. Pasts are moved, since a copy would touch all that they point to.
fn lift(run: &mut [Slots<'_>]) -> (Vec<(Leaf, Past)>, Vec<u32>) {
    for Slots { block, leaves, indices } in &*run {
        leaves.leaves.fetch_items(*indices);
        block.pasts.fetch_items(*indices);
    }
    let mut lanes = Vec::with_capacity(run.iter().map(Slots::len).sum());
    lanes.extend(run.iter_mut().flat_map(Slots::each).map(|(leaf, past)| (*leaf, std::mem::take(past))));
    let numbers = lanes.iter().map(|(_, past)| past.lane).collect();
    (lanes, numbers)
}
