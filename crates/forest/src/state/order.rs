//! Gives lanes their places for the next page.

use std::cmp::Reverse;
use std::sync::Arc;

use super::block::{Block, Lane};
use super::{Changed, Past, State};
use crate::directory::BLOCK_LANES;

impl State {
    /// Moves the lanes that traded in the page to the first places, the busiest first. Those that they displace take
    /// the places that they leave, so the work follows the lanes that trade.
    pub(super) fn reorder(&mut self, mut counts: Vec<(u32, u64)>, changed: &mut Changed) {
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

        let (lanes, directory, blocks) =
            (self.names.len() as u32, Arc::make_mut(&mut self.directory), Arc::make_mut(&mut self.blocks));
        let mut places = Vec::from_iter((0..lanes).map(|lane| directory.places.of(lane)));
        // Every place that is left is filled again, so pasts are moved. A copy would touch all that they point to.
        let lift = |(from, to): (u32, u32)| {
            let (lane, past) = at_mut(blocks, from);
            (to, *directory.at(from), *lane, std::mem::take(past))
        };
        for (place, leaf, lane, past) in Vec::from_iter(moves.into_iter().map(lift)) {
            let slots = at_mut(blocks, place);
            (*slots.0, *slots.1) = (lane, past);
            (*directory.at_mut(place), places[leaf.lane as usize]) = (leaf, place);
            changed.mark(place);
        }
        directory.places.0 = Arc::new(places);
    }
}

fn at_mut(blocks: &mut [Arc<Block>], place: u32) -> (&mut Lane, &mut Past) {
    let (block, index) =
        (Arc::make_mut(&mut blocks[place as usize / BLOCK_LANES]), place as usize % BLOCK_LANES);
    (&mut block.lanes[index], &mut Arc::make_mut(&mut block.pasts)[index])
}
