//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::codec::Put;
use tickproof_core::proof::bars::Columns;
use tickproof_core::proof::stats::Stats;
use tickproof_core::proof::summary::Summary;

use super::State;
use crate::GENUINE;
use crate::body::{Place, summarise};
use crate::links::offsets;

/// One lane's.
#[derive(Clone, Debug)]
pub(super) struct Gathered {
    pub summary: Summary,
    pub columns: Columns,
    /// Where its segments are, as a page's record holds that.
    pub places: Vec<u8>,
}

impl Default for Gathered {
    fn default() -> Self {
        Self { summary: Summary::EMPTY, columns: Columns::default(), places: Vec::new() }
    }
}

impl Gathered {
    /// Adds the lane's segment of the epoch at `offset` in the page. `stats` are the summary's total.
    pub fn add(&mut self, offset: u8, summary: &Summary, stats: &Stats, place: Place) {
        self.summary.merge(summary);
        self.columns.push(offset, summary.scale, stats);
        self.places.put_varint(place.offset.into());
        self.places.put_varint(place.len.into());
    }

    /// Starts the next page in the same memory.
    pub fn clear(&mut self) {
        self.summary = Summary::EMPTY;
        self.columns.clear();
        self.places.clear();
    }
}

/// Every lane's, which a state hands on to its successor: a copy for each epoch was a third of the rebuilding.
#[derive(Clone, Debug, Default)]
pub(super) struct Handover(Arc<Mutex<Option<Vec<Gathered>>>>);

impl From<Vec<Gathered>> for Handover {
    fn from(gathered: Vec<Gathered>) -> Self {
        Self(Arc::new(Mutex::new(Some(gathered))))
    }
}

impl State {
    /// By lane. It is worked out again if an earlier successor, even a failed one, has taken it.
    pub(super) fn take_gathered(&self) -> Vec<Gathered> {
        let gather = |id: u32| {
            let mut gathered = Gathered::default();
            for offset in offsets(self.lane(id).0.mask) {
                let (link, root) = self.strips[offset].link(id);
                let summary = summarise(root).expect(GENUINE);
                gathered.add(offset as u8, &summary, &summary.total(), link.place);
            }
            gathered
        };
        let handed = self.gathered.0.lock().take();
        handed.unwrap_or_else(|| (0..self.lanes() as u32).map(gather).collect())
    }
}
