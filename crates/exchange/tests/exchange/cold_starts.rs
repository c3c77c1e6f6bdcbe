//! What must not spare a cold start its witnesses.

use std::sync::atomic::Ordering;
use std::thread;

use tickproof_core::Epoch;
use tickproof_exchange::{Host, RealHost};

use crate::cluster::{Cluster, QUIET, eventually};
use crate::doubts::ALL;
use crate::relay::{Relay, stuck_relay};
use crate::restores::{copy, made_over_a_minute_ago, put_back, start_all, stop_and_keep_only_the_wanted};

/// An exchange that signs, and its two listed relays.
fn running() -> (Cluster, [Relay; 2]) {
    let mut cluster = made_over_a_minute_ago(2);
    let relays = [0, 1].map(|index| Relay::start(&cluster, index));
    relays.iter().for_each(Relay::listen);
    start_all(&mut cluster);
    cluster.wait_until_all_serve();
    (cluster, relays)
}

/// The first epoch that has not ended, whose head no log can have recorded yet.
fn open_epoch(cluster: &Cluster) -> u64 {
    cluster.feed_file().feed.epoch_at(RealHost.wall_ns()).unwrap().0
}

/// The members must wait for the second relay, and sign no epoch from `end` on.
fn assert_waits_for_its_witness(cluster: &Cluster, end: u64) {
    let (silent, is_held) =
        (&cluster.feed_file().relays[1], || ALL.into_iter().all(|id| cluster.status(id).next_epoch <= end));
    eventually("they wait for the relay", || {
        assert!(is_held(), "they sign without their witness");
        ALL.into_iter().filter_map(|id| cluster.status(id).waiting).find(|why| why.contains(silent))
    });
    (0..2).for_each(|_| cluster.assert_halted());
    assert!(is_held(), "they sign without their witness");
}

#[test]
#[ignore = "long"]
fn a_leader_whose_clock_is_at_the_genesis_does_not_take_the_feed_for_new() {
    let (mut cluster, relays) = running();
    let [leader, a, b] = cluster.roles();
    // The leader's log ends up the longest, so it leads again.
    cluster.kill(&[a, b]);
    let end = open_epoch(&cluster);
    thread::sleep(QUIET);
    cluster.kill(&[leader]);
    drop(relays);
    cluster.machines[&leader].clock_offset_ns.store(-3600 * 1_000_000_000, Ordering::SeqCst);
    start_all(&mut cluster);
    assert_waits_for_its_witness(&cluster, end);
}

#[test]
#[ignore = "long"]
fn a_stale_relay_that_shows_an_unrecorded_head_is_only_one_witness() {
    let (mut cluster, relays) = running();
    let (mut stream, [leader, a, b]) = (cluster.stream("a"), cluster.roles());
    // The copies have closed epochs whose heads are not recorded, as the image of a running disk may.
    cluster.kill(&[b]);
    *cluster.machines[&a].miscomputes_from.lock() = Some(Epoch(0));
    stream.send(5);
    cluster.wait_for_reason(leader, "has built another head");
    let unrecorded = cluster.status(leader).next_epoch;
    drop(stream);
    cluster.kill(&[leader, a]);
    ALL.into_iter().for_each(|id| copy(&cluster, id));

    *cluster.machines[&a].miscomputes_from.lock() = None;
    cluster.witness.lock().wanted = Some((unrecorded, None));
    start_all(&mut cluster);
    let view = stop_and_keep_only_the_wanted(&mut cluster, &ALL);
    drop(relays);
    let _stale = stuck_relay(&cluster, &cluster.feed_file().relays[0], view);
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_waits_for_its_witness(&cluster, unrecorded + 1);
}

/// This is beyond the assumption that only a minority of the disks is old, but the relays could tell.
#[test]
#[ignore = "long"]
#[should_panic(expected = "they sign without their witness")]
fn known_issue_a_majority_that_is_rolled_back_beside_a_cut_off_member_needs_witnesses() {
    let (mut cluster, relays) = running();
    let [cut_off, a, b] = cluster.roles();
    cluster.isolate(&[cut_off]);
    cluster.kill(&[a, b]);
    let end = open_epoch(&cluster);
    for id in [a, b] {
        copy(&cluster, id);
        cluster.launch(id, true);
    }
    cluster.stream("lost").publish(5);
    cluster.kill(&[a, b]);
    drop(relays);
    cluster.heal();
    for id in [a, b] {
        put_back(&cluster, id);
        cluster.restart(id);
    }
    assert_waits_for_its_witness(&cluster, end);
}
