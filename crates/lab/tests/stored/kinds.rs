//! Feeds that release 0.3.0 made, before there were kinds of trade, or amendments.

use std::fs;
use std::net::TcpListener;

use tempfile::TempDir;
use tickproof_core::{Epoch, FeedFile, Price, Qty, Seq, Side, Submission, TradeKind};
use tickproof_exchange::{Feature, Host, NodeFile, Operator, RealHost};
use tickproof_feed::Follower;
use tickproof_forest::PAGE_EPOCHS;
use tickproof_publisher::{Amendment, Publisher, PublisherFile, Start, TradeBatch, amend};

use crate::exchange::{Acknowledged, Running, SetBack, copy_folder, start_witness};
use crate::stored::stored;

/// Where the stored files say that the node listens.
const STORED_ADDRESS: &str = "127.0.0.1:26700";
const STORED_FEED: &str = "127.0.0.1:26701";

/// A copy of a stored feed, in which each acknowledged batch has one regular trade of each of some symbols.
struct OldFeed {
    dir: TempDir,
    address: String,
    feed_address: String,
    witness: (Follower, String),
    set_back_ns: u64,
}

impl OldFeed {
    /// Starts its node, and checks that it has those trades under the heads that 0.3.0 signed.
    async fn open(name: &str, symbols: &[&str]) -> (Self, Running) {
        let dir = tempfile::tempdir().unwrap();
        copy_folder(&stored(name, |_| {}), dir.path());
        let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        let [address, feed_address] = [(); 2]
            .map(|()| TcpListener::bind("127.0.0.1:0").unwrap())
            .map(|port| port.local_addr().unwrap().to_string());
        for name in ["operator.toml", "publisher.toml", "feed.toml"] {
            let text = read(name).replace(STORED_ADDRESS, &address).replace(STORED_FEED, &feed_address);
            fs::write(dir.path().join(name), text).unwrap();
        }
        let witness = start_witness(dir.path());
        let feed = read("feed.toml").parse::<FeedFile>().unwrap().feed;
        let acknowledged: Vec<Acknowledged> = serde_json::from_str(&read("acknowledged.json")).unwrap();
        let resumed = Epoch(acknowledged.last().unwrap().epoch.0 + PAGE_EPOCHS);
        let old = Self {
            dir,
            address,
            feed_address,
            witness,
            set_back_ns: RealHost.wall_ns().saturating_sub(feed.start_ns(resumed)),
        };
        let mut running = old.start().await;
        let view = running.view_of(resumed).await;
        for ack in acknowledged {
            let signed = view.epoch(ack.epoch).unwrap();
            assert_eq!(signed.head.head.digest(&feed), ack.head);
            let trades = signed.body.trades(&feed, ack.epoch);
            assert!(trades.iter().map(|trade| &*trade.symbol).eq(symbols.iter().copied()));
            assert!(trades.iter().all(|trade| trade.kind.is_regular()));
        }
        (old, running)
    }

    async fn start(&self) -> Running {
        let mut file = NodeFile::load(&self.dir.path().join("exchange-0/node.toml")).unwrap();
        file.addresses.listen = Some(self.address.clone());
        file.addresses.feed_listen = Some(self.feed_address.clone());
        file.witnesses = vec![self.witness.1.clone()];
        Running::start(file, SetBack(self.set_back_ns)).await
    }

    /// Publishes one trade, and returns its epoch.
    async fn publish(&self, stream: &str, kind: &str, symbol: &str) -> Result<Epoch, String> {
        let file = PublisherFile::load(&self.dir.path().join("publisher.toml")).unwrap();
        let (mut publisher, mut acks) = Publisher::open(&file, stream, Start::New).await.unwrap();
        let (mut batch, kind) = (TradeBatch::default(), kind.parse::<TradeKind>().unwrap());
        batch.push_as(
            kind,
            &Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" },
        );
        publisher.send(batch).await.unwrap();
        acks.next().await.map(|ack| Epoch(ack.unwrap().epoch)).map_err(|error| error.to_string())
    }

    async fn enable_kinds(&self) -> anyhow::Result<()> {
        Operator::load(self.dir.path().join("operator.toml"))?.enable(Feature::Kinds).await
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn an_old_feed_s_trades_can_be_amended_once_that_is_enabled_and_then_for_good() {
    let (old, running) = OldFeed::open("v2/marked-symbols", &["A", "\x1fodd\x1fA", "\x1flate\x1f"]).await;
    let (operator, path) =
        (Operator::load(old.dir.path().join("operator.toml")).unwrap(), old.dir.path().join("control.toml"));
    let refusal = operator.add_amender("control", &path).await.unwrap_err().to_string();
    assert!(refusal.contains("tickproof amendments enable"), "{refusal}");
    operator.enable(Feature::Amendments).await.unwrap();
    operator.add_amender("control", &path).await.unwrap();

    let (file, mut running) = (PublisherFile::load(&path).unwrap(), running);
    let view = running.view_of(Epoch(0)).await;
    let epoch = view.epoch_of(Seq(1)).unwrap().unwrap();
    let busts = Vec::from_iter(
        view.epoch(epoch).unwrap().body.trades(view.feed(), epoch).iter().map(Amendment::bust),
    );
    let refusal = amend(&file, &busts).await.unwrap_err().to_string();
    assert!(refusal.starts_with("row 2: trade 2 has a symbol that would pass for a kind"), "{refusal}");
    let signed = amend(&file, &busts[..1]).await.unwrap()[0].epoch;
    running.view_of(Epoch(signed + 2)).await;
    running.node.stop().await;
    let running = old.start().await;
    assert_eq!(amend(&file, &busts[..1]).await.unwrap()[0].epoch, signed);
    running.node.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_feed_takes_kinds_only_once_they_are_enabled_and_then_for_good() {
    let (old, mut running) = OldFeed::open("v2/before-kinds", &["A", "A\x1fodd", "\x1fB"]).await;
    let refusal = old.publish("early", "odd", "A").await.unwrap_err();
    assert!(refusal.contains("tickproof kinds enable"), "{refusal}");
    let refusal = old.publish("sly", "", "\x1fodd\x1fA").await.unwrap_err();
    assert!(refusal.contains("U+001F"), "{refusal}");

    old.enable_kinds().await.unwrap();
    let epoch = old.publish("enabled", "odd", "A").await.unwrap();
    running.view_of(Epoch(epoch.0 + PAGE_EPOCHS)).await;
    running.node.stop().await;
    let mut running = old.start().await;
    let epoch = old.publish("restarted", "late", "A").await.unwrap();
    let view = running.view_of(epoch).await;
    assert_eq!(view.epoch(epoch).unwrap().body.trades(view.feed(), epoch)[0].kind.name(), "late");
    old.enable_kinds().await.unwrap();
    running.node.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_symbols_that_read_as_lanes_of_kinds_replay_to_the_same_heads_and_bar_kinds() {
    let (old, running) = OldFeed::open("v2/marked-symbols", &["A", "\x1fodd\x1fA", "\x1flate\x1f"]).await;
    let refusal = old.enable_kinds().await.unwrap_err().to_string();
    assert!(refusal.contains("would pass for a kind"), "{refusal}");
    running.node.stop().await;
}
