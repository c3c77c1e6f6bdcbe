//! Builds tiles. Each epoch is one, and two of one height that are aligned make the next.

use std::sync::Arc;

use tickproof_core::Digest;
use tickproof_core::proof::tile::{Bar, MAX_TILE_HEIGHT, tile_digest};

use crate::threads::Threads;

#[derive(Clone, Debug)]
pub(super) struct Tile {
    pub bars: Arc<[Bar]>,
    pub digest: Digest,
}

/// The tiles that wait for the one after them, the highest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Tiles(pub Vec<Tile>);

/// The heights of the tiles that wait at edge `end`, the highest first.
pub(super) fn waiting_heights(end: u64) -> impl Iterator<Item = u32> {
    (0..MAX_TILE_HEIGHT).rev().filter(move |height| end >> height & 1 == 1)
}

/// How many tiles end at edge `end`: one of each height from 0.
pub(crate) fn tiles_ending(end: u64) -> usize {
    end.trailing_zeros().min(MAX_TILE_HEIGHT) as usize + 1
}

/// How many tiles end with the epochs of a page before the one at `offset`.
pub(crate) fn tiles_before(offset: usize) -> usize {
    2 * offset - offset.count_ones() as usize
}

impl Tile {
    /// The tile of `height` that waits at edge `end`, or ends there.
    pub fn new(end: u64, height: u32, bars: Arc<[Bar]>) -> Self {
        let end = end >> height << height;
        Self { digest: tile_digest(&(end - (1 << height)..end), &bars), bars }
    }
}

impl Tiles {
    /// Adds the bars of the epoch before edge `end`, and returns the tiles that end there, the lowest first.
    pub fn push(&mut self, end: u64, bars: Vec<Bar>, threads: Threads) -> Vec<Tile> {
        let mut ended = vec![bars.into()];
        for height in 1..tiles_ending(end) {
            let earlier = self.0.pop().expect("a tile waits at each lower height");
            ended.push(merge(&earlier.bars, Arc::as_ref(&ended[height - 1])));
        }
        let ended = threads.map((0..).zip(ended).collect(), |(height, bars)| Tile::new(end, height, bars));
        self.0.extend(ended.last().filter(|_| ended.len() <= MAX_TILE_HEIGHT as usize).cloned());
        ended
    }
}

fn merge(earlier: &[Bar], later: &[Bar]) -> Arc<[Bar]> {
    let (mut merged, mut later) = (Vec::with_capacity(earlier.len() + later.len()), later.iter().peekable());
    for bar in earlier {
        merged.extend(std::iter::from_fn(|| later.next_if(|next| next.lane < bar.lane)));
        let same = later.next_if(|next| next.lane == bar.lane).unwrap_or(bar);
        merged.push(Bar { high: bar.high.max(same.high), low: bar.low.min(same.low), ..*bar });
    }
    merged.extend(later);
    merged.into()
}
