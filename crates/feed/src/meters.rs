//! The numbers that a node publishes about its part in the feed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tickproof_ops::{Registry, counter};

#[derive(Debug, Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Meters {
    pub pushed_bytes: Count,
    pub pulled_bytes: Count,
    pub notice_bytes: Count,
    pub history_bytes: Count,
    pub refusals: Count,
    pub nonce_roots_taken: Count,
    pub nonce_roots_offered: Count,
    pub nonce_roots_reoffered: Count,
    pub files_filled: Count,
    pub scrubbed_bytes: Count,
    pub scrubs: Count,
    pub lies: Count,
    pub pulls: Count,
    pub parent_changes: Count,
    pub checkpoints: Count,
}

type Row = (&'static str, &'static str, fn(&Meters) -> &Count);

/// What every node counts.
pub(crate) const SERVING: &[Row] = &[
    ("pushed_bytes", "Epochs pushed to followers that hold a slot", |m| &m.pushed_bytes),
    ("pulled_bytes", "Epochs and checkpoints sent on request", |m| &m.pulled_bytes),
    ("notice_bytes", "Heads, time proofs and other small frames sent", |m| &m.notice_bytes),
    ("history_bytes", "History files sent", |m| &m.history_bytes),
    ("refusals", "Connections refused for a limit", |m| &m.refusals),
    ("nonce_roots_taken", "Nonce roots taken from followers", |m| &m.nonce_roots_taken),
    ("nonce_roots_offered", "Nonce batches offered", |m| &m.nonce_roots_offered),
    ("nonce_roots_reoffered", "Nonce batches offered again", |m| &m.nonce_roots_reoffered),
    ("files_filled", "History files fetched and checked", |m| &m.files_filled),
    ("scrubbed_bytes", "Stored history read back in search of damage", |m| &m.scrubbed_bytes),
    ("scrubs", "Times that all stored history has been read back", |m| &m.scrubs),
    ("lies", "Messages from upstream that failed their check", |m| &m.lies),
];

/// What a relay also counts.
pub(crate) const FOLLOWING: &[Row] = &[
    ("pulls", "Requests for epochs that no parent pushed in time", |m| &m.pulls),
    ("parent_changes", "Times that a new parent was taken", |m| &m.parent_changes),
    ("checkpoints", "Times that the relay started over from a fetched checkpoint", |m| &m.checkpoints),
];

impl Meters {
    pub fn register(self: &Arc<Self>, registry: &mut Registry, rows: &[Row]) {
        for &(name, help, pick) in rows {
            let meters = self.clone();
            counter(registry, &format!("feed_{name}"), help, move || pick(&meters).get());
        }
    }
}
