//! Builds ladders from trades, and proves from them.
//!
//! Which summaries have ladders, and their rungs and shape, are part of the format that relays rebuild. A verifier
//! takes any.

mod alike;
mod extremes;
mod rungs;
mod short;
mod tally;
mod tree;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::merkle::pair;
use tickproof_core::proof::ladder::Axis;
use tickproof_core::proof::node::{Node, SHORT_LADDERS};
use tickproof_core::proof::pass::Pass;
use tickproof_core::{Digest, Tag};

pub(crate) use self::alike::Groups;
pub(crate) use self::extremes::{Fill, put as put_loose};
pub(crate) use self::rungs::Rungs;
pub(crate) use self::tally::{PriceTally, QtyTally, tally_loose};
pub(crate) use self::tree::Ladder;
use crate::GENUINE;

/// A segment of more trades than this has a ladder by quantity. A smaller one is a single leaf.
pub(crate) const SEGMENT_TRADES: u64 = 48;
/// A lane's page of at least this many trades has both ladders, as has one with such a segment.
pub(crate) const PAGE_TRADES: u64 = 96;
/// So has a span of twice this height, and one of this height with at least [`SPAN_TRADES`].
pub(crate) const SPAN_HEIGHT: u8 = 3;
/// A span with fewer costs a proof little more than its ladder would, and every ladder slows a page's end.
pub(crate) const SPAN_TRADES: u64 = 192;

/// Rungs by axis, where there are any.
pub(crate) type Both = [Option<Rungs>; 2];

/// The digests of the ladders under one summary.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ladders {
    /// By axis.
    roots: [Option<Digest>; 2],
    /// If there is one by quantity.
    extremes: Option<Digest>,
}

impl Ladders {
    /// These and one more.
    pub fn with(mut self, ladder: &Ladder) -> Self {
        self.roots[ladder.coding.axis as usize] = Some(ladder.digest());
        Self {
            extremes: self.extremes.or((ladder.coding.axis == Axis::Qty).then_some(ladder.extremes.1)),
            ..self
        }
    }

    pub fn is_empty(&self) -> bool {
        self.roots == [None; 2]
    }

    fn label(&self) -> [u8; 1] {
        [u8::from(self.roots[0].is_some()) | u8::from(self.roots[1].is_some()) << 1]
    }

    fn last_child(&self, by_time: Digest) -> Digest {
        self.extremes.map_or(by_time, |extremes| pair(&extremes, &by_time))
    }

    /// The digest of their node, beside the subtree `by_time`. Without any there is no such node.
    pub fn digest(&self, by_time: Digest) -> Digest {
        if self.is_empty() {
            return by_time;
        }
        let mut hasher = Node { tag: Tag::Ladders, label: &self.label() }.hasher();
        self.roots.iter().flatten().for_each(|ladder| _ = hasher.put(&ladder.0));
        hasher.put(&self.last_child(by_time).0).finish()
    }

    /// Writes their node, climbing one of them if given. If that does not settle the filter it returns false, and the
    /// subtree with the digest `by_time` is still to be written.
    pub fn prove(
        &self,
        climbed: Option<&Ladder>,
        pass: &Pass<'_>,
        by_time: impl FnOnce() -> Digest,
        out: &mut Vec<u8>,
    ) -> bool {
        if !self.is_empty() {
            out.push(SHORT_LADDERS + self.label()[0]);
        }
        for (axis, digest) in Axis::ALL.into_iter().zip(&self.roots) {
            match climbed.filter(|ladder| ladder.coding.axis == axis) {
                Some(ladder) => ladder.prove(0, &pass.plan.filter, out),
                None => digest.iter().for_each(|digest| digest.encode(out)),
            }
        }
        let settled = climbed.filter(|ladder| ladder.settles(&pass.plan.filter));
        match settled {
            None => self.extremes.iter().for_each(|digest| digest.encode(out)),
            Some(_) if pass.plan.columns == 1 => self.last_child(by_time()).encode(out),
            Some(ladder) => {
                out.put_blob(&ladder.extremes.0);
                by_time().encode(out);
            }
        }
        settled.is_some()
    }
}

impl Encoded for Ladders {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.label());
        self.roots.iter().chain([&self.extremes]).flatten().for_each(|digest| digest.encode(out));
    }

    #[inline]
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let mask = reader.byte()?;
        let mut read = |axis: Axis| (mask >> axis as u8 & 1 == 1).then(|| Digest::decode(reader)).transpose();
        Ok(Self { roots: [read(Axis::Qty)?, read(Axis::Price)?], extremes: read(Axis::Qty)? })
    }
}

/// Which of a lane's ladders in one page's file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Of {
    /// That of the segment at this offset in the page.
    Segment(u8),
    /// One of the span of this height that ends with the page.
    Span(u8, Axis),
}

impl Of {
    /// What it is stored under.
    pub fn key(self) -> u8 {
        match self {
            Self::Segment(offset) => 2 * offset,
            Self::Span(height, axis) => 2 * (crate::PAGE_EPOCHS as u8 + height) + axis as u8,
        }
    }

    /// Makes the ladder, and appends it to its lane's list in the page's file: a key, and then its rungs as a blob.
    pub fn build(self, rungs: &Rungs, stored: &mut Vec<u8>) -> Ladder {
        stored.push(self.key());
        let (start, ladder) = (stored.len(), Ladder::new(rungs, stored));
        stored.close_blob(start);
        ladder
    }
}

/// A ladder in its lane's list in a page's file.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    /// See [`Of::key`].
    pub key: u8,
    pub rungs: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Those of a list.
    pub fn each(list: &'a [u8]) -> impl Iterator<Item = Self> {
        let mut reader = Reader::new(list);
        std::iter::from_fn(move || {
            Some(Self { key: reader.byte().ok()?, rungs: reader.blob().expect(GENUINE) })
        })
    }

    pub fn build(self) -> Ladder {
        let rungs = Rungs::read(Axis::ALL[usize::from(self.key & 1)], self.rungs).expect(GENUINE);
        Ladder::new(&rungs, &mut Vec::new())
    }
}
