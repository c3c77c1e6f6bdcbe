//! A backup is from before a replacement, and only the new member has kept its disk.

use std::sync::atomic::Ordering;

use tickproof_exchange::NodeId;

use crate::cluster::{eventually, fresh_addresses};
use crate::doubts::Scene;

const NEW: NodeId = 3;

/// Returns the members that the backup names, of which the last has been replaced and erased.
fn replace_a_follower(scene: &mut Scene) -> [NodeId; 3] {
    let cluster = &mut scene.cluster;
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
    let first @ [a, b, old] = replace_a_follower(&mut scene);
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
    let first @ [a, b, old] = replace_a_follower(&mut scene);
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
