//! No new disk, rollback or load balancer hides a witness from a cold start.

use tickproof_feed::{Config, Credentials, Follower, offer_relays};
use tickproof_forest::Retention;
use tickproof_protocol::RelayList;

use crate::cluster::{Cluster, eventually, fresh_addresses};
use crate::fronted::follow;
use crate::relay::{Relay, first_start, stuck_relay};
use crate::restores::{copy, made_over_a_minute_ago, put_back, start_all};
use crate::scene::ALL;

fn running() -> (Cluster, Relay) {
    let mut cluster = made_over_a_minute_ago(1);
    let relay = Relay::start(&cluster, 0);
    relay.listen();
    cluster.judge.lock().wanted = Some((1, None));
    start_all(&mut cluster);
    relay.wait_until_ready();
    cluster.wait_until_all_serve();
    (cluster, relay)
}

pub fn take_images(cluster: &mut Cluster) {
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| copy(cluster, id));
    start_all(cluster);
    cluster.wait_until_all_serve();
}

/// The members must come to give this reason, and until then none may be ready.
pub fn assert_held(cluster: &Cluster, reason: &str) {
    eventually("they wait", || {
        let statuses = ALL.map(|id| cluster.status(id));
        assert!(statuses.iter().all(|it| !it.leading || it.waiting.is_some()), "they sign");
        statuses.into_iter().filter_map(|it| it.waiting).find(|why| why.contains(reason))
    });
}

#[test]
#[ignore = "long"]
fn a_feed_that_has_signed_needs_its_witnesses_in_its_first_minute() {
    let listed = fresh_addresses().address;
    let mut cluster = Cluster::unwitnessed(3, vec![listed.clone()]);
    first_start(&mut cluster, &ALL, std::slice::from_ref(&listed));
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {listed}."));
}

#[test]
#[ignore = "long"]
fn members_that_each_get_a_new_disk_remember_an_own_relay() {
    let ((mut cluster, relay), own) = (running(), fresh_addresses().address);
    drop(relay);
    cluster.add_witness(&own);
    for id in ALL {
        cluster.stop(id);
        cluster.wipe(id);
        cluster.restart(id);
        cluster.wait_until_all_serve();
        cluster.wait_for_compaction();
    }
    cluster.kill(&ALL);
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {own},"));
}

#[test]
#[ignore = "long"]
fn a_listed_relay_tells_rolled_back_members_of_a_later_own_relay() {
    let ((mut cluster, relay), own) = (running(), format!("tls://{}", fresh_addresses().address));
    drop(relay);
    let view = cluster.judge.lock().wanted.take().unwrap().1.unwrap();
    let _relay = stuck_relay(&cluster, &cluster.feed_file().relays[0], view);
    take_images(&mut cluster);
    cluster.add_witness(&own);
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {own}."));
}

/// The relay that has confirmed the trades is down, and its address leads to one that is behind.
#[test]
#[ignore = "long"]
#[should_panic(expected = "they sign")]
fn known_issue_a_load_balancer_hides_no_relay_that_is_down() {
    let (mut cluster, confirming) = running();
    let view = cluster.judge.lock().wanted.take().unwrap().1.unwrap();
    take_images(&mut cluster);
    cluster.stream("acknowledged").publish(5);
    cluster.kill(&ALL);
    drop(confirming);
    let listed = &cluster.feed_file().relays[0];
    let _behind = stuck_relay(&cluster, listed, view);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {listed}."));
}

/// Only a relay of the later list has confirmed the trades, and the one that answers has never heard of it.
#[test]
#[ignore = "long"]
#[should_panic(expected = "they sign")]
fn known_issue_nor_does_a_change_of_the_list() {
    let ((mut cluster, former), later) = (running(), fresh_addresses().address);
    let view = cluster.judge.lock().wanted.take().unwrap().1.unwrap();
    take_images(&mut cluster);
    drop(former);
    let (file, confirming) = (cluster.feed_file(), follow(&cluster, &later, &later, Retention::FOR_EVER));
    let list = RelayList::sign(&file.feed, &cluster.operator().root_key(), 1, vec![later.clone()]);
    for member in &file.upstreams {
        cluster.runtime.block_on(offer_relays(&file.feed, member, &list)).unwrap();
    }
    cluster.stream("acknowledged").publish(5);
    cluster.kill(&ALL);
    drop(confirming);
    let _behind = stuck_relay(&cluster, &file.relays[0], view);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, &format!("no answer from {later}."));
}

/// Every call to the listed address reaches the relay that is behind.
#[test]
#[ignore = "long"]
fn a_relay_that_shares_its_address_shows_its_head_unasked() {
    let (mut cluster, first) = running();
    let (file, dir) = (cluster.feed_file(), cluster.dir.path().to_owned());
    take_images(&mut cluster);
    drop(first);
    let view = cluster.judge.lock().wanted.take().unwrap().1.unwrap();
    let _behind = stuck_relay(&cluster, &file.relays[0], view);
    let credentials = Some(Credentials::load(&dir.join("relay-0.toml"), &file.feed).unwrap());
    let hidden =
        Follower::start(Config { credentials, ..Config::new(file, dir.join("hidden")) }, |_| {}).unwrap();
    cluster.wait_for_compaction();
    eventually("it has the feed", || hidden.ready().ok());
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_held(&cluster, "whose log lacks it");
}
