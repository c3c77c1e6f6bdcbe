//! `topology.toml`: what an operator decides before a feed starts.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::Sites;
use tickproof_feed::Holder;
use tickproof_feed::wire::endpoint;
use tickproof_protocol::RelayList;

use crate::addresses::{NodeAddresses, check_address, check_relay_address};
use crate::files;
use crate::ledger::Witnesses;

/// Shorter epochs leave no time to commit. With longer ones, no result could stay fresh.
const EPOCH_MS: std::ops::RangeInclusive<u64> = 10..=1000;

/// Each further member slows every commit, and a restart must hear from all of them.
const MAX_NODES: usize = 9;

/// With fewer, one machine could stop trading or lose an acknowledged trade.
const LEAST_WITNESSES: usize = 3;

/// Who may read a new feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Openness {
    /// Anybody who has `feed.toml`.
    Open,
    /// Subscribers with a token, and relays with credentials.
    Closed,
}

/// The machines and settings of a new feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    /// Who may read it. A file may leave that out, for an open feed, only if every exchange node is on a loopback address.
    pub access: Option<Openness>,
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
    /// The witness that keeps all history, as `host:port`. A file may leave it out only if every exchange node is on a
    /// loopback address.
    pub archive: Option<String>,
    /// The other relays of the operator's that store each epoch before its trades are acknowledged. With the archive, a file
    /// must name three, or one if every exchange node is on a loopback address.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnesses: Option<Vec<String>>,
    /// The exchange nodes, which are numbered from 0.
    pub exchange: Vec<NodeAddresses>,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            access: None,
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
        let mut topology: Self = files::read_toml(path)?;
        if let Self { archive: Some(archive), witnesses: Some(others), .. } = &mut topology {
            others.retain(|it| endpoint(it) != endpoint(archive));
        }
        let feeds = topology.exchange.iter().map(|node| &node.feed);
        let advice = || {
            format!(
                "{} needs more relays of your own. Above the first [[exchange]], put archive = \"HOST:PORT\" for the one that \
                 keeps all history, and witnesses = [\"HOST:PORT\", \"HOST:PORT\"] for two more",
                path.display()
            )
        };
        let has_archive =
            topology.archive.as_ref().map_or(feeds.clone().all(|it| is_loopback(it)), |it| it != "none");
        ensure!(has_archive, advice());
        check_count(topology.all_witnesses().present.len(), feeds.clone()).with_context(advice)?;
        ensure!(
            topology.access.is_some() || feeds.clone().all(|it| is_loopback(it)),
            "{} must say who may read the feed. Above the first [[exchange]], put access = \"open\" for anybody who has \
             feed.toml, or access = \"closed\" for subscribers with a token",
            path.display()
        );
        topology.check().map(|()| topology)
    }

    /// Where the archive is, if there is one.
    pub fn archive_address(&self) -> Option<&str> {
        self.archive.as_deref()
    }

    /// The witnesses apart from the archive.
    pub fn witnesses(&self) -> &[String] {
        self.witnesses.as_deref().unwrap_or_default()
    }

    pub(crate) fn all_witnesses(&self) -> Witnesses {
        Witnesses::new(self.archive.clone(), self.witnesses().to_vec())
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
        ensure!(!self.all_witnesses().present.is_empty(), "a feed needs a witness");
        self.exchange.iter().try_for_each(NodeAddresses::check)?;
        let (count, bytes) = (RelayList::MAX_RELAYS, RelayList::MAX_ADDRESS_BYTES);
        ensure!(
            self.relays.len() <= count && self.relays.iter().all(|address| address.len() <= bytes),
            "`relays` holds {count} addresses of up to {bytes} bytes"
        );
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

/// Fails unless so many witnesses are enough for members that serve the feed at these addresses.
pub(crate) fn check_count<'a>(witnesses: usize, mut feeds: impl Iterator<Item = &'a String>) -> Result<()> {
    let least = if feeds.all(|address| is_loopback(address)) { 1 } else { LEAST_WITNESSES };
    ensure!(witnesses >= least, "this feed would have {witnesses} witnesses, and needs {least} or more");
    Ok(())
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}
