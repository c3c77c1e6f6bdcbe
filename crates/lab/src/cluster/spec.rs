//! What cluster to run, and the command line of each of its nodes.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::layout::{ARCHIVE, Layout};
use super::process::{NodeInfo, Process, Role};
use super::{orders_path, write_orders};
use crate::liar::Mode;

/// A local cluster's settings. When a folder is reopened, its [`Layout`] overrides those that it holds.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `tickproof` executable.
    pub program: PathBuf,
    /// Whether it may be of another release, whose members answer only its own commands.
    pub is_other_build: bool,
    /// Where keys, configs, logs and data go.
    pub dir: PathBuf,
    /// How many exchange nodes.
    pub exchange: usize,
    /// How many relays.
    pub relays: usize,
    /// How many witnesses.
    pub witnesses: usize,
    /// Whether the first of them is the archive.
    pub has_archive: bool,
    /// How many regions the list puts them in, as equal runs. With one, it names none.
    pub regions: usize,
    /// The relays that can lie, with how each starts. `None` is honest for now.
    pub liars: BTreeMap<usize, Option<Mode>>,
    /// Relays take one port each from here, then exchange nodes two each, then witnesses one each. By default, free ones are drawn.
    pub base_port: Option<u16>,
    /// The length of an epoch.
    pub epoch_ms: u64,
    /// How long the exchange keeps trades. By default, for ever.
    pub retention_s: Option<u64>,
    /// More arguments for every listed relay.
    pub relay_args: Vec<String>,
    /// The address that relays listen on.
    pub relay_host: Ipv4Addr,
    /// The same for witnesses.
    pub witness_host: Ipv4Addr,
    /// The same for the exchange nodes' feed.
    pub feed_host: Ipv4Addr,
    /// Words before every relay's command, such as those that bind it to cores.
    pub relay_launcher: Vec<String>,
    /// The same for each exchange node in turn.
    pub exchange_launchers: Vec<Vec<String>>,
    /// The same for each witness in turn.
    pub witness_launchers: Vec<Vec<String>>,
}

impl Spec {
    /// Three exchange nodes, four honest relays, one witness and epochs of 100 ms.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            is_other_build: false,
            dir: dir.into(),
            exchange: 3,
            relays: 4,
            witnesses: 1,
            has_archive: false,
            regions: 1,
            liars: BTreeMap::new(),
            base_port: None,
            epoch_ms: 100,
            retention_s: None,
            relay_args: Vec::new(),
            relay_host: Ipv4Addr::LOCALHOST,
            witness_host: Ipv4Addr::LOCALHOST,
            feed_host: Ipv4Addr::LOCALHOST,
            relay_launcher: Vec::new(),
            exchange_launchers: Vec::new(),
            witness_launchers: Vec::new(),
        }
    }

    /// The nodes, not yet started: the exchange's, the relays, and the witnesses. `dir` is absolute.
    pub(super) fn processes(&self, dir: &Path, layout: &Layout) -> Result<Vec<Process>> {
        let relays = &layout.topology.relays;
        if let Some(liar) = self.liars.keys().find(|liar| **liar >= relays.len()) {
            bail!("there is no relay {liar} to lie: the cluster has {}, counted from 0", relays.len());
        }
        let program = text(&std::path::absolute(&self.program)?)?;
        let process = |name: &str, role, launcher: Option<&Vec<String>>, address: &str, data_dir, args| {
            let argv = [launcher.cloned().unwrap_or_default(), vec![program.clone()], args].concat();
            let info = NodeInfo { name: name.into(), role, pid: 0, address: address.into(), data_dir, argv };
            Process::new(info, dir.join(name).join("log"))
        };
        let follower =
            |name: &str, role, launcher, address: &str, command: Vec<String>, more: Vec<String>| {
                let data_dir = dir.join(name).join("data");
                fs::create_dir_all(&data_dir)?;
                let (feed, data) = (text(&dir.join("feed.toml"))?, text(&data_dir)?);
                let credentials = text(&credentials_path(dir, name))?;
                let flags =
                    ["--feed", &feed, "--dir", &data, "--listen", address, "--credentials", &credentials];
                let args = [command, flags.map(String::from).into(), more].concat();
                anyhow::Ok(process(name, role, launcher, address, data_dir, args))
            };
        let mut processes = Vec::new();
        for (number, (files, node)) in layout.exchange.iter().zip(&layout.topology.exchange).enumerate() {
            let args = vec!["exchange".into(), "--config".into(), text(&dir.join(&files.config))?];
            let (launcher, data_dir) = (self.exchange_launchers.get(number), dir.join(&files.data_dir));
            processes.push(process(&files.name, Role::Exchange, launcher, &node.address, data_dir, args));
        }
        for (number, address) in relays.iter().enumerate() {
            let mode = self.liars.get(&number);
            let command = match mode {
                Some(_) => vec!["liar".into(), "--orders".into(), text(&orders_path(dir, number))?],
                None => vec!["relay".into()],
            };
            let (name, launcher) = (format!("relay-{number}"), Some(&self.relay_launcher));
            processes.push(follower(
                &name,
                Role::Relay,
                launcher,
                address,
                command,
                self.relay_args.clone(),
            )?);
            mode.map(|mode| write_orders(dir, number, *mode)).transpose()?;
        }
        for (number, (name, address)) in layout.witnesses().into_iter().enumerate() {
            // It serves no subscriber.
            let mut more = vec!["--threads".into(), "1".into()];
            let retention_s = layout.topology.retention_s.filter(|_| name != ARCHIVE);
            more.extend(
                retention_s.into_iter().flat_map(|seconds| ["--keep-trades".into(), format!("{seconds}s")]),
            );
            let launcher = self.witness_launchers.get(number);
            processes.push(follower(&name, Role::Witness, launcher, address, vec!["relay".into()], more)?);
        }
        Ok(processes)
    }
}

/// The launcher of a node whose every sync takes this much longer. The node keeps the process id that is started.
pub fn slow_disk(delay: Duration) -> Vec<String> {
    let words = format!(
        "strace --daemonize --follow-forks --seccomp-bpf --quiet=all --output=/dev/null --trace=fsync,fdatasync \
         --inject=fsync,fdatasync:delay_exit={}us",
        delay.as_micros()
    );
    words.split(' ').map(String::from).collect()
}

/// Which of so many `regions` has the node at `place` in a list of `count`.
pub fn region_of(place: usize, count: usize, regions: usize) -> usize {
    place * regions / count
}

pub(super) fn credentials_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.toml"))
}

fn text(path: &Path) -> Result<String> {
    let text = path.to_str().with_context(|| format!("{} is not UTF-8, which JSON needs", path.display()))?;
    Ok(text.into())
}
