//! What a relay tells its operator.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::UNIX_EPOCH;

use tickproof_core::SECOND;
use tickproof_ops::{Registry, counter, gauge, gauges};

use crate::health;
use crate::shared::{Report, Shared};

/// A name, its help, and how it is read.
type Row<Of, Value> = (&'static str, &'static str, fn(&Of) -> Value);

const GAUGES: &[Row<Shared, f64>] = &[
    (
        "subscribers",
        "Subscribers with a lease. One that uses datagrams and a connection counts twice",
        |shared| shared.census.held().subscribers.into(),
    ),
    ("max_subscribers", "The most subscribers that the limits admit", |shared| {
        shared.max_subscribers() as f64
    }),
    ("connections", "Open connections of subscribers", |shared| shared.files.taken() as f64),
    ("standbys", "Idle connections that subscribers of other relays keep in case those fail", |shared| {
        shared.census.standbys() as f64
    }),
    ("max_connections", "The most connections that the limit on open files allows", |shared| {
        shared.files.max_connections as f64
    }),
    ("queries", "Queries, of which a long one counts as several", |shared| {
        shared.census.held().queries.into()
    }),
    (
        "seats_used",
        "The fullest of the limits on subscribers, connections and queries. From 1, joiners may be refused",
        Shared::seats_used,
    ),
    ("max_cache_bytes", "The most memory that the cache of history may take", |shared| {
        shared.config.limits.cache_bytes as f64
    }),
    ("backlog", "Pieces of first windows, catch-ups and costly steps that are yet to be proven", |shared| {
        shared.backlog.waiting() as f64
    }),
    ("catch_ups", "Subscribers that are behind and wait for their turn", |shared| {
        reports(shared).map(|report| report.machine.catch_ups as f64).sum()
    }),
    ("buffered_bytes", "Proofs that wait for their subscribers to read", |shared| {
        reports(shared).map(|report| (report.machine.buffered_bytes + report.unsent_bytes) as f64).sum()
    }),
    ("delay_seconds", "The longest recent wait of a live update for the link or the processor", |shared| {
        reports(shared).map(|report| report.machine.wait).max().unwrap_or(0) as f64 / SECOND as f64
    }),
    (
        "capacity_used",
        "The share of the processor or the link that is in use. Joiners are admitted up to 0.85",
        |shared| reports(shared).map(|report| report.machine.load).fold(0.0, f64::max),
    ),
    ("merging", "The share of subscribers that get one update for two epochs, to save capacity", |shared| {
        reports(shared).map(|report| report.machine.merging).fold(0.0, f64::max)
    }),
    ("waiting", "Subscribers that wait in the queue for a seat", |shared| {
        reports(shared).map(|report| report.machine.waiting as f64).sum()
    }),
    ("shut", "Live threads that have no room for all who would join", |shared| {
        reports(shared).filter(|report| report.machine.is_shut).count() as f64
    }),
    ("full", "Live threads that refuse joiners, since that has lasted", |shared| {
        reports(shared).filter(|report| report.machine.is_full).count() as f64
    }),
    ("link_packets_per_second", "The packets that the link is thought to carry", |shared| {
        reports(shared).map(|report| report.machine.link.packets_per_second).sum()
    }),
    ("link_bytes_per_second", "The bytes that the link is thought to carry", |shared| {
        reports(shared).map(|report| report.machine.link.bytes_per_second).sum()
    }),
    ("link_usage", "The share of that which live updates need", |shared| {
        reports(shared).map(|report| report.machine.link.usage).fold(0.0, f64::max)
    }),
    ("link_queue_seconds", "The delay of the queue that stands on the link", |shared| {
        reports(shared).map(|report| report.machine.link.queue).max().unwrap_or(0) as f64 / SECOND as f64
    }),
    ("link_loss", "The share of marked packets that the link has lately lost", |shared| {
        reports(shared).map(|report| report.machine.link.loss).fold(0.0, f64::max)
    }),
    ("disk_free_bytes", "Room on the disk that holds history", |shared| {
        health::free_bytes(&shared.config).unwrap_or(0) as f64
    }),
    ("faults", "Things that keep it from serving, which /readyz and the log name", |shared| {
        shared.health.lock().faults.len() as f64
    }),
    ("warnings", "Things that need attention soon, which the log names", |shared| {
        shared.health.lock().warnings.len() as f64
    }),
    ("load", "The share of the last second that the busiest live thread was at work", |shared| {
        reports(shared).map(|report| report.load).fold(0.0, f64::max)
    }),
];

/// Each is summed over the workers.
const COUNTERS: &[Row<Report, u64>] = &[
    ("bundles", "Bundles of updates sent", |report| report.machine.bundles),
    ("pieces", "Bundles that were pieces of first windows, catch-ups and costly steps", |report| {
        report.machine.pieces
    }),
    (
        "sent_bytes",
        "Bytes sent to subscribers, without the headers of UDP, TCP, WebSocket and TLS",
        |report| report.machine.bytes,
    ),
    ("writes", "Writes to subscribers' connections", |report| report.writes),
    ("datagrams", "Datagrams sent", |report| report.sent.datagrams),
    ("raw_frames", "Datagrams that left as raw frames", |report| report.sent.frames),
    ("datagrams_refused", "Datagrams that the kernel did not take", |report| report.sent.refused),
    ("resends", "Requests for something that was lost", |report| report.machine.repairs),
    ("shed", "Live updates that waited so long that they became catch-ups", |report| report.machine.shed),
    ("link_rounds", "Times that the link was judged by the echoes of marked packets", |report| {
        report.machine.link.rounds
    }),
    ("link_cuts", "Times that the rate was cut", |report| report.machine.link.cuts),
    ("delayed", "Times that a query was held back by its byte budget", |report| report.delayed),
    ("proof_panics", "Times that proving a query met a bug, which the log describes", |report| report.panics),
    ("admitted", "Leases opened", |report| report.machine.admitted),
    ("refused", "Subscribers and queries that were told no", |report| report.machine.refused),
    ("ignored", "Requests of strangers that got no answer, or only word to ask later", |report| {
        report.machine.ignored
    }),
    ("evicted", "Connections closed because they did not read while memory was short", |report| {
        report.evicted
    }),
];

pub(crate) fn register(shared: &Arc<Shared>, registry: &mut Registry) {
    let registry = registry.sub_registry_with_prefix("relay");
    for &(name, help, read) in GAUGES {
        let shared = shared.clone();
        gauge(registry, name, help, move || read(&shared));
    }
    for &(name, help, read) in COUNTERS {
        let shared = shared.clone();
        counter(registry, name, help, move || reports(&shared).map(|report| read(&report)).sum());
    }
    let (relay, help) = (shared.clone(), "Connections refused for want of an open file");
    counter(registry, "turned_away", help, move || relay.turned_away.load(Relaxed));
    let (relay, help) = (shared.clone(), "What each of the addresses that take most has lately been sent");
    gauges(registry, "heaviest_bytes_per_second", help, "address", move || {
        relay.heaviest.lock().named.iter().map(|(address, rate)| (address.to_string(), *rate)).collect()
    });
    if let Some(certificate) = shared.config.certificate.clone() {
        let help = "Unix time at which the TLS certificate in use, or its issuer's, expires";
        gauge(registry, "certificate_end_seconds", help, move || {
            certificate.end().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
        });
    }
}

fn reports(shared: &Shared) -> impl Iterator<Item = Report> {
    shared.reports.iter().map(|report| *report.lock())
}
