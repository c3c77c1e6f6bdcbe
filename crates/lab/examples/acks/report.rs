//! Prints what was measured.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use jiff::Timestamp;
use serde_json::Value;
use tickproof_core::{Epoch, Feed};
use tickproof_lab::bench::meter::Usage;
use tickproof_lab::cluster::NodeInfo;
use tickproof_publisher::Ack;

const LATE_NS: u64 = 500_000_000;

/// An acknowledgement, the time at which its first row was due to be sent, and the time at which it came.
pub struct Timed {
    pub ack: Ack,
    pub due_ns: u64,
    pub came_ns: u64,
}

/// Prints quantiles of `(nanoseconds, weight)`.
fn quantiles(name: &str, samples: impl Iterator<Item = (u64, u64)>) {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_unstable();
    let total: u64 = samples.iter().map(|(_, weight)| weight).sum();
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| {
        let mut below = 0;
        let reached = samples.iter().find(|(_, weight)| {
            below += weight;
            below as f64 >= share * total as f64
        });
        reached.map_or(f64::NAN, |(ns, _)| *ns as f64 / 1e6)
    });
    println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms, of {total}");
}

/// How long the trades that were due within `span` waited.
pub fn waits(name: &str, timed: &[Timed], span: impl RangeBounds<u64>) {
    let kept = timed.iter().filter(|timed| span.contains(&timed.due_ns));
    quantiles(name, kept.map(|timed| (timed.came_ns - timed.due_ns, timed.ack.count)));
}

pub fn slowness(timed: &[Timed], slowed_ns: u64) {
    waits("  before the slowness", timed, ..slowed_ns);
    waits("  since", timed, slowed_ns..);
    let late = timed.iter().filter(|timed| timed.came_ns - timed.due_ns > LATE_NS).map(|timed| timed.came_ns);
    let last_s = late.max().map_or(0.0, |came_ns| came_ns.saturating_sub(slowed_ns) as f64 / 1e9);
    println!("  the last acknowledgement that took over 500 ms came {last_s:.1} s after it began");
}

/// How long each epoch took, and the first after each of `strikes`.
pub fn epochs(feed: &Feed, timed: &[Timed], strikes: &[(u64, u64)]) {
    let mut first_acks = BTreeMap::new();
    for Timed { ack, came_ns, .. } in timed {
        let first = first_acks.entry(Epoch(ack.epoch)).or_insert(*came_ns);
        *first = *came_ns.min(first);
    }
    let delays = first_acks.iter().map(|(epoch, came)| (came - feed.end_ns(*epoch), 1));
    quantiles("epoch's end to acknowledged", delays);
    quantiles(
        "stamp to acknowledged",
        timed.iter().map(|it| (it.came_ns.saturating_sub(it.ack.time_ns), it.ack.count)),
    );
    if !strikes.is_empty() {
        // An epoch that ends after the fault cannot have been closed by the old leader.
        let resumed =
            |struck: u64| first_acks.iter().find(|(epoch, _)| feed.end_ns(**epoch) > struck + 10_000_000);
        quantiles(
            "fault to acknowledged",
            strikes.iter().filter_map(|(at, _)| Some((resumed(*at)?.1 - at, 1))),
        );
        quantiles("return to all serving", strikes.iter().map(|(_, rejoined_ns)| (*rejoined_ns, 1)));
    }
}

/// When the nodes, all taken together, logged each stage of the epochs that have trades.
pub fn stages(log: &[Value], timed: &[Timed]) {
    let epochs = timed.first().map(|timed| timed.ack.epoch)..=timed.last().map(|timed| timed.ack.epoch);
    for stage in ["committed", "built", "recorded", "offered"] {
        let events = log.iter().filter(|event| epochs.contains(&event["epoch"].as_u64()));
        let times = events.filter_map(|event| Some((1000 * event[format!("{stage}_us")].as_u64()?, 1)));
        quantiles(&format!("  to {stage}"), times);
    }
}

pub fn handover(log: &[Value], slowed_ns: u64) {
    let changes =
        log.iter().filter(|event| event["message"] == "the leader changed" && event["leader"].is_u64());
    let times = changes.filter_map(|event| event["timestamp"].as_str()?.parse::<Timestamp>().ok());
    let first = times.map(|time| time.as_nanosecond() - i128::from(slowed_ns)).filter(|ns| *ns > 0).min();
    first.inspect(|ns| println!("  another node led {:.2} s after it began", *ns as f64 / 1e9));
}

pub fn costs(nodes: &[NodeInfo], usages: &[Usage]) {
    for (node, Usage { user_s, kernel_s, rss_mb, disk_mb, .. }) in nodes.iter().zip(usages) {
        let (seconds, [first_mb, last_mb]) = (rss_mb.len(), [disk_mb.first(), disk_mb.last()]);
        println!(
            "{}: {:.2} cores, {} MiB in memory, {} MiB on disk after {}",
            node.name,
            (user_s + kernel_s) / seconds as f64,
            rss_mb.iter().sum::<u64>() / seconds.max(1) as u64,
            last_mb.unwrap_or(&0),
            first_mb.unwrap_or(&0),
        );
    }
}
