//! What the tests share. They wait for events, not for times, and assert nothing about speed.

mod ledger;
pub mod monitoring;
mod nginx;
mod operate;
mod preload;
mod run;
mod scene;

use std::ops::Deref;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tickproof_exchange::Topology;
use tickproof_lab::cluster::{Cluster, Node, Spec};

pub use self::ledger::{Ledger, QUERIES, results};
pub use self::nginx::nginx;
pub use self::operate::{MEMBERS, WITNESS};
pub use self::preload::preload;
pub use self::run::{PROGRAM, Run, command, tickproof};
pub use self::scene::Scene;

/// How long anything may take before it counts as hung.
const PATIENCE: Duration = Duration::from_secs(120);

/// Lets a test pass without something that it needs, except under `.ci/run`.
#[track_caller]
pub fn skip(reason: &str) {
    assert!(std::env::var_os("TICKPROOF_SKIP_NOTHING").is_none(), "{reason}");
    eprintln!("skipped: {reason}");
}

/// A cluster in a temporary folder.
pub struct Network {
    cluster: Cluster,
    dir: TempDir,
}

impl Network {
    /// Three exchange nodes and honest relays.
    pub fn start(relays: usize) -> Self {
        Self::with(|spec| spec.relays = relays)
    }

    pub fn with(change: impl FnOnce(&mut Spec)) -> Self {
        Self::with_topology(change, |_| {})
    }

    /// `arrange` has the last word on the addresses, before any node starts.
    pub fn with_topology(change: impl FnOnce(&mut Spec), arrange: impl FnOnce(&mut Topology)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut spec = Spec::new(PROGRAM, dir.path());
        change(&mut spec);
        let init = |dir: &Path, mut topology| {
            arrange(&mut topology);
            tickproof_exchange::init(dir, &topology)
        };
        Self { cluster: Cluster::start_with(&spec, init).unwrap(), dir }
    }

    /// With three witnesses, of which the archive is stopped and the test's to run. Also returns the archive's address.
    pub fn beside_its_archive(change: impl FnOnce(&mut Spec)) -> (Self, String) {
        let network = Self::with(|spec| {
            (spec.witnesses, spec.has_archive) = (3, true);
            change(spec);
        });
        network.kill(WITNESS).unwrap();
        let address = network.node(WITNESS).address;
        (network, address)
    }

    /// All that a node has logged.
    pub fn log(&self, node: Node) -> String {
        std::fs::read_to_string(self.dir().join(self.node(node).name).join("log")).unwrap()
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Starts `tickproof` in the cluster's folder.
    pub fn run(&self, args: &[&str]) -> Run {
        tickproof(self.dir(), args)
    }

    pub fn relay(&self, number: usize) -> String {
        self.node(Node::Relay(number)).address
    }

    /// Starts `watch --json` on [`QUERIES`], trying these relays in order.
    pub fn watch(&self, relays: &[usize], flags: &[&str]) -> Run {
        let relays: Vec<_> = relays.iter().map(|relay| self.relay(*relay)).collect();
        watch(self.dir(), &relays, flags)
    }
}

impl Deref for Network {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Network {
    /// Shows the nodes' logs after a failure.
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.dir().join(&node.name).join("log"));
            eprintln!("--- {}\n{}", node.name, log.unwrap_or_default());
        }
    }
}

/// Starts `watch --json` on [`QUERIES`] in a cluster's folder.
pub fn watch(dir: &Path, relays: &[String], flags: &[&str]) -> Run {
    tickproof(dir, &watch_args(relays, flags))
}

pub fn watch_args<'a>(relays: &'a [String], flags: &[&'a str]) -> Vec<&'a str> {
    let mut args = vec!["watch", "--feed", "feed.toml", "--json"];
    args.extend(relays.iter().flat_map(|relay| ["--relay", relay]));
    [&args, flags, &QUERIES].concat()
}

#[track_caller]
pub fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
