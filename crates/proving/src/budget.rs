//! One query's bytes a second: refused if it asks for too many, and delayed if it grows past them later.

use std::time::Duration;

use tickproof_core::kind::Naming;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Epoch, Feed, Nanos, Refusal, SECOND, Symbol};
use tickproof_delivery::relay::Declined;
use tickproof_forest::{Prover, Stream, View};
use tickproof_protocol::{Allowance, TokenBucket};

/// The epochs in a sample that a new query is tried on.
const SAMPLE_EPOCHS: u64 = 10;
/// How long ago the further samples end, which tell a costly query from a burst of trades.
const EARLIER_SAMPLES: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(300)];
/// The samples that are spread over a fixed interval.
const INTERVAL_SAMPLES: usize = 5;
/// An unfiltered aggregate of this many symbols is small whatever they trade, and is not tried.
const FEW_SYMBOLS: usize = 32;
/// Seconds of its budget that a query may use at once, which carries it through a burst of trades.
const SAVINGS_SECONDS: f64 = 10.0;
/// Seconds of its budget that a first window that opens every symbol may take, or the trades of a fixed interval.
const FIRST_WINDOW_SECONDS: u64 = 30;

/// What each query may use. Its time is the feed's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    bytes_per_second: u64,
    bytes_per_epoch: u64,
    epoch_ns: u64,
}

impl Budget {
    pub fn new(feed: &Feed, bytes_per_second: u64) -> Self {
        let bytes_per_epoch = (bytes_per_second as f64 * feed.epoch_ns as f64 / SECOND as f64) as u64;
        Self { bytes_per_second, bytes_per_epoch, epoch_ns: feed.epoch_ns }
    }

    /// Whether an update that spans so many `epochs` may take `bytes` without drawing on savings.
    #[inline]
    pub fn covers(&self, bytes: usize, epochs: u64) -> bool {
        bytes as u64 <= self.bytes_per_epoch.saturating_mul(epochs)
    }

    /// Counts `bytes` proven against the view that ends at `end`, and returns the epoch that the query must wait for.
    pub fn charge(&self, spent: &mut TokenBucket, bytes: usize, end: Epoch) -> Epoch {
        let per_second = self.bytes_per_second as f64;
        let allowance = Allowance { per_second, burst: per_second * SAVINGS_SECONDS };
        spent.spend(allowance, bytes as f64, (end.0 * self.epoch_ns) as Nanos);
        Epoch((spent.ready_at(allowance, 0.0).max(0) as u64).div_ceil(self.epoch_ns).saturating_sub(1))
    }

    /// Declines a query whose updates would be past the budget, both of the last few epochs and just after its first
    /// result. The refusal is a lasting one only if that was also so well before. A query that `is_fixed` has no other result.
    pub fn weigh(
        &self,
        stream: &Stream,
        is_fixed: bool,
        view: &View,
        prover: &mut Prover,
    ) -> Result<(), Declined> {
        let (plan, first) = (stream.plan(), stream.cursor().first);
        self.weigh_first_window(plan, first, view, prover)?;
        if is_fixed {
            return self.weigh_interval(stream, view, prover);
        }
        let small = plan.uses_bars
            && !plan.is_prefix
            && plan.symbols.as_ref().is_some_and(|names| names.len() <= FEW_SYMBOLS);
        // With a long step, only a list of every match costs what the same query costs at a short one.
        let comparable = plan.step <= SAMPLE_EPOCHS || (plan.lists_trades && plan.step <= plan.window);
        let mut excess = |ago: Duration| {
            let end = view.end().0.checked_sub(ago.as_nanos() as u64 / self.epoch_ns)?;
            self.excess(stream, end, SAMPLE_EPOCHS, view, prover)
        };
        let Some(needed) = (comparable && !small).then(|| excess(Duration::ZERO)).flatten() else {
            return Ok(());
        };
        let lasts = EARLIER_SAMPLES.into_iter().all(|ago| excess(ago).is_some());
        let replayed = first.next().0 + SAMPLE_EPOCHS;
        if replayed < view.end().0 && self.excess(stream, replayed, SAMPLE_EPOCHS, view, prover).is_none() {
            return Ok(());
        }
        let reason = format!(
            "this query needs about {needed:.0} bytes a second{}, and this relay's byte budget for one is {}; \
             name fewer symbols, add a condition or select an aggregate",
            if lasts { "" } else { " just now" },
            self.bytes_per_second
        );
        Err(Declined(if lasts { Refusal::OverLimit } else { Refusal::Busy }, reason))
    }

    /// Declines a list of the trades in a fixed interval, if they are too many.
    fn weigh_interval(&self, stream: &Stream, view: &View, prover: &mut Prover) -> Result<(), Declined> {
        let (plan, last) = (stream.plan(), stream.cursor().first);
        if !plan.lists_trades {
            return Ok(());
        }
        let (end, epochs) = (last.next().0, plan.window.min(SAMPLE_EPOCHS));
        let window = plan.window.min(end);
        let mut rates: [f64; INTERVAL_SAMPLES] = std::array::from_fn(|index| {
            let back = window.saturating_sub(epochs) * index as u64 / (INTERVAL_SAMPLES as u64 - 1);
            self.excess(stream, end - back, epochs, view, prover).unwrap_or(0.0)
        });
        // The median, since a burst does not stand for the rest.
        rates.sort_by(f64::total_cmp);
        let needed = rates[INTERVAL_SAMPLES / 2] * (window * self.epoch_ns) as f64 / SECOND as f64;
        let most = self.bytes_per_second.saturating_mul(FIRST_WINDOW_SECONDS);
        if needed <= most as f64 {
            return Ok(());
        }
        let reason = format!(
            "this interval's trades take about {needed:.0} bytes, and this relay's byte budget allows {most}; \
             shorten the interval, name fewer symbols, add a condition or select an aggregate"
        );
        Err(Declined(Refusal::OverLimit, reason))
    }

