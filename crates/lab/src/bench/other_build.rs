//! Has the build under test create its own feed and publish to it, since its files and publishers need not be this
//! build's. It cannot backdate trades, so the history takes its real time.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tickproof_exchange::{NodeFiles, Topology};

use super::ledger::Ledger;
use super::publish::Published;
use super::run::{Run, SECOND};
use super::spread::await_ledger;
use crate::cluster::{Cluster, Ports, Spec, lifeline};

const POLL: Duration = Duration::from_millis(100);

/// Starts the cluster from the files of its program's own `init`.
pub fn start(spec: &Spec) -> Result<Cluster> {
    let spec = &Spec { is_other_build: true, ..spec.clone() };
    Cluster::start_with(spec, |dir, topology| init(&spec.program, dir, topology))
}

fn init(program: &Path, dir: &Path, topology: Topology) -> Result<Vec<NodeFiles>> {
    // Only the keys that every build knows, unless there are witnesses.
    let Topology { epoch_ms, retention_s, relays, exchange, archive, witnesses, .. } = topology;
    let nodes = Vec::from_iter(exchange.iter().map(|node| {
        let (address, feed) = (node.address.clone(), node.feed.clone());
        toml::toml! { address = address feed = feed }
    }));
    let (epoch_ms, path) = (epoch_ms as i64, dir.join("topology.toml"));
    let mut table = toml::toml! { epoch_ms = epoch_ms relays = relays exchange = nodes };
    table.extend(retention_s.map(|seconds| ("retention_s".into(), (seconds as i64).into())));
    table.extend(archive.map(|address| ("archive".into(), address.into())));
    table.extend(witnesses.filter(|all| !all.is_empty()).map(|all| ("witnesses".into(), all.into())));
    fs::write(&path, table.to_string())?;
    let output = Command::new(program).arg("init").arg("--topology").arg(path).arg("--dir").arg(dir).output();
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        dir.join("feed.toml").exists(),
        "`{} init` made no feed. {}",
        program.display(),
        complaint.trim()
    );
    let files = |(number, address)| {
        let name = format!("exchange-{number}");
        NodeFiles {
            config: dir.join(&name).join("node.toml"),
            data_dir: dir.join(&name).join("data"),
            name,
            address,
        }
    };
    Ok(exchange.into_iter().map(|node| node.address).enumerate().map(files).collect())
}

/// The build's own `bench load`, which ends with this.
pub struct Load {
    child: Child,
    part: PathBuf,
    ledger: String,
    _ports: Ports,
}

impl Load {
    /// The run starts at a whole second, and at least its history from now.
    pub fn start(spec: &Spec, cluster: &Cluster, run: &Run) -> Result<Self> {
        let mut table = toml::Table::try_from(&run.workload)?;
        table.retain(|key, _| ["seed", "history", "duration", "market"].contains(&key));
        table.extend(
            toml::toml! { subscribers = [{ share = 1.0, query = "SELECT count FROM trades WINDOW 1s" }] },
        );
        let (workload, part, mut ports) =
            (spec.dir.join("market.toml"), spec.dir.join("load.json"), Ports::new(None));
        fs::write(&workload, table.to_string())?;
        let (ledger, mut command) = (ports.take()?, Command::new(&spec.program));
        command.args(["bench", "load"]).arg(workload).arg("--out").arg(&part);
        command.arg("--feed").arg(cluster.feed_path()).arg("--to").arg(cluster.publisher_path());
        command.args(["--start", &(run.start_ns / SECOND).to_string(), "--listen", &ledger]);
        Ok(Self { child: lifeline::attach(&mut command).spawn()?, part, ledger, _ports: ports })
    }

    /// Waits for the last acknowledgement.
    pub fn finish(mut self, run: &Run) -> Result<(Published, Ledger)> {
        #[derive(Deserialize)]
        struct Part {
            published: Option<Published>,
        }
        loop {
            if let Some(status) = self.child.try_wait()? {
                bail!("the load generator stopped ({status})");
            }
            if self.part.exists()
                && let Part { published: Some(published) } = serde_json::from_slice(&fs::read(&self.part)?)?
            {
                return Ok((published, await_ledger(run, &self.ledger)?));
            }
            sleep(POLL);
        }
    }
}
