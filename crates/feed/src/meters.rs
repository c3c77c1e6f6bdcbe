//! The numbers that a node publishes about its part in the feed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tickproof_ops::{Registry, counter, gauge};

#[derive(Debug, Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Meters {
    pub followers: Count,
    pub connections: Count,
    pub missing_files: Count,
    pub live_bytes: Count,
    pub history_bytes: Count,
    pub repairs_served: Count,
    pub streamed_epochs: Count,
    pub breaker_trips: Count,
    pub refusals: Count,
    pub nonce_roots_taken: Count,
    pub nonce_roots_offered: Count,
    pub nonce_roots_reoffered: Count,
    pub files_filled: Count,
    pub scrubbed_bytes: Count,
    pub scrubs: Count,
    pub lies: Count,
    pub repairs: Count,
    pub moves: Count,
    pub checkpoints: Count,
}

type Row = (&'static str, &'static str, fn(&Meters) -> &Count);

/// What goes up and down on every node.
const LEVELS: &[Row] = &[
    ("followers", "Followers that are sent live epochs", |m| &m.followers),
    ("connections", "Open links from others", |m| &m.connections),
    ("missing_files", "History files yet to fetch", |m| &m.missing_files),
];

/// What every node counts.
const SERVING: &[Row] = &[
    ("live_bytes", "All that was sent on links, without the headers of UDP, TCP and IP", |m| &m.live_bytes),
    ("history_bytes", "Files, checkpoints and past epochs sent", |m| &m.history_bytes),
    ("repairs_served", "Requests for more pieces of an epoch that were served", |m| &m.repairs_served),
    ("streamed_epochs", "Live epochs sent by TCP, for want of a good path for UDP", |m| &m.streamed_epochs),
    ("breaker_trips", "Times that a path lost too many datagrams to be sent more", |m| &m.breaker_trips),
    ("refusals", "Connections closed to make room for others", |m| &m.refusals),
    ("nonce_roots_taken", "Nonce roots taken from followers", |m| &m.nonce_roots_taken),
    ("nonce_roots_offered", "Nonce batches offered", |m| &m.nonce_roots_offered),
    ("nonce_roots_reoffered", "Nonce batches offered again", |m| &m.nonce_roots_reoffered),
    ("files_filled", "History files fetched and checked", |m| &m.files_filled),
    ("scrubbed_bytes", "Stored history read back in search of damage", |m| &m.scrubbed_bytes),
    ("scrubs", "Times that all stored history has been read back", |m| &m.scrubs),
    ("lies", "Messages from upstream that failed their check", |m| &m.lies),
];

/// What a relay also counts.
const FOLLOWING: &[Row] = &[
    ("repairs", "Requests for more pieces of an epoch", |m| &m.repairs),
    ("moves", "Times that the relay began to follow an upstream", |m| &m.moves),
    ("checkpoints", "Times that the relay started over from a fetched checkpoint", |m| &m.checkpoints),
];

impl Meters {
    pub fn register_serving(self: &Arc<Self>, registry: &mut Registry) {
        for &(name, help, pick) in LEVELS {
            let meters = self.clone();
            gauge(registry, &format!("feed_{name}"), help, move || pick(&meters).get() as f64);
        }
        self.register_counts(registry, SERVING);
    }

    pub fn register_following(self: &Arc<Self>, registry: &mut Registry) {
        self.register_counts(registry, FOLLOWING);
    }

    fn register_counts(self: &Arc<Self>, registry: &mut Registry, rows: &[Row]) {
        for &(name, help, pick) in rows {
            let meters = self.clone();
            counter(registry, &format!("feed_{name}"), help, move || pick(&meters).get());
        }
    }
}
