//! One table: the totals, since its era began, of each symbol that has traded in the era.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tickproof_core::codec::{Malformed, Put, Reader};
use tickproof_core::proof::table::read_changes;
use tickproof_core::proof::totals::{Depth, Totals};
use tickproof_core::{Format, format1};

use crate::fetch::{ROWS_AHEAD, fetch};
use crate::write::{put_changed, put_changes, put_difference};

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

/// The rows of the table before the newest, and which of them have changed since. Once no view has them they become those of
/// the next table, which spares a wide market a copy of megabytes in every epoch.
#[derive(Clone, Debug, Default)]
pub(super) struct Spare(Arc<Mutex<Option<Outdated>>>);

type Outdated = (Arc<Vec<Totals>>, Vec<usize>);

impl Spare {
    pub fn new(before: Table, changed: Vec<usize>) -> Self {
        Self(Arc::new(Mutex::new(Some((before.rows, changed)))))
    }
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

    /// Makes the rows its own, with room for so many new ones. The `spare` must be this table's, if it holds any.
    pub(super) fn unshare(&mut self, spare: &Spare, room: usize) {
        let spare = spare.0.lock().take().and_then(|(rows, changed)| Some((Arc::into_inner(rows)?, changed)));
        let ((mut rows, changed), own) = (spare.unwrap_or_default(), &self.rows[..]);
        let changed = &changed[..changed.partition_point(|row| *row < rows.len())];
        for (nth, &row) in changed.iter().enumerate() {
            changed
                .get(nth + ROWS_AHEAD)
                .into_iter()
                .for_each(|later| _ = [&rows[*later], &own[*later]].map(fetch));
            rows[row] = own[row];
        }
        rows.reserve(own.len() + room - rows.len());
        rows.extend_from_slice(&own[rows.len()..]);
        self.rows = Arc::new(rows);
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
        self.stored(old, format, |out| put_changes(&old.rows, &self.rows, Depth::Turnover, out))
    }

    /// The same, given the rising rows that have `changed` or are new.
    pub(super) fn stored_change_of(&self, old: &Self, changed: &[usize], format: Format) -> Vec<u8> {
        self.stored(old, format, |out| put_changed(&old.rows, &self.rows, changed, out))
    }

    fn stored(&self, old: &Self, format: Format, put_rows: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut out = Vec::new();
        if format == Format::One {
            put_difference(&old.rows, &self.rows, &mut out);
        } else if !self.rows.is_empty() && !Arc::ptr_eq(&self.rows, &old.rows) {
            out.put_varint((self.rows.len() - old.rows.len()) as u64);
            self.lanes()[old.rows.len()..].iter().for_each(|lane| out.put_varint((*lane).into()));
            put_rows(&mut out);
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
