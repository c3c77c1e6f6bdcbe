//! The digests of the newest directory in one array for each height, for the paths of lists.
//!
//! In the directory a sibling lies behind three pointers, and a watchlist shows some fifty. Here its address is a sum. See
//! `journal/cohorts.md`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tickproof_core::Digest;

use super::runs::PLACES;
use crate::directory::Directory;
use crate::fetch::fetch;

/// Copying this many places costs what the copy saves one leaf's path.
const PLACES_PER_LEAF: usize = 4;
/// The siblings above a leaf that are fetched. The higher ones are shared by many, and so at hand.
const FETCHED_HEIGHTS: u32 = 6;

/// A copy that is made once it would have paid for itself, in this view or the one before.
#[derive(Default)]
pub(super) struct LazyFlat {
    /// The leaves whose paths have been written, until they are enough.
    leaves: Counter,
    /// The epochs whose [`Changes`] it knows, since the views before it had copies too.
    known_epochs: u64,
    levels: OnceLock<Vec<Level>>,
}

/// On cache lines of its own, since all threads write it.
#[derive(Default)]
#[repr(align(128))]
struct Counter(AtomicUsize);

/// The whole nodes of one height.
struct Level {
    digests: Vec<Digest>,
    changes: Vec<Changes>,
}

/// A bit for each of the last epochs in which a node may have changed, from the newest on.
#[derive(Clone, Copy)]
pub(super) struct Changes(u16);

/// The nodes over the first places, by height. By default it has none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flat<'a>(&'a [Level]);

/// The leaves whose paths pay for a copy.
fn enough_leaves(directory: &Directory) -> usize {
    directory.len().min(PLACES) / PLACES_PER_LEAF
}

impl Changes {
    const UNKNOWN: Self = Self(u16::MAX);

    /// Whether the node is known to have been the same so many `epochs` ago, and ever since.
    #[inline]
    pub fn is_same_for(self, epochs: u64) -> bool {
        u64::from(self.0.trailing_zeros()) >= epochs
    }

    /// Whether it is known not to have changed in the epoch before the last so many `epochs`.
    #[inline]
    pub fn was_same_before(self, epochs: u64) -> bool {
        u64::from(!self.0) >> epochs & 1 == 1
    }
}

impl LazyFlat {
    /// That of the next view, which has this `directory`.
    pub fn next(&self, directory: &Directory) -> Self {
        match self.levels.get().filter(|_| self.leaves.0.load(Relaxed) > enough_leaves(directory) / 2) {
            Some(earlier) => Self {
                leaves: Counter::default(),
                known_epochs: (self.known_epochs + 1).min(u16::BITS.into()),
                levels: levels(directory, earlier.first()).into(),
            },
            None => Self::default(),
        }
    }

    /// Whether its [`Changes`] are exact for the last so many `epochs`.
    #[inline]
    pub fn knows(&self, epochs: u64) -> bool {
        epochs <= self.known_epochs
    }

    #[inline]
    pub fn get(&self) -> Flat<'_> {
        self.levels.get().map(|levels| Flat(levels)).unwrap_or_default()
    }

    /// The copy for the paths of so many `leaves`. Nobody waits while another thread makes it.
    #[inline]
    pub fn get_for(&self, directory: &Directory, leaves: usize) -> Flat<'_> {
        let enough = enough_leaves(directory);
        if self.leaves.0.load(Relaxed) <= enough {
            let before = self.leaves.0.fetch_add(leaves, Relaxed);
            if (before..before + leaves).contains(&enough) && self.levels.get().is_none() {
                _ = self.levels.set(levels(directory, None));
            }
        }
        self.get()
    }
}

/// Copies a directory's digests, and compares its leaves with those of an epoch `earlier`.
#[inline(never)]
fn levels(directory: &Directory, earlier: Option<&Level>) -> Vec<Level> {
    let (places, mut levels) = (directory.len().min(PLACES) as u32, Vec::<Level>::new());
    for height in 0..=places.ilog2() {
        let digests = Vec::from_iter((0..places >> height).map(|index| *directory.node(height, index)));
        let compare = |(place, digest): (usize, &Digest)| {
            let (old, Changes(changes)) = earlier?.digests.get(place).zip(earlier?.changes.get(place))?;
            Some(Changes(changes << 1 | u16::from(old != digest)))
        };
        let changes = match levels.last() {
            Some(below) => {
                below.changes.as_chunks().0.iter().map(|[left, right]| Changes(left.0 | right.0)).collect()
            }
            None => {
                digests.iter().enumerate().map(|leaf| compare(leaf).unwrap_or(Changes::UNKNOWN)).collect()
            }
        };
        levels.push(Level { digests, changes });
    }
    levels
}

impl<'a> Flat<'a> {
    /// See [`Directory::node`].
    #[inline]
    pub fn node(self, height: u32, index: u32) -> Option<&'a Digest> {
        self.0.get(height as usize)?.digests.get(index as usize)
    }

    /// When that node has changed.
    #[inline]
    pub(super) fn changes(self, height: u32, index: u32) -> Changes {
        let known = self.0.get(height as usize).and_then(|level| level.changes.get(index as usize));
        known.copied().unwrap_or(Changes::UNKNOWN)
    }

    /// Fetches the lowest siblings above a place, and says whether it has that place.
    #[inline]
    pub fn fetch_path(self, place: u32) -> bool {
        (0..FETCHED_HEIGHTS)
            .filter_map(|height| self.node(height, (place >> height) ^ 1))
            .for_each(|digest| fetch(&digest.0[0]));
        self.node(0, place).is_some()
    }
}
