//! Trades that are busted during a run.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_publisher::MAX_AMENDMENTS;

use super::Workload;

/// One request to bust trades of the history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bust {
    /// How long after the start it is made.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// How many trades it busts.
    pub count: usize,
    /// They are spread evenly over the last so much of the history.
    #[serde(with = "humantime_serde")]
    pub over: Duration,
    /// They are all of this symbol, where rank 1 is the busiest, and otherwise of any.
    pub symbol_rank: Option<u32>,
}

impl Bust {
    pub(super) fn check(&self, workload: &Workload) -> Result<()> {
        ensure!(self.at < workload.duration, "at must lie within the duration");
        ensure!((1..=MAX_AMENDMENTS).contains(&self.count), "count must be from 1 to {MAX_AMENDMENTS}");
        ensure!(self.over <= workload.history, "over must lie within the history");
        let ranks = 1..=workload.market.symbols;
        ensure!(
            self.symbol_rank.is_none_or(|rank| ranks.contains(&rank)),
            "symbol_rank must be in {ranks:?}"
        );
        Ok(())
    }
}
