//! What must not spare a cold start its witnesses.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use tickproof_core::Epoch;
use tickproof_exchange::{DEFAULT_KEY_LIFE, Host, NodeId, RealHost, Topology};
use tokio::time::timeout;

use crate::cluster::{Cluster, QUIET, eventually, topology};
use crate::machine::Disk;
use crate::restores::{copy, put_back, start_all, stop_and_keep_only_the_wanted};
use crate::scene::ALL;
use crate::witnesses::Witness;

fn running() -> Cluster {
    Cluster::running(&Topology { epoch_ms: 100, ..topology(3, 3) })
}

/// The first epoch that has not ended, whose head no log can have recorded yet.
fn open_epoch(cluster: &Cluster) -> u64 {
    cluster.feed_file().feed.epoch_at(RealHost.wall_ns()).unwrap().0
}

fn wait_until_ready(cluster: &Cluster, id: NodeId) {
    eventually("it is ready", || Some(cluster.status(id)).filter(|it| it.serving && it.waiting.is_none()));
}

/// The members must wait for the second witness, and sign no epoch from `end` on.
fn assert_waits_for_its_witness(cluster: &Cluster, end: u64) {
    let (silent, is_held) =
        (&cluster.witnesses[1].address, || ALL.into_iter().all(|id| cluster.status(id).next_epoch <= end));
    // A leader that kept running may have seen any witness's head before that fell silent.
    let is_for_a_relay = |why: &String| why.contains(silent) || why.contains("whose log lacks it");
    eventually("they wait for the relay", || {
        assert!(is_held(), "they sign without their witness");
        ALL.into_iter().filter_map(|id| cluster.status(id).waiting).find(is_for_a_relay)
    });
    (0..2).for_each(|_| cluster.assert_halted());
    assert!(is_held(), "they sign without their witness");
}

#[test]
#[ignore = "long"]
fn a_leader_whose_clock_is_at_the_genesis_does_not_take_the_feed_for_new() {
    let mut cluster = running();
    let [leader, a, b] = cluster.roles();
    // The leader's log ends up the longest, so it leads again.
    cluster.kill(&[a, b]);
    let end = open_epoch(&cluster);
    thread::sleep(QUIET);
    cluster.kill(&[leader]);
    cluster.witnesses[1..].iter_mut().for_each(Witness::stop);
    cluster.machines[&leader].clock_offset_ns.store(-3600 * 1_000_000_000, Ordering::SeqCst);
    start_all(&mut cluster);
    assert_waits_for_its_witness(&cluster, end);
}

#[test]
#[ignore = "long"]
fn a_stale_witness_that_shows_an_unrecorded_head_spares_no_other() {
    let mut cluster = running();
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
    let image = cluster.witnesses[0].image();

    *cluster.machines[&a].miscomputes_from.lock() = None;
    cluster.judge.lock().wanted = Some((unrecorded, None));
    start_all(&mut cluster);
    let view = stop_and_keep_only_the_wanted(&mut cluster, &ALL);
    cluster.stop_witnesses();
    cluster.witnesses[0].put_back(image.path());
    cluster.witnesses[0].advance_to(view);
    cluster.witnesses[0].start();
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    assert_waits_for_its_witness(&cluster, unrecorded + 1);
}

