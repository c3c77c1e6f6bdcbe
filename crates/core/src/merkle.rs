//! Plain Merkle trees over digests: the directory, nonce batches and the tree of tables.
//!
//! Each level pairs its nodes from the left, and an odd one out moves up unchanged.

use crate::codec::{Encoded, Malformed, Reader};
use crate::{Digest, Hasher, Tag};

/// The longest path: room for several hops of nonce batches.
pub const MAX_PATH_STEPS: usize = 128;

/// The parent of two nodes.
#[inline]
pub fn pair(left: &Digest, right: &Digest) -> Digest {
    Hasher::new(Tag::Pair).put(&left.0).put(&right.0).finish()
}

/// A sibling on the way to the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The sibling is the left child.
    Left(Digest),
    /// The sibling is the right child.
    Right(Digest),
}

/// The siblings from a leaf up. Paths through nested trees concatenate.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Path(pub Vec<Step>);

impl Path {
    /// The root that `leaf` leads to.
    pub fn root(&self, leaf: Digest) -> Digest {
        self.0.iter().fold(leaf, |node, step| match step {
            Step::Left(sibling) => pair(sibling, &node),
            Step::Right(sibling) => pair(&node, sibling),
        })
    }
}

impl Encoded for Step {
    fn encode(&self, out: &mut Vec<u8>) {
        let (Self::Left(sibling) | Self::Right(sibling)) = self;
        out.push(matches!(self, Self::Right(_)).into());
        sibling.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match reader.byte()? {
            0 => Digest::decode(reader).map(Self::Left),
            1 => Digest::decode(reader).map(Self::Right),
            _ => Err(Malformed("unknown side in a path")),
        }
    }
}

impl Encoded for Path {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        if reader.clone().length()? > MAX_PATH_STEPS {
            return Err(Malformed("path too long"));
        }
        Vec::decode(reader).map(Self)
    }
}

/// Reads the paths from some nodes to one above them all, and returns its digest.
///
/// They are a count, and then that many nodes from left to right. Each is a byte of twice the number of pairs that
/// end with it, and then its digest; or that plus 1, and then an index in `leaves`. `each` is passed the index or the
/// digest. The shape is the sender's word: tags keep a leaf from passing for a pair, so a wrong one leads nowhere.
pub fn read_paths(
    reader: &mut Reader<'_>,
    leaves: &[Digest],
    mut each: impl FnMut(Result<usize, Digest>),
) -> Result<Digest, Malformed> {
    const WRONG: Malformed = Malformed("paths that make no tree");
    let mut stack = Vec::with_capacity(16);
    for _ in 0..reader.length()? {
        let code = reader.byte()?;
        let shown =
            if code & 1 == 1 { Ok(reader.varint32()? as usize) } else { Err(Digest::decode(reader)?) };
        let mut node = shown.map_or_else(Some, |index| leaves.get(index).copied()).ok_or(WRONG)?;
        each(shown);
        for _ in 0..code >> 1 {
            node = pair(&stack.pop().ok_or(WRONG)?, &node);
        }
        stack.push(Some(node).filter(|_| stack.len() < MAX_PATH_STEPS).ok_or(WRONG)?);
    }
    stack.pop().filter(|_| stack.is_empty()).ok_or(WRONG)
}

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
        let steps = self.levels.iter().enumerate().filter_map(|(height, level)| {
            let sibling = (leaf >> height) ^ 1;
            level.get(sibling).copied().map(if sibling & 1 == 0 { Step::Left } else { Step::Right })
        });
        Path(steps.collect())
    }
}

/// The height of a tree with `leaves` leaves.
pub fn height(leaves: u32) -> u32 {
    u64::from(leaves).next_power_of_two().trailing_zeros()
}

#[cfg(test)]
mod tests {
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
