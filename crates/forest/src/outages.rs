//! Finds the pages in which the exchange was down, which do not count towards a relay's retention.
//!
//! The exchange signs an outage's epochs, empty, thousands of times faster than they passed. If they counted, all that
//! came before would expire within seconds, before any subscriber had the results that fell due meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::{PAGE_EPOCHS, View};

/// The most trades in a jump over an outage, which ends a little after it: ten seconds of the busiest feed.
const MAX_JUMPED_TRADES: u64 = 4_000_000;
/// The longest such jump, which is a long weekend. Its pages are fetched, and take some hundred megabytes a day.
const MAX_JUMP: Duration = Duration::from_secs(4 * 24 * 3600);

/// Where a forest stood when it last came to a page's end.
#[derive(Clone, Copy)]
pub(crate) struct Outages {
    at: Instant,
    pages: u64,
    trades: u64,
}

impl Outages {
    pub fn since(view: &View) -> Self {
        let market = view.state.directory.find(0).map(|(_, leaf)| leaf.totals.sums.count);
        Self { at: Instant::now(), pages: view.pages(), trades: market.unwrap_or(0) }
    }

    /// Moves on to a view at a page's end, and returns the pages since the last if they look like an outage.
    pub fn pass(&mut self, view: &View, has_jumped: bool) -> Option<Range<u64>> {
        let before = std::mem::replace(self, Self::since(view));
        let (pages, trades) =
            (self.pages.checked_sub(before.pages)?, self.trades.checked_sub(before.trades)?);
        let signed = Duration::from_nanos((pages * PAGE_EPOCHS).saturating_mul(view.feed().epoch_ns));
        let is_outage = match has_jumped {
            true => trades <= MAX_JUMPED_TRADES && signed <= MAX_JUMP,
            false => trades == 0 && self.at - before.at < signed / 2,
        };
        (is_outage && before.trades > 0).then_some(before.pages..self.pages)
    }
}
