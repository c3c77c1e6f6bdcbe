//! A whole network on one machine, each node in its own process.
//!
//! Every call blocks. Nodes end with the [`Cluster`], or with this process if that ends first.

mod copied;
mod earlier;
mod layout;
pub mod lifeline;
mod ports;
pub(crate) mod probe;
pub(crate) mod process;
mod releasing;
mod spec;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tickproof_core::FeedFile;
use tickproof_exchange::{NodeFiles, Operator, Topology};

pub use self::layout::Layout;
pub use self::ports::Ports;
use self::process::Process;
pub use self::process::{NodeInfo, Role};
pub use self::spec::{Spec, region_of, slow_disk};
use crate::liar::{self, Mode};
use crate::replace::replace_file;

/// How long nodes may take to serve. Relays that start behind minutes of a full-rate feed need most of it.
const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// How long nodes get to stop cleanly before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

/// A node, by its role and number from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    /// An exchange node.
    Exchange(usize),
    /// A relay.
    Relay(usize),
    /// A witness. Any archive is the first.
    Witness(usize),
}

/// A running cluster. Methods panic if given a node that it does not have.
pub struct Cluster {
    dir: PathBuf,
    feed_file: FeedFile,
    operator: Operator,
    /// The nodes' program, if it may be of another release.
    other_build: Option<PathBuf>,
    liars: BTreeSet<usize>,
    /// The exchange's nodes, then the relays, then the witnesses.
    processes: Mutex<Vec<Process>>,
    _releasing: Option<tickproof_ops::Background>,
    _ports: Ports,
    _lock: File,
}

impl Cluster {
    /// Creates the cluster or reopens its folder, and returns once every node serves.
    pub fn start(spec: &Spec) -> Result<Self> {
        Self::start_with(spec, |dir, topology| tickproof_exchange::init(dir, &topology))
    }

    /// Like [`Self::start`], but `init` creates a new folder's feed, and may give it a history.
    pub fn start_with(
        spec: &Spec,
        init: impl FnOnce(&Path, Topology) -> Result<Vec<NodeFiles>>,
    ) -> Result<Self> {
        let is_reopened = Layout::load(&spec.dir)?.is_some();
        let cluster = Self::launch(spec, init)?;
        if is_reopened {
            cluster.recover_if_copied()?;
        }
        cluster.wait_ready()?;
        Ok(cluster)
    }

    fn launch(spec: &Spec, init: impl FnOnce(&Path, Topology) -> Result<Vec<NodeFiles>>) -> Result<Self> {
        let dir = fs::create_dir_all(&spec.dir).and_then(|()| fs::canonicalize(&spec.dir));
        let dir = dir.with_context(|| format!("cannot create {}", spec.dir.display()))?;
        let lock = File::create(dir.join("cluster.lock"))?;
        lock.try_lock().map_err(|_| anyhow!("the cluster in {} is already running", dir.display()))?;

        let mut ports = Ports::new(spec.base_port).kept_in(dir.join(layout::FILE));
        let mut layout = match Layout::load(&dir)? {
            Some(layout) => {
                layout.reserve(&mut ports);
                layout
            }
            None => Layout::create(&dir, spec, &mut ports, init)?,
        };
        let operator = Operator::load(dir.join("operator.toml"))?;
        earlier::complete(&dir, &mut layout, &mut ports, &operator)?;
        let release = |seconds| releasing::start(&dir.join("operator.toml"), Duration::from_secs(seconds));
        let cluster = Self {
            _releasing: layout.topology.retention_s.map(release).transpose()?,
            feed_file: fs::read_to_string(dir.join("feed.toml"))?.parse()?,
            operator,
            other_build: spec.is_other_build.then(|| spec.program.clone()),
            liars: spec.liars.keys().copied().collect(),
            processes: Mutex::new(spec.processes(&dir, &layout)?),
            dir,
            _ports: ports,
            _lock: lock,
        };
        cluster.processes.lock().iter_mut().try_for_each(Process::start)?;
        cluster.write_nodes()?;
        Ok(cluster)
    }

