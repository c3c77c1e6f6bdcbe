//! A revoked publisher stays revoked through a restore.

use std::sync::atomic::Ordering;

use tickproof_feed::{Revocation, Visit};

use crate::cluster::eventually;
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn a_revocation_outlasts_a_restore_and_a_restart_of_the_relay() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restart_relay();
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert_eq!(scene.cluster.status(leader).publishers, [""; 0]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn so_does_one_after_thousands_of_publishers() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    let (feed, root) = (scene.cluster.feed_file().feed, operator.root_key());
    let names = Vec::from_iter((0..7500).map(|name| Revocation::sign(&feed, &root, 1 << 63 | name)));
    for id in ALL {
        let address = scene.cluster.node_file(id).addresses.feed;
        let offer =
            async |names: &[_]| Visit::start(&feed, &address).await?.swap_revocations(names.to_vec()).await;
        names
            .chunks(2500)
            .for_each(|names| _ = eventually("it takes them", || runtime.block_on(offer(names)).ok()));
    }
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}

#[test]
#[ignore = "long"]
fn so_does_one_that_neither_a_relay_nor_the_operators_file_remembers() {
    let mut scene = Scene::start(&[]);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    let runtime = scene.cluster.runtime.clone();
    let path = scene.cluster.dir.path().join("operator.toml");
    let as_old_as_the_backup = std::fs::read(&path).unwrap();
    runtime.block_on(scene.cluster.operator().revoke_publisher("first")).unwrap();
    std::fs::write(&path, as_old_as_the_backup).unwrap();
    scene.lose(&ALL);
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}
