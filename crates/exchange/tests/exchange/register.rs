//! What the members have done that the witnesses have not recorded.

use std::fs;
use std::time::Duration;

use tickproof_core::{RootKey, Timeline};
use tickproof_exchange::Topology;
use tickproof_feed::register::{Link, SignedOffer};
use tokio::time::timeout;

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses, topology};
use crate::restores::{copy, put_back};

/// Has the members at `ids` apply an order that is not confirmed.
fn add_publisher_in_vain(cluster: &Cluster, name: &str, ids: &[u64]) {
    let (operator, path) = (cluster.operator(), cluster.dir.path().join(name));
    let is_applied = |id: &u64| cluster.status(*id).publishers.iter().any(|it| it == name);
    eventually("it is applied", || {
        let add = async { timeout(Duration::from_secs(8), operator.add_publisher(name, &path)).await };
        assert!(!matches!(cluster.runtime.block_on(add), Ok(Ok(_))), "it was confirmed");
        ids.iter().all(is_applied).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn a_replaced_member_keeps_its_vote_until_the_witnesses_have_recorded_its_successor() {
    let mut cluster = Cluster::start(3);
    let (mut operator, mut stream, [leader, old, _]) =
        (cluster.operator(), cluster.stream("a"), cluster.roles());
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(3);
    cluster.stop_witnesses();
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(old, 3).await });
    eventually("the successor votes", || cluster.status(leader).voters.contains(&3).then_some(()));
    std::thread::sleep(QUIET);
    assert!(cluster.status(leader).voters.contains(&old));
    cluster.start_witnesses();
    cluster.runtime.block_on(replacing).unwrap().unwrap();
    cluster.kill(&[old]);
    stream.publish(5);
    cluster.finish(5);
}

/// Two members commit an order that no witness hears of. One of them forgets it, and goes on with the third.
#[test]
#[ignore = "long"]
fn a_member_stops_before_it_follows_a_log_that_lacks_what_it_has_applied() {
    // No page ends meanwhile, since a leader's snapshot would replace all that the member has applied.
    let mut cluster = Cluster::running(&Topology { epoch_ms: 1000, ..topology(3, 1) });
    cluster.stream("a").publish(5);
    let [knowing, forgetful, third] = cluster.roles();
    cluster.stop_witnesses();
    add_publisher_in_vain(&cluster, "kept", &[knowing, forgetful, third]);
    cluster.kill(&[third]);
    let paused = cluster.pause(forgetful);
    copy(&cluster, forgetful);
    drop(paused);
    add_publisher_in_vain(&cluster, "lost", &[knowing, forgetful]);

    let paused = cluster.pause(knowing);
    cluster.kill(&[forgetful]);
    put_back(&cluster, forgetful);
    // Unlike a copy of the folder, an image of the disk leaves no trace there.
    fs::write(cluster.data_dir(forgetful).join("raft/birth"), "").unwrap();
    cluster.start_witnesses();
    [forgetful, third].into_iter().for_each(|id| cluster.restart(id));
    cluster.stream("b").publish(5);
    drop(paused);
    assert!(cluster.failure(knowing).contains("lacks entries that this node has applied"));
    cluster.kill(&[knowing]);
    cluster.restart(knowing);
    cluster.wait_until_all_serve();
    assert!(!cluster.status(knowing).publishers.contains(&"lost".into()));
    cluster.finish(10);
}

/// The recovery has read the witness by then, and goes on without those trades.
#[test]
fn a_witness_confirms_no_epoch_that_reaches_it_after_its_timeline_was_closed() {
    let mut cluster = Cluster::start(1);
    cluster.witnesses[0].cut_off();
    let mut stream = cluster.sign_unacknowledged("a", 5);
    let secrets: toml::Table =
        fs::read_to_string(cluster.dir.path().join("operator.toml")).unwrap().parse().unwrap();
    let root = hex::decode(secrets["root_key"].as_str().unwrap()).unwrap().try_into().unwrap();
    let (feed, witness) = (cluster.feed_file().feed, &mut cluster.witnesses[0]);
    let order = SignedOffer::closing(&feed, &RootKey::new(&root), Timeline(0));
    cluster.runtime.block_on(Link::new(&feed, &witness.address).call(Some(&order))).unwrap();
    witness.stop();
    witness.start();
    cluster.witnesses[0].catch_up(&cluster);
    assert!(!matches!(stream.next(QUIET), Some(Ok(_))), "they are acknowledged");
    cluster.wait_until_any_says("a recovery has ended this log's timeline");
}
