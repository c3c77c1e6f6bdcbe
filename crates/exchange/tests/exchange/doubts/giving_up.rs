//! Going on without a member ends no doubt too early and halts nothing for good.

use std::sync::atomic::Ordering;

use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};

use crate::cluster::{Cluster, copy_folder, eventually};
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn a_member_that_returns_after_it_was_given_up_replaces_its_files_of_the_lost_history() {
    return_after_it_was_given_up(false);
}

#[test]
#[ignore = "long"]
fn so_it_does_although_it_crashes_meanwhile() {
    return_after_it_was_given_up(true);
}

fn return_after_it_was_given_up(crashes: bool) {
    let mut scene = Scene::start(&[]);
    let [lost, stopped, behind] = scene.cluster.roles();
    scene.cut_relay_off();
    let cluster = &mut scene.cluster;
    cluster.isolate(&[behind]);
    drop(cluster.sign_unacknowledged("lost", 5));
    let page = cluster.judge.lock().trades[&10].0 / PAGE_EPOCHS;
    (0..2).for_each(|_| cluster.wait_for_compaction());
    cluster.kill(&[lost, stopped]);
    cluster.wipe(lost);
    cluster.heal();
    cluster.judge.lock().may_branch = true;
    scene.restart_relay();
    let mut cluster = scene.cluster;
    cluster.restart(lost);
    cluster.recover_without(&[stopped]);
    cluster.wait_until_all_serve();
    let files = [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page });
    let held = |cluster: &Cluster, id| files.map(|file| cluster.history(id).remove(&file));
    let others =
        eventually("they have the page", || Some(held(&cluster, behind)).filter(|it| !it.contains(&None)));
    assert!(held(&cluster, stopped).iter().zip(&others).all(|(own, other)| own.is_some() && own != other));
    // It gets a snapshot, and does not build that page again.
    cluster.wait_for_compaction();
    cluster.restart(stopped);
    if crashes {
        let raft = cluster.data_dir(stopped).join("raft");
        let has_set_aside =
            || raft.join("damaged/snapshot").exists() && cluster.status(stopped).next_epoch > 0;
        eventually("it has the others' snapshot", || {
            (has_set_aside() && raft.join("snapshot").exists()).then_some(())
        });
        cluster.crash(stopped);
        cluster.restart(stopped);
    }
    eventually("it has the others' files", || (held(&cluster, stopped) == others).then_some(()));
    eventually("it has checked all", || (cluster.status(stopped).missing_files == 0).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_member_stays_in_doubt_while_it_has_the_floor_and_not_the_log() {
    let mut scene = Scene::start(&[]);
    let [holder, first, behind] = scene.leave_one_behind();
    // They answer the first to be restored, and send it nothing.
    let muzzles = [holder, behind].map(|id| scene.cluster.machines[&id].clone());
    muzzles.iter().for_each(|machine| *machine.muzzle.lock() = Some(Box::new(|| true)));
    scene.lose(&[first]);
    scene.restore(&[first]);
    scene.cluster.wait_for_reason(first, "catching up");
    scene.cluster.assert_halted();
    assert!(scene.cluster.data_dir(first).join("raft/doubt").exists());
    scene.lose(&[holder]);
    muzzles.iter().for_each(|machine| *machine.muzzle.lock() = None);
    scene.restore(&[holder]);
    scene.cluster.finish(10);
}

/// One member is down, another crashes with its disk intact, and the first returns as the third is erased.
#[test]
#[ignore = "long"]
fn no_relay_halts_the_swap_of_one_disk_after_a_restart_beside_a_dead_member() {
    swap_a_disk_after_a_restart(true);
}

#[test]
#[ignore = "long"]
fn nor_while_the_member_that_was_down_is_just_returning() {
    swap_a_disk_after_a_restart(false);
}

fn swap_a_disk_after_a_restart(has_returned: bool) {
    let Scene { mut cluster, relay, .. } = Scene::start(&[]);
    let [erased, crashed, down] = cluster.roles();
    cluster.kill(&[down]);
    cluster.kill(&[crashed]);
    cluster.restart(crashed);
    cluster.wait_until_all_serve();
    relay.is_silent.store(true, Ordering::SeqCst);
    (0..2).for_each(|_| cluster.wait_for_compaction());
    if has_returned {
        cluster.restart(down);
        cluster.wait_until_all_serve();
    }
    cluster.kill(&[erased]);
    cluster.wipe(erased);
    if !has_returned {
        cluster.restart(down);
    }
    cluster.restart(erased);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn an_old_copy_beside_a_survivor_asks_the_witness() {
    let mut scene = Scene::start(&[]);
    let ([lost, old, behind], copy) = (scene.cluster.roles(), scene.cluster.dir.path().join("copy"));
    scene.cluster.kill(&[old]);
    copy_folder(&scene.cluster.data_dir(old), &copy);
    scene.cluster.restart(old);
    scene.cluster.wait_until_all_serve();
    scene.cluster.isolate(&[behind]);
    scene.cluster.stream("after").publish(5);
    scene.lose(&Vec::from_iter(ALL.into_iter().filter(|id| *id != behind)));
    copy_folder(&copy, &scene.cluster.data_dir(old));
    scene.cluster.restart(old);
    scene.cluster.recover_without(&[lost]);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn members_that_set_their_logs_aside_do_not_keep_the_holder_of_the_newest_from_starting() {
    let mut scene = Scene::start(&[]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    scene.cluster.wait_until_all_serve();
    scene.cluster.wait_for_compaction();
    scene.lose(&[1, 2]);
    scene.cluster.kill(&[0]);
    // It answers the others, and asks them only afterwards.
    *scene.cluster.machines[&0].muzzle.lock() = Some(Box::new(|| true));
    scene.cluster.restart(0);
    scene.restore(&[1, 2]);
    [1, 2].into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "catching up"));
    assert!(scene.cluster.data_dir(1).join("raft/damaged/snapshot").exists());
    *scene.cluster.machines[&0].muzzle.lock() = None;
    scene.cluster.finish(5);
}
