//! What `/metrics` shows.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tickproof_client::Event;
use tickproof_ops::{Registry, counter, gauge};

use crate::hub::Hub;

#[derive(Default)]
pub(crate) struct Counts {
    pub requests: AtomicU64,
    pub unavailable: AtomicU64,
    pub sent_bytes: AtomicU64,
    results: AtomicU64,
    stale: AtomicU64,
    rejected: AtomicU64,
    switches: AtomicU64,
}

/// A name, its help, and how it is read.
type Gauge = (&'static str, &'static str, fn(&Hub) -> usize);
type Counter = (&'static str, &'static str, fn(&Counts) -> &AtomicU64);

const GAUGES: [Gauge; 5] = [
    ("readers", "Open /watch streams", |hub| hub.readers.taken()),
    ("max_readers", "The most readers that the limits admit", |hub| hub.readers.most),
    ("subscriptions", "Subscriptions at relays", |hub| hub.subscriptions.taken()),
    ("max_subscriptions", "The most subscriptions that the limits admit", |hub| hub.subscriptions.most),
    ("replays", "Subscriptions that started in the past and have not caught up", |hub| hub.replays.taken()),
];

const COUNTERS: [Counter; 7] = [
    ("requests", "Requests for any path", |counts| &counts.requests),
    ("unavailable", "Requests for /query or /watch that got status 503", |counts| &counts.unavailable),
    ("sent_bytes", "Bytes of events sent to readers", |counts| &counts.sent_bytes),
    ("results", "Results verified", |counts| &counts.results),
    ("stale", "Times that a subscription turned stale", |counts| &counts.stale),
    ("rejected", "Messages from relays that failed verification", |counts| &counts.rejected),
    ("switches", "Times that a subscription changed its relay or transport", |counts| &counts.switches),
];

impl Counts {
    pub fn note(&self, event: &Event) {
        let count = match event {
            Event::Result { .. } | Event::Unchanged { .. } => &self.results,
            Event::Stale { .. } => &self.stale,
            Event::Rejected { .. } => &self.rejected,
            Event::Switched { .. } => &self.switches,
            _ => return,
        };
        count.fetch_add(1, Relaxed);
    }
}

pub(crate) fn registry(hub: &Arc<Hub>) -> Registry {
    let mut registry = Registry::with_prefix("tickproof");
    let own = registry.sub_registry_with_prefix("serve");
    for (name, help, read) in GAUGES {
        let hub = hub.clone();
        gauge(own, name, help, move || read(&hub) as f64);
    }
    for (name, help, read) in COUNTERS {
        let hub = hub.clone();
        counter(own, name, help, move || read(&hub.counts).load(Relaxed));
    }
    registry
}
