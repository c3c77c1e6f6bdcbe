//! `topology.toml`: what an operator decides before a feed starts.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::Sites;
use tickproof_feed::Holder;
use tickproof_feed::wire::endpoint;

use crate::addresses::{NodeAddresses, check_address, check_relay_address};
use crate::files;

/// Shorter epochs leave no time to commit. With longer ones, no result could stay fresh.
const EPOCH_MS: std::ops::RangeInclusive<u64> = 10..=1000;

/// Each further member slows every commit, and a restart must hear from all of them.
const MAX_NODES: usize = 9;

/// The value of `archive` that declines one.
const NO_ARCHIVE: &str = "none";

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
    /// The relays that `feed.toml` lists, as `host:port` or a URL.
    pub relays: Vec<String>,
    /// Their regions, companies and weights.
    #[serde(skip_serializing_if = "Sites::is_empty")]
    pub sites: Sites,
    /// The operator's own relays, which feed the others in place of the exchange nodes; by default there are none.
    pub upstreams: Vec<String>,
    /// The operator's relay that keeps all history, as `host:port`, or `none`. A file may leave it out only if every
    /// exchange node is on a loopback address.
    pub archive: Option<String>,
    /// More relays of the operator's, which only store each epoch. A file that names an archive and no upstream must
    /// have this list, even if it is empty, unless every exchange node is on a loopback address.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnesses: Option<Vec<String>>,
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
            sites: Sites::new(),
            upstreams: Vec::new(),
            archive: None,
            witnesses: None,
            exchange: Vec::new(),
        }
    }
}

impl Topology {
    /// Reads and checks a topology file.
    pub fn load(path: &Path) -> Result<Self> {
        let topology: Self = files::read_toml(path)?;
        topology.check()?;
        if topology.exchange.iter().all(|node| is_loopback(&node.feed)) {
            return Ok(topology);
        }
        ensure!(
            topology.archive_address().is_none()
                || !topology.upstreams.is_empty()
                || topology.witnesses.is_some(),
            "{} names no relay of yours besides the archive. With two, a trade is acknowledged only once one of them has \
             synced it. Add witnesses = [\"HOST:PORT\"] above the first [[exchange]], or witnesses = [] to do without",
            path.display()
        );
        ensure!(
            topology.archive.is_some(),
            "{} names no archive, which is a relay of yours that keeps all history so that a restore loses none. Add \
             archive = \"HOST:PORT\" above the first [[exchange]], or archive = \"{NO_ARCHIVE}\" to do without",
            path.display()
        );
        Ok(topology)
    }

    /// Where the archive is, if there is one.
    pub fn archive_address(&self) -> Option<&str> {
        self.archive.as_deref().filter(|archive| *archive != NO_ARCHIVE)
    }

    /// The operator's relays that are neither upstreams nor the archive.
    pub fn witnesses(&self) -> &[String] {
        self.witnesses.as_deref().unwrap_or_default()
    }

    /// The address and holder of each relay but the archive, and the name of its file of credentials.
    pub fn credentials(&self) -> impl Iterator<Item = (&String, Holder, String)> {
        let kinds = [
            ("upstream", Holder::Operator, &self.upstreams[..]),
            ("witness", Holder::Operator, self.witnesses()),
            ("relay", Holder::Company, &self.relays),
        ];
        kinds.into_iter().flat_map(|(stem, holder, addresses)| {
            addresses
                .iter()
                .enumerate()
                .map(move |(number, address)| (address, holder, format!("{stem}-{number}.toml")))
        })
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
        let relays = self.relays.iter().map(String::as_str).chain(self.archive_address()).map(endpoint);
        self.relays.iter().try_for_each(|address| check_relay_address(address))?;
        self.archive_address().map(endpoint).into_iter().try_for_each(check_address)?;
        for address in self.sites.keys() {
            ensure!(self.relays.contains(address), "[sites] has {address:?}, which is not one of `relays`");
        }
        self.upstreams.iter().chain(self.witnesses()).try_for_each(|address| check_address(address))?;
        let mut seen = BTreeSet::new();
        for address in self
            .exchange
            .iter()
            .flat_map(|node| [&node.address, &node.feed])
            .chain(&self.upstreams)
            .chain(self.witnesses())
            .map(String::as_str)
            .chain(relays)
        {
            ensure!(seen.insert(address), "{address} is listed twice");
        }
        Ok(())
    }
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}
