//! What a workload's run must reach.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The `[goals]` table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Goals {
    /// The least share of the subscribers that is held.
    pub held: Option<f64>,
    /// The most subscribers that are refused.
    pub refused: Option<u64>,
    /// The longest judged time to a first result, at p99.
    #[serde(with = "humantime_serde")]
    pub first_result: Option<Duration>,
    /// The largest fraction by which memory or disk grows from the run's middle third to its last.
    pub growth: Option<f64>,
}

/// The `goals` of one `[[fault]]`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultGoals {
    /// The least share of the subscribers that it hits.
    pub displaced: Option<f64>,
    /// Their longest judged wait, at p99.
    #[serde(with = "humantime_serde")]
    pub wait: Option<Duration>,
    /// The longest time from its end until results are on time.
    #[serde(with = "humantime_serde")]
    pub on_time_after: Option<Duration>,
    /// The most results that are stale, from its start until the next fault's.
    pub stale: Option<u64>,
}