/// Two members sign five trades without the third, and are then rolled back. The witnesses have those trades.
fn roll_back_beside(mut cluster: Cluster, [cut_off, a, b]: [NodeId; 3]) {
    cluster.isolate(&[cut_off]);
    cluster.kill(&[a, b]);
    let end = open_epoch(&cluster);
    for id in [a, b] {
        copy(&cluster, id);
        cluster.restart(id);
    }
    cluster.stream("later").publish(5);
    cluster.join_only(&[]);
    cluster.assert_halted();
    cluster.witnesses[1].catch_up(&cluster);
    cluster.kill(&[a, b]);
    cluster.stop_witnesses();
    cluster.heal();
    for id in [a, b] {
        put_back(&cluster, id);
        cluster.restart(id);
    }
    assert_waits_for_its_witness(&cluster, end);

    cluster.start_witnesses();
    cluster.recover(&[]);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_majority_that_is_rolled_back_beside_a_cut_off_leader_needs_witnesses() {
    let cluster = running();
    let roles = cluster.roles();
    roll_back_beside(cluster, roles);
}

#[test]
#[ignore = "long"]
fn a_key_that_only_the_cut_off_leader_has_logged_does_not_void_what_the_witnesses_show() {
    let cluster = running();
    let roles @ [_, a, b] = cluster.roles();
    [a, b].iter().for_each(|id| *cluster.machines[id].disk.lock() = Disk::Hangs);
    let rotate = async { timeout(2 * QUIET, cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).await };
    assert!(!matches!(cluster.runtime.block_on(rotate), Ok(Ok(_))));
    roll_back_beside(cluster, roles);
}

#[test]
#[ignore = "long"]
fn members_that_restart_in_turn_as_soon_as_each_is_ready_need_only_most_witnesses() {
    let mut cluster = running();
    cluster.witnesses[1].stop();
    for id in ALL.repeat(3) {
        cluster.kill(&[id]);
        cluster.restart(id);
        wait_until_ready(&cluster, id);
    }
    cluster.stream("later").publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn members_stop_cleanly_in_turn_while_another_is_down() {
    let mut cluster = running();
    let [leader, follower, dead] = cluster.roles();
    ALL.into_iter().for_each(|id| wait_until_ready(&cluster, id));
    cluster.kill(&[dead]);
    for id in [follower, leader].repeat(2) {
        cluster.stop(id);
        cluster.restart(id);
        wait_until_ready(&cluster, id);
    }
    cluster.stream("later").publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_clean_stop_spares_no_start_its_witnesses() {
    let mut cluster = running();
    cluster.kill(&ALL);
    cluster.witnesses[1..].iter_mut().for_each(Witness::stop);
    let end = open_epoch(&cluster);
    start_all(&mut cluster);
    for id in ALL {
        assert_waits_for_its_witness(&cluster, end);
        cluster.stop(id);
        cluster.restart(id);
    }
    assert_waits_for_its_witness(&cluster, end);
}

#[test]
#[ignore = "long"]
fn nor_one_whose_disk_is_rolled_back_afterwards() {
    let mut cluster = running();
    let [_, follower, dead] = cluster.roles();
    cluster.stop(follower);
    copy(&cluster, follower);
    cluster.restart(follower);
    wait_until_ready(&cluster, follower);
    cluster.witnesses[1].stop();
    cluster.kill(&[dead]);
    cluster.stream("later").publish(5);
    cluster.stop(follower);
    put_back(&cluster, follower);
    cluster.restart(follower);
    cluster.wait_until_any_says(&cluster.witnesses[1].address);
    cluster.assert_halted();
}

/// A hearing waits 3 s for a silent witness.
#[test]
#[ignore = "long"]
fn a_leader_that_has_just_restarted_does_not_wait_for_a_witness() {
    let mut cluster = running();
    cluster.witnesses[1].stop();
    // The new leader must have seen no epoch closed since its start. If another's log is as long, that one may win.
    let restart_the_leader = |_| {
        cluster.heal();
        cluster.wait_until_all_serve();
        let [leader, a, b] = cluster.roles();
        cluster.join_only(&[]);
        cluster.assert_halted();
        cluster.kill(&[leader]);
        cluster.restart(leader);
        cluster.join_only(&[[leader, a], [leader, b]]);
        let elected = || ALL.into_iter().map(|id| cluster.status(id)).find(|it| it.leading && it.serving);
        (eventually("one leads", elected).id == leader).then_some(leader)
    };
    let leader = (0..10).find_map(restart_the_leader).expect("the restarted member is elected");
    let (led, end) = (Instant::now(), open_epoch(&cluster));
    eventually("it signs", || (cluster.status(leader).next_epoch >= end).then_some(()));
    assert!(led.elapsed() < Duration::from_millis(2500), "it has waited for the witness");
    cluster.heal();
    cluster.finish(0);
}
