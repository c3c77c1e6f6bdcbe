//! The nodes under measurement, and what can be done to them.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use tickproof_core::{Epoch, Feed, Price, Qty, Seq, Side, Signer, Submission};
use tickproof_exchange::{Host, NodeAddresses, NodeFile, NodeStatus, Operator, RealHost};
use tickproof_forest::{Batch, Forest, PAGE_EPOCHS};
use tickproof_lab::cluster::{Cluster, Node, Spec};
use tokio::runtime::Runtime;

use crate::args::{Args, Fault, Slow};
use crate::lines::{self, Distance, Lines};

/// How long a fault lasts, and how long the exchange then runs whole.
const FAULT_TIME: Duration = Duration::from_secs(2);

/// Makes a node log the stages of each epoch.
const LOG_STAGES: &str = "tickproof=info,tickproof_exchange::sealer=debug";

pub struct Exchange {
    pub cluster: Cluster,
    pub runtime: Runtime,
    operator: Operator,
    lines: Option<Lines>,
    dir: TempDir,
}

impl Exchange {
    /// Returns once every node is on time. Call it before any thread starts.
    pub fn start(args: &Args) -> Result<Self> {
        let lines = args.round_trip.map(|ms| {
            let (round_trip, loss) = (Duration::from_millis(ms), args.loss / 100.0);
            tickproof_lab::line::isolate()?;
            Lines::open(args.nodes, Distance { round_trip, loss, of_publishers: args.far_publishers })
        });
        let (lines, dir) = (lines.transpose()?, TempDir::new()?);
        let launcher = |node| {
            let namespace = lines.iter().flat_map(|lines| lines.launcher(node));
            // Logging every epoch of an outage would slow its end.
            let filter = if args.outage.is_some() { "tickproof=info" } else { LOG_STAGES };
            let logging = ["env".into(), "TICKPROOF_LOG_JSON=true".into(), format!("TICKPROOF_LOG={filter}")];
            namespace.chain(logging).collect()
        };
        let keeps_all = args.outage.is_some() || args.listed.is_some() || args.restore;
        let spec = Spec {
            exchange: args.nodes,
            relays: args.relays,
            retention_s: (!keeps_all).then_some(20),
            witness_host: lines.as_ref().map_or(Ipv4Addr::LOCALHOST, |_| lines::address(args.nodes)),
            exchange_launchers: (0..args.nodes).map(launcher).collect(),
            ..Spec::new(args.program.canonicalize().context("--program")?, dir.path())
        };
        let mut launched = Instant::now();
        let cluster = Cluster::start_with(&spec, |dir, mut topology| {
            for (node, addresses) in topology.exchange.iter_mut().enumerate().filter(|_| lines.is_some()) {
                let host = lines::address(node);
                *addresses = NodeAddresses::new(format!("{host}:7000"), format!("{host}:7001"));
            }
            let Some(outage_s) = args.outage else { return tickproof_exchange::init(dir, &topology) };
            topology.genesis_ns = Some(RealHost.wall_ns() - (outage_s + 4) * 1_000_000_000);
            let nodes = tickproof_exchange::init_with_history(dir, &topology, |feed, forest, signer| {
                write_a_page(feed, forest, signer, args.symbols)
            });
            launched = Instant::now();
            nodes
        })?;
        let operator = Operator::load(dir.path().join("operator.toml"))?;
        let exchange = Self { cluster, runtime: Runtime::new()?, operator, lines, dir };
        exchange.wait_until_all(|status| status.waiting.is_none())?;
        if args.outage.is_some() {
            println!("every node was on time {:.1} s after the start", launched.elapsed().as_secs_f64());
        }
        Ok(exchange)
    }

    fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// What the nodes have logged, one after another.
    pub fn log(&self) -> Result<Vec<Value>> {
        let mut events = Vec::new();
        for node in self.cluster.nodes() {
            let log = std::fs::read_to_string(self.dir().join(node.name).join("log"))?;
            events.extend(log.lines().filter_map(|line| serde_json::from_str(line).ok()));
        }
        Ok(events)
    }

    /// Those of the nodes that answer.
    pub fn statuses(&self) -> Vec<NodeStatus> {
        let answers = self.runtime.block_on(self.operator.status());
        answers.into_iter().filter_map(|(_, status)| status.ok()).collect()
    }

