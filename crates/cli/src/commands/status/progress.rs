//! What `status` says of the publishers' progress.

use tickproof_core::{Feed, Head, Pace};
use tickproof_exchange::ProgressStatus;

use crate::show::timestamp;

/// Who must report, and how each stands.
pub fn describe(ProgressStatus { allowed_lag_ms, lags_ms, .. }: &ProgressStatus) -> String {
    if lags_ms.is_empty() {
        return "no publisher must report its progress, so results say nothing of it".into();
    }
    let lags = Vec::from_iter(lags_ms.iter().map(|(name, lag_ms)| format!("{name} {}", stands(*lag_ms))));
    format!("publishers may lag by {allowed_lag_ms} ms: {}", lags.join(", "))
}

/// Only the operator learns `progress`, which names the publishers. Anybody sees in the `newest` head that one is behind.
pub fn warnings(progress: Option<&ProgressStatus>, newest: Option<&Head>, feed: &Feed) -> Vec<String> {
    const EFFECT: &str = "so results may be incomplete";
    let Some(ProgressStatus { allowed_lag_ms, lags_ms, streams }) = progress else {
        let lapse = newest.and_then(|head| head.standing).filter(|standing| standing.pace == Pace::Behind);
        let since = lapse.map(|standing| timestamp(feed.start_ns(standing.since)));
        return Vec::from_iter(
            since.map(|since| format!("a publisher has been silent or lagging since {since}, {EFFECT}")),
        );
    };
    let late = lags_ms.iter().filter(|(_, lag_ms)| lag_ms.is_none_or(|it| it > u64::from(*allowed_lag_ms)));
    late.map(|(name, lag_ms)| {
        let retire = format!("`tickproof progress retire {name}`");
        let remedy = match streams.get(name) {
            Some(count) => format!(
                "it waits for the slowest of {count} streams that have reported side by side, so check each. If one has \
                 ended for good, run {retire} and require it again"
            ),
            None => format!("check it and its source's clock, or run {retire}"),
        };
        format!("publisher {name} {}, {EFFECT}: {remedy}", stands(*lag_ms))
    })
    .collect()
}

fn stands(lag_ms: Option<u64>) -> String {
    lag_ms.map_or("has reported no progress".into(), |lag_ms| format!("lags by {lag_ms} ms"))
}
