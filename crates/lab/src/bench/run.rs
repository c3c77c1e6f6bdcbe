//! What every process of one benchmark run agrees on beforehand.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::FeedFile;
use tickproof_exchange::Operator;

use crate::market::Market;
use crate::workload::Workload;

/// Nanoseconds in a millisecond.
pub const MS: u64 = 1_000_000;
/// Nanoseconds in a second.
pub const SECOND: u64 = 1000 * MS;

/// One run of a workload against one feed. All times are nanoseconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// What is run.
    pub workload: Workload,
    /// Against what.
    pub feed: FeedFile,
    /// When the measurement starts.
    pub start_ns: u64,
    /// On a closed feed, where `operator.toml` is on this machine.
    #[serde(skip)]
    pub operator_file: Option<PathBuf>,
}

impl Run {
    /// Checks that the workload fits the feed.
    pub fn new(workload: Workload, feed: FeedFile, start_ns: u64) -> Result<Self> {
        ensure!(start_ns >= feed.feed.genesis_ns, "the start is before the feed's first epoch");
        workload.check_queries(&feed.feed)?;
        Ok(Self { workload, feed, start_ns, operator_file: None })
    }

    /// The same, if `network` is the folder that `init` wrote. A closed feed needs that.
    pub fn in_folder(self, network: &Path) -> Self {
        Self { operator_file: self.feed.closed.as_ref().map(|_| network.join("operator.toml")), ..self }
    }

    /// On a closed feed, who issues the subscribers' tokens and lets the audit in.
    pub fn operator(&self) -> Result<Option<Operator>> {
        self.operator_file.as_ref().map(Operator::load).transpose()
    }

    /// The measured span.
    pub fn span(&self) -> Range<u64> {
        self.start_ns..self.at(self.workload.duration)
    }

    /// How many seconds the span has, a last part of one included.
    pub fn seconds(&self) -> usize {
        self.workload.duration.as_secs_f64().ceil() as usize
    }

    /// The time that long after the start.
    pub fn at(&self, offset: Duration) -> u64 {
        self.start_ns + offset.as_nanos() as u64
    }

    /// The market. Its millisecond 0 is the feed's genesis, so that history can be written before the start is known.
    pub fn market(&self) -> Result<Market> {
        let mut spec = self.workload.market.clone();
        let lead = Duration::from_nanos(self.start_ns - self.feed.feed.genesis_ns);
        spec.burst.iter_mut().for_each(|burst| burst.at += lead);
        Market::new(&spec, self.workload.seed)
    }

    /// The market's millisecond at a time.
    pub fn market_ms(&self, time_ns: u64) -> i64 {
        (time_ns.saturating_sub(self.feed.feed.genesis_ns) / MS) as i64
    }

    /// When a millisecond of the market is due.
    pub fn market_time_ns(&self, ms: i64) -> u64 {
        self.feed.feed.genesis_ns + ms as u64 * MS
    }
}

#[cfg(test)]
impl Run {
    /// On a feed that began at time 0, with epochs of 100 ms and no relays.
    pub fn example(workload: &str, start_ns: u64) -> Self {
        use tickproof_core::{Digest, Feed, PublicKey};
        let feed = FeedFile::new(
            Feed { id: Digest([0; 32]), root_key: PublicKey([0; 32]), genesis_ns: 0, epoch_ns: 100 * MS },
            vec![],
            vec![],
        );
        Self::new(workload.parse().unwrap(), feed, start_ns).unwrap()
    }
}

/// The wall clock as it was first read, carried on by the monotonic one.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    instant: Instant,
    unix_ns: u64,
}

impl Clock {
    /// Reads the wall clock.
    pub fn start() -> Self {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { instant: Instant::now(), unix_ns: unix.as_nanos() as u64 }
    }

    /// Nanoseconds since 1970.
    #[inline]
    pub fn now_ns(&self) -> u64 {
        self.unix_ns + self.instant.elapsed().as_nanos() as u64
    }

    /// How long until a time, or zero if it has passed.
    pub fn until(&self, time_ns: u64) -> Duration {
        Duration::from_nanos(time_ns.saturating_sub(self.now_ns()))
    }

    /// Blocks until a time.
    pub fn sleep_until(&self, time_ns: u64) {
        std::thread::sleep(self.until(time_ns));
    }
}
