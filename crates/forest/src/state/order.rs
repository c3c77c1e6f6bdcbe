//! Gives lanes their places for the next page.

use std::cmp::Reverse;
use std::sync::Arc;

use super::block::Block;
use super::{Changed, Past, State};
use crate::directory::{BLOCK_LANES, Leaf, Leaves};
use crate::patched::Edit;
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
        let moves = Vec::from_iter(moves);
        if moves.is_empty() {
            return;
        }

        let mut places = Vec::from_iter((0..self.lanes() as u32).map(|lane| self.directory.places.of(lane)));
        let directory = Arc::make_mut(&mut self.directory);
        // Every place that is left is filled again, so these are all that change.
        let mut moved = vec![0u128; directory.blocks.len()];
        moves
            .iter()
            .for_each(|(_, to)| moved[*to as usize / BLOCK_LANES] |= 1 << (*to as usize % BLOCK_LANES));
        // Each block is unshared once. That is an atomic operation, across which no two moves' cache misses would overlap.
        let blocks = Arc::make_mut(&mut self.blocks).iter_mut().zip(&mut directory.blocks).zip(&moved);
        let mut slots = Vec::from_iter(moved.iter().map(|_| None));
        let jobs = blocks.zip(&mut slots).filter(|((_, moved), _)| **moved != 0).collect();
        threads
            .map(jobs, |(((block, leaves), moved), slots)| *slots = Some(Slots::of(block, leaves, *moved)));
        // Pasts are moved, since a copy would touch all that they point to.
        let lift = |(from, to): (u32, u32)| {
            let (leaf, past) = at(&mut slots, from);
            (to, *leaf, std::mem::take(past))
        };
        for (place, leaf, past) in Vec::from_iter(moves.into_iter().map(lift)) {
            let slots = at(&mut slots, place);
            (*slots.0, *slots.1, places[leaf.lane as usize]) = (leaf, past, place);
        }
        for (block, moved) in moved.into_iter().enumerate().filter(|(_, moved)| *moved != 0) {
            *changed.of(block) |= moved;
        }
        directory.places.0 = Arc::new(places);
    }
}

/// What one block holds for each of its places that change.
struct Slots<'a>(Edit<'a, Leaf>, Edit<'a, Past>);

impl<'a> Slots<'a> {
    fn of(block: &'a mut Arc<Block>, leaves: &'a mut Arc<Leaves>, moved: u128) -> Self {
        Self(Arc::make_mut(leaves).leaves.edit(moved), Arc::make_mut(block).pasts.edit(moved))
    }
}

fn at<'a>(blocks: &'a mut [Option<Slots<'_>>], place: u32) -> (&'a mut Leaf, &'a mut Past) {
    let (block, index) = (&mut blocks[place as usize / BLOCK_LANES], place as usize % BLOCK_LANES);
    let Slots(leaves, pasts) = block.as_mut().expect("a lane moves there");
    (&mut leaves[index], &mut pasts[index])
}
