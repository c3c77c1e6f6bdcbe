//! Builds the plain trees whose paths `tickproof_core::merkle` reads.

use tickproof_core::Digest;
use tickproof_core::merkle::{Path, Step, pair};

/// A whole tree in memory.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// The leaves first, the root last.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// Builds the tree over `leaves`.
    pub fn new(leaves: impl IntoIterator<Item = Digest>) -> Self {
        let mut tree = Self::default();
        tree.update(leaves.into_iter().enumerate());
        tree
    }

    /// Replaces or appends leaves, given in rising order of index, and rehashes only their ancestors.
    pub fn update(&mut self, changes: impl IntoIterator<Item = (usize, Digest)>) {
        let mut changes: Vec<(usize, Digest)> = changes.into_iter().collect();
        for height in 0.. {
            if self.levels.len() == height {
                self.levels.push(Vec::new());
            }
            let level = &mut self.levels[height];
            for &(index, digest) in &changes {
                if index == level.len() { level.push(digest) } else { level[index] = digest }
            }
            if level.len() <= 1 {
                break;
            }
            changes.dedup_by_key(|(index, _)| *index / 2);
            for (index, digest) in &mut changes {
                let left = &level[*index & !1];
                *digest = level.get(*index | 1).map_or(*left, |right| pair(left, right));
                *index /= 2;
            }
        }
    }

    /// The root, or zeros if there are no leaves.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// The node over the leaves from `index << height` on. At any height above the root, that is the root.
    #[inline]
    pub fn node(&self, height: u32, index: usize) -> &Digest {
        &self.levels[(height as usize).min(self.levels.len() - 1)][index]
    }

    /// The path from a leaf to the root.
    pub fn path(&self, leaf: usize) -> Path {
        let step = |(is_left, sibling): (bool, &Digest)| {
            if is_left { Step::Left(*sibling) } else { Step::Right(*sibling) }
        };
        Path(self.siblings(leaf).map(step).collect())
    }

    /// The siblings on that path, each with whether it is the left one.
    #[inline]
    pub(crate) fn siblings(&self, leaf: usize) -> impl Iterator<Item = (bool, &Digest)> {
        self.levels.iter().enumerate().filter_map(move |(height, level)| {
            let sibling = (leaf >> height) ^ 1;
            Some((sibling & 1 == 0, level.get(sibling)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::Tag;

    use super::*;

    #[test]
    fn every_leaf_of_every_small_tree_has_a_path_and_updates_match_rebuilds() {
        let leaf = |index: usize| Digest::of(Tag::Name, &index.to_le_bytes());
        let mut grown = Tree::default();
        for size in 1..40 {
            grown.update([(size - 1, leaf(size - 1))]);
            let tree = Tree::new((0..size).map(leaf));
            assert_eq!(grown.root(), tree.root());
            for index in 0..size {
                assert_eq!(tree.path(index).root(leaf(index)), tree.root());
                assert_ne!(tree.path(index).root(leaf(size)), tree.root());
            }
        }
    }

    #[test]
    fn no_repeated_tail_gives_the_same_root_and_no_leaf_passes_for_a_pair() {
        let leaves = Vec::from_iter((0..20u8).map(|index| Digest::of(Tag::Lane, &[index])));
        for (size, tail) in (1..=20).flat_map(|size| (1..=size).map(move |tail| (size, tail))) {
            let padded = [&leaves[..size], &leaves[size - tail..size]].concat();
            assert_ne!(Tree::new(padded).root(), Tree::new(leaves[..size].to_vec()).root());
        }
        assert_ne!(pair(&leaves[0], &leaves[1]), Digest::of(Tag::Lane, &[leaves[0].0, leaves[1].0].concat()));
    }
}
