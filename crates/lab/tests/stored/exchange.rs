//! The stored folder of an exchange node, which every version that reads format 1 must go on opening.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Epoch, FeedFile, Keyring, Seq, Subscription, Trade};
use tickproof_exchange::{Host, Node, NodeAddresses, NodeFile, Operator, Options, RealHost, Topology};
use tickproof_feed::{Config, Credentials, Follower, Holder};
use tickproof_forest::{PAGE_EPOCHS, Prover, Stream, View};
use tickproof_lab::cluster::Ports;
use tickproof_lab::oracle::Oracle;
use tickproof_publisher::{Publisher, PublisherFile, Start, TradeBatch};
use tokio::sync::watch;

use crate::history::{QUERIES, history};
use crate::stored::stored;
use crate::world::update;

/// An acknowledged batch: the next [`BATCH`] trades of [`history`].
#[derive(Serialize, Deserialize)]
pub struct Acknowledged {
    first_seq: u64,
    time_ns: u64,
    pub epoch: Epoch,
    /// The digest of the head that signed it.
    pub head: Digest,
}

const BATCH: usize = 100;

/// A clock that is set back by this many nanoseconds, so that the node has no years of epochs to sign.
pub struct SetBack(pub u64);

impl tickproof_disk::Disk for SetBack {}

impl Host for SetBack {
    fn wall_ns(&self) -> u64 {
        RealHost.wall_ns() - self.0
    }
}

pub struct Running {
    pub node: Node,
    views: watch::Receiver<Option<View>>,
}

impl Running {
    pub async fn start(file: NodeFile, host: SetBack) -> Self {
        let (sender, views) = watch::channel(None);
        let on_view = Box::new(move |view: &View| _ = sender.send(Some(view.clone())));
        Self { node: Node::start(file, Options { host: Arc::new(host), on_view }).await.unwrap(), views }
    }

    /// Waits until it has signed `epoch`.
    pub async fn view_of(&mut self, epoch: Epoch) -> View {
        let signed = self.views.wait_for(|view| view.as_ref().is_some_and(|view| view.end() > epoch));
        match tokio::time::timeout(Duration::from_secs(60), signed).await.expect("the node signs") {
            Ok(view) => view.clone().unwrap(),
            Err(_) => panic!("the node stopped: {}", self.node.failure().await),
        }
    }
}

/// Starts a witness for the feed in `dir`, where `operator.toml` is. Returns it with its address.
pub fn start_witness(dir: &Path) -> (Follower, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, path) = (listener.local_addr().unwrap().to_string(), dir.join("witness.toml"));
    let operator = Operator::load(dir.join("operator.toml")).unwrap();
    operator.issue_credentials(&address, Holder::Operator, &path).unwrap();
    (follow(dir, &path, listener), address)
}

fn follow(dir: &Path, credentials: &Path, listener: TcpListener) -> Follower {
    let file: FeedFile = fs::read_to_string(dir.join("feed.toml")).unwrap().parse().unwrap();
    let credentials = Some(Credentials::load(credentials, &file.feed).unwrap());
    let witness =
        Follower::start(Config { credentials, ..Config::new(file, dir.join("witness")) }, |_| {}).unwrap();
    witness.listen(listener).unwrap();
    witness
}

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

/// Leaves some trades in the forest's files, and the last in the replicated log alone.
async fn write(to: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let [address, feed] = [(); 2]
        .map(|()| TcpListener::bind("127.0.0.1:0").unwrap())
        .map(|port| port.local_addr().unwrap().to_string());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let witnesses = Some(vec![listener.local_addr().unwrap().to_string()]);
    let topology =
        Topology { witnesses, exchange: vec![NodeAddresses::new(address, feed)], ..Topology::default() };
    let files = tickproof_exchange::init(dir.path(), &topology).unwrap().remove(0);
    let _witness = follow(dir.path(), &dir.path().join("witness-0.toml"), listener);
    let mut running = Running::start(NodeFile::load(&files.config).unwrap(), SetBack(0)).await;
    let file = PublisherFile::load(&dir.path().join("publisher.toml")).unwrap();
    let (mut publisher, mut acks) = Publisher::open(&file, "stored", Start::New).await.unwrap();
    let mut acknowledged = Vec::new();
    for (index, trades) in (0..).zip(history().chunks_exact(BATCH)) {
        running.view_of(Epoch(index * PAGE_EPOCHS / 2 + 4)).await;
        let mut batch = TradeBatch::default();
        trades.iter().for_each(|trade| batch.push(&trade.submission()));
        publisher.send(batch).await.unwrap();
        let ack = acks.next().await.unwrap().unwrap();
        let (epoch, view) = (Epoch(ack.epoch), running.view_of(Epoch(ack.epoch)).await);
        let head = view.epoch(epoch).unwrap().head.head.digest(view.feed());
        acknowledged.push(Acknowledged { first_seq: ack.first_seq, time_ns: ack.time_ns, epoch, head });
    }
    running.node.stop().await;
    _ = fs::remove_dir_all(to);
    copy_folder(files.config.parent().unwrap(), to);
    fs::copy(dir.path().join("feed.toml"), to.join("feed.toml")).unwrap();
    fs::write(to.join("acknowledged.json"), serde_json::to_string_pretty(&acknowledged).unwrap()).unwrap();
}

