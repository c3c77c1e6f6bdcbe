//! Keeps history within its limit on disk by letting the oldest go early.

use tickproof_forest::{PAGE_EPOCHS, Retention, View};

/// Epochs between looks: a page, since the archive changes only at a page's end.
const LOOK_EVERY: u64 = PAGE_EPOCHS;
/// Never less is kept than this, which live steps and a downstream relay's restart need.
const MIN_EPOCHS: u64 = 4 * LOOK_EVERY;
/// History lengthens again while it takes less than this share of the limit.
const ROOMY: f64 = 0.9;

pub(crate) struct DiskLimit {
    bytes: u64,
    wanted: Retention,
    kept: Retention,
    next_look: u64,
}

impl DiskLimit {
    pub fn new(bytes: u64, wanted: Retention) -> Self {
        Self { bytes, wanted, kept: wanted, next_look: 0 }
    }

    pub fn enforce(&mut self, view: &View) {
        let end = view.end().0;
        if end >= self.next_look {
            self.next_look = end + LOOK_EVERY;
            let before = self.kept;
            self.adjust(view.archive().bytes_on_disk() as f64 / self.bytes as f64, end);
            if self.kept != before {
                tracing::debug!(kept = ?self.kept, "the limit on disk sets how much history is kept");
                view.archive().set_retention(self.kept);
            }
        }
    }

    /// Shortens both horizons in proportion while the disk is `fullness` times too full.
    fn adjust(&mut self, fullness: f64, end: u64) {
        let horizons = [
            (&mut self.kept.trades_epochs, self.wanted.trades_epochs),
            (&mut self.kept.pages_epochs, self.wanted.pages_epochs),
        ];
        for (kept, wanted) in horizons {
            if fullness > 1.0 {
                *kept = (((*kept).min(end) as f64 * ROOMY / fullness) as u64).max(MIN_EPOCHS).min(wanted);
            } else if fullness < ROOMY {
                *kept = kept.saturating_add(LOOK_EVERY).min(wanted);
            }
        }
    }
}
