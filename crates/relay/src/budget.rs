//! One query's bytes a second: refused if it asks for too many, and delayed if it grows past them later.

use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::Refusal;
use tickproof_core::{Cursor, Epoch, Feed};
use tickproof_forest::{Prover, Stream, View};

use crate::admission::Declined;

/// The recent epochs that a new query is tried on.
const SAMPLE_EPOCHS: u64 = 10;
/// An unfiltered aggregate of this many symbols is small whatever they trade, and is not tried.
const FEW_SYMBOLS: usize = 32;
/// Seconds of its budget that a query may use at once, which carries it through a burst of trades.
const SAVINGS_SECONDS: u64 = 10;

/// What each query may use.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    bytes_per_second: u64,
    bytes_per_epoch: u64,
    epoch_ns: u64,
}

/// What one query has used, on a scale where `n` epochs' budget is `n × bytes_per_epoch`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spending(u128);

impl Budget {
    pub fn new(feed: &Feed, bytes_per_second: u64) -> Self {
        let bytes_per_epoch = (bytes_per_second as f64 * feed.epoch_ns as f64 / 1e9).max(1.0) as u64;
        Self { bytes_per_second, bytes_per_epoch, epoch_ns: feed.epoch_ns }
    }

    /// Counts `bytes` sent at the head `end`, and returns the head from which the query may send more.
    #[inline]
    pub fn charge(&self, spending: &mut Spending, bytes: usize, end: Epoch) -> Epoch {
        let per_epoch = u128::from(self.bytes_per_epoch);
        let now = u128::from(end.0) * per_epoch;
        spending.0 = spending.0.max(now) + bytes as u128;
        let debt =
            (spending.0 - now).saturating_sub(u128::from(self.bytes_per_second) * SAVINGS_SECONDS as u128);
        if debt == 0 { Epoch(0) } else { Epoch(end.0 + (debt / per_epoch) as u64) }
    }

    /// Declines a query whose updates for the last few epochs would have been past the budget.
    pub fn weigh(&self, plan: &Plan, view: &View, prover: &mut Prover) -> Result<(), Declined> {
        let small = plan.uses_bars && plan.symbols.as_ref().is_some_and(|names| names.len() <= FEW_SYMBOLS);
        // With a long step, only a list of every match costs what the same query costs at a short one.
        let comparable = plan.step <= SAMPLE_EPOCHS || (plan.lists_trades && plan.step <= plan.window);
        let mut sample = plan.clone();
        sample.step = plan.step.min(SAMPLE_EPOCHS);
        let epochs = SAMPLE_EPOCHS / sample.step * sample.step;
        let Some(first) = view.end().0.checked_sub(epochs + 1).filter(|_| comparable && !small) else {
            return Ok(());
        };
        let cursor = Cursor { first: Epoch(first), known: Epoch(first + 1) };
        let Ok(mut stream) = Stream::new(sample, cursor) else { return Ok(()) };
        let mut out = Vec::new();
        while matches!(prover.advance(view, &mut stream, 0, &mut out), Ok(true)) {
            if out.len() as u64 > self.bytes_per_epoch.saturating_mul(epochs) {
                let seconds = ((stream.cursor().known.0 - cursor.known.0) * self.epoch_ns) as f64 / 1e9;
                let reason = format!(
                    "this query needs about {:.0} bytes a second, and this relay's byte budget for one is {}; \
                     name fewer symbols, add a condition or select an aggregate",
                    out.len() as f64 / seconds,
                    self.bytes_per_second
                );
                return Err(Declined(Refusal::OverLimit, reason));
            }
        }
        Ok(())
    }
}
