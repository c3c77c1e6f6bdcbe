//! `topology.toml`: what an operator decides before a feed starts.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::addresses::{NodeAddresses, check_address};
use crate::files;

/// Shorter epochs leave no time to commit. With longer ones, no result could stay fresh.
const EPOCH_MS: std::ops::RangeInclusive<u64> = 10..=1000;

/// Each further member slows every commit, and a restart must hear from all of them.
const MAX_NODES: usize = 9;

/// The machines and settings of a new feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// The length of an epoch. It must divide a second.
    pub epoch_ms: u64,
    /// When epoch 0 starts, rounded down to a whole epoch; by default now.
    pub genesis_ns: Option<u64>,
    /// Seconds after which the nodes delete trades; by default they never do.
    pub retention_s: Option<u64>,
    /// The relays that `feed.toml` lists, as `host:port`.
    pub relays: Vec<String>,
    /// The operator's own relays, which feed the others in place of the exchange nodes; by default there are none.
    pub upstreams: Vec<String>,
    /// The exchange nodes, which are numbered from 0.
    pub exchange: Vec<NodeAddresses>,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            epoch_ms: 100,
            genesis_ns: None,
            retention_s: None,
            relays: Vec::new(),
            upstreams: Vec::new(),
            exchange: Vec::new(),
        }
    }
}

impl Topology {
    /// Reads and checks a topology file.
    pub fn load(path: &Path) -> Result<Self> {
        let topology: Self = files::read_toml(path)?;
        topology.check().map(|()| topology)
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            EPOCH_MS.contains(&self.epoch_ms) && 1000u64.is_multiple_of(self.epoch_ms),
            "epoch_ms must divide 1000 and be at least {}",
            EPOCH_MS.start()
        );
        files::check_retention(self.retention_s)?;
        ensure!(
            (1..=MAX_NODES).contains(&self.exchange.len()),
            "list 1 to {MAX_NODES} [[exchange]] nodes; 3 or 5 are usual"
        );
        self.exchange.iter().try_for_each(NodeAddresses::check)?;
        self.relays.iter().try_for_each(|address| check_address(tickproof_feed::wire::endpoint(address)))?;
        self.upstreams.iter().try_for_each(|address| check_address(address))?;
        let mut seen = BTreeSet::new();
        for address in self
            .exchange
            .iter()
            .flat_map(|node| [&node.address, &node.feed])
            .chain(&self.relays)
            .chain(&self.upstreams)
        {
            ensure!(seen.insert(address), "{address} is listed twice");
        }
        Ok(())
    }
}
