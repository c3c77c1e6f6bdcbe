//! Prometheus metrics and the readiness check.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use tickproof_core::Epoch;
use tickproof_ops::{Endpoint, Registry, counter, gauge, gauges};

use crate::admin::NodeStatus;
use crate::consensus::ELECTION_BITS;
use crate::shared::Shared;

pub(crate) fn serve(shared: &Arc<Shared>, address: &str) -> Result<Endpoint> {
    let mut registry = Registry::with_prefix("tickproof");
    shared.outlet.server.register(&mut registry);

    let mut count = |name, help, read: fn(&NodeStatus) -> u64| {
        let shared = shared.clone();
        counter(&mut registry, name, help, move || read(&NodeStatus::of(&shared)));
    };
    count("exchange_trades", "Trades committed since the genesis", |status| status.trades);
    count("exchange_epochs", "Epochs signed since the genesis", |status| status.next_epoch);
    count("exchange_elections", "Elections since the last restore", |status| {
        status.term % (1 << ELECTION_BITS)
    });
    let node = shared.clone();
    let help = "Writes to the replicated log that took 100 ms or more";
    counter(&mut registry, "exchange_slow_writes", help, move || node.consensus.slow_writes());
    let agreement = shared.agreement.clone();
    let help = "Epochs offered without quotes, because this member derived others than most members";
    counter(&mut registry, "exchange_misquoted_epochs", help, move || {
        agreement.misquoted_epochs.load(Ordering::Relaxed)
    });

    let mut show = |name, help, read: fn(&Shared, &NodeStatus) -> f64| {
        let shared = shared.clone();
        gauge(&mut registry, name, help, move || read(&shared, &NodeStatus::of(&shared)));
    };
    show("exchange_leading", "1 on the leader", |_, status| status.leading.into());
    show("exchange_waiting", "1 while the node does not do its work", |_, status| {
        status.waiting.is_some().into()
    });
    show(
        "exchange_stalled",
        "1 while too few witnesses keep up for any trade to be acknowledged",
        |_, status| status.is_stalled.into(),
    );
    show("exchange_lagging_witnesses", "Witnesses that are silent or behind", |_, status| {
        status.lagging_witnesses.len() as f64
    });
    show("exchange_log_bytes", "Memory that the replicated log takes", |_, status| status.log_bytes as f64);
    show("exchange_missing_files", "History files still to fetch", |_, status| status.missing_files as f64);
    show(
        "exchange_allowed_lag_seconds",
        "How far a publisher may lag; NaN unless progress is signed",
        |_, status| status.progress.as_ref().map_or(f64::NAN, |it| f64::from(it.allowed_lag_ms) / 1e3),
    );
    show("exchange_key_serial", "The signing key's serial", |_, status| status.key_serial.into());
    show(
        "exchange_key_end_seconds",
        "Unix time at which the signing key's delegation ends",
        |shared, status| shared.feed.end_ns(Epoch(status.key_last_epoch)) as f64 / 1e9,
    );
    show(
        "exchange_clock_offset_seconds",
        "This clock minus exchange time; NaN without a majority",
        |shared, _| {
            let own_ns = shared.dialer.host.wall_ns();
            shared
                .clock
                .now()
                .map_or(f64::NAN, |now_ns| own_ns.wrapping_sub(now_ns).cast_signed() as f64 / 1e9)
        },
    );

    let node = shared.clone();
    let help = "How far each publisher lags that must report its progress; +Inf if it never has";
    gauges(&mut registry, "exchange_publisher_lag_seconds", help, "publisher", move || {
        let lags_ms = NodeStatus::of(&node).progress.into_iter().flat_map(|it| it.lags_ms);
        lags_ms.map(|(name, lag_ms)| (name, lag_ms.map_or(f64::INFINITY, |it| it as f64 / 1e3))).collect()
    });

    let shared = shared.clone();
    let ready = move || NodeStatus::of(&shared).waiting.map_or(Ok(()), Err);
    Endpoint::start(address, registry, ready).with_context(|| format!("cannot serve metrics on {address}"))
}
