//! What each lane has gathered of the open page, so that finishing the page need not read it all again.

use std::sync::Arc;

use parking_lot::Mutex;
use tickproof_core::proof::stats::Mark;
use tickproof_core::proof::summary::Summary;
use tickproof_core::{Price, Seq};

use super::State;
use crate::GENUINE;
use crate::body::summarise;
use crate::links::offsets;

/// One lane's.
#[derive(Clone, Debug)]
pub(super) struct Gathered {
    pub summary: Summary,
    /// What its next bar is written against.
    pub base: Mark,
}

impl Gathered {
    pub const NOTHING: Self = Self { summary: Summary::EMPTY, base: Mark { seq: Seq(0), price: Price(0) } };

    /// Adds the lane's next segment.
    pub fn add(&mut self, summary: &Summary, base: Mark) {
        self.summary.merge(summary);
        self.base = base;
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
            let mut gathered = Gathered::NOTHING;
            for offset in offsets(self.lanes[id].mask) {
                let summary = summarise(self.strips[offset].link(id as u32).1).expect(GENUINE);
                gathered.add(&summary, summary.total().base());
            }
            gathered
        };
        let handed = self.gathered.0.lock().take();
        handed.unwrap_or_else(|| (0..self.lanes.len()).map(gather).collect())
    }
}
