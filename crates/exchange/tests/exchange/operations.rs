//! What an operator does: starting a feed, and changing keys, publishers and members while it runs.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tempfile::TempDir;
use tickproof_core::{Epoch, FeedFile, Price, Qty, Seq, Side, Submission};
use tickproof_exchange::{DEFAULT_KEY_LIFE, Host, RealHost, Topology, init, init_with_history};
use tickproof_forest::{Batch, FileId, Kind, PAGE_EPOCHS};
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::cluster::{Cluster, EPOCH_MS, PATIENCE, QUIET, eventually, fresh_addresses, topology};

#[test]
fn init_keeps_secrets_to_their_owners_and_overwrites_nothing() {
    let dir = TempDir::new().unwrap();
    let nodes = init(dir.path(), &topology(3, 1)).unwrap();
    let operator = fs::read_to_string(dir.path().join("operator.toml")).unwrap();
    let root_key = operator.parse::<toml::Table>().unwrap()["root_key"].as_str().unwrap().to_owned();
    for secret in ["operator.toml", "publisher.toml", "exchange-2/node.toml"] {
        assert_eq!(
            fs::metadata(dir.path().join(secret)).unwrap().permissions().mode() & 0o077,
            0,
            "{secret}"
        );
    }
    assert!(!fs::read_to_string(&nodes[0].config).unwrap().contains(&root_key));
    assert!(init(dir.path(), &topology(3, 1)).unwrap_err().to_string().contains("exists already"));
    assert_eq!(fs::read_to_string(dir.path().join("operator.toml")).unwrap(), operator);
}

