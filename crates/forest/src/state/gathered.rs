//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::Price;
use tickproof_core::codec::Put;
use tickproof_core::proof::bars::{put_bar, put_tally};
use tickproof_core::proof::stats::{Mark, Scale, Stats};
use tickproof_core::proof::summary::Summary;

use super::State;
use crate::GENUINE;
use crate::body::{Place, summarise};
use crate::links::offsets;

/// One lane's.
#[derive(Clone, Debug)]
pub(super) struct Gathered {
    pub summary: Summary,
    /// Its tallies, its bars, and where its segments are, as a page's record holds them.
    pub columns: [Vec<u8>; 3],
    /// What its next tally and bar are written against.
    bases: (Option<(Scale, Price)>, Mark),
}

impl Default for Gathered {
    fn default() -> Self {
        Self { summary: Summary::EMPTY, columns: Default::default(), bases: Default::default() }
    }
}

impl Gathered {
    /// Adds the lane's segment of the epoch at `offset` in the page. `stats` are the summary's total.
    pub fn add(&mut self, offset: u8, summary: &Summary, stats: &Stats, place: Place) {
        let [tallies, bars, places] = &mut self.columns;
        put_tally(offset, summary.scale, stats, &mut self.bases.0, tallies);
        put_bar(offset, summary.scale, stats, std::mem::replace(&mut self.bases.1, stats.base()), bars);
        places.put_varint(place.offset.into());
        places.put_varint(place.len.into());
        self.summary.merge(summary);
    }

    /// Starts the next page in the same memory.
    pub fn clear(&mut self) {
        self.columns.iter_mut().for_each(Vec::clear);
        (self.summary, self.bases) = (Summary::EMPTY, Default::default());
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
        let gather = |id: usize| {
            let mut gathered = Gathered::default();
            for offset in offsets(self.lanes[id].mask) {
                let (link, root) = self.strips[offset].link(id as u32);
                let summary = summarise(root).expect(GENUINE);
                gathered.add(offset as u8, &summary, &summary.total(), link.place);
            }
            gathered
        };
        let handed = self.gathered.0.lock().take();
        handed.unwrap_or_else(|| (0..self.lanes.len()).map(gather).collect())
    }
}
