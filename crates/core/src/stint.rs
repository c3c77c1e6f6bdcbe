//! The stretches of history that an exchange signs without a break.
//!
//! An exchange cannot tell that its machines were rolled back, but it can tell that it has been stopped. So after every
//! stop it begins a new *stint*, and each signature names its stint. No stint signs an epoch twice.

use crate::codec::Malformed;
use crate::merkle::pair;
use crate::{Digest, Epoch, Tag};

/// How a stamp starts. No proof starts so, and a hash only once in 2<sup>64</sup>.
const MAGIC: [u8; 8] = [0xff; 8];
/// The bytes of each number in a stamp.
const NUMBER_BYTES: usize = 5;
/// Where the link to the stint before starts, after two numbers.
const LINK: usize = 2 * NUMBER_BYTES;

/// Its first epoch, the first that had not begun when the exchange resumed, and a hash of the stint before.
///
/// The default stands for all that was signed before a feed's first stint, and has no [stamp](Self::stamp).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stint([u8; 24]);

/// Where a stint's history parts from that of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Branch {
    /// They share every epoch before this.
    At(Epoch),
    /// The earlier stint was lost, together with the one before it.
    Unknown,
    /// The stints between them would tell.
    Unshown,
}

impl Branch {
    /// The first epoch that may differ.
    pub fn earliest(self) -> Epoch {
        if let Self::At(epoch) = self { epoch } else { Epoch(0) }
    }
}

impl Stint {
    /// The stint that follows this one from epoch `first` on.
    pub fn next(&self, first: Epoch, resumed: Epoch) -> Result<Self, Malformed> {
        if resumed <= first.max(self.resumed()) || resumed.0 >> (8 * NUMBER_BYTES) > 0 {
            return Err(Malformed("a stint is out of order"));
        }
        let mut next = Self::from_numbers([first.0, resumed.0, 0, 0, 0]);
        next.0[LINK..].copy_from_slice(&self.link_to());
        Ok(next)
    }

    /// The first epoch that it signs.
    pub fn first(&self) -> Epoch {
        Epoch(number(&self.0[..NUMBER_BYTES]))
    }

    /// No earlier stint has signed this epoch, not even one that was lost. It also puts stints in order.
    #[inline]
    pub fn resumed(&self) -> Epoch {
        Epoch(number(&self.0[NUMBER_BYTES..LINK]))
    }

    /// What stands for it in a path, in the place of a digest.
    #[inline]
    pub fn stamp(&self) -> Option<Digest> {
        let mut stamp = [MAGIC[0]; 32];
        stamp[MAGIC.len()..].copy_from_slice(&self.0);
        (*self != Self::default()).then_some(Digest(stamp))
    }

    /// The stint whose stamp `bytes` start with, if they do.
    #[inline]
    pub fn from_stamp(bytes: &[u8]) -> Option<Self> {
        bytes.strip_prefix(&MAGIC)?.first_chunk().copied().map(Self)
    }

    /// What it signs for a root or a node of the directory. Every path to that ends with its stamp.
    pub fn stamped(&self, node: &Digest) -> Digest {
        self.stamp().map_or(*node, |stamp| pair(node, &stamp))
    }

    /// Divides a proof into the stamps that it starts with, and the rest.
    pub(crate) fn split_stamps(proof: &[u8]) -> (&[[u8; 32]], &[u8]) {
        let chunks = proof.as_chunks().0;
        let stamps = &chunks[..chunks.iter().take_while(|chunk| chunk.starts_with(&MAGIC)).count()];
        (stamps, &proof[size_of_val(stamps)..])
    }

    /// Whether `stamps` are those of the stints just before this one, newest first.
    pub(crate) fn follows_all(self, stamps: &[[u8; 32]]) -> bool {
        let earlier = |later: Self, stamp: &[u8; 32]| Self::from_stamp(stamp).filter(|it| later.follows(it));
        stamps.iter().try_fold(self, earlier).is_some()
    }

    /// Where it parts from the history of a result that ended at `edge`, and that `ours` or a later stint proved.
    /// `between` are said to be the stints before this one, newest first.
    pub(crate) fn branch(mut self, ours: &Self, edge: Epoch, between: &[[u8; 32]]) -> Branch {
        let (mut between, mut branch) = (between.iter().flat_map(|it| Self::from_stamp(it)), Epoch::MAX);
        loop {
            if self.resumed() >= edge {
                branch = self.first();
            }
            // Every history begins with the default, and no stint before this one reaches a later edge.
            if self.follows(ours) || (*ours == Self::default() && self.resumed() < edge) {
                return Branch::At(branch);
            } else if self.is_sibling_of(ours) {
                return Branch::At(self.first().min(ours.first()));
            } else if self.resumed() <= ours.resumed() || self.follows(&Self::default()) {
                return Branch::Unknown;
            }
            match between.next().filter(|earlier| self.follows(earlier)) {
                Some(earlier) => self = earlier,
                None => return Branch::Unshown,
            }
        }
    }

    /// Itself and the stints before it, newest first, as far as they are among the `known` ones.
    pub(crate) fn lineage(self, known: impl Iterator<Item = Self> + Clone) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |later| known.clone().find(|earlier| later.follows(earlier)))
    }

    /// Whether both follow the same stint.
    pub fn is_sibling_of(&self, other: &Self) -> bool {
        self.0[LINK..] == other.0[LINK..]
    }

    /// Its bytes as numbers that JavaScript holds exactly.
    pub(crate) fn to_numbers(self) -> Vec<u64> {
        self.0.chunks(NUMBER_BYTES).map(number).collect()
    }

    pub(crate) fn from_numbers(numbers: [u64; 5]) -> Self {
        Self(std::array::from_fn(|at| numbers[at / NUMBER_BYTES].to_le_bytes()[at % NUMBER_BYTES]))
    }

    fn follows(&self, earlier: &Self) -> bool {
        self.link() == earlier.link_to()
    }

    /// What names the stint before it.
    pub fn link(&self) -> [u8; 14] {
        *self.0.last_chunk().expect("it ends with that")
    }

    /// The [link](Self::link) of any stint that follows it. Only the exchange chooses what is hashed here, so a forger needs a
    /// second preimage, and 112 bits are enough.
    pub fn link_to(&self) -> [u8; 14] {
        *Digest::of(Tag::Stint, &self.0).0.first_chunk().expect("a digest is longer")
    }
}

#[inline]
fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}