    /// The public description of the feed, as it was at the start.
    pub fn feed_file(&self) -> FeedFile {
        self.feed_file.clone()
    }

    /// Where `feed.toml` is.
    pub fn feed_path(&self) -> PathBuf {
        self.dir.join("feed.toml")
    }

    /// Where `publisher.toml` is.
    pub fn publisher_path(&self) -> PathBuf {
        self.dir.join("publisher.toml")
    }

    /// What `nodes.json` lists: the exchange's nodes, then the relays, then the witnesses.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        self.processes.lock().iter().map(|process| process.info.clone()).collect()
    }

    /// One node's entry.
    pub fn node(&self, node: Node) -> NodeInfo {
        self.with(node, |process| process.info.clone())
    }

    /// The nodes that ended, other than by [`Self::kill`], [`Self::stop`] or [`Self::wipe`].
    pub fn exited(&self) -> Vec<(String, ExitStatus)> {
        let exit = |process: &mut Process| Some((process.info.name.clone(), process.exit_status()?));
        self.processes.lock().iter_mut().filter_map(exit).collect()
    }

    /// Ends a node with SIGKILL.
    pub fn kill(&self, node: Node) -> Result<()> {
        self.with(node, Process::kill)
    }

    /// Ends several nodes at the same moment. One after another, each would first wait for the last to go.
    pub fn kill_together(&self, nodes: &[Node]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.with(*node, |process| process.signal(Signal::KILL)))?;
        nodes.iter().try_for_each(|node| self.kill(*node))
    }

    /// Asks a node to end, with SIGTERM, and does not wait for it.
    pub fn stop(&self, node: Node) -> Result<()> {
        self.with(node, Process::stop)
    }

    /// Freezes a node. Its connections stay open.
    pub fn pause(&self, node: Node) -> Result<()> {
        self.with(node, |process| process.signal(Signal::STOP))
    }

    /// Wakes a paused node.
    pub fn resume(&self, node: Node) -> Result<()> {
        self.with(node, |process| process.signal(Signal::CONT))
    }

    /// Kills a node and erases its data.
    pub fn wipe(&self, node: Node) -> Result<()> {
        self.kill(node)?;
        let data_dir = self.node(node).data_dir;
        let erased = fs::remove_dir_all(&data_dir).and_then(|()| fs::create_dir(&data_dir));
        erased.with_context(|| format!("cannot erase {}", data_dir.display()))
    }

    /// Runs a dead node's `argv` again, without waiting for it to serve.
    pub fn restart(&self, node: Node) -> Result<()> {
        self.with(node, Process::start)?;
        self.write_nodes()
    }

    /// Tells one of [`Spec::liars`] to lie in this way, or with `None` to stop.
    pub fn lie(&self, relay: usize, mode: Option<Mode>) -> Result<()> {
        ensure!(self.liars.contains(&relay), "relay {relay} was not started as one that can lie");
        write_orders(&self.dir, relay, mode)
    }

    /// How many lies a relay has told.
    pub fn lies_told(&self, relay: usize) -> u64 {
        liar::told(&orders_path(&self.dir, relay))
    }

    /// Waits until an exchange node leads.
    pub fn leader(&self) -> Result<Node> {
        self.wait_for("the exchange has no leader", || {
            let Some(members) = self.members_of_other_build()? else {
                return probe::leader(&self.operator).map(Node::Exchange);
            };
            let leaders = Vec::from_iter(members.iter().filter(|member| member.leading));
            let [leader] = leaders[..] else { bail!("{} nodes say that they lead", leaders.len()) };
            let number = self.nodes().iter().position(|node| node.address == leader.address);
            number.map(Node::Exchange).context("the leader is not of this cluster")
        })
    }

    /// Waits until every node serves, other than those that were killed or paused.
    pub fn wait_ready(&self) -> Result<()> {
        let wanted = |role| -> Vec<NodeInfo> {
            let processes = self.processes.lock();
            let wanted = processes.iter().filter(|process| process.is_wanted() && process.info.role == role);
            wanted.map(|process| process.info.clone()).collect()
        };
        self.wait_for("the exchange is not ready", || {
            let wanted = wanted(Role::Exchange);
            if let Some(members) = self.members_of_other_build()? {
                let is_wanted = |it: &probe::Member| wanted.iter().any(|node| node.address == it.address);
                return match members.into_iter().filter(is_wanted).find(|it| it.missing_files.is_none()) {
                    Some(member) => bail!("{}: {}", member.address, member.problem.unwrap_or_default()),
                    None => Ok(()),
                };
            }
            for (address, status) in probe::exchange(&self.operator)? {
                if let Some(node) = wanted.iter().find(|node| node.address == address) {
                    let status = status.with_context(|| node.name.clone())?;
                    ensure!(status.serving, "{}: {}", node.name, status.waiting.unwrap_or_default());
                }
            }
            Ok(())
        })?;
        std::thread::scope(|scope| {
            let wait = |relay: NodeInfo| {
                let problem = format!("{} is not ready", relay.name);
                scope.spawn(move || self.wait_for(&problem, || probe::relay(&relay.address, &self.operator)))
            };
            let waits: Vec<_> = [Role::Relay, Role::Witness].into_iter().flat_map(wanted).map(wait).collect();
            waits.into_iter().try_for_each(|wait| wait.join().map_err(|_| anyhow!("a probe panicked"))?)
        })
    }

    fn members_of_other_build(&self) -> Result<Option<Vec<probe::Member>>> {
        let ask = |program| probe::members_through(program, &self.dir.join("operator.toml"));
        self.other_build.as_deref().map(ask).transpose()
    }

    /// Repeats `attempt` until it succeeds, a node dies by itself or the time is up.
    fn wait_for<T>(&self, problem: &str, attempt: impl Fn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            let outcome = attempt();
            for process in self.processes.lock().iter_mut() {
                if let Some(status) = process.exit_status() {
                    bail!("{} stopped ({status}); {}", process.info.name, process.last_words());
                }
            }
            if outcome.is_ok() || Instant::now() > deadline {
                return outcome.with_context(|| format!("{problem} after {} s", READY_TIMEOUT.as_secs()));
            }
            sleep(POLL);
        }
    }

    fn with<T>(&self, node: Node, act: impl FnOnce(&mut Process) -> T) -> T {
        let (role, number) = match node {
            Node::Exchange(number) => (Role::Exchange, number),
            Node::Relay(number) => (Role::Relay, number),
            Node::Witness(number) => (Role::Witness, number),
        };
        let mut processes = self.processes.lock();
        let process = processes.iter_mut().filter(|process| process.info.role == role).nth(number);
        act(process.unwrap_or_else(|| panic!("the cluster has no {node:?}")))
    }

    fn write_nodes(&self) -> Result<()> {
        // Locked while writing, so that the file ends up with the latest of two restarts.
        let processes = self.processes.lock();
        let nodes: Vec<_> = processes.iter().map(|process| &process.info).collect();
        replace_file(&self.dir.join("nodes.json"), &(serde_json::to_string_pretty(&nodes)? + "\n"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let processes = self.processes.get_mut();
        for process in processes.iter_mut() {
            // SIGTERM would make a relay wait for its subscribers to move, and there is nowhere to move to.
            let _ = process.signal(Signal::INT).and_then(|()| process.signal(Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while processes.iter_mut().any(Process::is_alive) && Instant::now() < deadline {
            sleep(POLL);
        }
        for process in processes {
            let _ = process.kill();
        }
    }
}

pub(crate) fn orders_path(dir: &Path, relay: usize) -> PathBuf {
    dir.join(format!("relay-{relay}/orders"))
}

pub(crate) fn write_orders(dir: &Path, relay: usize, mode: Option<Mode>) -> Result<()> {
    replace_file(&orders_path(dir, relay), mode.map_or("honest".into(), |mode| mode.to_string()))
}
