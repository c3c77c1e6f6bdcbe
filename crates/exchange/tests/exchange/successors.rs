//! A backup is from before a replacement.

use std::path::PathBuf;
use std::sync::atomic::Ordering;

use tickproof_exchange::NodeId;

use crate::cluster::{Cluster, eventually, fresh_addresses};
use crate::doubts::Scene;

const NEW: NodeId = 3;

/// Returns the members that the backup names, of which the last has been replaced and erased.
fn replace_a_follower(cluster: &mut Cluster) -> [NodeId; 3] {
    let (first @ [_, _, old], mut operator) = (cluster.roles(), cluster.operator());
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(NEW);
    cluster.runtime.block_on(operator.replace_member(old, NEW)).unwrap();
    cluster.kill(&[old]);
    cluster.wipe(old);
    first
}

/// No relay hands over the last five trades.
fn restore_beside_the_new_member(restarts: bool) {
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_until_all_serve();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.lose(&[a, b]);
    if restarts {
        scene.cluster.kill(&[NEW]);
        scene.cluster.restart(NEW);
    }
    scene.restore(&first);
    for id in [a, b] {
        eventually("it has the trades", || (scene.cluster.status(id).trades == 10).then_some(()));
    }
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.cluster.kill(&[old]);
    scene.cluster.finish(10);
}

#[test]
fn restored_members_go_on_from_the_log_of_one_that_their_backup_does_not_name() {
    restore_beside_the_new_member(false);
}

#[test]
fn they_do_so_too_if_it_has_restarted() {
    restore_beside_the_new_member(true);
}

#[test]
fn one_that_they_went_on_without_is_not_admitted_before_it_has_set_its_log_aside() {
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.lose(&[a, b]);
    scene.cluster.isolate(&[NEW]);
    scene.restore(&first);
    scene.cluster.stream("after").publish(5);
    scene.cluster.heal();
    let cluster = &mut scene.cluster;
    cluster.stop(old);
    let refused = cluster.runtime.block_on(cluster.operator().replace_member(old, NEW));
    assert!(refused.unwrap_err().to_string().contains("restart it"));
    cluster.stop(NEW);
    cluster.restart(NEW);
    cluster.runtime.block_on(cluster.operator().replace_member(old, NEW)).unwrap();
    scene.cluster.finish(10);
}

#[test]
#[should_panic(expected = "the members went on without the trades")]
fn restored_members_wait_for_one_that_their_backup_does_not_name_while_it_is_down() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.dir.path().join("backup");
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    let first @ [a, b, _] = replace_a_follower(&mut cluster);
    cluster.stream("after").publish(5);
    cluster.kill(&[a, b, NEW]);
    [a, b].into_iter().for_each(|id| cluster.wipe(id));
    for id in first {
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    let waiting = eventually("they go on, or wait for it", || {
        Some(cluster.status(a).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("exchange-3")))
    });
    assert!(waiting.is_some(), "the members went on without the trades");
}

/// An exchange whose only member was replaced since the backup, and that backup.
fn restore_only_a_new_member() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start(1);
    let (backup, mut operator) = (cluster.dir.path().join("backup"), cluster.operator());
    cluster.stream("before").publish(5);
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    cluster.runtime.block_on(operator.replace_member(0, 1)).unwrap();
    cluster.kill(&[0, 1]);
    [0, 1].into_iter().for_each(|id| cluster.wipe(id));
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(1), &backup)).unwrap();
    cluster.launch(1, true);
    (cluster, backup)
}

#[test]
fn a_vouch_that_lacks_a_majority_of_the_backups_members_names_them() {
    let (mut cluster, backup) = restore_only_a_new_member();
    cluster.wait_for_reason(1, &format!("no answer from exchange-0 at {}", cluster.machines[&0].address));
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), &backup)).unwrap();
    cluster.restart(0);
    cluster.runtime.block_on(cluster.operator().replace_member(0, 1)).unwrap();
    cluster.stop(0);
    cluster.finish(5);
}

#[test]
#[should_panic(expected = "it waits for the replaced member")]
fn a_backup_is_restored_although_most_of_its_members_are_replaced() {
    let (cluster, _) = restore_only_a_new_member();
    let waiting = eventually("it goes on, or gives up", || {
        Some(cluster.status(1).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("a majority")))
    });
    assert!(waiting.is_none(), "it waits for the replaced member");
}

#[test]
fn members_that_wait_for_the_time_go_on_surveying() {
    const HOUR_NS: i64 = 3_600_000_000_000;
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.lose(&[a, b]);
    scene.cluster.kill(&[NEW]);
    for (id, offset_ns) in [(b, HOUR_NS), (old, -HOUR_NS)] {
        scene.cluster.machines[&id].clock_offset_ns.store(offset_ns, Ordering::Relaxed);
    }
    scene.restore(&first);
    scene.cluster.wait_for_reason(a, "clocks that agree");
    scene.cluster.kill(&[old]);
    scene.cluster.restart(NEW);
    scene.cluster.finish(5);
}
