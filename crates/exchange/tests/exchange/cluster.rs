//! An exchange in this process. Each node has one thread for its tasks, so that it can be paused.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use futures_util::future::select_all;
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;
use tickproof_core::FeedFile;
use tickproof_exchange::{Node, NodeAddresses, NodeFile, NodeId, NodeStatus, Operator, Options, Topology};
use tickproof_forest::{Archive, FileId, Forest, Retention};
use tickproof_publisher::{Ack, Acks, PublishError, Publisher, PublisherFile, Start};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::fronted::Fronted;
use crate::judge::{Judge, batch};
use crate::machine::{Disk, Machine, Network, names};
use crate::platter::Names;
use crate::recoveries::RunningRecovery;
use crate::witnesses::Witness;

/// How long anything that must happen may take, on however slow a machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// How long something that must not happen is given: several elections' worth.
pub const QUIET: Duration = Duration::from_millis(1500);

/// Short, so that pages end and snapshots are taken within a test.
pub const EPOCH_MS: u64 = 20;

pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Addresses on a loopback host of their own, so that tests never want the same port.
pub fn fresh_addresses() -> NodeAddresses {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    let port = rand::random_range(20_000..30_000);
    NodeAddresses::new(format!("127.{a}.{b}.{c}:{port}"), format!("127.{a}.{b}.{c}:{}", port + 1))
}

/// The first of its witnesses is the archive.
pub fn topology(nodes: u64, witnesses: usize) -> Topology {
    let mut witnesses = (0..witnesses).map(|_| fresh_addresses().address);
    Topology {
        epoch_ms: EPOCH_MS,
        exchange: (0..nodes).map(|_| fresh_addresses()).collect(),
        archive: witnesses.next(),
        witnesses: Some(witnesses.collect()),
        ..Topology::default()
    }
}

/// Its one witness is no archive, and so can be replaced in one step.
pub fn witnessed_by(nodes: u64, witness: &str) -> Topology {
    Topology { witnesses: Some(vec![witness.into()]), ..topology(nodes, 0) }
}

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

struct Running {
    node: Node,
    runtime: Runtime,
}

pub struct Cluster {
    running: BTreeMap<NodeId, Running>,
    pub machines: BTreeMap<NodeId, Arc<Machine>>,
    /// While one is locked for writing, that node's signing thread stands still.
    pub signing: BTreeMap<NodeId, Arc<RwLock<()>>>,
    pub network: Arc<Mutex<Network>>,
    pub judge: Arc<Mutex<Judge>>,
    /// Any archive is the first.
    pub witnesses: Vec<Witness>,
    /// The witness of [`Self::init_alone`].
    pub fronted: Option<Fronted>,
    pub runtime: Arc<Runtime>,
    pub dir: TempDir,
    /// The operator's `recover`, while it runs.
    pub recovery: Mutex<Option<RunningRecovery>>,
}

impl Cluster {
    /// With one witness.
    pub fn start(nodes: u64) -> Self {
        Self::with_witnesses(nodes, 1)
    }

    pub fn with_witnesses(nodes: u64, witnesses: usize) -> Self {
        Self::running(&topology(nodes, witnesses))
    }

    pub fn running(topology: &Topology) -> Self {
        let mut cluster = Self::new(topology);
        (0..topology.exchange.len()).for_each(|id| cluster.restart(id as NodeId));
        cluster.wait_until_all_serve();
        cluster.witnesses.iter().for_each(Witness::wait_until_ready);
        cluster
    }

    /// Only its one witness runs.
    pub fn init(nodes: u64, relays: Vec<String>) -> Self {
        Self::new(&Topology { relays, ..topology(nodes, 1) })
    }

    /// Only its witnesses run.
    pub fn new(topology: &Topology) -> Self {
        Self::stopped(topology).witnessed(topology)
    }

