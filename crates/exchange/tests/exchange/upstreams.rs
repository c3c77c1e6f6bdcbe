//! The feed's upstreams follow the members.

use std::net::TcpListener;

use tickproof_exchange::Topology;
use tickproof_feed::wire::{self, Reply, Request};
use tickproof_feed::{Config, Follower};
use tickproof_forest::{PAGE_EPOCHS, Retention};

use crate::cluster::{Cluster, QUIET, eventually, fresh_addresses, topology};

/// Replaces a member, and waits until each names the members as they then are.
fn replace_and_ask(mut cluster: Cluster) -> Vec<String> {
    let mut operator = cluster.operator();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(3);
    cluster.runtime.block_on(operator.replace_member(0, 3)).unwrap();
    let feed = cluster.feed_file().feed.id;
    let members = Vec::from_iter((1..=3).map(|id| cluster.node_file(id).addresses.feed));
    for member in &members {
        let ask = async || {
            let mut socket = wire::connect(member, (feed, 0), false, None).await.ok()?;
            wire::write_frame(&mut socket, &Request::Upstreams.frame()).await.ok()?;
            wire::read_reply(&mut socket, wire::MAX_REQUEST_BYTES).await.ok()
        };
        eventually("it names the new members", || {
            cluster.runtime.block_on(ask()).filter(|reply| *reply == Reply::Upstreams(members.clone()))
        });
    }
    let mut listed = cluster.feed_file().upstreams;
    listed.retain(|upstream| members.contains(upstream));
    assert!(listed.is_empty() || listed == members, "the feed file has them in the same order");
    listed
}

/// They share out the relays by that list, and relays learn it from them.
#[test]
fn members_tell_the_feed_who_they_are_after_a_replacement() {
    assert_eq!(replace_and_ask(Cluster::start(3)).len(), 3);
}

#[test]
#[ignore = "long"]
fn so_do_members_that_feed_only_the_operators_own_relays() {
    let topology = Topology { upstreams: vec![fresh_addresses().feed], ..topology(3, 1) };
    assert!(replace_and_ask(Cluster::running(&topology)).is_empty());
}

/// Replaces every member, and `stops` the old ones at once or never. A listed relay must go on, and one with `upstreams`.
fn relays_outlive(members: u64, stops: bool) {
    let listed = fresh_addresses().address;
    let mut cluster = Cluster::init(members, vec![listed.clone()]);
    (0..members).for_each(|id| cluster.restart(id));
    let (mut operator, file) = (cluster.operator(), cluster.feed_file());
    let relays = [Vec::new(), file.upstreams.clone()].map(|upstreams| {
        let config = Config::new(file.clone(), cluster.dir.path().join(format!("relay-{}", upstreams.len())));
        Follower::start(Config { upstreams, ..config }, |_| {}).unwrap()
    });
    relays[0].listen(TcpListener::bind(listed).unwrap()).unwrap();
    let are_ready = || relays.iter().all(|relay| relay.ready().is_ok()).then_some(());
    eventually("they have the feed", are_ready);
    cluster.wait_until_all_serve();
    eventually("it knows the members", || {
        cluster.dir.path().join(format!("relay-{members}/members.txt")).exists().then_some(())
    });
    for old in 0..members {
        cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(members + old);
        cluster.runtime.block_on(operator.replace_member(old, members + old)).unwrap();
        stops.then(|| cluster.stop(old));
    }
    // For longer than a relay stays ready without epochs.
    std::thread::sleep(2 * QUIET);
    eventually("they have the new members' feed", are_ready);
}

#[test]
#[ignore = "long"]
fn relays_outlive_the_only_member() {
    relays_outlive(1, true);
}

#[test]
#[ignore = "long"]
fn relays_leave_the_only_member_although_it_still_runs() {
    relays_outlive(1, false);
}

#[test]
#[ignore = "long"]
fn relays_leave_replaced_members_that_still_run() {
    relays_outlive(3, false);
}

#[test]
fn a_new_relay_becomes_a_witness_although_no_backup_is_within_its_retention() {
    let mut cluster = Cluster::with_witnesses(1, 3);
    let mut stream = cluster.stream("a");
    while stream.publish(1).epoch < 6 * PAGE_EPOCHS {}
    cluster.witnesses[2].stop();
    let mut new = cluster.own_relay();
    new.retention = Retention { trades_epochs: PAGE_EPOCHS, pages_epochs: PAGE_EPOCHS };
    new.start();
    new.wait_until_ready();
    let (operator, dead) = (cluster.operator(), cluster.witnesses[2].address.clone());
    cluster.runtime.block_on(operator.change_witnesses(Some(&new.address), Some(&dead))).unwrap();
    // From now on every acknowledgement needs its word.
    cluster.witnesses[1].stop();
    stream.publish(1);
}
