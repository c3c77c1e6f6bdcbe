//! A relay's settings.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tickproof_core::FeedFile;
use tickproof_delivery::relay as machine;
use tickproof_forest::Retention;
use tickproof_proving::Tamper;
use tickproof_udp::Interface;

use crate::Certificate;

/// All that a relay needs, none of it a secret of the exchange's.
#[derive(Clone)]
pub struct Config {
    /// The feed's public file.
    pub feed: FeedFile,
    /// Where history is kept. Erasing it loses nothing that cannot be fetched again.
    pub dir: PathBuf,
    /// Where to take the feed from. If empty, the feed file's upstreams.
    pub upstreams: Vec<String>,
    /// How its upstreams know it. Without them it is a stranger there.
    pub credentials: Option<tickproof_feed::Credentials>,
    /// Makes it the archive of the members with these feed addresses. It then follows them in place of the feed file's
    /// upstreams, keeps all history whatever the settings below say, and syncs each epoch.
    pub archive_of: Option<Vec<String>>,
    /// What it gives to relays that follow it.
    pub feed_limits: tickproof_feed::Limits,
    /// The UDP port from which it sends them epochs, or 0 for any.
    pub feed_port: u16,
    /// How long single trades are kept: by default the longest window that needs them, and 15 minutes to resume.
    pub keep_trades: Duration,
    /// How long summaries are kept: by default the longest window of all, and an hour to resume.
    pub keep_summaries: Duration,
    /// Threads that send live updates. Four times as many, at lower priorities, prove catch-ups and first windows.
    pub threads: usize,
    /// Whether subscribers may use datagrams, on the listener's port.
    pub datagrams: bool,
    /// The interface on which datagrams leave as raw frames, at half a socket's cost. It is off by default because
    /// they pass by the firewall and traffic control, and need `CAP_NET_RAW`. Turn it on where the relay's processor is
    /// what limits it. See `journal/raw-frames.md`.
    pub raw: Option<Arc<Interface>>,
    /// Lets subscribers use TLS on the listener's port.
    pub certificate: Option<Arc<Certificate>>,
    /// Refuses subscribers who do not use TLS, which leaves out datagrams too.
    pub tls_only: bool,
    /// On a closed feed, where each holder's usage is written, if not to `usage.jsonl` in `dir`.
    pub usage: Option<PathBuf>,
    /// Makes each live thread lie. Only tests set it.
    pub tamper: Option<Arc<dyn Fn() -> Box<dyn Tamper> + Send + Sync>>,
    /// What subscribers may use.
    pub limits: Limits,
}

/// What subscribers may use of a relay. Past a limit it refuses or delays, and never sends less.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Leases. A subscriber has one, or two while it uses both datagrams and a connection.
    pub subscribers: usize,
    /// Open files, if fewer than the process may have. Each connection takes one.
    pub files: usize,
    /// The share of the connections that is kept for subscribers who resume.
    pub reserve: f64,
    /// Queries in all, where each counts once for every kilobyte of its memory.
    pub queries: usize,
    /// Queries in one lease.
    pub queries_per_subscriber: usize,
    /// One query's bytes a second. The default admits every trade of a busy symbol, but not of the market.
    pub query_bytes_per_second: u64,
    /// Bytes a second to all subscribers together.
    pub bytes_per_second: Option<u64>,
    /// Packets a second at any moment, however free the link seems, since networks drop bursts.
    pub packets_per_second: u64,
    /// Proofs in memory that subscribers have not read yet.
    pub buffered_bytes: usize,
    /// History in memory that proofs have read.
    pub cache_bytes: usize,
    /// History on disk. The oldest goes early to stay below it.
    pub disk_bytes: Option<u64>,
    /// Whether joiners are refused while live updates wait too long. Turn it off only to measure capacity.
    pub admission: bool,
}

impl Default for Limits {
    fn default() -> Self {
        let (usual, quarter) = (machine::Limits::default(), tickproof_ops::memory_limit_bytes() / 4);
        Self {
            subscribers: usual.subscribers,
            files: usize::MAX,
            reserve: usual.reserve,
            queries: usual.queries.min(quarter / 1024),
            queries_per_subscriber: usual.queries_per_subscriber,
            query_bytes_per_second: 2 << 20,
            bytes_per_second: usual.bytes_per_second,
            packets_per_second: usual.packets_per_second,
            buffered_bytes: quarter.min(2 * usual.buffered_bytes),
            cache_bytes: quarter,
            disk_bytes: None,
            admission: usual.admission,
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
            credentials: None,
            archive_of: None,
            feed_limits: tickproof_feed::Limits::RELAY,
            feed_port: 0,
            keep_trades: Duration::from_secs(75 * 60),
            // A `SINCE` window or a daily step lasts up to 27 hours when clocks go back, and its subscriber may be behind.
            keep_summaries: Duration::from_secs(28 * 3600),
            threads: std::thread::available_parallelism().map_or(1, usize::from).min(4),
            datagrams: true,
            raw: None,
            certificate: None,
            tls_only: false,
            usage: None,
            tamper: None,
            limits: Limits::default(),
        }
    }

    /// Fails if the settings contradict each other, or the folder.
    pub fn check(&self) -> Result<()> {
        ensure!(self.threads > 0, "a relay needs a thread");
        ensure!(self.certificate.is_some() || !self.tls_only, "a relay needs a certificate to use only TLS");
        ensure!(self.uses_datagrams() || self.raw.is_none(), "only datagrams leave as raw frames");
        ensure!(
            !self.is_archive() || self.limits.disk_bytes.is_none(),
            "the archive deletes nothing, so it takes no limit on disk"
        );
        crate::archive::check_folder(self)
    }

    pub(crate) fn is_archive(&self) -> bool {
        self.archive_of.is_some()
    }

    pub(crate) fn uses_datagrams(&self) -> bool {
        self.datagrams && !self.tls_only
    }

    /// One worker's, in a relay that has files for so many `streams`. Its sockets may buffer as much again.
    pub(crate) fn machine_limits(&self, streams: usize) -> machine::Limits {
        let Limits { subscribers, reserve, queries, queries_per_subscriber, admission, .. } = self.limits;
        let share = |all: u64| all.div_ceil(self.threads as u64);
        machine::Limits {
            subscribers,
            streams,
            reserve,
            queries,
            queries_per_subscriber,
            bytes_per_second: self.limits.bytes_per_second.map(share),
            packets_per_second: share(self.limits.packets_per_second),
            buffered_bytes: self.limits.buffered_bytes / 2,
            machines: self.threads,
            admission,
            ..machine::Limits::default()
        }
    }

    pub(crate) fn proving(&self) -> tickproof_proving::Config {
        tickproof_proving::Config {
            feed: self.feed.feed,
            lowest_serial: self.feed.lowest_serial,
            query_bytes_per_second: self.limits.query_bytes_per_second,
        }
    }

    fn epoch(&self) -> Duration {
        Duration::from_nanos(self.feed.feed.epoch_ns)
    }

    /// How many whole epochs fit in `span`.
    pub(crate) fn epochs_in(&self, span: Duration) -> u64 {
        (span.as_nanos() / self.epoch().as_nanos()) as u64
    }

    pub(crate) fn retention(&self) -> Retention {
        if self.is_archive() {
            return Retention::FOR_EVER;
        }
        let epochs =
            |span: Duration| self.epochs_in(span.saturating_add(self.epoch() - Duration::from_nanos(1)));
        Retention {
            trades_epochs: epochs(self.keep_trades),
            pages_epochs: epochs(self.keep_summaries.max(self.keep_trades)),
        }
    }
}
