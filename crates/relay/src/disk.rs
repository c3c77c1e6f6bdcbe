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
    is_new: bool,
    /// The view's end at the last look that was not put off by an outage.
    looked_at: u64,
}

impl DiskLimit {
    pub fn new(bytes: u64, wanted: Retention) -> Self {
        Self { bytes, wanted, kept: wanted, is_new: true, looked_at: 0 }
    }

    /// Shortens both horizons in proportion. They lengthen only as time passes, so nothing is fetched twice.
    pub fn enforce(&mut self, view: &View) {
        // An outage's files come on top of the retention, so they go first. They say nothing of what others take.
        let archive = view.archive();
        archive.limit_sparing(self.bytes);
        let (is_new, before) = (std::mem::take(&mut self.is_new), self.kept);
        if archive.spares_outage(Kind::Trades) {
            // The last run may have shortened the retention. What that dropped would come back in place of what is spared.
            let used = archive.bytes_on_disk();
            let room = AIM * self.bytes as f64 / used.max(1) as f64;
            if is_new && used > self.bytes / 2 {
                self.kept = Retention { trades_epochs: 0, pages_epochs: 0 };
                self.lengthen(archive.held_retention(), room.max(1.0));
            } else if room > 1.0 {
                self.lengthen(archive.held_retention(), room);
            }
        } else {
            self.fit(view);
        }
        if self.kept != before {
            tracing::debug!(kept = ?self.kept, "the limit on disk sets how much history is kept");
            archive.set_retention(self.kept);
        }
    }

    /// Keeps at least so many `times` what is `held`, as far as that is wanted.
    fn lengthen(&mut self, held: Retention, times: f64) {
        for (kept, held, wanted) in [
            (&mut self.kept.trades_epochs, held.trades_epochs, self.wanted.trades_epochs),
            (&mut self.kept.pages_epochs, held.pages_epochs, self.wanted.pages_epochs),
        ] {
            *kept = ((held as f64 * times) as u64).max(*kept).max(MIN_EPOCHS).min(wanted);
        }
    }

    fn fit(&mut self, view: &View) {
        let end = view.end().0;
        let passed = end.saturating_sub(std::mem::replace(&mut self.looked_at, end));
        let share = AIM * self.bytes as f64 / EpochBytes::of(view).history(end, self.wanted);
        for (kept, wanted) in [
            (&mut self.kept.trades_epochs, self.wanted.trades_epochs),
            (&mut self.kept.pages_epochs, self.wanted.pages_epochs),
        ] {
            let fitting = if share < 1.0 { (wanted.min(end) as f64 * share) as u64 } else { wanted };
            *kept = fitting.min(kept.saturating_add(passed)).max(MIN_EPOCHS).min(wanted);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tempfile::TempDir;
    use tickproof_core::*;
    use tickproof_forest::{Batch, Forest};

    use super::*;

    const WANTED: Retention = Retention { trades_epochs: 10 * PAGE_EPOCHS, pages_epochs: 20 * PAGE_EPOCHS };

    /// Adds so many pages to a forest, with so many trades an epoch.
    fn grower(dir: &TempDir, kept: Retention) -> impl FnMut(u64, u64) -> Arc<View> {
        let root = RootKey::new(&[1; 32]);
        // Each page comes in far less than half of its time.
        let feed =
            Feed { id: Digest([2; 32]), root_key: root.public(), genesis_ns: 0, epoch_ns: 60_000_000_000 };
        let grant = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
        let (signer, mut forest) =
            (Signer::new(&[3; 32], grant).unwrap(), Forest::create(dir, feed, kept).unwrap());
        forest.spare_outages();
        move |pages, trades| {
            for _ in 0..pages * PAGE_EPOCHS {
                let epoch = forest.view().end();
                let mut batch = Batch::new(Seq(1 + epoch.0));
                let trade =
                    Submission { symbol: "A", price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
                (0..trades).for_each(|_| batch.push(feed.start_ns(epoch), &trade));
                forest.extend(batch.index(&feed, epoch), Vec::new(), &signer).unwrap();
            }
            forest.flush().map(|_| forest.view()).unwrap()
        }
    }

    #[test]
    fn a_restart_after_an_outage_fetches_nothing_that_the_limit_had_dropped() {
        let dir = TempDir::new().unwrap();
        let mut grow =
            grower(&dir, Retention { trades_epochs: 5 * PAGE_EPOCHS, pages_epochs: 10 * PAGE_EPOCHS });
        grow(20, 1);
        let view = grow(3, 0);
        view.archive().set_retention(WANTED);
        DiskLimit::new(view.archive().bytes_on_disk(), WANTED).enforce(&view);
        assert_eq!((view.archive().missing(&view), view.archive().oldest(Kind::Trades)), (Vec::new(), 15));
    }

    #[test]
    fn nor_does_it_delete_what_fits() {
        let dir = TempDir::new().unwrap();
        let mut grow = grower(&dir, WANTED);
        grow(5, 1);
        let view = grow(8, 0);
        let mut limit = DiskLimit::new(view.archive().bytes_on_disk() * 7 / 4, WANTED);
        limit.enforce(&view);
        (0..4).for_each(|_| limit.enforce(&grow(1, 1)));
        assert_eq!(view.archive().oldest(Kind::Trades), 0);
    }

    #[test]
    fn it_narrows_the_retention_only_once_the_trades_files_of_an_outage_have_expired() {
        let dir = TempDir::new().unwrap();
        let mut grow = grower(&dir, WANTED);
        // All that is there fits the limit, and the whole retention does not fit its aim.
        let narrows = |view: &View| {
            let mut limit = DiskLimit::new(view.archive().bytes_on_disk(), WANTED);
            limit.enforce(view);
            view.archive().limit_sparing(u64::MAX);
            limit.kept.trades_epochs < WANTED.trades_epochs
        };
        grow(20, 1);
        assert!(!narrows(&grow(1, 0)));
        let view = grow(10, 1);
        assert!(view.archive().spares_outage(Kind::Page) && narrows(&view));
    }
}
