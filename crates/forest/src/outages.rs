//! Finds the pages in which the exchange was down, which do not count towards a node's retention.
//!
//! The exchange signs an outage's epochs, empty, thousands of times faster than they passed. If they counted, all that
//! came before would expire within seconds, before any subscriber had the results that fell due meanwhile.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::span::Peaks;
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
        Self { at: Instant::now(), pages: view.pages(), traded: peaks(view).pages() }
    }

    /// Moves on to a view at a page's end, and tells its archive which of the pages since the last look like an outage:
    /// those with no trade, if they came early or were jumped over.
    pub fn pass(&mut self, view: &View, has_jumped: bool) {
        let before = std::mem::replace(self, Self::since(view));
        let start = before.pages.min(self.pages);
        let signed =
            Duration::from_nanos(((self.pages - start) * PAGE_EPOCHS).saturating_mul(view.feed().epoch_ns));
        let is_outage = before.traded > 0 && (has_jumped || self.at - before.at < signed / 2);
        view.archive().leave_uncounted(start, if is_outage { before.empty_until(view) } else { Vec::new() });
    }

    /// The pages without trades from here to `view`. Within a peak only their number is known, and they are taken to be
    /// its last, so that nothing before them expires early.
    fn empty_until(&self, view: &View) -> Vec<Range<u64>> {
        // Each is a page, and how many before it have trades.
        let (mut marks, mut traded) = (vec![(self.pages, self.traded)], 0);
        for span in peaks(view).spans() {
            let earlier = traded;
            traded += 1 << span.height;
            let edges = [(span.epochs.start / PAGE_EPOCHS, earlier), (span.epochs.end / PAGE_EPOCHS, traded)];
            marks.extend(edges.into_iter().filter(|(page, _)| *page > self.pages));
        }
        marks.push((view.pages(), traded));
        let empty = |pair: &[(u64, u64)]| {
            let (pages, traded) = (pair[1].0.saturating_sub(pair[0].0), pair[1].1.saturating_sub(pair[0].1));
            pair[1].0 - pages.saturating_sub(traded)..pair[1].0
        };
        marks.windows(2).map(empty).filter(|pages| !pages.is_empty()).collect()
    }
}

/// Those of the whole market.
fn peaks(view: &View) -> &Peaks {
    &view.state.past(view.state.directory.places.of(0)).peaks
}
