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
    /// Strangers that were not answered.
    pub ignored: u64,
    /// Leases that are open now.
    pub leases: usize,
    /// Idle connections that subscribers keep in case their own relays fail.
    pub standbys: usize,
    /// Leases that wait to catch up.
    pub catch_ups: usize,
    /// Bytes that wait for their subscribers.
    pub buffered_bytes: usize,
    /// The longest wait of a live update in the last second or two, the link's standing queue included.
    pub wait: Nanos,
    /// The share of its capacity that is in use, of the processor, the rate or the link, up to 1.
    pub load: f64,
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
    /// The share of marked packets that it has lately lost.
    pub loss: f64,
    /// Rounds of marks that have been judged.
    pub rounds: u64,
    /// Those that cut the rates, mostly for loss.
    pub cuts_for_loss: u64,
    /// Those that cut them mostly for a queue.
    pub cuts_for_queue: u64,
}
