//! Counts what peers hold of a limited thing.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The sum of its live [`Claim`]s.
#[derive(Clone, Default)]
pub(crate) struct Quota(Arc<AtomicUsize>);

/// Part of a [`Quota`], given back when dropped.
pub(crate) struct Claim {
    quota: Quota,
    amount: usize,
}

impl Quota {
    pub fn used(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Takes `amount`, unless that would take the sum past `limit`.
    pub fn try_claim(&self, amount: usize, limit: usize) -> Option<Claim> {
        let add = |used: usize| Some(used + amount).filter(|sum| *sum <= limit);
        self.0.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Claim { quota: self.clone(), amount })
    }

    /// Counts `amount` that is already in use.
    pub fn claim(&self, amount: usize) -> Claim {
        self.0.fetch_add(amount, Relaxed);
        Claim { quota: self.clone(), amount }
    }
}

impl Claim {
    pub fn amount(&self) -> usize {
        self.amount
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.quota.0.fetch_sub(self.amount, Relaxed);
    }
}