    /// Nothing runs.
    pub fn stopped(topology: &Topology) -> Self {
        let dir = TempDir::new().unwrap();
        tickproof_exchange::init(dir.path(), topology).unwrap();
        Self::of(dir)
    }

    /// Starts the witnesses of the topology that its folder was made from.
    pub fn witnessed(mut self, topology: &Topology) -> Self {
        self.witnesses = Witness::all_of(&self, topology);
        self.witnesses.iter_mut().for_each(Witness::start);
        self
    }

    /// Three nodes, whose answers to each other take `round_trip`.
    pub fn far_apart(round_trip: Duration) -> Self {
        let mut cluster = Self::start(3);
        cluster.kill(&[0, 1, 2]);
        for id in 0..3 {
            *cluster.machines[&id].answer_delay.lock() = round_trip;
            cluster.restart(id);
        }
        cluster.wait_until_all_serve();
        cluster
    }

    /// With no node or witness running.
    pub fn of(dir: TempDir) -> Self {
        let runtime = Arc::new(Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
        let (running, machines, signing, network, judge, witnesses, fronted, recovery) = Default::default();
        Self { running, machines, signing, network, judge, witnesses, fronted, runtime, dir, recovery }
    }

    pub fn node_file(&self, id: NodeId) -> NodeFile {
        NodeFile::load(&self.dir.path().join(format!("exchange-{id}/node.toml"))).unwrap()
    }

    pub fn address(&self, id: NodeId) -> String {
        self.node_file(id).addresses.address
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.node_file(id).data_dir
    }

    /// Reads a copy of a node's archive. The node may be running.
    fn read_archive<T>(&self, id: NodeId, read: impl FnOnce(&Archive) -> T) -> T {
        let (from, copy) = (self.data_dir(id).join("forest"), TempDir::new().unwrap());
        for entry in fs::read_dir(from).into_iter().flatten().flatten() {
            // A draft may be gone by now.
            fs::copy(entry.path(), copy.path().join(entry.file_name())).ok();
        }
        read(Forest::create(&copy, self.feed_file().feed, Retention::FOR_EVER).unwrap().archive())
    }

    /// The history files on a node's disk, with their contents.
    pub fn history(&self, id: NodeId) -> BTreeMap<FileId, Vec<u8>> {
        self.read_archive(id, |archive| {
            archive.files().filter_map(|id| Some((id, archive.export(id).ok()?))).collect()
        })
    }

    /// Overwrites one of them with zeros, which a node finds when it next reads that file. All copies go at one moment, since
    /// a node would mend its own from another.
    pub fn damage(&self, ids: &[NodeId], file: FileId) {
        for (pack, at, zeros) in Vec::from_iter(ids.iter().map(|id| self.locate(*id, file))) {
            pack.write_all_at(&zeros, at).unwrap();
        }
    }

    /// A file's pack, its place there, and as many zeros as it has bytes.
    fn locate(&self, id: NodeId, file: FileId) -> (fs::File, u64, Vec<u8>) {
        // Opening the copy moves its files to new packs, so the original is found by its bytes.
        let stored = self.read_archive(id, |archive| {
            let (path, range) = archive.place(file).unwrap();
            fs::read(path).unwrap()[range.start as usize..range.end as usize].to_vec()
        });
        let find = |entry: fs::DirEntry| {
            let at = fs::read(entry.path()).ok()?.windows(stored.len()).position(|bytes| bytes == stored)?;
            Some((entry.path(), at as u64))
        };
        let (pack, at) =
            fs::read_dir(self.data_dir(id).join("forest")).unwrap().flatten().find_map(find).unwrap();
        (fs::File::options().write(true).open(pack).unwrap(), at, vec![0; stored.len()])
    }

    pub fn feed_file(&self) -> FeedFile {
        fs::read_to_string(self.dir.path().join("feed.toml")).unwrap().parse().unwrap()
    }

    /// It first waits for any recovery, which may replace the file.
    pub fn publisher_file(&self) -> PublisherFile {
        self.recovered();
        PublisherFile::load(&self.dir.path().join("publisher.toml")).unwrap()
    }

    pub fn operator(&self) -> Operator {
        Operator::load(self.dir.path().join("operator.toml")).unwrap()
    }

    pub fn restart(&mut self, id: NodeId) {
        self.try_restart(id).unwrap();
    }

    pub fn try_restart(&mut self, id: NodeId) -> anyhow::Result<()> {
        let file = self.node_file(id);
        let host = self
            .machines
            .entry(id)
            .or_insert_with(|| Machine::new(&file.addresses.address, self.network.clone()));
        host.switch_on(&["raft", "forest"].map(|name| file.data_dir.join(name)));
        let (judge, signing) = (self.judge.clone(), self.signing.entry(id).or_default().clone());
        let shown = Default::default();
        let on_view = Box::new(move |view: &_| {
            drop(signing.read());
            judge.lock().signed(view, &shown);
        });
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let node = runtime.block_on(Node::start(file, Options { host: host.clone(), on_view }))?;
        assert!(self.running.insert(id, Running { node, runtime }).is_none());
        Ok(())
    }

    /// Stops nodes at one moment, as a loss of power does.
    pub fn kill(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|id| *self.machines[id].disk.lock() = Disk::SyncFails);
        for id in ids {
            let Running { node, runtime } = self.running.remove(id).unwrap();
            runtime.block_on(node.abort());
            self.machines[id].lose_unsynced_writes();
        }
    }

