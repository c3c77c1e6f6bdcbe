//! A Huffman tree. A byte is coded as the turns that lead to it, so that a common one takes few.

/// Nodes below this are bytes.
pub const FIRST_FORK: usize = 256;
pub const ROOT: usize = 2 * FIRST_FORK - 2;

pub struct Tree {
    /// Each fork's children. Heavier forks come later.
    pub children: [[u16; 2]; FIRST_FORK],
}

impl Tree {
    /// `weights` has the number of bits in each byte's count.
    pub fn new(weights: &[u8; FIRST_FORK]) -> Self {
        let mut loose = [u64::MAX; ROOT + 1];
        loose.iter_mut().zip(weights).for_each(|(node, bits)| *node = 1 << (bits % 32));
        let mut children = [[0; 2]; FIRST_FORK];
        for fork in FIRST_FORK..=ROOT {
            let mut weight = 0;
            for child in &mut children[fork - FIRST_FORK] {
                let lightest = (0..fork).min_by_key(|node| loose[*node]).unwrap_or(0);
                weight += std::mem::replace(&mut loose[lightest], u64::MAX);
                *child = lightest as u16;
            }
            loose[fork] = weight;
        }
        Self { children }
    }

    /// For each byte, its turns from the root, with the first in the lowest bit.
    #[cfg(not(target_family = "wasm"))]
    pub fn paths(&self) -> Vec<u128> {
        let mut paths = vec![(0, 0); ROOT + 1];
        for fork in (FIRST_FORK..=ROOT).rev() {
            let (path, depth) = paths[fork];
            for (turn, child) in self.children[fork - FIRST_FORK].into_iter().enumerate() {
                paths[usize::from(child)] = (path | (turn as u128) << depth, depth + 1);
            }
        }
        paths.into_iter().map(|(path, _)| path).collect()
    }
}
