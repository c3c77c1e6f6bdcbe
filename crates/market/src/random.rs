//! Random draws that never change with a library's version or the processor.

use std::ops::Range;

/// SplitMix64.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// One of a seed's independent streams.
    #[inline]
    pub fn keyed(seed: u64, key: u64) -> Self {
        Self(Self(Self(seed).word() ^ key).word())
    }

    /// 64 bits.
    #[inline]
    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    }

    /// From 0 up to, not including, `bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.word()) * u128::from(bound)) >> 64) as u64
    }

    /// From `low` to `high` inclusive.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.below(high - low + 1)
    }

    /// From 0 up to, not including, 1.
    #[inline]
    pub fn fraction(&mut self) -> f64 {
        (self.word() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// From `low` up to `high`.
    pub fn within(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.fraction()
    }
}

/// A value in ±1 at every knot, one `2^shift` milliseconds apart, joined by straight lines.
#[inline]
pub(super) fn noise(key: u64, shift: u32, ms: i64) -> f64 {
    let knot = |index: i64| Random(key ^ (index as u64) << 6 ^ u64::from(shift)).within(-1.0, 1.0);
    let (before, after) = (knot(ms >> shift), knot((ms >> shift) + 1));
    before + (after - before) * (ms & ((1 << shift) - 1)) as f64 / (1 << shift) as f64
}

/// Draws ranks, counted from 0, with weight `(rank + 1)^-exponent`.
#[derive(Clone, Debug)]
pub struct Zipf {
    first: u32,
    cumulative: Vec<f64>,
}

impl Zipf {
    /// Over `ranks`, which must not be empty.
    pub fn new(ranks: Range<u32>, exponent: f64) -> Self {
        let add = |sum: &mut f64, rank: u32| {
            *sum += libm::pow(f64::from(rank + 1), -exponent);
            Some(*sum)
        };
        Self { first: ranks.start, cumulative: ranks.scan(0.0, add).collect() }
    }

    /// One rank.
    #[inline]
    pub fn draw(&self, random: &mut Random) -> u32 {
        let (total, rest) = self.cumulative.split_last().expect("there is a rank");
        let target = random.fraction() * total;
        self.first + rest.partition_point(|sum| *sum <= target) as u32
    }
}
