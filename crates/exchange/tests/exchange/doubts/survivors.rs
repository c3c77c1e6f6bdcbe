//! Logs and keys from before a restore meet the restored members.

use std::sync::atomic::Ordering;

use tickproof_exchange::DEFAULT_KEY_LIFE;

use crate::cluster::{Cluster, eventually, fresh_addresses};
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn a_survivor_that_is_behind_signs_nothing_with_two_restored_members() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.restore(&[a, b]);
    scene.cluster.finish(10);
}

/// Heartbeats outrun entries, so it may know of a commit that no log holds any more.
#[test]
#[ignore = "long"]
fn nor_does_one_that_has_heard_of_commits_beyond_its_log() {
    let mut scene = Scene::start(&[]);
    let [a, b, survivor] = scene.cluster.roles();
    let paused = scene.cluster.pause(survivor);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_for_compaction();
    scene.cluster.cut(&[a, b], &[a, b]);
    scene.lose_as_cut(&[a, b]);
    drop(paused);
    scene.restore(&[a, b]);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn nor_with_one_that_was_restored_and_one_that_is_empty() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.restore(&[a]);
    scene.cluster.restart(b);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn nor_with_one_that_is_empty_when_the_third_is_given_up() {
    let mut scene = Scene::start(&[]);
    let [a, b, _] = scene.leave_one_behind();
    scene.lose(&[a, b]);
    scene.cluster.restart(a);
    scene.cluster.recover_without(&[b]);
    scene.cluster.finish(10);
}

#[test]
fn a_member_that_is_restored_or_erased_beside_a_sound_majority_waits_for_no_relay() {
    let mut scene = Scene::start(&[]);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    for id in [0, 1] {
        scene.cluster.kill(&[id]);
        scene.cluster.wipe(id);
        if id == 0 {
            scene.restore(&[id])
        } else {
            scene.cluster.restart(id)
        }
        scene.cluster.wait_until_all_serve();
    }
    scene.cluster.kill(&[2]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_new_key_waits_for_the_relays_and_then_follows_the_lost_one() {
    let mut scene = Scene::start(&[]);
    let (operator, path) = (scene.cluster.operator(), scene.cluster.dir.path().join("operator.toml"));
    let as_old_as_the_backup = std::fs::read(&path).unwrap();
    scene.cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    scene.cluster.stream("after").publish(5);
    scene.lose(&ALL);
    std::fs::write(&path, as_old_as_the_backup).unwrap();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    let Scene { cluster, relay, .. } = scene;
    let rotation = cluster.runtime.spawn(async move { operator.rotate_key(DEFAULT_KEY_LIFE).await });
    ALL.into_iter().for_each(|id| cluster.wait_for_reason(id, "no answer from relay"));
    assert!(!rotation.is_finished());
    relay.is_silent.store(false, Ordering::SeqCst);
    assert_eq!(cluster.runtime.block_on(rotation).unwrap().unwrap(), 1025);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn serials_and_the_lowest_that_counts_rise_although_no_relay_remembers_them() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    let rotate = || runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    assert_eq!([rotate(), rotate()], [2, 3]);
    operator.retire_keys_below(2).unwrap();
    scene.lose(&ALL);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "no answer from relay"));
    scene.give_relay_up(&[]);
    assert_eq!([scene.cluster.recovered().unwrap().serial, rotate()], [1024, 1025]);
    operator.retire_keys_below(1).unwrap();
    assert_eq!(scene.cluster.feed_file().lowest_serial, 2);
}

/// Its snapshot stands for entries at places that the restored members have used for others.
#[test]
#[ignore = "long"]
fn a_member_that_returns_with_a_later_log_than_the_restored_one_joins_the_others() {
    let mut scene = Scene::start(&[]);
    let later = scene.cluster.dir.path().join("later");
    scene.cluster.stream("after").publish(5);
    (0..3).for_each(|_| scene.cluster.wait_for_compaction());
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&later)).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();

    let [_, _, member] = scene.cluster.roles();
    scene.cluster.kill(&[member]);
    scene.cluster.wipe(member);
    scene.backup = later;
    scene.restore(&[member]);
    scene.cluster.wait_until_all_serve();
    assert!(scene.cluster.data_dir(member).join("raft/damaged/snapshot").exists());
    scene.cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| scene.cluster.restart(id));
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn so_does_one_that_was_stopped_while_the_others_went_on_without_it() {
    let mut scene = Scene::start(&[]);
    let [lost, stopped, _] = scene.leave_one_behind();
    (0..3).for_each(|_| scene.cluster.wait_for_compaction());
    scene.lose(&[lost]);
    scene.cluster.kill(&[stopped]);
    scene.cluster.restart(lost);
    scene.cluster.recover_without(&[stopped]);
    scene.cluster.wait_until_all_serve();
    scene.cluster.restart(stopped);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_replaced_leader_that_was_left_running_is_named() {
    let mut scene = Scene::start(&[]);
    let ([old, a, b], mut operator) = (scene.cluster.roles(), scene.cluster.operator());
    scene.cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    scene.cluster.restart(3);
    scene.cluster.runtime.block_on(operator.replace_member(old, 3)).unwrap();
    scene.cluster.stream("after").publish(5);
    scene.lose(&[a, b, 3]);
    scene.restore(&[a, b, 3]);
    // It may have handed over the lead before its removal reached it, and can then lead again.
    let is_named = |why: String| why.starts_with(&format!("only exchange-{old} has the newest log"));
    let is_stuck = eventually("it is named, or its log is taken", || {
        let status = scene.cluster.status(a);
        (status.trades == 10).then_some(false).or(status.waiting.is_some_and(is_named).then_some(true))
    });
    if is_stuck {
        scene.cluster.kill(&[old]);
        scene.cluster.wipe(old);
        scene.restore(&[old]);
    }
    eventually("they go on", || scene.cluster.status(a).waiting.is_none().then_some(()));
    // The replaced member gets no new key, and the others refuse its calls, whether or not it was restored.
    scene.cluster.kill(&[3, old]);
    scene.cluster.finish(10);
}

/// After a leap, a whole member that crashed before it had an entry of the new generation would set its log aside.
#[test]
#[ignore = "long"]
fn one_lost_disk_starts_no_generation_beside_a_sound_majority_that_has_no_leader() {
    let mut cluster = Cluster::start(3);
    cluster.stream("before").publish(5);
    cluster.kill(&ALL);
    cluster.wipe(2);
    // The others hear the third, and not each other, so nobody leads before it has its floor.
    cluster.join_only(&[[0, 2], [1, 2]]);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(2, "catching up");
    assert!(cluster.status(2).term < 1 << 20, "it has leapt");
    cluster.heal();
    cluster.finish(5);
}
