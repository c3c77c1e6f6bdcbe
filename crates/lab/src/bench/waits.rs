//! Histograms of waits, which can be saved and added together.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::run::MS;

/// Stands for the wait of a result that never came: a billion milliseconds.
pub const FOR_EVER_NS: u64 = 1_000_000_000_000_000;

/// The resolution. A finer one would make each machine's part of a report several times as long.
const UNIT_NS: u64 = 100_000;

/// To three figures, rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Waits(Histogram<u64>);

/// Milliseconds; null where nothing was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    /// The median.
    pub p50: Option<f64>,
    /// The 95th percentile.
    pub p95: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The longest.
    pub max: Option<f64>,
}

impl Waits {
    /// Adds `count` waits of one length.
    pub fn record(&mut self, wait_ns: u64, count: u64) {
        if count > 0 {
            self.0.saturating_record_n(wait_ns.min(FOR_EVER_NS).div_ceil(UNIT_NS), count);
        }
    }

    /// How many waits it holds.
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The summary that reports show.
    pub fn quantiles(&self) -> Quantiles {
        let at = |quantile| {
            (!self.0.is_empty()).then(|| {
                self.0.value_at_quantile(quantile).min(FOR_EVER_NS / UNIT_NS) as f64 / (1e6 / UNIT_NS as f64)
            })
        };
        Quantiles { p50: at(0.5), p95: at(0.95), p99: at(0.99), max: at(1.0) }
    }
}

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new_with_max(FOR_EVER_NS / UNIT_NS, 3).expect("the bounds are valid"))
    }
}

impl AddAssign for Waits {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl From<Vec<(u64, u64)>> for Waits {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut waits = Self::default();
        buckets.into_iter().for_each(|(units, count)| waits.record(units.saturating_mul(UNIT_NS), count));
        waits
    }
}

impl From<Waits> for Vec<(u64, u64)> {
    fn from(waits: Waits) -> Self {
        // The histogram has up to three times the buckets that three decimal figures need.
        let mut buckets = BTreeMap::new();
        for bucket in waits.0.iter_recorded() {
            *buckets.entry(round_up(bucket.value_iterated_to(), 3)).or_default() += bucket.count_at_value();
        }
        Self::from_iter(buckets)
    }
}

/// Waits in whole milliseconds to two figures, rounded up. Each machine's part has one of these for every relay.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoughWaits(BTreeMap<u64, u64>);

impl RoughWaits {
    /// Adds one wait.
    pub fn record(&mut self, wait_ns: u64) {
        *self.0.entry(round_up(wait_ns.min(FOR_EVER_NS).div_ceil(MS), 2)).or_default() += 1;
    }

    /// The summary that reports show.
    pub fn quantiles(&self) -> Quantiles {
        let count: u64 = self.0.values().sum();
        let at = |percent: u64| {
            let mut reached = self.0.iter().scan(0, |sum, (ms, count)| {
                *sum += count;
                Some((*ms, *sum))
            });
            reached.find(|(_, sum)| sum * 100 >= count * percent).map(|(ms, _)| ms as f64)
        };
        Quantiles { p50: at(50), p95: at(95), p99: at(99), max: at(100) }
    }
}

impl AddAssign for RoughWaits {
    fn add_assign(&mut self, other: Self) {
        other.0.into_iter().for_each(|(ms, count)| *self.0.entry(ms).or_default() += count);
    }
}

fn round_up(number: u64, figures: u32) -> u64 {
    number.next_multiple_of(10u64.pow((number.max(1).ilog10() + 1).saturating_sub(figures)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_histograms_add_up_and_keep_endless_waits() {
        let (mut quick, mut lost) = (Waits::default(), Waits::default());
        assert_eq!(quick.quantiles().max, None);
        quick.record(2_000_000, 98);
        lost.record(FOR_EVER_NS, 2);
        quick += serde_json::from_str::<Waits>(&serde_json::to_string(&lost).unwrap()).unwrap();
        assert_eq!(
            quick.quantiles(),
            Quantiles { p50: Some(2.0), p95: Some(2.0), p99: Some(1e9), max: Some(1e9) }
        );
    }
}
