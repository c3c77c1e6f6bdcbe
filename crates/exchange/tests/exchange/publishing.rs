//! What a publisher can rely on, and what it cannot do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tickproof_core::{MAX_EPOCH_SYMBOLS, Price, Qty, Side, Submission};
use tickproof_forest::PAGE_EPOCHS;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::protocol::{Greeting, Mode, Open, Reply};
use tickproof_publisher::tls::{Caller, Identity};
use tickproof_publisher::{Publisher, PublisherFile, Start, TradeBatch};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, eventually, fresh_addresses};

fn trades_in<'a>(symbols: impl IntoIterator<Item = &'a str>) -> TradeBatch {
    let mut batch = TradeBatch::default();
    for symbol in symbols {
        batch.push(&Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Unknown, reference: "" });
    }
    batch
}

fn opening_error(cluster: &Cluster, file: &PublisherFile) -> String {
    cluster.runtime.block_on(Publisher::open(file, "a", Start::New)).err().expect("it is refused").to_string()
}

#[test]
#[ignore = "long"]
fn batches_are_acknowledged_in_order_and_the_stream_ends() {
    let cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    (1..=100).for_each(|count| stream.send(count));
    for count in 1..=100 {
        let ack = stream.ack();
        assert_eq!((ack.count, ack.first_seq), (count, ack.first_row));
    }
    drop(stream.publisher);
    assert!(cluster.runtime.block_on(stream.acks.next()).unwrap().is_none());
    cluster.finish(5050);
}

#[test]
#[ignore = "long"]
fn a_stream_whose_runtime_has_stopped_does_not_end_as_if_all_were_acknowledged() {
    let cluster = Cluster::start(1);
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (mut publisher, mut acks) =
        own.block_on(Publisher::open(&cluster.publisher_file(), "a", Start::New)).unwrap();
    // Its runtime no longer runs, so the batch is only queued.
    cluster.runtime.block_on(publisher.send(trades_in(["TIN"]))).unwrap();
    drop((publisher, own));
    assert_eq!(cluster.runtime.block_on(acks.next()).unwrap_err().to_string(), "the runtime has stopped");
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn a_retry_after_a_lost_acknowledgement_makes_one_trade() {
    let cluster = Cluster::start(1);
    let mut file = cluster.publisher_file();
    let (proxy, swallowing) = (fresh_addresses().address, Arc::new(AtomicBool::new(false)));
    let node = std::mem::replace(&mut file.nodes[0], proxy.clone());
    let (listener, swallow) =
        (cluster.runtime.block_on(TcpListener::bind(proxy)).unwrap(), swallowing.clone());
    cluster.runtime.spawn(async move {
        loop {
            let (mut from_publisher, mut to_publisher) = listener.accept().await.unwrap().0.into_split();
            let (mut from_node, mut to_node) = TcpStream::connect(&node).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_publisher, &mut to_node).await });
            let swallow = swallow.clone();
            tokio::spawn(async move {
                let mut bytes = [0; 4096];
                while let Ok(count @ 1..) = from_node.read(&mut bytes).await
                    && (swallow.load(Ordering::Relaxed)
                        || to_publisher.write_all(&bytes[..count]).await.is_ok())
                {}
            });
        }
    });
    let mut stream = cluster.open(&file, "a", Start::New);
    swallowing.store(true, Ordering::Relaxed);
    stream.send(5);
    eventually("the batch is signed", || (cluster.judge.lock().trades.len() == 5).then_some(()));
    stream.assert_unacknowledged();
    swallowing.store(false, Ordering::Relaxed);
    assert_eq!(stream.ack().first_seq, 1);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_new_process_resumes_with_the_original_acknowledgements() {
    let mut cluster = Cluster::start(3);
    let mut first = cluster.stream("a");
    let acks = [first.publish(10), first.publish(10), first.publish(10)];
    // The acknowledgements must come back from a snapshot, on nodes that have all restarted.
    cluster.wait_for_compaction();
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|id| cluster.restart(id));

    let mut second = cluster.open(&cluster.publisher_file(), "a", Start::Resume { first_unseen_row: 14 });
    assert_eq!(second.publisher.next_row(), 31);
    let rest = second.ack();
    assert_eq!((rest.first_row, rest.count, rest.first_seq, rest.time_ns), (14, 7, 14, acks[1].time_ns));
    assert_eq!(second.ack(), acks[2]);
    assert_eq!(second.publish(10).first_seq, 31);
    assert!(first.next(PATIENCE).unwrap().unwrap_err().contains("another process"));
    cluster.finish(40);
}

