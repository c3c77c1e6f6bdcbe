//! Brings a new view's busiest lanes into the cache of the core that will prove from them.
//!
//! Another core has just written them. A proof meets them one miss after another, where a sweep overlaps its misses.

use std::hint::black_box;

use crate::View;
use crate::directory::BLOCK_LANES;

const CACHE_LINE_BYTES: usize = 64;
/// The most blocks that are swept, which together fill half of a core's own cache.
const MAX_BLOCKS: usize = 8;

impl View {
    /// Call it on the thread that is about to prove so many `updates`. It changes nothing.
    pub fn warm(&self, updates: usize) {
        let Some(newest) = self.moments.newest() else { return };
        let blocks = (updates / BLOCK_LANES).min(MAX_BLOCKS);
        for (index, block) in newest.directory.blocks.iter().enumerate().take(blocks) {
            for leaf in &block.leaves {
                black_box((
                    leaf.lane,
                    leaf.totals.sums.count,
                    leaf.history.0[0],
                    leaf.chain.0[0],
                    leaf.tree.0[31],
                ));
            }
            let places = (index * BLOCK_LANES) as u32..(index * BLOCK_LANES + block.leaves.len()) as u32;
            for height in 0..BLOCK_LANES.ilog2() {
                let nodes = places.start >> height..places.end >> height;
                nodes.step_by(2).for_each(|node| _ = black_box(newest.directory.node(height, node).0[0]));
            }
            block.leaves.iter().for_each(|leaf| _ = black_box(newest.prices(leaf.lane)));
        }
        let signatures = newest.cut.as_ref().filter(|_| blocks > 0).map_or(&[][..], |cut| cut.signatures());
        signatures.iter().step_by(CACHE_LINE_BYTES).for_each(|byte| _ = black_box(*byte));
    }
}
