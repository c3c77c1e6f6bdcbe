//! What one publisher, or a firewall, may not take from the others.

use std::collections::BTreeMap;
use std::time::Duration;

use std::sync::atomic::Ordering;
use tickproof_core::{Price, Qty, Side, Submission};
use tickproof_exchange::{NodeAddresses, Topology};
use tickproof_forest::Retention;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::protocol::Reply;
use tickproof_publisher::tls::{Caller, Identity};
use tickproof_publisher::{Acks, Publisher, PublisherFile, Start, TradeBatch};
use tokio::time::timeout;

use crate::cluster::{Cluster, eventually, fresh_addresses, witnessed_by};
use crate::fronted::{Fronted, follow_only};

#[test]
#[ignore = "long"]
fn a_mass_of_new_or_idle_symbols_waits_for_signing_and_holds_up_no_other_publisher() {
    let cluster = Cluster::start(1);
    let path = cluster.dir.path().join("other.toml");
    cluster.runtime.block_on(cluster.operator().add_publisher("other", &path)).unwrap();
    let other = PublisherFile::load(&path).unwrap();
    for name in ["new", "idle"] {
        let open =
            |file: &PublisherFile| cluster.runtime.block_on(Publisher::open(file, name, Start::New)).unwrap();
        let ((mut lister, mut listed), (mut beside, mut traded)) =
            (open(&cluster.publisher_file()), open(&other));
        let held = cluster.signing[&0].write();
        send_symbols(&cluster, &mut lister, "L", 8, 5000);
        send_symbols(&cluster, &mut beside, "B", 21, 200);
        drop(held);
        let epochs = |acks: &mut Acks, batches| {
            Vec::from_iter(
                (0..batches).map(|_| cluster.runtime.block_on(acks.next()).unwrap().unwrap().epoch),
            )
        };
        let (listed, traded) = (epochs(&mut listed, 8), epochs(&mut traded, 21));
        // A batch may slip into the epoch after the one that it was due in.
        assert!(listed.windows(3).all(|three| three[0] < three[2]), "{name}: {listed:?}");
        assert!(traded[20] < listed[4], "{name}: {traded:?} beside {listed:?}");
        cluster.wait_for_compaction();
    }
}

/// Sends batches in which each trade has a symbol of its own.
fn send_symbols(cluster: &Cluster, publisher: &mut Publisher, prefix: &str, batches: u64, symbols: u64) {
    for batch in 0..batches {
        let mut rows = TradeBatch::default();
        for number in 0..symbols {
            let symbol = &format!("{prefix}{batch}-{number}");
            rows.push(&Submission { symbol, price: Price(1), qty: Qty(1), side: Side::Buy, reference: "" });
        }
        cluster.runtime.block_on(publisher.send(rows)).unwrap();
    }
}

#[test]
fn a_revoked_certificate_holds_next_to_no_connections() {
    let cluster = Cluster::start(1);
    let name = cluster.status(0).publishers.remove(0);
    cluster.runtime.block_on(cluster.operator().revoke_publisher(&name)).unwrap();
    let file = cluster.publisher_file();
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let open = cluster.runtime.block_on(async {
        let mut links = Vec::new();
        for _ in 0..40 {
            let socket = connect_tcp(&cluster.machines[&0].address).await.unwrap();
            links.push(caller.call(socket, None).await.unwrap());
        }
        let stays =
            links.iter_mut().map(|link| timeout(Duration::from_secs(2), link.incoming.receive::<Reply>()));
        futures_util::future::join_all(stays).await.iter().filter(|ended| ended.is_err()).count()
    });
    assert!(open <= 4, "{open} connections stayed open");
}

#[test]
#[ignore = "long"]
fn a_member_gets_history_back_although_it_cannot_reach_the_others_feeds() {
    let walled = |_| NodeAddresses { feed_listen: Some(fresh_addresses().feed), ..fresh_addresses() };
    let (exchange, address) = (Vec::from_iter((0..3).map(walled)), fresh_addresses().address);
    let feeds = exchange.iter().flat_map(|node| node.feed_listen.clone()).collect();
    let mut cluster = Cluster::stopped(&Topology { exchange, ..witnessed_by(3, &address) });
    // Only the witness reaches them, and it gives no file.
    let mut witness = Fronted::start(&cluster, &address);
    witness.denies_files.store(true, Ordering::SeqCst);
    witness.follower = None;
    witness.follower = Some(follow_only(&cluster, &address, &witness.inner, Retention::FOR_EVER, feeds));
    (0..3).for_each(|id| cluster.restart(id));
    let rows = cluster.stream("a").during(|| (0..2).for_each(|_| cluster.wait_for_compaction()));
    cluster.kill(&[1]);
    let before = cluster.history(1);
    cluster.wipe(1);
    cluster.restart(1);
    let is_back = |now: BTreeMap<_, _>| before.iter().all(|(id, contents)| now.get(id) == Some(contents));
    eventually("it has its history again", || is_back(cluster.history(1)).then_some(()));
    cluster.finish(rows);
}
