//! Keeps history within its limit on disk by letting the oldest go early, and says how much more it will take.

use tickproof_forest::{Kind, PAGE_EPOCHS, Retention, View};

/// Never less is kept than this, which live steps and a downstream relay's restart need.
const MIN_EPOCHS: u64 = 4 * PAGE_EPOCHS;
/// The share of the limit to aim for, since pages differ in size.
const AIM: f64 = 0.9;

/// The bytes that an epoch takes, judged by the files that are held.
#[derive(Clone, Copy)]
pub(crate) struct EpochBytes {
    trades: f64,
    pages: f64,
}

impl EpochBytes {
    pub fn of(view: &View) -> Self {
        let [trades, pages] = [Kind::Trades, Kind::Page].map(|kind| {
            let (files, bytes) = view.archive().usage(kind);
            bytes as f64 / (files.max(1) * PAGE_EPOCHS) as f64
        });
        Self { trades, pages }
    }

    /// What a history of `epochs` takes under a retention.
    pub fn history(self, epochs: u64, kept: Retention) -> f64 {
        self.trades * kept.trades_epochs.min(epochs) as f64
            + self.pages * kept.pages_epochs.min(epochs) as f64
    }
}

/// It goes by what the whole retention would take, and not by what is there, so that a relay which starts
/// fetches no more than it can keep.
pub(crate) struct DiskLimit {
    bytes: u64,
    wanted: Retention,
    kept: Retention,
    /// The view's end at the last look.
    looked_at: u64,
}

impl DiskLimit {
    pub fn new(bytes: u64, wanted: Retention) -> Self {
        Self { bytes, wanted, kept: wanted, looked_at: 0 }
    }

    /// Shortens both horizons in proportion. They lengthen only as time passes, so nothing is fetched twice.
    pub fn enforce(&mut self, view: &View) {
        // An outage's files come on top of the retention, so they go first. They say nothing of what others take.
        let archive = view.archive();
        archive.limit_sparing(self.bytes);
        if archive.spares_outage(Kind::Trades) {
            return;
        }
        let (end, before) = (view.end().0, self.kept);
        let passed = end.saturating_sub(std::mem::replace(&mut self.looked_at, end));
        let share = AIM * self.bytes as f64 / EpochBytes::of(view).history(end, self.wanted);
        for (kept, wanted) in [
            (&mut self.kept.trades_epochs, self.wanted.trades_epochs),
            (&mut self.kept.pages_epochs, self.wanted.pages_epochs),
        ] {
            let fitting = if share < 1.0 { (wanted.min(end) as f64 * share) as u64 } else { wanted };
            *kept = fitting.min(kept.saturating_add(passed)).max(MIN_EPOCHS).min(wanted);
        }
        if self.kept != before {
            tracing::debug!(kept = ?self.kept, "the limit on disk sets how much history is kept");
            archive.set_retention(self.kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::*;
    use tickproof_forest::{Batch, Forest, Spared};

    use super::*;

    #[test]
    fn it_narrows_the_retention_only_once_the_trades_files_of_an_outage_have_expired() {
        let root = RootKey::new(&[1; 32]);
        // Each page comes in far less than half of its time.
        let feed =
            Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 60_000_000_000 };
        let grant = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let (signer, dir) = (Signer::new(&[3; 32], grant).unwrap(), tempfile::tempdir().unwrap());
        let wanted = Retention { trades_epochs: 10 * PAGE_EPOCHS, pages_epochs: 20 * PAGE_EPOCHS };
        let mut forest = Forest::create(&dir, feed, wanted).unwrap();
        forest.spare_outages(Spared::Fetched);
        let mut grow = |pages, trades| {
            for _ in 0..pages * PAGE_EPOCHS {
                let epoch = forest.view().end();
                let mut batch = Batch::new(Seq(1 + epoch.0));
                let trade =
                    Submission { symbol: "A", price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
                (0..trades).for_each(|_| batch.push(feed.start_ns(epoch), &trade));
                forest.extend(batch.index(&feed, epoch), Vec::new(), &signer).unwrap();
            }
            forest.flush().map(|_| forest.view()).unwrap()
        };
        // All that is there fits the limit, and the whole retention does not fit its aim.
        let narrows = |view: &View| {
            let mut limit = DiskLimit::new(view.archive().bytes_on_disk(), wanted);
            limit.enforce(view);
            view.archive().limit_sparing(u64::MAX);
            limit.kept.trades_epochs < wanted.trades_epochs
        };
        grow(20, 1);
        assert!(!narrows(&grow(1, 0)));
        let view = grow(10, 1);
        assert!(view.archive().spares_outage(Kind::Page) && narrows(&view));
    }
}
