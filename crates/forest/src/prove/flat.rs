//! The digests of the newest directory in one array, for the paths of lists.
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
const FETCHED_HEIGHTS: u32 = 4;

/// A copy that is made once it would have paid for itself.
#[derive(Default)]
pub(super) struct LazyFlat {
    /// The leaves whose paths were written without it.
    leaves: AtomicUsize,
    digests: OnceLock<Vec<Digest>>,
}

/// The nodes over the first places, each between its children. By default it has none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flat<'a>(&'a [Digest]);

impl LazyFlat {
    #[inline]
    pub fn get(&self) -> Flat<'_> {
        self.digests.get().map(|digests| Flat(digests)).unwrap_or_default()
    }

    /// The copy for the paths of so many `leaves`. Nobody waits while another thread makes it.
    #[inline]
    pub fn get_for(&self, directory: &Directory, leaves: usize) -> Flat<'_> {
        if leaves > 1 && self.digests.get().is_none() {
            let (places, before) = (directory.len().min(PLACES), self.leaves.fetch_add(leaves, Relaxed));
            if (before..before + leaves).contains(&(places / PLACES_PER_LEAF)) {
                let mut digests = vec![Digest::default(); 2 * places - 1];
                for height in 0..=digests.len().ilog2() {
                    let level = digests[(1 << height) - 1..].iter_mut().step_by(2 << height);
                    level.zip(0..).for_each(|(digest, index)| *digest = *directory.node(height, index));
                }
                self.digests.get_or_init(|| digests);
            }
        }
        self.get()
    }
}

impl<'a> Flat<'a> {
    /// See [`Directory::node`].
    #[inline]
    pub fn node(self, height: u32, index: u32) -> Option<&'a Digest> {
        self.0.get(((2 * index as usize + 1) << height) - 1)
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