    /// Declines a query whose window that ends with `first` opens every symbol ever listed, if that is too large.
    fn weigh_first_window(
        &self,
        plan: &Plan,
        first: Epoch,
        view: &View,
        prover: &mut Prover,
    ) -> Result<(), Declined> {
        if !plan.scope(true).is_every() || plan.uses_table() {
            return Ok(());
        }
        let naming = Naming { has_kinds: view.has_kinds() };
        let lanes = || view.symbols().filter(|lane| plan.scope(true).wants(lane, naming));
        let (listed, most) =
            (1 + lanes().count(), self.bytes_per_second.saturating_mul(FIRST_WINDOW_SECONDS) as usize);
        let lane_bytes = |name: &str| {
            let mut sample = plan.clone();
            sample.symbols = Some([Symbol::from(name)].into());
            let schedule = sample.schedule(first);
            let mut stream = Stream::new(sample, schedule.cursor(schedule.start_of(schedule.first), false))
                .ok()?
                .without_notices_after(schedule.first, view);
            // Its first piece, but for the path: a proof of every lane has next to none.
            prover
                .advance_to(view, &mut stream, 0, first.next(), &mut Vec::new())
                .ok()
                .map(|_| prover.proof_bytes())
        };
        let mut sampled =
            Vec::from_iter(lanes().step_by(listed.div_ceil(FEW_SYMBOLS)).filter_map(lane_bytes));
        sampled.sort_unstable();
        // A few busy symbols do not stand for thousands.
        let usual = &sampled[..sampled.len() - sampled.len() / 8];
        let others = usual.iter().sum::<usize>() / usual.len().max(1) * (listed - sampled.len());
        if sampled.iter().sum::<usize>() + others <= most {
            return Ok(());
        }
        let reason = format!(
            "this query's first result over {} symbols needs more than the {most} bytes that this relay's byte budget allows; \
             name the symbols, shorten the window or drop the condition",
            listed - 1
        );
        Err(Declined(Refusal::OverLimit, reason))
    }

    /// The bytes a second of the sample of so many `epochs` that ends at `end`, if it can be read and is past the budget.
    fn excess(
        &self,
        stream: &Stream,
        end: u64,
        epochs: u64,
        view: &View,
        prover: &mut Prover,
    ) -> Option<f64> {
        let most_bytes = self.bytes_per_epoch.saturating_mul(SAMPLE_EPOCHS) as usize;
        let (epochs, bytes) = prover.sample(view, stream, end, epochs, most_bytes)?;
        let exceeds = epochs > 0 && !self.covers(bytes, epochs);
        exceeds.then(|| bytes as f64 * SECOND as f64 / (epochs * self.epoch_ns) as f64)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use tickproof_core::*;
    use tickproof_forest::{Batch, FileId, Forest, Kind, PAGE_EPOCHS, Packing, Retention};

    use super::*;
    use crate::OpenQuery;

    #[test]
    fn an_old_interval_is_weighed_and_proven_without_reading_later_trades() {
        let (dir, root) = (tempfile::tempdir().unwrap(), RootKey::new(&[1; 32]));
        let feed =
            Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 100_000_000 };
        let grant = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let signer = Signer::new(&[3; 32], grant).unwrap();
        let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
        for epoch in (0..10 * PAGE_EPOCHS).map(Epoch) {
            let mut batch = Batch::new(Seq(1 + epoch.0));
            let trade =
                Submission { symbol: "A", price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
            batch.push(feed.start_ns(epoch), &trade);
            forest.backfill(batch.index(&feed, epoch), &signer).unwrap();
        }
        let view = forest.flush().map(|_| forest.view()).unwrap();
        // Reading this file would find it damaged.
        let later = FileId { kind: Kind::Trades, page: 3 };
        let (path, place) = view.archive().place(later).unwrap();
        std::fs::File::options()
            .write(true)
            .open(path)
            .unwrap()
            .write_all_at(b"damage", place.start)
            .unwrap();

        let query =
            Query::over("SELECT * FROM trades", feed.start_ns(Epoch(20)), feed.end_ns(Epoch(39))).unwrap();
        let (plan, prover) = (Plan::new(&feed, &query).unwrap(), &mut Prover::default());
        let cursor = plan.schedule(Epoch(39)).cursor(20, false);
        let mut stream = OpenQuery::new(Stream::new(plan, cursor).unwrap(), view.end(), true).stream;
        assert!(Budget::new(&feed, 2 << 20).weigh(&stream, true, &view, prover).is_ok());
        prover.bundle(
            &view,
            [(0, &mut stream)],
            Packing { budget_bytes: 1 << 20, delegation: false },
            &mut Vec::new(),
        );
        assert_eq!((stream.cursor().known, view.archive().has(later)), (Epoch(40), true));
    }
}
