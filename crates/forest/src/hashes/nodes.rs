//! The digests of a tree's nodes, which come each after its children. Those of one height are made together.

use tickproof_core::proof::node::Node;
use tickproof_core::{Digest, HashInput};

use super::{GROUP, digests, pad};
use crate::integers::sorted_by_number;

/// Nodes are hashed once their inputs take this much, which fits the processor's cache.
const WAITING_BYTES: usize = 128 << 10;

/// A node that has no parent yet.
#[derive(Clone, Copy)]
enum Root {
    Hashed(Digest),
    /// Its height above the nodes that are hashed, and which of that height's it is.
    Waiting(usize, usize),
}

/// The nodes of one height that wait.
#[derive(Default)]
struct Level {
    /// Their padded inputs, end to end.
    bytes: Vec<u8>,
    nodes: Vec<Waiting>,
}

impl HashInput for Level {
    #[inline]
    fn put(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend_from_slice(bytes);
        self
    }
}

struct Waiting {
    blocks: usize,
    /// The level of its parent and where in those bytes its digest goes, or else which of the roots it is.
    parent: Result<(usize, usize), usize>,
    /// Where its digest is also to be written.
    copy: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Nodes {
    roots: Vec<Root>,
    levels: Vec<Level>,
    waiting_bytes: usize,
}

impl Nodes {
    /// Adds a node over the last so many `children` that have no parent yet. It may [hash](Self::hash) all that wait.
    #[inline]
    pub fn add(&mut self, node: Node<'_>, children: usize, out: &mut [u8]) {
        let first = self.roots.len() - children;
        let above = |root: &Root| if let Root::Waiting(height, _) = root { height + 1 } else { 0 };
        let height = self.roots[first..].iter().map(above).max().unwrap_or(0);
        self.levels.resize_with(self.levels.len().max(height + 1), Level::default);
        let (lower, [level, ..]) = self.levels.split_at_mut(height) else { unreachable!("it was added") };
        let start = level.bytes.len();
        node.put_hashed(&[], level);
        for child in self.roots.drain(first..) {
            match child {
                Root::Hashed(digest) => _ = level.put(&digest.0),
                Root::Waiting(below, nth) => {
                    lower[below].nodes[nth].parent = Ok((height, level.bytes.len()));
                    level.put(&Digest::default().0);
                }
            }
        }
        let length = level.bytes.len() - start;
        self.roots.push(Root::Waiting(height, level.nodes.len()));
        level.nodes.push(Waiting { blocks: pad(&mut level.bytes, length), parent: Err(first), copy: None });
        self.waiting_bytes += level.bytes.len() - start;
        if self.waiting_bytes >= WAITING_BYTES {
            self.hash(out);
        }
    }

    /// Has the newest node's digest written to `out` from `at` on, by [`Self::hash`] at the latest.
    #[inline]
    pub fn copy_newest(&mut self, at: usize, out: &mut [u8]) {
        match *self.roots.last().expect("a node was added") {
            Root::Hashed(digest) => write(&digest, out, at),
            Root::Waiting(height, nth) => self.levels[height].nodes[nth].copy = Some(at),
        }
    }

    /// Hashes all that wait.
    pub fn hash(&mut self, out: &mut [u8]) {
        for height in 0..self.levels.len() {
            let (lower, higher) = self.levels.split_at_mut(height + 1);
            let Level { bytes, nodes } = &mut lower[height];
            // Sixteen take as long as the longest of them.
            let mut rest = bytes.as_chunks().0;
            let inputs = Vec::from_iter(nodes.iter().map(|it| (rest.split_off(..it.blocks).expect("they were counted"), it)));
            for group in sorted_by_number(&inputs, |(_, node)| node.blocks as u64).chunks(GROUP) {
                let blocks = std::array::from_fn(|nth| group.get(nth).map_or(&[][..], |(blocks, _)| blocks));
                for ((_, node), digest) in group.iter().zip(&digests(&blocks)) {
                    node.copy.into_iter().for_each(|at| write(digest, out, at));
                    match node.parent {
                        Ok((level, at)) => write(digest, &mut higher[level - height - 1].bytes, at),
                        Err(root) => self.roots[root] = Root::Hashed(*digest),
                    }
                }
            }
            bytes.clear();
            nodes.clear();
        }
        self.waiting_bytes = 0;
    }
}

#[inline]
fn write(digest: &Digest, out: &mut [u8], at: usize) {
    out[at..at + size_of::<Digest>()].copy_from_slice(&digest.0);
}
