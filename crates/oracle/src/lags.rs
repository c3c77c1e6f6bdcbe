//! What a result must say of the feed's sources, from the lag at every edge.

use std::ops::Range;

use tickproof_core::Sources;

/// How far the slowest source lagged.
#[derive(Clone, Debug, Default)]
pub struct Lags {
    /// At each edge from 0 on, if a source was named then.
    pub at_edges_ms: Vec<Option<u32>>,
    /// The most that counts as keeping up.
    pub allowed_ms: u32,
}

impl Lags {
    pub(super) fn at(&self, edge: u64) -> Option<u32> {
        *self.at_edges_ms.get(edge as usize)?
    }

    pub(super) fn over(&self, epochs: Range<u64>) -> Option<Sources> {
        let is_late = |edge: u64| self.at(edge).is_some_and(|lag_ms| lag_ms > self.allowed_ms);
        let mut edges = epochs.start..=epochs.end;
        if is_late(epochs.end) || is_late(epochs.end - 1) {
            Some(Sources::Behind)
        } else if edges.clone().any(is_late) {
            Some(Sources::Late)
        } else {
            edges.all(|edge| self.at(edge).is_some()).then_some(Sources::KeptUp)
        }
    }
}
