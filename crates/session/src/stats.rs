//! A subscriber's [`Stats`] in JSON, for the bindings to other languages.

use std::time::Duration;

use serde_json::{Value, json};
use tickproof_delivery::{Counts, Stats};

/// Spans of time are in seconds.
pub fn stats_json(Stats { relay, shunned, ages, counts }: &Stats) -> Value {
    let Counts { bytes, results, repairs, moves, .. } = counts;
    let shunned = shunned.iter().map(
        |it| json!({ "relay": *it.relay, "reason": it.reason, "remaining_s": it.remaining.as_secs_f64() }),
    );
    let ages = ages
        .iter()
        .map(|(query, age)| json!({ "query": query.0, "age_s": age.as_ref().map(Duration::as_secs_f64) }));
    json!({
        "relay": relay.as_deref(), "shunned": shunned.collect::<Value>(), "queries": ages.collect::<Value>(),
        "bytes": bytes, "results": results, "repairs": repairs, "moves": moves,
    })
}
