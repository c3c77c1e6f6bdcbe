//! A relay's settings.

use std::path::PathBuf;
use std::time::Duration;

use tickproof_core::FeedFile;
use tickproof_forest::Retention;

/// All that a relay needs, none of it a secret of the exchange's.
#[derive(Clone, Debug)]
pub struct Config {
    /// The feed's public file.
    pub feed: FeedFile,
    /// Where history is kept. Erasing it loses nothing that cannot be fetched again.
    pub dir: PathBuf,
    /// Where to take the feed from. If empty, the exchange and the listed relays.
    pub upstreams: Vec<String>,
    /// How long single trades are kept: by default the longest window that needs them, and 15 minutes to resume.
    pub keep_trades: Duration,
    /// How long summaries are kept: by default the longest window of all, and an hour to resume.
    pub keep_summaries: Duration,
    /// Threads that serve connections.
    pub threads: usize,
    /// What subscribers may use.
    pub limits: Limits,
}

/// What subscribers may use of a relay.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections.
    pub subscribers: usize,
}

impl Config {
    /// The default settings.
    pub fn new(feed: FeedFile, dir: PathBuf) -> Self {
        Self {
            feed,
            dir,
            upstreams: Vec::new(),
            keep_trades: Duration::from_secs(75 * 60),
            keep_summaries: Duration::from_secs(25 * 3600),
            threads: std::thread::available_parallelism().map_or(1, usize::from).min(4),
            limits: Limits { subscribers: 19_000 },
        }
    }

    pub(crate) fn retention(&self) -> Retention {
        let epochs = |span: Duration| span.as_nanos().div_ceil(self.feed.feed.epoch_ns.into()) as u64;
        Retention {
            trades_epochs: epochs(self.keep_trades),
            pages_epochs: epochs(self.keep_summaries.max(self.keep_trades)),
        }
    }
}