async fn reopen(dir: &Path) {
    let read = |name| fs::read_to_string(dir.join(name)).unwrap();
    let feed = read("feed.toml").parse::<FeedFile>().unwrap().feed;
    let mut acknowledged: Vec<Acknowledged> = serde_json::from_str(&read("acknowledged.json")).unwrap();
    let mut file = NodeFile::load(&dir.join("node.toml")).unwrap();
    let upstream = read("feed.toml").parse::<FeedFile>().unwrap().upstreams.remove(0);
    let mut ports = Ports::new(None);
    let feed_address = ports.take().unwrap();
    fs::write(dir.join("feed.toml"), read("feed.toml").replace(&upstream, &feed_address)).unwrap();
    (file.addresses.listen, file.addresses.feed_listen) = (Some("127.0.0.1:0".into()), Some(feed_address));
    // Without the root key no witness can be named, so the node replays its log and signs only what its files have.
    let witness = dir.join("operator.toml").exists().then(|| start_witness(dir));
    file.witnesses = vec![witness.as_ref().map_or("127.0.0.1:1".into(), |(_, address)| address.clone())];
    // Past the start of the next page, where a feed of format 1 is upgraded.
    let last = acknowledged.last().unwrap().epoch;
    let resumed = Epoch(last.0 + 2 * PAGE_EPOCHS);
    let mut running =
        Running::start(file, SetBack(RealHost.wall_ns().saturating_sub(feed.start_ns(resumed)))).await;
    let view = running.view_of(if witness.is_some() { resumed } else { Epoch(2 * PAGE_EPOCHS - 1) }).await;
    let replay = async {
        while running.node.status().trades < (acknowledged.len() * BATCH) as u64 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), replay).await.expect("the log has every trade");
    acknowledged.retain(|ack| ack.epoch < view.end());

    let oracle = Oracle::new(&feed);
    for (ack, batch) in acknowledged.iter().zip(history().chunks_exact(BATCH)) {
        let sequenced =
            |(seq, trade): (u64, &Trade)| Trade { seq: Seq(seq), time_ns: ack.time_ns, ..trade.clone() };
        let (trades, signed) =
            (Vec::from_iter((ack.first_seq..).zip(batch).map(sequenced)), view.epoch(ack.epoch).unwrap());
        assert_eq!(signed.head.head.digest(&feed), ack.head);
        assert_eq!(signed.body.trades(&feed, ack.epoch), trades);
        oracle.record_trades(&trades);
    }
    let head = view.latest().unwrap().check(&mut Keyring::new(feed, 0)).unwrap();
    // A view proves nothing until an epoch has followed its checkpoint. Each format has a folder that gets so far.
    for query in QUERIES.into_iter().filter(|_| witness.is_some()) {
        let mut subscription = Subscription::new(&feed, &query.parse().unwrap(), Epoch(40)).unwrap();
        let mut stream = Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
        let (mut answers, mut frame) = (Vec::new(), Vec::new());
        while Prover::default().advance(&view, &mut stream, 0, &mut frame).unwrap() {
            answers.extend(subscription.apply(&head, &update(&std::mem::take(&mut frame))).unwrap());
        }
        assert!(answers.len() > 5, "{query}");
        oracle.assert_exact(query, &answers);
    }
    running.node.stop().await;
}

#[test]
fn a_stored_exchange_node_starts_with_every_acknowledged_trade_under_the_same_heads() {
    for name in ["v1/exchange", "v1/exchange-with-operator", "v2/exchange", "v2/exchange-with-operator"] {
        let (runtime, dir) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let write = |to: &Path| {
            if name == "v2/exchange" {
                runtime.block_on(write(to));
            }
        };
        copy_folder(&stored(name, write), dir.path());
        runtime.block_on(reopen(dir.path()));
    }
}

#[tokio::test]
async fn a_stored_node_without_witnesses_says_how_to_add_them_and_writes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    copy_folder(&stored("v2/exchange", |_| {}), dir.path());
    let (config, raft) = (dir.path().join("node.toml"), dir.path().join("data/raft"));
    let changes = || {
        let entries = [&raft, raft.parent().unwrap()].map(|it| fs::read_dir(it).unwrap().map(Result::unwrap));
        Vec::from_iter(
            entries.into_iter().flatten().map(|it| (it.path(), it.metadata().unwrap().modified().unwrap())),
        )
    };
    let before = changes();
    let refusal = Node::start(NodeFile::load(&config).unwrap(), Options::default()).await.err().unwrap();
    assert!(refusal.to_string().contains("relays issue --own"), "{refusal}");
    assert_eq!(changes(), before);
    NodeFile::supply_witnesses(&config, &["127.0.0.1:1".into()]).unwrap();
    assert_eq!(NodeFile::load(&config).unwrap().first_witnesses().unwrap().to_string(), "127.0.0.1:1");
}
