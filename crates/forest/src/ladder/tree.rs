//! A ladder's forks and leaves.

use std::ops::Range;
use std::sync::OnceLock;

use tickproof_core::codec::{Encoded, Put};
use tickproof_core::proof::ladder::{Axis, Coding};
use tickproof_core::proof::node::Node;
use tickproof_core::query::{Filter, Overlap};
use tickproof_core::{Digest, Tag};

use super::rungs::{Rung, Rungs, Writer};
use super::short::put_short;
use crate::body::Place;
use crate::fetch::fetch;

const LEAF_RUNGS: usize = 12;
/// Past this depth forks halve by position, so that no choice of trades makes a ladder deep.
const MAX_WEIGHED_DEPTH: u32 = 24;

/// A ladder as a tree.
#[derive(Debug)]
pub(crate) struct Ladder {
    pub(super) coding: Coding,
    /// In pre-order.
    parts: Vec<Part>,
    nodes: Vec<u8>,
    /// The values of each rung that has several.
    wide: Vec<(u64, u64)>,
    /// The label of its extremes, and their digest.
    pub(super) extremes: (Vec<u8>, Digest),
}

#[derive(Debug)]
struct Part {
    /// Its values, as a verifier knows them.
    values: (u64, u64),
    digest: Digest,
    /// Where its tag and label are.
    node: Place,
    /// Which part is its upper child, or 0 in a leaf.
    upper: u32,
    /// A leaf as proofs show it, once one has. All who filter a lane by quantity open the same few.
    shown: OnceLock<Box<[u8]>>,
}

impl Ladder {
    /// Makes it, and appends its rungs to `stored`.
    pub fn new(rungs: &Rungs, stored: &mut Vec<u8>) -> Self {
        let ((extremes, edges), Rungs { coding, rungs, .. }) = (rungs.put(stored), rungs);
        let wide =
            rungs.iter().filter(|rung| rung.low < rung.high).map(|rung| (rung.low, rung.high)).collect();
        let extremes = (coding.axis == Axis::Qty)
            .then(|| (stored[extremes.clone()].to_vec(), Digest::of(Tag::Extremes, &stored[extremes])));
        let (parts, nodes) = (Vec::with_capacity(rungs.len() / 3 + 1), Vec::with_capacity(16 * rungs.len()));
        let ladder = Self { coding: *coding, parts, nodes, wide, extremes: extremes.unwrap_or_default() };
        let mut builder = Builder { ladder, rungs, writer: Writer::new(*coding), stored, edges };
        builder.subtree(0..rungs.len(), rungs[rungs.len() - 1].high, 0);
        builder.ladder
    }

    pub(super) fn digest(&self) -> Digest {
        self.parts[0].digest
    }

    #[inline]
    pub fn fetch(&self) {
        fetch(&self.parts[..]);
        fetch(&self.nodes[..]);
        fetch(&self.wide[..]);
    }

    /// With room for each leaf as it is shown, which is shorter.
    pub fn memory_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<Part>()
            + self.nodes.capacity()
            + self.nodes.len()
            + self.extremes.0.capacity()
            + 16 * self.wide.capacity()
    }

    /// Whether the filter cuts no rung.
    pub fn settles(&self, filter: &Filter) -> bool {
        self.wide.iter().all(|(low, high)| self.coding.axis.overlap(filter, *low..=*high) != Overlap::Cut)
    }

    /// Writes a part, of which the root is 0.
    pub(super) fn prove(&self, index: usize, filter: &Filter, out: &mut Vec<u8>) {
        let Part { values: (low, high), digest, node, upper, shown } = &self.parts[index];
        if self.coding.axis.overlap(filter, *low..=*high) != Overlap::Cut {
            return digest.encode(out);
        }
        let node = &self.nodes[node.range()];
        if *upper > 0 {
            out.extend_from_slice(node);
            self.prove(index + 1, filter, out);
            self.prove(*upper as usize, filter, out);
        } else if let Some(shown) = shown.get() {
            out.extend_from_slice(shown);
        } else {
            let start = out.len();
            match put_short(&self.coding, *low, node, out) {
                Some(()) => _ = shown.set(out[start..].into()),
                None => out.extend_from_slice(node),
            }
        }
    }
}

struct Builder<'a> {
    ladder: Ladder,
    rungs: &'a [Rung],
    writer: Writer,
    /// The rungs as they are stored, and the edges between them. A leaf differs from that only in its first rung.
    stored: &'a [u8],
    edges: Vec<usize>,
}

impl Builder<'_> {
    /// Adds the subtree of some rungs, which a verifier knows to end by `high`. Returns its digest and them as one rung.
    /// A fork divides them near their median trade, since that is where most bounds fall.
    fn subtree(&mut self, range: Range<usize>, high: u64, depth: u32) -> (Digest, Rung) {
        let (rungs, index) = (&self.rungs[range.clone()], self.ladder.parts.len());
        let (low, mut all, mut children) = (rungs[0].low, Rung::EMPTY, None);
        self.ladder.parts.push(Part {
            values: (low, high),
            digest: Digest::default(),
            node: Place::default(),
            upper: 0,
            shown: OnceLock::new(),
        });
        if rungs.len() <= LEAF_RUNGS {
            rungs.iter().for_each(|rung| all.add(rung));
        } else {
            let count = |rung: &Rung| rung.sides.iter().map(|side| side.count).sum::<u64>();
            let mut half = rungs.iter().map(count).sum::<u64>() / 2;
            let median =
                rungs.iter().position(|rung| half.checked_sub(count(rung)).map(|left| half = left).is_none());
            let median = median.filter(|_| depth < MAX_WEIGHED_DEPTH).unwrap_or(rungs.len() / 2);
            let middle =
                (median + 1).next_multiple_of(LEAF_RUNGS).min((rungs.len() - 1) / LEAF_RUNGS * LEAF_RUNGS);
            let lower;
            (lower, all) = self.subtree(range.start..range.start + middle, rungs[middle].low - 1, depth + 1);
            self.ladder.parts[index].upper = self.ladder.parts.len() as u32;
            let (upper, stated) =
                self.subtree(range.start + middle..range.end, rungs[rungs.len() - 1].high, depth + 1);
            all.add(&stated);
            children = Some(([lower, upper], stated));
        }

        let (nodes, tag) = (&mut self.ladder.nodes, if children.is_some() { Tag::Fork } else { Tag::Rungs });
        let start = nodes.len();
        nodes.push(tag as u8);
        match &children {
            Some((_, stated)) => self.writer.put(stated, low, nodes),
            None => {
                self.writer.put(&rungs[0], low, nodes);
                nodes.extend_from_slice(&self.stored[self.edges[range.start + 1]..self.edges[range.end]]);
            }
        }
        let digest = Node { tag, label: &nodes[start + 1..] }
            .digest(children.as_ref().map_or(&[], |(digests, _)| digests));
        nodes.close_blob(start + 1);
        let part = &mut self.ladder.parts[index];
        (part.digest, part.node) =
            (digest, Place { offset: start as u32, len: (nodes.len() - start) as u32 });
        (digest, all)
    }
}
