//! A relay's settings.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tickproof_core::FeedFile;
use tickproof_forest::Retention;

use crate::Certificate;

/// Subscribers take a result that is much later than this for lost, and ask for it again.
pub const MAX_LINGER: Duration = Duration::from_millis(100);

/// All that a relay needs, none of it a secret of the exchange's.
#[derive(Clone, Debug)]
pub struct Config {
    /// The feed's public file.
    pub feed: FeedFile,
    /// Where history is kept. Erasing it loses nothing that cannot be fetched again.
    pub dir: PathBuf,
    /// Where to take the feed from. If empty, the exchange and the listed relays.
    pub upstreams: Vec<String>,
    /// Other relays that it passes whole epochs on to.
    pub feed_slots: usize,
    /// How long single trades are kept: by default the longest window that needs them, and 15 minutes to resume.
    pub keep_trades: Duration,
    /// How long summaries are kept: by default the longest window of all, and an hour to resume.
    pub keep_summaries: Duration,
    /// Threads that send live updates. Twice as many, at a lower priority, prove first windows.
    pub threads: usize,
    /// Whether subscribers may have small updates by datagram, from the listener's port.
    pub datagrams: bool,
    /// Live updates a second within an epoch's burst, since networks drop bursts. 0 sends them all at once.
    pub pace: u64,
    /// How long a result may wait to share a packet with the next of its query. At most [`MAX_LINGER`].
    pub linger: Duration,
    /// Lets subscribers use TLS on the listener's port.
    pub certificate: Option<Arc<Certificate>>,
    /// Refuses subscribers who do not use TLS, which leaves out datagrams too.
    pub tls_only: bool,
    /// What subscribers may use.
    pub limits: Limits,
}

/// What subscribers may use of a relay. Past a limit it refuses or delays, and never sends less.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections with a query. The limit on open files lowers this.
    pub subscribers: usize,
    /// The share of the seats that open files allow which is kept for subscribers who resume.
    pub reserve: f64,
    /// Open files, if fewer than the process may have.
    pub files: usize,
    /// Queries in all, where a long list of symbols counts as several. Each takes under a kilobyte.
    pub queries: usize,
    /// Queries on one connection, which share a write and so delay one another.
    pub queries_per_connection: usize,
    /// One query's bytes a second. The default admits every trade of a busy symbol, but not of the market.
    pub query_bytes_per_second: u64,
    /// Bytes a second to all subscribers together.
    pub bytes_per_second: Option<u64>,
    /// Proofs in memory that sockets have not taken yet.
    pub buffered_bytes: usize,
    /// The share of a thread's time, or of `bytes_per_second`, that live updates may take before new
    /// subscribers are refused. Those who resume are admitted up to half as much again.
    pub load: f64,
    /// History on disk. The oldest goes early to stay below it.
    pub disk_bytes: Option<u64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            subscribers: usize::MAX,
            reserve: 0.04,
            files: usize::MAX,
            queries: 250_000,
            queries_per_connection: 1024,
            query_bytes_per_second: 2 << 20,
            bytes_per_second: None,
            buffered_bytes: 256 << 20,
            load: 0.6,
            disk_bytes: None,
        }
    }
}

impl Config {
    /// The default settings.
    pub fn new(feed: FeedFile, dir: PathBuf) -> Self {
        Self {
            feed,
            dir,
            upstreams: Vec::new(),
            feed_slots: tickproof_feed::Limits::RELAY.slots,
            keep_trades: Duration::from_secs(75 * 60),
            keep_summaries: Duration::from_secs(25 * 3600),
            threads: std::thread::available_parallelism().map_or(1, usize::from).min(4),
            datagrams: true,
            pace: 200_000,
            linger: Duration::ZERO,
            certificate: None,
            tls_only: false,
            limits: Limits::default(),
        }
    }

    pub(crate) fn epoch(&self) -> Duration {
        Duration::from_nanos(self.feed.feed.epoch_ns)
    }

    /// How many whole epochs fit in `span`.
    pub(crate) fn epochs_in(&self, span: Duration) -> u64 {
        (span.as_nanos() / self.epoch().as_nanos()) as u64
    }

    pub(crate) fn retention(&self) -> Retention {
        let epochs =
            |span: Duration| self.epochs_in(span.saturating_add(self.epoch() - Duration::from_nanos(1)));
        Retention {
            trades_epochs: epochs(self.keep_trades),
            pages_epochs: epochs(self.keep_summaries.max(self.keep_trades)),
        }
    }
}
