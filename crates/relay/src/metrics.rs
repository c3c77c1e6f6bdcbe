//! What a relay tells its operator.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use tickproof_core::wire::Refusal;
use tickproof_ops::Registry;

use crate::health;
use crate::relay::Shared;

/// What a worker counts.
#[derive(Clone, Copy)]
pub(crate) enum Count {
    Writes,
    Datagrams,
    DatagramsRefused,
    Resends,
    Bytes,
    Pieces,
    Delayed,
    Evicted,
    Pings,
}

/// The name and help of each [`Count`].
const COUNTS: [(&str, &str); 9] = [
    ("writes", "Writes to subscribers' connections"),
    ("datagrams", "Datagrams of updates"),
    ("datagrams_refused", "Datagrams that the kernel did not take"),
    ("resends", "Updates proven again because a subscriber missed a datagram"),
    ("sent_bytes", "Bytes of frames sent to subscribers"),
    ("pieces", "Pieces of first windows, catch-ups and costly steps"),
    ("delayed", "Times that a query was held back by its byte budget"),
    ("evicted", "Connections closed for being silent, idle, too slow or congested"),
    ("pings", "Datagrams that asked whether to connect"),
];
/// The name and help of each [`Refusal`].
const REFUSALS: [(&str, &str); 6] = [
    ("busy", "Refusals for want of a seat"),
    ("over_limit", "Refusals of a query that needs more than a limit allows"),
    ("history_gone", "Refusals of a query that needs history which is no longer kept"),
    ("invalid", "Refusals of a request that makes no sense here"),
    ("draining", "Notices that the relay is about to stop"),
    ("congested", "Refusals while the link or the processor is full"),
];

/// A worker's own counts, so that sending touches no shared memory.
#[derive(Default)]
pub(crate) struct Tally([u64; COUNTS.len()]);

impl Tally {
    #[inline]
    pub fn add(&mut self, count: Count, amount: u64) {
        self.0[count as usize] += amount;
    }
}

#[derive(Default)]
pub(crate) struct Metrics {
    counts: [AtomicU64; COUNTS.len()],
    refused: [AtomicU64; REFUSALS.len()],
}

impl Metrics {
    pub fn add(&self, count: Count, amount: u64) {
        self.counts[count as usize].fetch_add(amount, Relaxed);
    }

    pub fn add_refusal(&self, refusal: Refusal) {
        self.refused[refusal as usize].fetch_add(1, Relaxed);
    }

    pub fn report(&self, tally: Tally) {
        for (total, amount) in self.counts.iter().zip(tally.0) {
            total.fetch_add(amount, Relaxed);
        }
    }
}

pub(crate) fn register(shared: &Arc<Shared>, registry: &mut Registry) {
    let registry = registry.sub_registry_with_prefix("relay");
    let mut gauge = |name, help, read: fn(&Shared) -> f64| {
        let shared = shared.clone();
        tickproof_ops::gauge(registry, name, help, move || read(&shared));
    };
    gauge("connections", "Open connections", |shared| shared.admission.sockets.used() as f64);
    gauge("subscribers", "Connections with a query", |shared| shared.admission.seats.used() as f64);
    gauge("max_subscribers", "The most that are admitted", |shared| shared.admission.max_seats as f64);
    gauge("queries", "Queries, weighted by their symbols", |shared| shared.admission.queries.used() as f64);
    gauge("buffered_bytes", "Proofs waiting for a socket", |shared| shared.admission.buffered.used() as f64);
    gauge("backlog", "Jobs waiting to be proven", |shared| shared.backlog.waiting() as f64);
    gauge("load", "The busiest thread's share of time or bytes in use", |shared| {
        shared.admission.highest_pressure().load
    });
    gauge(
        "delay_seconds",
        "How long live updates wait because the link or the processor is full",
        |shared| shared.admission.highest_pressure().delay.as_secs_f64(),
    );
    gauge("disk_free_bytes", "Room on the disk that holds history", |shared| {
        health::free_bytes(&shared.config).unwrap_or(0) as f64
    });
    gauge("faults", "Things that keep it from serving, which /readyz and the log name", |shared| {
        shared.health.lock().faults.len() as f64
    });
    gauge("warnings", "Things that need attention soon, which the log names", |shared| {
        shared.health.lock().warnings.len() as f64
    });
    if let Some(certificate) = shared.config.certificate.clone() {
        let help = "Unix time at which the TLS certificate in use expires";
        tickproof_ops::gauge(registry, "certificate_end_seconds", help, move || {
            certificate.validity().until.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
        });
    }
    for (index, (name, help)) in COUNTS.into_iter().enumerate() {
        let shared = shared.clone();
        tickproof_ops::counter(registry, name, help, move || shared.metrics.counts[index].load(Relaxed));
    }
    for (index, (kind, help)) in REFUSALS.into_iter().enumerate() {
        let (shared, name) = (shared.clone(), format!("refused_{kind}"));
        let read = move || shared.metrics.refused[index].load(Relaxed);
        tickproof_ops::counter(registry, &name, help, read);
    }
}
