//! Plain Merkle trees over digests: the directory, nonce batches and the tree of tables.
//!
//! Each level pairs its nodes from the left, and an odd one out moves up unchanged.

use crate::codec::{Encoded, Malformed, Reader};
use crate::{Digest, HashInput, Tag};

/// The longest path: room for several hops of nonce batches.
pub const MAX_PATH_STEPS: usize = 128;

/// The parent of two nodes.
#[inline]
pub fn pair(left: &Digest, right: &Digest) -> Digest {
    Digest::of_parts(|input| put_pair(left, right, input))
}

/// What that is the digest of.
#[inline]
pub fn put_pair(left: &Digest, right: &Digest, input: &mut impl HashInput) {
    input.put(&[Tag::Pair as u8]).put(&left.0).put(&right.0);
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
/// end with it, and then its digest; or that plus 1, and then an index in `leaves` followed by `held`. `each` is passed
/// a leaf's index, or another node's digest. The shape is the sender's word: tags keep a leaf from passing for a pair, so
/// a wrong one leads nowhere. If there are leaves, every pair has one beneath it, so only one shape leads to any node.
pub fn read_paths(
    reader: &mut Reader<'_>,
    leaves: &[Digest],
    held: &[Digest],
    mut each: impl FnMut(Result<usize, Digest>),
) -> Result<Digest, Malformed> {
    const WRONG: Malformed = Malformed("paths that make no tree");
    let mut stack = Vec::with_capacity(16);
    for _ in 0..reader.length()? {
        let code = reader.byte()?;
        let shown = match (code & 1 == 1).then(|| reader.varint32()).transpose()? {
            None => Err(Digest::decode(reader)?),
            Some(index) if (index as usize) < leaves.len() => Ok(index as usize),
            Some(index) => Err(*held.get(index as usize - leaves.len()).ok_or(WRONG)?),
        };
        let (mut node, mut is_needed) =
            (shown.map_or_else(|digest| digest, |index| leaves[index]), shown.is_ok() || leaves.is_empty());
        each(shown);
        for _ in 0..code >> 1 {
            let (left, _) = stack.pop().filter(|(_, left_is)| is_needed || *left_is).ok_or(WRONG)?;
            (node, is_needed) = (pair(&left, &node), true);
        }
        stack.push(Some((node, is_needed)).filter(|_| stack.len() < MAX_PATH_STEPS).ok_or(WRONG)?);
    }
    stack.pop().filter(|_| stack.is_empty()).map(|(top, _)| top).ok_or(WRONG)
}

/// The height of a tree with `leaves` leaves.
pub fn height(leaves: u32) -> u32 {
    u64::from(leaves).next_power_of_two().trailing_zeros()
}
