//! What a liar's threads share with whoever directs them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::RwLock;

use crate::Mode;

/// The lie to tell, if any, and a count of those told.
#[derive(Debug, Default)]
pub struct Orders {
    mode: RwLock<Option<Mode>>,
    told: AtomicU64,
}

impl Orders {
    /// Starts lying from the next epoch, or with `None` stops, also to those who are subscribed.
    pub fn set(&self, mode: Option<Mode>) {
        *self.mode.write() = mode;
    }

    /// The lies told so far. Each update that is withheld or late counts as one.
    pub fn told(&self) -> u64 {
        self.told.load(Relaxed)
    }

    pub(crate) fn mode(&self) -> Option<Mode> {
        *self.mode.read()
    }

    pub(crate) fn count(&self) {
        self.told.fetch_add(1, Relaxed);
    }
}
