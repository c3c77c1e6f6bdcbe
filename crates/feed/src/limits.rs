//! What a node gives to those that follow it.

use std::time::Duration;

/// A feed server's limits. A *listed* caller is an exchange node or a relay on the operator's list, and
/// all others are *strangers*, who share one allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Followers that are pushed whole epochs. Egress is this many copies of the feed.
    pub slots: usize,
    /// Connections of all kinds.
    pub connections: usize,
    /// Connections from strangers.
    pub strangers: usize,
    /// Epochs and checkpoints on request, for each listed caller and for all strangers together.
    pub pull_bytes_per_s: u64,
    /// History files for all listed callers together. Strangers get a quarter as much again.
    pub history_bytes_per_s: u64,
    /// How fast stored history is read back in search of damage.
    pub scrub_bytes_per_s: u64,
    /// The least time from the start of one such reading to the next.
    pub scrub_every: Duration,
}

impl Limits {
    /// For an exchange node. Three nodes feed 12 relays, which feed 120 more.
    pub const EXCHANGE: Self = Self {
        slots: 4,
        connections: 4096,
        strangers: 128,
        pull_bytes_per_s: 64 << 20,
        history_bytes_per_s: 256 << 20,
        scrub_bytes_per_s: 4 << 20,
        scrub_every: Duration::from_secs(3600),
    };

    /// For a relay, whose descriptors are mostly for subscribers.
    pub const RELAY: Self = Self { slots: 10, connections: 256, strangers: 64, ..Self::EXCHANGE };
}
