//! A lease's queries. Adding, finding and removing one costs the same however many there are.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::ops::{Deref, DerefMut};

use tickproof_core::{Cursor, Epoch, Nanos};

use super::{Place, Urgency};

/// So many are searched one by one, which spares most leases an index.
const UNINDEXED: usize = 32;

/// One query of a lease.
pub(super) struct Served<T> {
    pub id: u32,
    pub weight: u16,
    /// Whether it takes part in the bundle that is being proven.
    pub is_chosen: bool,
    /// The stream's, or a later epoch in which to try again.
    pub due: Epoch,
    /// The number of the job that proves its next update.
    pub job: Option<NonZeroU64>,
    /// Whether that only waits, and so leaves room for another.
    pub is_waiting: bool,
    /// Where its last update started, and when that left.
    pub sent: (Epoch, Nanos),
    /// On a closed feed, the edge up to which its results have been counted.
    pub counted: Epoch,
    /// See [`is_check`](super::rights::is_check).
    pub is_check: bool,
    pub stream: T,
}

/// In no order.
pub(super) struct Queries<T> {
    all: Vec<Served<T>>,
    /// By id. Strangers choose those, so the hash is keyed.
    #[expect(clippy::box_collection, reason = "most leases have none")]
    places: Option<Box<HashMap<u32, usize>>>,
}

impl<T: Place> Served<T> {
    pub fn urgency(&self, end: Epoch, behind_epochs: u64) -> Urgency {
        let Cursor { first, known, .. } = self.stream.cursor();
        match () {
            () if known <= first => Urgency::FirstWindow,
            () if self.due.0 + behind_epochs < end.0 => Urgency::CatchUp,
            () => Urgency::Live,
        }
    }

    /// Whether a bundle, which may fill a whole train, left a query with so much to go that the subscriber must ask for it.
    #[inline]
    pub fn has_more(&self, is_whole: bool, end: Epoch, behind_epochs: u64) -> bool {
        self.due < end && (is_whole || self.urgency(end, behind_epochs) != Urgency::Live)
    }
}

impl<T> Queries<T> {
    pub fn new() -> Self {
        Self { all: Vec::new(), places: None }
    }

    pub fn find(&self, id: u32) -> Option<usize> {
        match &self.places {
            Some(places) => places.get(&id).copied(),
            None => self.all.iter().position(|query| query.id == id),
        }
    }

    /// Its id must be new.
    pub fn push(&mut self, query: Served<T>) {
        if self.all.is_empty() {
            self.all.reserve_exact(1);
        } else if self.all.len() == UNINDEXED {
            self.places.get_or_insert_with(|| Box::new(self.all.iter().map(|it| it.id).zip(0..).collect()));
        }
        self.places.iter_mut().for_each(|places| _ = places.insert(query.id, self.all.len()));
        self.all.push(query);
    }

    /// The last takes its place. Only queries count against the limits, so the memory of many is given back.
    pub fn remove(&mut self, index: usize) -> Served<T> {
        let query = self.all.swap_remove(index);
        if let Some(places) = &mut self.places {
            places.remove(&query.id);
            self.all.get(index).map(|moved| places.insert(moved.id, index));
            if self.all.len() < self.all.capacity() / 4 {
                self.all.shrink_to_fit();
                places.shrink_to_fit();
            }
        }
        query
    }
}

impl<T> Deref for Queries<T> {
    type Target = [Served<T>];

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl<T> DerefMut for Queries<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.all
    }
}
