//! What a node gives to those that follow it.

use std::time::Duration;

/// A feed server's limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// What its line carries, if that is known: see [`Line`](crate::sender::Line).
    pub bytes_per_s: Option<u64>,
    /// Strangers, which are callers without credentials, that are sent live epochs unasked.
    pub slots: usize,
    /// Connections of strangers and of callers that have yet to say who they are, half each.
    pub connections: usize,
    /// How fast stored history is read back in search of damage.
    pub scrub_bytes_per_s: u64,
    /// The least time from the start of one such reading to the next.
    pub scrub_every: Duration,
}

impl Limits {
    /// For an exchange node.
    pub const EXCHANGE: Self = Self {
        bytes_per_s: None,
        slots: 4,
        connections: 512,
        scrub_bytes_per_s: 4 << 20,
        scrub_every: Duration::from_secs(3600),
    };

    /// For a relay, whose descriptors are mostly for subscribers.
    pub const RELAY: Self = Self { slots: 10, connections: 256, ..Self::EXCHANGE };
}
