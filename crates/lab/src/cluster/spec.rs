//! What cluster to run, and the command line of each of its nodes.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::layout::Layout;
use super::process::{NodeInfo, Process, Role};
use super::{orders_path, write_orders};
use crate::liar::Mode;

/// A local cluster's settings. When a folder is reopened, its [`Layout`] overrides those that it holds.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `tickproof` executable.
    pub program: PathBuf,
    /// Where keys, configs, logs and data go.
    pub dir: PathBuf,
    /// How many exchange nodes.
    pub exchange: usize,
    /// How many relays.
    pub relays: usize,
    /// Whether an unlisted relay runs as a witness, so that trades are acknowledged however many relays are down.
    pub has_witness: bool,
    /// How many regions the list puts them in, as equal runs. With one, it names none.
    pub regions: usize,
    /// The relays that can lie, with how each starts. `None` is honest for now.
    pub liars: BTreeMap<usize, Option<Mode>>,
    /// Relays take one port each from here, then exchange nodes two each. By default, free ones are drawn.
    pub base_port: Option<u16>,
    /// The length of an epoch.
    pub epoch_ms: u64,
    /// How long the exchange keeps trades. By default, for ever.
    pub retention_s: Option<u64>,
    /// More arguments for every relay.
    pub relay_args: Vec<String>,
    /// The address that relays listen on.
    pub relay_host: Ipv4Addr,
    /// Words before every relay's command, such as those that bind it to cores.
    pub relay_launcher: Vec<String>,
    /// The same for each exchange node in turn.
    pub exchange_launchers: Vec<Vec<String>>,
}

impl Spec {
    /// Three exchange nodes, four honest relays and epochs of 100 ms.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            dir: dir.into(),
            exchange: 3,
            relays: 4,
            has_witness: false,
            regions: 1,
            liars: BTreeMap::new(),
            base_port: None,
            epoch_ms: 100,
            retention_s: None,
            relay_args: Vec::new(),
            relay_host: Ipv4Addr::LOCALHOST,
            relay_launcher: Vec::new(),
            exchange_launchers: Vec::new(),
        }
    }

    /// The nodes, not yet started: the exchange's, the relays, and any witness. `dir` is absolute.
    pub(super) fn processes(&self, dir: &Path, layout: &Layout) -> Result<Vec<Process>> {
        let relays = &layout.topology.relays;
        if let Some(liar) = self.liars.keys().find(|liar| **liar >= relays.len()) {
            bail!("there is no relay {liar} to lie: the cluster has {}, counted from 0", relays.len());
        }
        let program = text(&std::path::absolute(&self.program)?)?;
        let mut launchers = self.exchange_launchers.iter().cloned();
        let mut process = |name: &str, role, address: &str, data_dir, args: Vec<String>| {
            let launcher = if role != Role::Exchange {
                self.relay_launcher.clone()
            } else {
                launchers.next().unwrap_or_default()
            };
            let argv = [launcher, vec![program.clone()], args].concat();
            let info = NodeInfo { name: name.into(), role, pid: 0, address: address.into(), data_dir, argv };
            Process::new(info, dir.join(name).join("log"))
        };
        let mut processes = Vec::new();
        for (files, node) in layout.exchange.iter().zip(&layout.topology.exchange) {
            let args = vec!["exchange".into(), "--config".into(), text(&dir.join(&files.config))?];
            processes.push(process(
                &files.name,
                Role::Exchange,
                &node.address,
                dir.join(&files.data_dir),
                args,
            ));
        }
        let listed =
            relays.iter().enumerate().map(|(number, address)| (Role::Relay, "relay", number, address));
        let witnesses = layout.topology.witnesses().iter().enumerate().filter(|_| self.has_witness);
        for (role, stem, number, address) in
            listed.chain(witnesses.map(|(number, address)| (Role::Witness, "witness", number, address)))
        {
            let name = format!("{stem}-{number}");
            let data_dir = dir.join(&name).join("data");
            fs::create_dir_all(&data_dir)?;
            let mut args = vec!["relay".into()];
            if let Some(mode) = self.liars.get(&number).filter(|_| role == Role::Relay) {
                write_orders(dir, number, *mode)?;
                args = vec!["liar".into(), "--orders".into(), text(&orders_path(dir, number))?];
            }
            let (feed, data) = (text(&dir.join("feed.toml"))?, text(&data_dir)?);
            args.extend(["--feed", &feed, "--dir", &data, "--listen", address].map(String::from));
            args.extend(["--credentials".into(), text(&dir.join(format!("{name}.toml")))?]);
            args.extend_from_slice(&self.relay_args);
            processes.push(process(&name, role, address, data_dir, args));
        }
        Ok(processes)
    }
}

/// Which of so many `regions` has the node at `place` in a list of `count`.
pub fn region_of(place: usize, count: usize, regions: usize) -> usize {
    place * regions / count
}

pub(super) fn credentials_path(dir: &Path, relay: usize) -> PathBuf {
    dir.join(format!("relay-{relay}.toml"))
}

fn text(path: &Path) -> Result<String> {
    let text = path.to_str().with_context(|| format!("{} is not UTF-8, which JSON needs", path.display()))?;
    Ok(text.into())
}
