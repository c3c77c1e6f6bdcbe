//! What a machine tells its operator.

use tickproof_core::Nanos;

/// What a machine has done, and how it stands.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stats {
    /// Bundles of updates sent.
    pub bundles: u64,
    /// Those of them that were proven as jobs.
    pub pieces: u64,
    /// Datagrams sent.
    pub datagrams: u64,
    /// Bytes sent, on all transports.
    pub bytes: u64,
    /// Requests that sent a lease back, or named holes.
    pub repairs: u64,
    /// Live updates that waited so long that they became catch-ups.
    pub shed: u64,
    /// Leases opened.
    pub admitted: u64,
    /// Subscribers and queries that were told no.
    pub refused: u64,
    /// Strangers that were not answered, or only told to ask later.
    pub ignored: u64,
    /// Tokens that were checked. One that comes again is not.
    pub tokens: u64,
    /// Leases that are open now.
    pub leases: usize,
    /// Idle connections that subscribers keep in case their own relays fail.
    pub standbys: usize,
    /// Those of them that wait for a seat.
    pub waiting: usize,
    /// Leases that wait to catch up.
    pub catch_ups: usize,
    /// Bytes that wait for their subscribers.
    pub buffered_bytes: usize,
    /// The longest recent wait of a live update.
    pub wait: Nanos,
    /// Since when the first of the light leases has waited for its turn.
    pub waiting_since: Option<Nanos>,
    /// The share of its capacity that live updates would take with no merging. It may be over 1.
    pub load: f64,
    /// The share of the leases that get one update for two epochs.
    pub merging: f64,
    /// Whether there is no room for all who would join.
    pub is_shut: bool,
    /// Whether they are refused, too.
    pub is_full: bool,
    /// What is known of the link.
    pub link: LinkStats,
}

/// The rates at which a machine sends, and what has set them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkStats {
    /// The packets a second that the link is thought to take.
    pub packets_per_second: f64,
    /// The bytes a second that it is thought to take.
    pub bytes_per_second: f64,
    /// The share of that which live updates need.
    pub usage: f64,
    /// The queue that stands on it.
    pub queue: Nanos,
    /// The share of marked packets that it has lately lost or held up.
    pub loss: f64,
    /// Rounds of marks that have been judged.
    pub rounds: u64,
    /// Those that cut the rates.
    pub cuts: u64,
}
