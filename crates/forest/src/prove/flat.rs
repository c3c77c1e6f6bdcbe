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
    leaves: AtomicUsize,
    levels: OnceLock<Vec<Vec<Digest>>>,
}

/// The nodes over the first places, by height. By default it has none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flat<'a>(&'a [Vec<Digest>]);

/// The leaves whose paths pay for a copy.
fn enough_leaves(directory: &Directory) -> usize {
    directory.len().min(PLACES) / PLACES_PER_LEAF
}

impl LazyFlat {
    /// That of the next view, which has this `directory`.
    pub fn next(&self, directory: &Directory) -> Self {
        let next = Self::default();
        if self.leaves.load(Relaxed) > enough_leaves(directory) {
            next.make(directory);
        }
        next
    }

    #[inline]
    pub fn get(&self) -> Flat<'_> {
        self.levels.get().map(|levels| Flat(levels)).unwrap_or_default()
    }

    /// The copy for the paths of so many `leaves`. Nobody waits while another thread makes it.
    #[inline]
    pub fn get_for(&self, directory: &Directory, leaves: usize) -> Flat<'_> {
        let enough = enough_leaves(directory);
        if self.leaves.load(Relaxed) <= enough {
            let before = self.leaves.fetch_add(leaves, Relaxed);
            if (before..before + leaves).contains(&enough) && self.levels.get().is_none() {
                self.make(directory);
            }
        }
        self.get()
    }

    #[inline(never)]
    fn make(&self, directory: &Directory) {
        let places = directory.len().min(PLACES) as u32;
        let level =
            |height| Vec::from_iter((0..places >> height).map(|index| *directory.node(height, index)));
        _ = self.levels.set((0..=places.ilog2()).map(level).collect());
    }
}

impl<'a> Flat<'a> {
    /// See [`Directory::node`].
    #[inline]
    pub fn node(self, height: u32, index: u32) -> Option<&'a Digest> {
        self.0.get(height as usize)?.get(index as usize)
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