    fn wait_until_all(&self, are: fn(&NodeStatus) -> bool) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(300);
        let is_done = |all: &[NodeStatus]| {
            all.first().is_some_and(|first| first.members.len() == all.len()) && all.iter().all(are)
        };
        while !is_done(&self.statuses()) {
            ensure!(Instant::now() < deadline, "a node has not worked for five minutes");
            sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// Returns when each fault struck, and how long each restart took until every node served.
    pub fn strike(&self, fault: Fault, until: Instant) -> Result<Vec<(u64, u64)>> {
        let mut strikes = Vec::new();
        while Instant::now() + 3 * FAULT_TIME < until {
            // The odd part spreads the faults over the phases of an epoch.
            sleep(FAULT_TIME + Duration::from_millis(rand::random_range(0..100)));
            let (leader, struck_ns) = (self.cluster.leader()?, RealHost.wall_ns());
            type Act = fn(&Cluster, Node) -> Result<()>;
            let (harm, heal): (Act, Act) = match fault {
                Fault::Kill => (Cluster::kill, Cluster::restart),
                Fault::Pause => (Cluster::pause, Cluster::resume),
                Fault::Wipe => (Cluster::wipe, Cluster::restart),
            };
            harm(&self.cluster, leader)?;
            sleep(FAULT_TIME);
            let healed_ns = RealHost.wall_ns();
            heal(&self.cluster, leader)?;
            self.wait_until_all(|status| status.waiting.is_none())?;
            strikes.push((struck_ns, RealHost.wall_ns() - healed_ns));
        }
        Ok(strikes)
    }

    /// Slows a node until `until`, and returns when that began.
    pub fn slow_down(&self, slow: Slow, args: &Args, until: Instant) -> Result<u64> {
        sleep(Duration::from_secs(args.after));
        let Node::Exchange(leader) = self.cluster.leader()? else { unreachable!("only exchange nodes lead") };
        let (number, began_ns) = ((leader + usize::from(!args.leader)) % args.nodes, RealHost.wall_ns());
        let node = Node::Exchange(number);
        let narrow =
            |host| self.lines.as_ref().map(|it| it.narrow(host, 6e6)).context("a link needs --round-trip");
        match slow {
            Slow::Link => narrow(number)?,
            Slow::EveryLink => (0..args.nodes).try_for_each(narrow)?,
            Slow::PublishersLink => narrow(args.nodes)?,
            Slow::Disk => {
                let mut strace = Command::new("strace");
                strace.args(["-e", "inject=fsync,fdatasync:delay_exit=700ms", "-e", "trace=fsync,fdatasync"]);
                strace.args(syncing_threads(self.cluster.node(node).pid)?).stderr(Stdio::null());
                let mut strace = strace.spawn().context("--slow disk needs strace")?;
                sleep(until.saturating_duration_since(Instant::now()));
                ensure!(strace.try_wait()?.is_none(), "strace could not attach to the node");
                strace.kill().and_then(|()| strace.wait())?;
            }
            Slow::Dead => self.cluster.kill(node)?,
            Slow::Processor => {
                while Instant::now() < until {
                    self.cluster.pause(node)?;
                    sleep(Duration::from_millis(48));
                    self.cluster.resume(node)?;
                    sleep(Duration::from_millis(2));
                }
            }
        }
        Ok(began_ns)
    }

    /// Takes a backup, and later starts every node from it. Returns when the backup began and ended.
    pub fn back_up_and_restore(&self, args: &Args) -> Result<[u64; 2]> {
        let (backup, nodes) =
            (self.dir().join("backup"), Vec::from_iter((0..args.nodes).map(Node::Exchange)));
        let seconds_since = |then_ns: u64| (RealHost.wall_ns() - then_ns) as f64 / 1e9;
        sleep(Duration::from_secs(args.after));
        let began_ns = RealHost.wall_ns();
        let files = self.runtime.block_on(self.operator.backup(&backup))?.files;
        let ended_ns = RealHost.wall_ns();
        println!("the backup took {:.1} s, for {files} files", seconds_since(began_ns));

        sleep(Duration::from_secs(args.after));
        self.cluster.kill_together(&nodes)?;
        nodes.iter().try_for_each(|node| self.cluster.wipe(*node))?;
        for number in 0..args.nodes {
            let file = NodeFile::load(&self.dir().join(format!("exchange-{number}/node.toml")))?;
            let restoring_ns = RealHost.wall_ns();
            self.runtime.block_on(tickproof_exchange::restore(&file, &backup))?;
            println!("restoring exchange-{number} took {:.1} s", seconds_since(restoring_ns));
        }
        let started_ns = RealHost.wall_ns();
        nodes.iter().try_for_each(|node| self.cluster.restart(*node))?;
        self.runtime.block_on(self.operator.recover(&Default::default(), |_| {}))?;
        self.wait_until_all(|status| status.waiting.is_none())?;
        println!("every node was on time {:.1} s after the start", seconds_since(started_ns));
        self.wait_until_all(|status| status.missing_files == 0)?;
        println!("and had all history after {:.1} s", seconds_since(started_ns));
        // A relay serves only the history that it has checked.
        self.cluster.wait_ready()?;
        Ok([began_ns, ended_ns])
    }
}

/// strace's arguments for the threads that sync the log and the history. It would slow any others too.
fn syncing_threads(pid: u32) -> Result<Vec<String>> {
    let mut words = Vec::new();
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
        let name = std::fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        if ["raft-log", "archive-sync"].contains(&name.trim()) {
            words.push(format!("--attach={}", thread.file_name().display()));
        }
    }
    Ok(words)
}

/// A page in each of whose epochs every symbol trades.
fn write_a_page(feed: &Feed, forest: &mut Forest, signer: &Signer, symbols: u32) -> Result<()> {
    for epoch in (0..PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(epoch.0 * u64::from(symbols) + 1));
        for number in 0..symbols {
            let (symbol, price) = (&format!("OLD{number}"), Price(i64::from(number) + epoch.0 as i64));
            batch.push(
                feed.start_ns(epoch),
                &Submission { symbol, price, qty: Qty(1), side: Side::Buy, reference: "" },
            );
        }
        forest.backfill(batch.index(feed, epoch), signer)?;
    }
    Ok(())
}