#[test]
#[ignore = "long"]
fn a_dead_process_does_not_start_its_stream_anew_at_the_next_election() {
    let mut cluster = Cluster::start(3);
    let ([leader, b, c], file) = (cluster.roles(), cluster.publisher_file());
    // Its machine lost power while it asked every node, so no connection was closed.
    let mut left_open = [b, c].map(|id| {
        cluster.runtime.block_on(async {
            let socket = connect_tcp(&cluster.machines[&id].address).await.unwrap();
            let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
            let mut link = caller.call(socket, None).await.unwrap();
            let open = Open { stream: "a".into(), writer: 7, mode: Mode::New, first_unseen_row: 1 };
            link.outgoing.send(&Greeting::new(open)).await.unwrap();
            assert!(matches!(link.incoming.receive().await, Ok(Reply::Waiting { .. })));
            link
        })
    });
    let resume = Start::Resume { first_unseen_row: u64::MAX };
    cluster.open(&file, "a", resume).publish(10);
    cluster.stop(leader);
    let [successor, _] = cluster.roles();
    let link = &mut left_open[usize::from(successor == c)].incoming;
    while let Ok(Reply::Waiting { .. } | Reply::Repeat) = cluster.runtime.block_on(link.receive()) {}
    assert_eq!(cluster.open(&file, "a", resume).publisher.next_row(), 11);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_bad_trade_stops_the_stream_after_the_rows_before_it() {
    let cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    stream.send(5);
    cluster.runtime.block_on(stream.publisher.send(trades_in(["TIN", ""]))).unwrap();
    stream.send(5);
    assert_eq!(stream.ack().count, 5);
    assert_eq!(
        stream.next(PATIENCE).unwrap().unwrap_err(),
        "the exchange refused: row 7: the symbol is empty"
    );
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn more_symbols_than_an_epoch_holds_are_listed_at_once_and_wait_their_turn() {
    let cluster = Cluster::start(1);
    let names: Vec<_> = (0..3 * MAX_EPOCH_SYMBOLS).map(|number| number.to_string()).collect();
    let (mut publisher, mut acks) =
        cluster.runtime.block_on(Publisher::open(&cluster.publisher_file(), "b", Start::New)).unwrap();
    let mut by_epoch = std::collections::BTreeMap::<u64, u64>::new();
    let send = async {
        for names in names.chunks(5000) {
            publisher.send(trades_in(names.iter().map(String::as_str))).await.unwrap();
        }
    };
    let count = async {
        for _ in names.chunks(5000) {
            let ack = acks.next().await.unwrap().unwrap();
            *by_epoch.entry(ack.epoch).or_default() += ack.count;
        }
    };
    cluster.runtime.block_on(async { tokio::join!(send, count) });
    assert!(by_epoch.values().all(|count| *count <= MAX_EPOCH_SYMBOLS as u64), "{by_epoch:?}");
    assert_eq!(cluster.stream("a").publish(3).first_seq, names.len() as u64 + 1);
}

#[test]
#[ignore = "long"]
fn many_idle_symbols_make_snapshots_rare_and_a_restart_loses_nothing() {
    let mut cluster = Cluster::start(1);
    let names = Vec::from_iter((0..20_000).map(|number| number.to_string()));
    let (mut publisher, mut acks) =
        cluster.runtime.block_on(Publisher::open(&cluster.publisher_file(), "list", Start::New)).unwrap();
    for names in names.chunks(5000) {
        cluster.runtime.block_on(publisher.send(trades_in(names.iter().map(String::as_str)))).unwrap();
        cluster.runtime.block_on(acks.next()).unwrap();
    }
    let (snapshots, count) = (Arc::new(AtomicU64::new(0)), |heads: usize| heads as u64 / PAGE_EPOCHS);
    let saved = snapshots.clone();
    *cluster.machines[&0].on_write.lock() = Some(Box::new(move |bytes| {
        saved.fetch_add((bytes.starts_with(b"tpraft") && bytes.len() > 1 << 20).into(), Ordering::Relaxed);
    }));
    let first_page = count(cluster.judge.lock().heads.len());
    (0..3).for_each(|_| cluster.wait_for_compaction());
    let pages = count(cluster.judge.lock().heads.len()) - first_page;
    assert!(snapshots.load(Ordering::Relaxed) <= 2 + pages / 8);

    cluster.kill(&[0]);
    cluster.restart(0);
    assert_eq!(cluster.stream("a").publish(3).first_seq, 20_001);
}

#[test]
#[ignore = "long"]
fn a_publisher_of_another_exchange_gets_nowhere() {
    let (cluster, other) = (Cluster::start(1), Cluster::start(1));
    let (own, mut stranger) = (cluster.publisher_file(), other.publisher_file());
    (stranger.nodes, stranger.tls.authority, stranger.patience_s) = (own.nodes, own.tls.authority, 1);
    assert!(opening_error(&cluster, &stranger).contains("no exchange node took trades"));
    cluster.finish(0);
}

#[test]
fn a_publishers_certificate_neither_replicates_nor_operates() {
    let cluster = Cluster::start(1);
    let file = cluster.publisher_file();
    // In postcard, 4 is a member's request for heads, and 0 the operator's for the status.
    let answers = |credentials, identity, request: u8| {
        cluster.runtime.block_on(async {
            let socket = connect_tcp(&file.nodes[0]).await.unwrap();
            let mut link = Caller::new(credentials, identity).unwrap().call(socket, None).await.unwrap();
            link.outgoing.send(&request).await.ok();
            link.incoming.receive::<u8>().await.is_ok()
        })
    };
    let node: toml::Table =
        std::fs::read_to_string(cluster.dir.path().join("exchange-0/node.toml")).unwrap().parse().unwrap();
    let member = node["tls"].clone().try_into().unwrap();
    assert!(answers(&member, Identity::Node(0), 4));
    assert!(!answers(&file.tls, Identity::Node(0), 4));
    assert!(!answers(&file.tls, Identity::Operator, 0));
    assert!(!answers(&member, Identity::Operator, 0));
}

#[test]
#[ignore = "long"]
fn a_publisher_that_gives_up_says_what_each_node_waits_for() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&[0, 1]);
    cluster.stop_witnesses();
    cluster.restart(1);
    cluster.wait_for_reason(1, "no answer");
    cluster.wait_for_reason(2, "");
    let error = opening_error(&cluster, &PublisherFile { patience_s: 2, ..cluster.publisher_file() });
    assert!(error.contains("refused") && error.contains("no answer from exchange-0"), "{error}");
}

