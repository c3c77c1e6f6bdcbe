//! Packed tiles, lane by lane. A lane's bars share a tick, and each lies near the one after it.

use super::bits::{BitReader, Coder, Model};
use crate::codec::{Malformed, Put};
use crate::proof::tile::Steps;

/// The most tiles that are packed together.
pub const MAX_TILES: usize = 16;

/// One lane's bar in each tile, oldest first.
pub type Lane = [Steps; MAX_TILES];

/// The layout, and what it has learned of some tiles.
#[derive(Default)]
pub struct Tiles {
    /// How many bars each has.
    counts: Vec<u64>,
    /// Their places, from the one with the fewest bars.
    emptiest: Vec<usize>,
    has_billionths: bool,
    gaps: Model,
    runs: Model,
    absences: Model,
    ticks: Model,
    /// By tile, and by how many tiles lack the lane.
    ranges: [[Model; 6]; MAX_TILES],
    /// By tile, and by how far off the lane's next bar is.
    moves: [[Model; 4]; MAX_TILES],
}

impl Tiles {
    /// Starts with each tile's count of bars, and whether any bar is [in billionths](Steps::is_in_billionths).
    pub fn start(coder: &mut impl Coder, counts: &[u64], has_billionths: bool) -> Self {
        let (tiles, mut model) =
            (coder.up_to(MAX_TILES as u64 - 1, || counts.len() as u64 - 1), Model::about(8));
        let counts =
            Vec::from_iter((0..=tiles as usize).map(|tile| coder.number(&mut model, || counts[tile])));
        let mut emptiest = vec![0; counts.len()];
        for (tile, count) in counts.iter().enumerate() {
            emptiest[counts.iter().zip(0..).filter(|other| *other < (count, tile)).count()] = tile;
        }
        Self { counts, emptiest, has_billionths: coder.flag(|| has_billionths), ..Self::default() }
    }

    /// How many lanes have no bar, and how many after those have one. The bars of these follow.
    pub fn run(&mut self, coder: &mut impl Coder, gap: u64, run: u64) -> (u64, u64) {
        (coder.number(&mut self.gaps, || gap), coder.number(&mut self.runs, || run - 1).wrapping_add(1))
    }

    /// The next lane, with a bit for each tile that it is `present` in. Passes `each` its bars with their tiles.
    #[inline(always)]
    pub fn lane(
        &mut self,
        coder: &mut impl Coder,
        present: u32,
        bars: &Lane,
        mut each: impl FnMut(usize, Steps),
    ) {
        let absent =
            || self.emptiest.iter().rfold(0, |mask, tile| mask << 1 | u64::from(!present >> tile & 1));
        let absent = coder.number(&mut self.absences, absent);
        let mut present =
            self.emptiest.iter().zip(0..).fold(0, |mask, (tile, bit)| mask | (!absent >> bit & 1) << tile);
        let prices = bars[..self.counts.len()].iter().flat_map(|bar| [bar.low, bar.high, bar.open]);
        let (tick, lacking) = (coder.tick(&mut self.ticks, prices), absent.count_ones().min(5) as usize);
        let (mut later, mut later_open) = (None, 0i64);
        while let Some(tile) = present.checked_ilog2().map(|tile| tile as usize) {
            let (bar, apart) = (&bars[tile], later.map_or(0, |later: usize| (later - tile).min(3)));
            let is_in_billionths = self.has_billionths && coder.flag(|| bar.is_in_billionths);
            let high = coder.number(&mut self.ranges[tile][lacking], || tick.count(bar.high).cast_unsigned());
            let open = coder.up_to(high, || tick.count(bar.open).cast_unsigned()).cast_signed();
            let guess = later_open.wrapping_sub_unsigned(high / 2);
            let low = coder.near(&mut self.moves[tile][apart], 0, guess, || tick.count(bar.low));
            (present, later, later_open) = (present ^ 1 << tile, Some(tile), low.wrapping_add(open));
            let [low, high, open] = [low, high.cast_signed(), open].map(|ticks| tick.times(ticks));
            each(tile, Steps { is_in_billionths, low, high, open });
        }
    }
}

pub(super) fn unpack(bits: &mut BitReader<'_>, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut tiles = Tiles::start(bits, &[], false);
    // Each tile's bytes, and the lane after its last.
    let mut plain = vec![(Vec::new(), 0u64); tiles.counts.len()];
    tiles.counts.iter().zip(&mut plain).for_each(|(count, (bytes, _))| bytes.put_varint(*count));
    let mut left = tiles.counts.iter().fold(0u64, |sum, count| sum.saturating_add(*count));
    let (mut lane, mut unpacked, none) = (0u64, out.len(), Lane::default());
    while left > 0 {
        let (gap, run) = tiles.run(bits, 0, 0);
        lane = lane.wrapping_add(gap);
        for _ in 0..run.max(1) {
            tiles.lane(bits, 0, &none, |tile, bar| {
                let (bytes, next) = &mut plain[tile];
                let start = bytes.len();
                bar.put(lane.wrapping_sub(*next), bytes);
                (*next, left) = (lane.wrapping_add(1), left.saturating_sub(1));
                unpacked += bytes.len() - start;
            });
            lane = lane.wrapping_add(1);
            bits.check(unpacked)?;
        }
    }
    plain.into_iter().for_each(|(bytes, _)| out.extend(bytes));
    Ok(())
}