    /// Like [`Self::kill`], but for every file and name that was not synced. Returns those that it changed.
    pub fn cut_power(&mut self, id: NodeId, names: Names) -> BTreeSet<PathBuf> {
        *self.machines[&id].disk.lock() = Disk::SyncFails;
        if let Some(Running { node, runtime }) = self.running.remove(&id) {
            runtime.block_on(node.abort());
        }
        self.machines[&id].cut_power(names)
    }

    /// Ends a node's process, and leaves its machine running.
    pub fn crash(&mut self, id: NodeId) {
        let Running { node, runtime } = self.running.remove(&id).unwrap();
        runtime.block_on(node.abort());
    }

    pub fn stop(&mut self, id: NodeId) {
        let Running { node, runtime } = self.running.remove(&id).unwrap();
        runtime.block_on(node.stop());
    }

    /// Erases a stopped node's disk.
    pub fn wipe(&self, id: NodeId) {
        fs::remove_dir_all(self.data_dir(id)).unwrap();
    }

    /// Runs `task` on the thread of a node's own tasks.
    pub fn spawn(&self, id: NodeId, task: impl Future<Output = ()> + Send + 'static) {
        self.running[&id].runtime.spawn(task);
    }

    /// Freezes a node until the result is dropped.
    pub fn pause(&self, id: NodeId) -> impl Sized + use<> {
        let (wake, woken) = std::sync::mpsc::channel::<()>();
        self.spawn(id, async move { _ = woken.recv() });
        wake
    }