#[test]
#[ignore = "long"]
fn a_publisher_of_many_files_can_resume_new_ones_and_keeps_its_quiet_stream() {
    let cluster = Cluster::start(1);
    let (file, resume) = (cluster.publisher_file(), Start::Resume { first_unseen_row: 1 });
    let mut quiet = cluster.stream("quiet");
    quiet.publish(1);
    cluster.open(&file, "first", resume).publish(1);
    for number in 0..1100 {
        drop(cluster.open(&file, &number.to_string(), resume));
        if number % 256 == 0 {
            // The leader looks at a quiet stream at least once for each epoch.
            let mut pause = cluster.stream(&format!("pause {number}"));
            (0..2).for_each(|_| _ = pause.publish(1));
        }
    }
    assert_eq!(cluster.open(&file, "last", resume).publish(1).first_row, 1);
    assert_eq!(quiet.publish(1).first_row, 2);
    let forgotten = cluster.runtime.block_on(Publisher::open(&file, "first", resume)).err().unwrap();
    assert!(forgotten.to_string().contains("cannot be resumed"), "{forgotten}");
}

/// A revoked certificate still passes the handshake, and its connections could fill the room that members need.
#[test]
#[ignore = "long"]
fn silent_connections_of_one_certificate_are_few() {
    let cluster = Cluster::start(1);
    let file = cluster.publisher_file();
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let call = || async {
        caller.call(connect_tcp(&cluster.machines[&0].address).await.unwrap(), None).await.unwrap()
    };
    // The oldest is closed too if the machine stalls for as long as a greeting may take.
    eventually("the newest is closed while the oldest is open", || {
        cluster.runtime.block_on(async {
            let mut links = Vec::new();
            for _ in 0..200 {
                links.push(call().await);
            }
            links[199].incoming.receive::<Reply>().await.err()?;
            timeout(Duration::from_millis(100), links[0].incoming.receive::<Reply>()).await.err()
        })
    });
    cluster.stream("a").publish(5);
    cluster.finish(5);
}

/// As through a tunnel that drops large packets.
#[test]
#[ignore = "long"]
fn patience_ends_a_stream_whose_leader_answers_and_gets_no_rows() {
    let cluster = Cluster::start(1);
    cluster.stream("first").publish(1);
    let mut file = PublisherFile { patience_s: 3, ..cluster.publisher_file() };
    let failure = cluster.runtime.block_on(async {
        let tunnel = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = std::mem::replace(&mut file.nodes[0], tunnel.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            loop {
                let (mut near, mut far) =
                    (tunnel.accept().await.unwrap().0, TcpStream::connect(&node).await.unwrap());
                tokio::spawn(async move {
                    let ((from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
                    let opening = &mut from_near.take(8 << 10);
                    _ = tokio::join!(
                        tokio::io::copy(opening, &mut to_far),
                        tokio::io::copy(&mut from_far, &mut to_near)
                    );
                });
            }
        });
        let (mut publisher, mut acks) = Publisher::open(&file, "a", Start::New).await.unwrap();
        publisher.send(trades_in(["TIN"; 1000])).await.unwrap();
        timeout(PATIENCE, acks.next()).await.expect("it gives up").unwrap_err().to_string()
    });
    assert!(failure.starts_with("no exchange node took trades for 3 s"), "{failure}");
    cluster.finish(1);
}
