//! What a cluster's folder remembers, so that it reopens with the same nodes at the same addresses.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tickproof_core::Site;
use tickproof_exchange::{NodeAddresses, NodeFiles, Topology};

use super::ports::Ports;
use super::{Spec, region_of, replace_file};

pub(super) const FILE: &str = "cluster.toml";

/// The name of the witness that is the archive.
pub(super) const ARCHIVE: &str = "archive";

/// The settings that were fixed when a cluster was created.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// The first port, unless they were drawn at random.
    pub base_port: Option<u16>,
    /// The nodes' addresses and the feed's settings.
    pub topology: Topology,
    pub(super) exchange: Vec<ExchangeFiles>,
}

/// Paths are relative to the cluster's folder, which may therefore be moved.
#[derive(Serialize, Deserialize)]
pub(super) struct ExchangeFiles {
    pub(super) name: String,
    pub(super) config: Box<Path>,
    pub(super) data_dir: Box<Path>,
}

impl Layout {
    /// The layout of the cluster in `dir`, if it holds one.
    pub fn load(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        let layout = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text.map_err(anyhow::Error::from).and_then(|text| Ok(toml::from_str(&text)?)),
        };
        layout.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    pub(super) fn create(
        dir: &Path,
        spec: &Spec,
        ports: &mut Ports,
        init: impl FnOnce(&Path, Topology) -> Result<Vec<NodeFiles>>,
    ) -> Result<Self> {
        ensure!(
            !dir.join("feed.toml").exists(),
            "{} holds a feed but no {FILE}, so it is no local cluster; choose another folder",
            dir.display()
        );
        let relays: Vec<String> =
            (0..spec.relays).map(|_| ports.take_on(spec.relay_host)).collect::<Result<_>>()?;
        let member = |_| Ok(NodeAddresses::new(ports.take()?, ports.take_on(spec.feed_host)?));
        let exchange = (0..spec.exchange).map(member).collect::<Result<_>>()?;
        let archive = spec.has_archive.then(|| ports.take_on(spec.witness_host)).transpose()?;
        let others = archive.iter().len()..spec.witnesses;
        let witnesses = others.map(|_| ports.take_on(spec.witness_host)).collect::<Result<_>>()?;
        let site = |(place, relay): (usize, &String)| {
            let region = format!("region-{}", region_of(place, spec.relays, spec.regions)).parse().ok();
            (spec.regions > 1).then(|| (relay.clone(), Site { region, ..Site::default() }))
        };
        let topology = Topology {
            access: None,
            witnesses: Some(witnesses),
            epoch_ms: spec.epoch_ms,
            genesis_ns: None,
            retention_s: spec.retention_s,
            sites: relays.iter().enumerate().filter_map(site).collect(),
            relays,
            upstreams: Vec::new(),
            archive,
            exchange,
        };
        let relative = |path: &Path| path.strip_prefix(dir).unwrap_or(path).into();
        let exchange = init(dir, topology.clone())?.into_iter().map(|node| ExchangeFiles {
            config: relative(&node.config),
            data_dir: relative(&node.data_dir),
            name: node.name,
        });
        let layout = Self { base_port: spec.base_port, topology, exchange: exchange.collect() };
        layout.save(dir).map(|()| layout)
    }

    pub(super) fn save(&self, dir: &Path) -> Result<()> {
        replace_file(&dir.join(FILE), &toml::to_string(self)?)
    }

    /// Each witness's name and address, with any archive first.
    pub(super) fn witnesses(&self) -> Vec<(String, &String)> {
        let archive = self.topology.archive.iter().map(|address| (ARCHIVE.into(), address));
        let others = self.topology.witnesses().iter().enumerate();
        archive.chain(others.map(|(number, address)| (format!("witness-{number}"), address))).collect()
    }

    pub(super) fn reserve(&self, ports: &mut Ports) {
        if self.base_port.is_none() {
            let exchange = self.topology.exchange.iter().flat_map(|node| [&node.address, &node.feed]);
            let witnesses = self.witnesses().into_iter().map(|(_, address)| address);
            exchange.chain(&self.topology.relays).chain(witnesses).for_each(|address| ports.keep(address));
        }
    }
}