    pub fn cut(&self, from: &[NodeId], to: &[NodeId]) {
        for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            self.network.lock().cut(&self.machines[from].address, &self.machines[to].address);
        }
    }

    pub fn isolate(&self, ids: &[NodeId]) {
        let others: Vec<_> = self.machines.keys().copied().filter(|id| !ids.contains(id)).collect();
        self.cut(ids, &others);
        self.cut(&others, ids);
    }

    /// From one moment on, only these pairs can talk.
    pub fn join_only(&self, pairs: &[[NodeId; 2]]) {
        let all = self.machines.iter().flat_map(|from| self.machines.iter().map(move |to| (from, to)));
        let cuts = all
            .filter(|((from, _), (to, _))| {
                !pairs.contains(&[**from, **to]) && !pairs.contains(&[**to, **from])
            })
            .map(|((_, from), (_, to))| (from.address.clone(), to.address.clone()));
        self.network.lock().cut_only(cuts.collect());
    }

    /// Gets trades into the log of a leader that is cut off, as if the cuts had come just after it had dated them.
    pub fn send_to_the_cut_off(&self, leader: NodeId, stream: &mut Stream, count: u64) {
        let row = format!("{}/{}", stream.name, stream.publisher.next_row());
        let (log, began) = (self.data_dir(leader).join("raft/log-0000000000"), Instant::now());
        self.network.lock().spare_clocks(true);
        stream.send(count);
        // After a stall of the machine it may no longer lead.
        while !names(&fs::read(&log).unwrap(), &row) && began.elapsed() < QUIET {
            thread::sleep(Duration::from_millis(1));
        }
        self.network.lock().spare_clocks(false);
    }

    pub fn heal(&self) {
        self.network.lock().heal();
    }

    pub fn status(&self, id: NodeId) -> NodeStatus {
        self.running[&id].node.status()
    }

    /// Waits for a node to fail by itself, and returns its error.
    pub fn failure(&self, id: NodeId) -> String {
        let failure =
            self.runtime.block_on(async { timeout(PATIENCE, self.running[&id].node.failure()).await });
        failure.expect("the node stops").to_string()
    }

    /// The same for whichever node fails first.
    pub fn first_failure(&self) -> String {
        let failures = self.running.values().map(|running| Box::pin(running.node.failure()));
        let first = self.runtime.block_on(async { timeout(PATIENCE, select_all(failures)).await });
        first.expect("a node stops").0.to_string()
    }

    pub fn wait_for_reason(&self, id: NodeId, part: &str) {
        eventually(&format!("exchange-{id} says {part:?}"), || {
            self.status(id).waiting.filter(|why| why.contains(part))
        });
    }

    pub fn wait_until_any_says(&self, part: &str) {
        let says = |id: &NodeId| self.status(*id).waiting.filter(|why| why.contains(part));
        eventually(&format!("a node says {part:?}"), || self.running.keys().find_map(says));
    }

    /// The leader, and then the other running nodes.
    pub fn roles<const N: usize>(&self) -> [NodeId; N] {
        let leader = eventually("a node leads", || {
            let statuses = self.running.keys().map(|id| self.status(*id));
            statuses
                .filter(|status| status.leading && status.waiting.is_none())
                .max_by_key(|status| status.term)
        });
        let mut ids: Vec<_> = self.running.keys().copied().collect();
        ids.sort_by_key(|id| *id != leader.id);
        ids.try_into().unwrap()
    }

    /// Waits until every running node has signed an epoch that none has signed yet.
    pub fn wait_until_all_serve(&self) {
        let next = self.judge.lock().heads.last_key_value().map_or(0, |(epoch, _)| epoch + 1);
        for &id in self.running.keys() {
            let working =
                |status: &NodeStatus| status.serving && status.waiting.is_none() && status.next_epoch > next;
            eventually(&format!("exchange-{id} serves"), || Some(self.status(id)).filter(working));
        }
    }

    /// Waits for two page ends, after which the log no longer holds what came before.
    pub fn wait_for_compaction(&self) {
        let target = self.judge.lock().heads.len() + 100;
        eventually("pages end", || (self.judge.lock().heads.len() > target).then_some(()));
    }

    /// Checks that nothing more is signed, once what was committed has drained.
    pub fn assert_halted(&self) {
        thread::sleep(QUIET);
        let signed = self.judge.lock().heads.len();
        thread::sleep(QUIET);
        assert_eq!(self.judge.lock().heads.len(), signed, "epochs were signed");
    }

    /// A new stream. If this name has been used, it gets the first number that makes it new.
    pub fn stream(&self, name: &str) -> Stream {
        let names = [name.to_string()].into_iter().chain((2..).map(|number| format!("{name} {number}")));
        let mut opened = names.map(|name| self.try_open(&self.publisher_file(), &name, Start::New));
        opened.find(|it| !matches!(it, Err(PublishError::StreamExists(_)))).unwrap().unwrap()
    }

    /// Has a new stream's trades signed, where too few witnesses can store them.
    pub fn sign_unacknowledged(&self, name: &str, count: u64) -> Stream {
        let (mut stream, before) = (self.stream(name), self.judge.lock().trades.len() as u64);
        stream.send(count);
        eventually("they are signed", || {
            (self.judge.lock().trades.len() as u64 >= before + count).then_some(())
        });
        stream
    }

    pub fn open(&self, file: &PublisherFile, name: &str, start: Start) -> Stream {
        self.try_open(file, name, start).unwrap()
    }

    fn try_open(&self, file: &PublisherFile, name: &str, start: Start) -> Result<Stream, PublishError> {
        let (publisher, acks) = self.runtime.block_on(Publisher::open(file, name, start))?;
        Ok(Stream {
            name: name.into(),
            publisher,
            acks,
            judge: self.judge.clone(),
            runtime: self.runtime.clone(),
        })
    }

    /// Requires progress on every running node, one history, and exactly `trades` trades in it.
    pub fn finish(self, trades: u64) {
        self.recovered();
        self.wait_until_all_serve();
        self.judge.lock().check();
        assert_eq!(self.judge.lock().trades.len() as u64, trades);
        for &id in self.running.keys() {
            // A node that takes a snapshot shows its epochs a moment before its trades.
            let counted =
                eventually("all are counted", || Some(self.status(id).trades).filter(|n| *n >= trades));
            assert_eq!(counted, trades, "exchange-{id}");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (id, Running { node, runtime }) in std::mem::take(&mut self.running) {
            if thread::panicking() {
                eprintln!("exchange-{id}: {:?}", node.status());
            }
            *self.machines[&id].disk.lock() = Disk::Working;
            runtime.block_on(node.abort());
        }
    }
}

