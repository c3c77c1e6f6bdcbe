//! Learns how likely each turn in a tree is. Each context keeps its own odds, and a weighted sum of their logarithms
//! is the forecast. It is all whole numbers, so every machine forecasts the same.

use crate::contexts::{CONTEXTS, History};
use crate::tree::{FIRST_FORK, ROOT, Tree};
use crate::walk::{KINDS, Kind};

/// Probabilities have this many bits, and so have log odds, in 256ths.
pub const BITS: u32 = 12;
const ONE: i32 = 1 << BITS;
const SLOTS_BITS: u32 = 23;
/// A slot counts its uses up to this, below its probability. It learns more slowly with each.
const USES: usize = 16;

pub struct Model {
    pub history: History,
    trees: Vec<Tree>,
    slots: Box<[i16; (1 << SLOTS_BITS) + FIRST_FORK]>,
    weights: Box<[[[i32; USES]; CONTEXTS]; 4 * KINDS]>,
    /// From log odds to probability, and back. Both count from the lowest value.
    squash: Box<[i16; ONE as usize]>,
    stretch: Box<[i16; ONE as usize]>,
}

fn boxed<T: Clone, const N: usize>(value: T) -> Box<[T; N]> {
    vec![value; N].try_into().ok().expect("it has that length")
}

impl Model {
    pub fn new(trees: Vec<Tree>, length: usize) -> Self {
        let (mut squash, mut stretch) = (boxed(0), boxed(0));
        let mut odds_against: u64 = 1 << 32;
        for step in 0..ONE / 2 {
            let probability = ((1 << (32 + BITS)) / ((1 << 32) + odds_against)).min(ONE as u64 - 1) as i32;
            squash[(ONE / 2 + step) as usize] = probability as i16;
            squash[(ONE / 2 - 1 - step) as usize] = (ONE - probability) as i16;
            odds_against -= odds_against >> 8;
        }
        for (probability, odds) in stretch.iter_mut().enumerate() {
            *odds = squash.partition_point(|it| (*it as usize) < probability) as i16 - ONE as i16 / 2;
        }
        let weights = boxed([[20_000; USES]; CONTEXTS]);
        Self { history: History::new(length), trees, slots: boxed(0), weights, squash, stretch }
    }

    /// Goes down to the next byte. `turn` takes the probability of a turn to the right, and says whether it is one.
    pub fn byte(&mut self, kind: Kind, mut turn: impl FnMut(u32) -> bool) -> u8 {
        let (hashes, doubt) = self.history.contexts(kind);
        let firsts = hashes.map(|hash| (hash >> (32 - SLOTS_BITS)) as usize);
        let (tree, weights) = (&self.trees[kind as usize], &mut self.weights[4 * kind as usize + doubt]);
        let mut node = ROOT;
        while node >= FIRST_FORK {
            // The heaviest forks' slots share a cache line.
            let fork = (ROOT - node) % FIRST_FORK;
            let (mut slots, mut inputs, mut sum) = ([0; CONTEXTS], [0; CONTEXTS], 0);
            for at in 0..CONTEXTS {
                slots[at] = i32::from(self.slots[firsts[at] + fork]);
                inputs[at] = i32::from(self.stretch[((slots[at] >> 4) + ONE / 2) as usize]);
                sum += (inputs[at] * weights[at][slots[at] as usize % USES]) >> 8;
            }
            let probability = i32::from(self.squash[((sum >> 8).clamp(-ONE / 2, ONE / 2 - 1) + ONE / 2) as usize]);
            let is_right = turn(probability as u32);
            let outcome = i32::from(is_right) * (ONE - 1);
            for at in 0..CONTEXTS {
                let (old, uses) = (slots[at] >> 4, slots[at] as usize % USES);
                weights[at][uses] += (inputs[at] * (outcome - probability) + (1 << 11)) >> 12;
                let new = old + (((outcome - ONE / 2 - old) * RATES[uses] + (1 << 15)) >> 16);
                self.slots[firsts[at] + fork] = (new << 4 | (uses + 1).min(USES - 1) as i32) as i16;
            }
            node = tree.children[node % FIRST_FORK][usize::from(is_right)].into();
        }
        self.history.push(kind, node as u8);
        node as u8
    }
}

/// How far a slot's probability moves to the outcome, in 65,536ths.
const RATES: [i32; USES] = {
    let (mut rates, mut uses) = ([0; USES], 0);
    while uses < USES {
        rates[uses] = (2 << 16) / (2 * uses as i32 + 3);
        uses += 1;
    }
    rates
};
