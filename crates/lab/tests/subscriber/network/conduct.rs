//! The troubles that a simulated relay can have or make.

use std::time::Duration;

use tickproof_core::RelayList;
use tickproof_core::wire::{Refusal, Verdict};
use tickproof_lab::liar::Mode;

/// How a relay behaves. The default is honest and quick.
#[derive(Clone, Default)]
pub struct Conduct {
    /// It keeps its connections and does nothing.
    pub frozen: bool,
    /// How long after its signing an epoch gets here.
    pub lag: Duration,
    /// It has no epoch that was signed after this time.
    pub cut_off_at: Option<Duration>,
    /// It never says that its upstream has stalled.
    pub hides_stalls: bool,
    /// How long it keeps a nonce before passing it on.
    pub holds_nonces: Duration,
    /// It answers each nonce with the proof for another.
    pub swaps_nonces: bool,
    /// It says that a key before the real one signed the answer to each nonce.
    pub backdates_time: bool,
    /// It serves a subscriber who has said that its key is retired.
    pub uses_retired_keys: bool,
    /// It sends heads and no updates for the queries that contain this.
    pub withholds: Option<&'static str>,
    /// It refuses the queries that contain this.
    pub refuses: Option<(&'static str, Refusal)>,
    /// It adds this many copies of its newest head to whatever it sends.
    pub spare_heads: usize,
    /// It says with its updates that they may be this many milliseconds late.
    pub announces_ms: Option<u32>,
    /// What it says to every ping, whatever is true. `Some(None)` is nothing.
    pub answers_pings: Option<Option<Verdict>>,
    pub draining: bool,
    pub lie: Option<Mode>,
    pub spread: u8,
    pub list: Option<RelayList>,
    /// Each way, on top of a millisecond.
    pub latency: Duration,
    /// On each connection.
    pub bytes_per_second: Option<u32>,
    /// The most epochs in an update of the trees.
    pub piece_epochs: Option<u64>,
    /// The chances that a datagram is lost, that it is repeated, and that it is damaged.
    pub loss: f64,
    pub repeats: f64,
    pub damage: f64,
    /// The chance that a knock, a repair or a ping is lost on its way here.
    pub request_loss: f64,
    /// Each datagram takes up to this much longer.
    pub jitter: Duration,
    /// The time that its one core takes for a new connection, and for a write.
    pub accept_cost: Duration,
    pub write_cost: Duration,
}