/// A publisher whose acknowledgements are checked against what was signed.
pub struct Stream {
    name: String,
    pub publisher: Publisher,
    pub acks: Acks,
    judge: Arc<Mutex<Judge>>,
    runtime: Arc<Runtime>,
}

impl Stream {
    pub fn send(&mut self, count: u64) {
        let batch = batch(&self.name, self.publisher.next_row(), count);
        self.runtime.block_on(self.publisher.send(batch)).unwrap();
    }

    /// The next acknowledgement, or the error that ended the stream; `None` if neither comes in time.
    pub fn next(&mut self, limit: Duration) -> Option<Result<Ack, String>> {
        let next = self.runtime.block_on(async { timeout(limit, self.acks.next()).await }).ok()?;
        let next = next.map(Option::unwrap).map_err(|error| error.to_string());
        Some(next.inspect(|ack| self.judge.lock().acknowledged(&self.name, ack)))
    }

    pub fn ack(&mut self) -> Ack {
        self.next(PATIENCE).expect("an acknowledgement comes").unwrap()
    }

    pub fn publish(&mut self, count: u64) -> Ack {
        self.send(count);
        self.ack()
    }

    pub fn assert_unacknowledged(&mut self) {
        assert_eq!(self.next(QUIET), None);
    }

    /// Sends small batches, many at a time, until `work` returns. Returns the rows sent so far.
    pub fn during(&mut self, work: impl FnOnce()) -> u64 {
        let (done, working) = std::sync::mpsc::channel::<()>();
        thread::scope(|scope| {
            let stream = &mut *self;
            scope.spawn(move || {
                let mut pending = 0;
                while working.recv_timeout(Duration::from_millis(2))
                    == Err(std::sync::mpsc::RecvTimeoutError::Timeout)
                {
                    if pending < 500 {
                        stream.send(7);
                        pending += 1;
                    }
                    pending -= std::iter::from_fn(|| stream.next(Duration::ZERO)).map(Result::unwrap).count();
                }
                (0..pending).for_each(|_| _ = stream.ack());
            });
            let _done = done;
            work();
        });
        self.publisher.next_row() - 1
    }
}
