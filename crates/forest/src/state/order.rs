//! Gives lanes their places for the next page.

use std::cmp::Reverse;
use std::sync::Arc;

use super::{Changed, State};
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
        let moves: Vec<_> = moves
            .map(|(from, to)| (to, *self.directory.at(from), *self.lane(from), self.past(from).clone()))
            .collect();
        if moves.is_empty() {
            return;
        }

        let (lanes, directory, blocks) =
            (self.names.len() as u32, Arc::make_mut(&mut self.directory), Arc::make_mut(&mut self.blocks));
        let mut places = Vec::from_iter((0..lanes).map(|lane| directory.places.of(lane)));
        for (place, leaf, lane, past) in moves {
            let (block, index) =
                (Arc::make_mut(&mut blocks[place as usize / BLOCK_LANES]), place as usize % BLOCK_LANES);
            (block.lanes[index], Arc::make_mut(&mut block.pasts)[index]) = (lane, past);
            (*directory.at_mut(place), places[leaf.lane as usize]) = (leaf, place);
            changed.mark(place);
        }
        directory.places.0 = Arc::new(places);
    }
}