#[test]
fn a_bad_topology_is_refused_before_anything_is_written() {
    let dir = TempDir::new().unwrap();
    let twice = topology(1, 1).exchange.into_iter().flat_map(|node| [node.clone(), node]).collect();
    for (topology, part) in [
        (topology(0, 1), "[[exchange]]"),
        (Topology { epoch_ms: 0, ..topology(1, 1) }, "epoch_ms"),
        (Topology { relays: vec!["relay".into()], ..topology(1, 1) }, "not an address"),
        (Topology { exchange: twice, ..topology(1, 1) }, "twice"),
    ] {
        assert!(init(dir.path(), &topology).unwrap_err().to_string().contains(part), "{part}");
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
#[ignore = "long"]
fn nodes_go_on_from_backdated_history() {
    let dir = TempDir::new().unwrap();
    let topology = Topology { genesis_ns: Some(RealHost.wall_ns() - 5_000_000_000), ..topology(3, 1) };
    let mut views = Vec::new();
    init_with_history(dir.path(), &topology, |feed, forest, signer| {
        for epoch in (0..64).map(Epoch) {
            let (mut batch, reference) = (Batch::new(Seq(epoch.0 + 1)), &epoch.to_string());
            let trade =
                Submission { symbol: "TIN", price: Price(1), qty: Qty(1), side: Side::Buy, reference };
            batch.push(feed.start_ns(epoch), &trade);
            views.push(forest.extend(batch.index(feed, epoch), Vec::new(), signer)?);
        }
        Ok(())
    })
    .unwrap();
    let mut cluster = Cluster::of(dir).witnessed(&topology);
    views.drain(..).for_each(|view| cluster.judge.lock().signed(&view, &Default::default()));
    (0..3).for_each(|id| cluster.restart(id));
    assert_eq!(cluster.stream("a").publish(5).first_seq, 65);
    cluster.finish(69);
}

#[test]
#[ignore = "long"]
fn the_signing_key_changes_on_all_nodes_at_one_epoch() {
    let mut cluster = Cluster::start(3);
    let operator = cluster.operator();
    let rows = cluster.stream("a").during(|| {
        let [_, b, _] = cluster.roles();
        cluster.kill(&[b]);
        assert_eq!(cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap(), 2);
        // This node learns of the key from a snapshot.
        cluster.wait_for_compaction();
        cluster.restart(b);
        cluster.wait_until_all_serve();
    });
    let mut serials: Vec<_> = cluster.judge.lock().heads.values().map(|signed| signed.head.serial).collect();
    serials.dedup();
    assert_eq!(serials, [1, 2]);
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_key_lasts_from_the_feeds_time_and_not_the_operators() {
    let (cluster, life) = (Cluster::start(1), Duration::from_secs(3600));
    cluster.machines[&0].clock_offset_ns.store(5_000_000_000, Ordering::Relaxed);
    let feed = cluster.feed_file().feed;
    let next = eventually("the feed is ahead of the operator", || {
        let next = cluster.status(0).next_epoch;
        (feed.start_ns(Epoch(next)) > RealHost.wall_ns() + 4_000_000_000).then_some(next)
    });
    cluster.runtime.block_on(cluster.operator().rotate_key(life)).unwrap();
    assert!(cluster.status(0).key_last_epoch >= next + life.as_millis() as u64 / EPOCH_MS);
}

#[test]
#[ignore = "long"]
fn a_lapsed_delegation_halts_the_feed_until_the_key_is_rotated() {
    let cluster = Cluster::start(1);
    let (operator, mut stream) = (cluster.operator(), cluster.stream("a"));
    cluster.runtime.block_on(operator.rotate_key(Duration::from_secs(2))).unwrap();
    cluster.wait_for_reason(0, "keys rotate");
    stream.send(5);
    stream.assert_unacknowledged();
    assert_eq!(cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap(), 3);
    stream.ack();
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn publishers_are_added_and_revoked() {
    let cluster = Cluster::start(3);
    let (operator, path) = (cluster.operator(), cluster.dir.path().join("desk.toml"));
    cluster.runtime.block_on(operator.add_publisher("desk", &path)).unwrap();
    let file = PublisherFile::load(&path).unwrap();
    let mut desk = cluster.open(&file, "desk", Start::New);
    let time_ns = desk.publish(5).time_ns;
    cluster.wait_until_all_serve();
    assert_eq!(cluster.status(0).last_trades_ns, [("desk".into(), time_ns)].into());
    cluster.runtime.block_on(operator.revoke_publisher("desk")).unwrap();
    assert!(desk.next(PATIENCE).unwrap().unwrap_err().contains("revoked"));

    // A new publisher of the same name does not revive the old file.
    cluster.runtime.block_on(operator.add_publisher("desk", &path.with_extension("new"))).unwrap();
    let reopened = cluster.runtime.block_on(Publisher::open(&file, "desk", Start::New));
    assert!(reopened.err().unwrap().to_string().contains("revoked"));
    cluster.stream("a").publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn orders_wait_out_an_election() {
    let cluster = Cluster::start(3);
    let (operator, path) = (cluster.operator(), cluster.dir.path().join("desk.toml"));
    cluster.runtime.block_on(operator.add_publisher("old", &path.with_extension("old"))).unwrap();
    cluster.join_only(&[]);
    (0..3).for_each(|id| cluster.wait_for_reason(id, ""));
    let orders = cluster.runtime.spawn(async move {
        tokio::try_join!(
            operator.add_publisher("desk", &path),
            operator.revoke_publisher("old"),
            operator.rotate_key(DEFAULT_KEY_LIFE)
        )
    });
    std::thread::sleep(QUIET);
    cluster.heal();
    assert_eq!(cluster.runtime.block_on(orders).unwrap().unwrap(), ((), (), 2));
    cluster.wait_until_all_serve();
    let publishers = cluster.status(0).publishers;
    assert!(publishers.contains(&"desk".into()) && !publishers.contains(&"old".into()), "{publishers:?}");
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn every_member_is_replaced_while_trades_flow() {
    let mut cluster = Cluster::start(3);
    let (mut operator, mut upstreams) = (cluster.operator(), Vec::new());
    let rows = cluster.stream("a").during(|| {
        let [leader, b, c] = cluster.roles();
        for (old, dead) in [(b, true), (leader, false), (c, false)] {
            if dead {
                cluster.kill(&[old]);
            }
            let (addresses, new) = (fresh_addresses(), 3 + upstreams.len() as u64);
            let node = cluster.runtime.block_on(operator.prepare_member(&addresses)).unwrap();
            assert_eq!(node.name, format!("exchange-{new}"));
            cluster.restart(new);
            cluster.runtime.block_on(operator.replace_member(old, new)).unwrap();
            if !dead {
                cluster.stop(old);
            }
            cluster.wait_until_all_serve();
            upstreams.push(addresses.feed);
        }
        // The first of the new members knows the later ones only from its disk.
        cluster.kill(&[3, 4, 5]);
        (3..6).for_each(|id| cluster.restart(id));
        cluster.restart(b);
        cluster.wait_for_reason(b, "no answer from");
        cluster.stop(b);
    });
    let feed: FeedFile = fs::read_to_string(cluster.dir.path().join("feed.toml")).unwrap().parse().unwrap();
    assert_eq!(feed.upstreams, upstreams);
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_member_leaves_only_once_its_successor_has_the_history() {
    let mut cluster = Cluster::start(1);
    let (mut operator, epoch) = (cluster.operator(), cluster.stream("a").publish(5).epoch);
    cluster.wait_for_compaction();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    cluster.runtime.block_on(operator.replace_member(0, 1)).unwrap();
    cluster.stop(0);
    cluster.wipe(0);
    let trades = FileId { kind: Kind::Trades, page: epoch / PAGE_EPOCHS };
    assert!(cluster.history(1).contains_key(&trades), "the trades are lost");
    cluster.finish(5);
}
