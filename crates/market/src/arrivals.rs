//! When trades arrive: in clusters, and exactly at the rate over each whole second.

use super::random::noise;

/// How many trades come from millisecond 0 up to `ms`. It never falls as `ms` rises.
pub(super) fn count_before(seed: u64, rate: f64, ms: i64) -> i64 {
    // Time runs fast and slow. Its slope stays above 1 - 2*2.5/8 - 2*12/128 - 14.5/100 > 0.
    let into_second = ms.rem_euclid(1000);
    let fade = into_second.min(1000 - into_second).min(100) as f64 / 100.0;
    let warp = fade * (2.5 * noise(seed, 3, ms) + 12.0 * noise(seed, 7, ms));
    (rate * (ms as f64 + warp) / 1e3).floor() as i64
}
