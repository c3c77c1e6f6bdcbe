//! One table: the totals, since its era began, of each symbol that has traded in the era.

use std::sync::Arc;

use crate::threads::Threads;
use crate::write::{put_changes, put_difference};

use rustc_hash::FxHashMap;
use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::proof::table::{column_digest, read_changes};
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Digest, Format, format1};

/// The lanes whose rows are found in a list. Tiles are in the order of lanes, and so read that in order.
const LISTED_LANES: usize = 1 << 17;
const NO_ROW: u32 = u32::MAX;

#[derive(Clone, Debug, Default)]
struct Lanes {
    /// Each row's.
    by_row: Vec<u32>,
    listed_rows: Vec<u32>,
    other_rows: FxHashMap<u32, u32>,
}

/// Rows are in the order in which their symbols first traded. In format 1 there is one era, and no last price.
#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    lanes: Arc<Lanes>,
    pub rows: Arc<Vec<Totals>>,
}

impl Table {
    /// Each row's lane.
    pub fn lanes(&self) -> &[u32] {
        &self.lanes.by_row
    }

    /// Which row is a lane's.
    #[inline]
    pub fn find(&self, lane: u32) -> Option<usize> {
        let row = self.lanes.listed_rows.get(lane as usize).or_else(|| self.lanes.other_rows.get(&lane));
        row.filter(|row| **row != NO_ROW).map(|row| *row as usize)
    }

    #[inline]
    pub fn get(&self, lane: u32) -> Option<&Totals> {
        self.find(lane).map(|row| &self.rows[row])
    }

    pub fn column_digests(&self, threads: Threads) -> [Digest; 3] {
        let digests = threads.map(Depth::ALL.into(), |column| column_digest(&self.rows, column));
        digests.try_into().expect("each column has one")
    }

    /// Makes the rows its own if so many lanes are `changing`, with room for each of those to be new.
    pub fn unshare(&mut self, changing: usize) {
        if changing > 0 {
            let mut rows = Vec::with_capacity(self.rows.len() + changing);
            rows.extend_from_slice(&self.rows);
            self.rows = Arc::new(rows);
        }
    }

    /// Gives a lane the next row, and returns that.
    pub fn add(&mut self, lane: u32) -> usize {
        let (lanes, row) = (Arc::make_mut(&mut self.lanes), self.rows.len());
        lanes.by_row.push(lane);
        if (lane as usize) < LISTED_LANES {
            lanes.listed_rows.resize(lanes.listed_rows.len().max(lane as usize + 1), NO_ROW);
            lanes.listed_rows[lane as usize] = row as u32;
        } else {
            lanes.other_rows.insert(lane, row as u32);
        }
        Arc::make_mut(&mut self.rows).push(Totals::ZERO);
        row
    }

    /// What a file holds to turn the earlier table `old` into this one. In format 2 it is empty if they are the same.
    pub fn stored_change(&self, old: &Self, format: Format) -> Vec<u8> {
        let mut out = Vec::new();
        if format == Format::One {
            put_difference(&old.rows, &self.rows, &mut out);
        } else if !self.rows.is_empty() && !Arc::ptr_eq(&self.rows, &old.rows) {
            out.put_varint((self.rows.len() - old.rows.len()) as u64);
            self.lanes()[old.rows.len()..].iter().for_each(|lane| out.put_varint((*lane).into()));
            put_changes(&old.rows, &self.rows, Depth::Turnover, &mut out);
        }
        out
    }

    /// Applies a [`Self::stored_change`].
    pub fn apply(&mut self, change: &[u8], format: Format) -> Result<(), Malformed> {
        let reader = &mut Reader::new(change);
        if format == Format::One {
            (self.rows.len()..reader.clone().length()?).for_each(|row| _ = self.add(row as u32 + 1));
            format1::apply_difference(Arc::make_mut(&mut self.rows), reader)?;
        } else if !change.is_empty() {
            for _ in 0..reader.length()? {
                self.add(reader.varint32()?);
            }
            read_changes(Arc::make_mut(&mut self.rows).as_mut_slice(), Depth::Turnover, reader)?;
        }
        reader.finish()
    }
}
