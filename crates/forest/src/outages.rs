//! Finds the pages in which the exchange was down, which do not count towards a node's retention.
//!
//! The exchange signs an outage's epochs, empty, thousands of times faster than they passed. If they counted, all that
//! came before would expire within seconds, before any subscriber had the results that fell due meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::{PAGE_EPOCHS, View};

/// Where a forest stood when it last came to a page's end.
#[derive(Clone, Copy)]
pub(crate) struct Outages {
    at: Instant,
    pages: u64,
    /// How many of them have trades.
    traded: u64,
}

impl Outages {
    pub fn since(view: &View) -> Self {
        let traded = view.state.past(view.state.directory.places.of(0)).peaks.pages();
        Self { at: Instant::now(), pages: view.pages(), traded }
    }

    /// Moves on to a view at a page's end, and returns as many of the pages since the last as look like an outage: those
    /// with no trade, if they came early or were jumped over.
    pub fn pass(&mut self, view: &View, has_jumped: bool) -> Range<u64> {
        let before = std::mem::replace(self, Self::since(view));
        let (start, pages) = (before.pages.min(self.pages), self.pages.saturating_sub(before.pages));
        let empty = pages.saturating_sub(self.traded.saturating_sub(before.traded));
        let signed = Duration::from_nanos((pages * PAGE_EPOCHS).saturating_mul(view.feed().epoch_ns));
        let is_outage = before.traded > 0 && (has_jumped || self.at - before.at < signed / 2);
        start..start + if is_outage { empty } else { 0 }
    }
}
