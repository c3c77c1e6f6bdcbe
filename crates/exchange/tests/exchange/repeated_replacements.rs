//! A replaced member comes back, in a restored log or from its old disk.

use std::fs;

use tempfile::TempDir;
use tickproof_exchange::NodeId;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::cluster::{Cluster, copy_folder, fresh_addresses};

fn replace(cluster: &mut Cluster, old: NodeId, new: NodeId) {
    cluster.runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(new);
    cluster.runtime.block_on(cluster.operator().replace_member(old, new)).unwrap();
    cluster.stop(old);
}

/// Restores the present members from before node 3 replaced node 2, and starts nodes 0 and 1.
fn restored_from_before(settings: &str) -> Cluster {
    let mut cluster = Cluster::init(3, Vec::new());
    for id in 0..3 {
        let path = cluster.dir.path().join(format!("exchange-{id}/node.toml"));
        fs::write(&path, format!("{settings}\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        cluster.restart(id);
    }
    cluster.stream("before").during(|| (0..3).for_each(|_| cluster.wait_for_compaction()));
    let backup = cluster.dir.path().join("backup");
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    replace(&mut cluster, 2, 3);
    cluster.kill(&[0, 1, 3]);
    cluster.erase_witnesses();
    cluster.judge.lock().may_branch = true;
    for id in [0, 1, 3] {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
    }
    (0..2).for_each(|id| cluster.restart(id));
    cluster
}

fn recover_and_repeat_the_replacement(cluster: &Cluster) {
    cluster.recover(&[]);
    cluster.recovered();
    cluster.wait_for_compaction();
    cluster.runtime.block_on(cluster.operator().replace_member(2, 3)).unwrap();
    cluster.wait_until_all_serve();
    cluster.judge.lock().check();
}

#[test]
#[ignore = "long"]
fn the_successor_may_start_before_the_members_have_their_next_snapshot() {
    let mut cluster = restored_from_before("");
    // The recovery lets them go on without the replaced member and its successor, and then waits for the witness.
    cluster.stop_witnesses();
    cluster.recover_without(&[3]);
    cluster.wait_until_any_says("no answer from relay");
    cluster.restart(3);
    cluster.start_witnesses();
    recover_and_repeat_the_replacement(&cluster);
}

#[test]
#[ignore = "long"]
fn the_replaced_member_is_not_asked_again_for_history_that_has_expired() {
    let mut cluster = restored_from_before("retention_s = 1");
    cluster.wipe(3);
    cluster.restart(3);
    recover_and_repeat_the_replacement(&cluster);
}

#[test]
#[ignore = "long"]
fn a_replaced_member_acknowledges_nothing_to_a_publisher_that_knows_no_other() {
    let (mut cluster, image) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.stream("before").publish(5);
    cluster.stop(0);
    copy_folder(cluster.dir.path(), image.path());
    cluster.restart(0);
    let mut running = cluster.stream("running");
    replace(&mut cluster, 0, 1);
    running.publish(5);
    let mut revived = Cluster::of(image);
    revived.restart(0);
    let file = PublisherFile { patience_s: 5, ..revived.publisher_file() };
    assert!(revived.runtime.block_on(Publisher::open(&file, "misled", Start::New)).is_err());
    revived.assert_halted();
    running.publish(5);
    cluster.finish(15);
}

/// A recovery writes there what the relays know, before the members do.
#[test]
fn a_new_node_gets_no_number_that_only_the_operators_file_has_as_replaced() {
    let cluster = Cluster::start(1);
    let path = cluster.dir.path().join("operator.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("replaced = []", "replaced = [1]")).unwrap();
    cluster.runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
    assert_eq!([1, 2].map(|id| cluster.dir.path().join(format!("exchange-{id}")).exists()), [false, true]);
}
