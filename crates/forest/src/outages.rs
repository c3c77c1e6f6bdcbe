//! Finds the pages in which the exchange was down, which do not count towards a relay's retention.
//!
//! The exchange signs an outage's epochs, empty, thousands of times faster than they passed. If they counted, all that
//! came before would expire within seconds, before any subscriber had the results that fell due meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::{PAGE_EPOCHS, View};

/// The longest jump over an outage, which is a long weekend. Its pages are fetched, and take some hundred megabytes a day.
const MAX_JUMP: Duration = Duration::from_secs(4 * 24 * 3600);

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
    pub fn pass(&mut self, view: &View, has_jumped: bool) -> Option<Range<u64>> {
        let before = std::mem::replace(self, Self::since(view));
        let pages = self.pages.checked_sub(before.pages)?;
        let empty = pages.checked_sub(self.traded.checked_sub(before.traded)?)?;
        let signed = Duration::from_nanos((pages * PAGE_EPOCHS).saturating_mul(view.feed().epoch_ns));
        let is_outage = if has_jumped { signed <= MAX_JUMP } else { self.at - before.at < signed / 2 };
        (is_outage && empty > 0 && before.traded > 0).then_some(before.pages..before.pages + empty)
    }
}
