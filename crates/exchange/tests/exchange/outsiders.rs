//! Nodes that have left, are away or have yet to join, and what their word may cost the members.

use std::time::Duration;
use std::{fs, thread};

use tempfile::TempDir;
use tickproof_exchange::NodeId;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::protocol::{Greeting, Mode, Open, Reply};
use tickproof_publisher::tls::{Caller, Identity};
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENCE, QUIET, copy_folder, eventually, fresh_addresses, witnessed_by};
use crate::machine::Disk;

const KEY_LIFE: Duration = Duration::from_secs(3600);

fn prepare(cluster: &mut Cluster, new: NodeId) {
    cluster.runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(new);
}

/// Replaces the only member by node 1. Also returns an exchange in which the old member leads again, from an earlier disk.
/// That has the first witness, whose disk is as old.
fn replace_and_revive(before: impl FnOnce(&Cluster)) -> [Cluster; 2] {
    let (image, first) = (TempDir::new().unwrap(), fresh_addresses().address);
    let mut cluster = Cluster::running(&witnessed_by(1, &first));
    before(&cluster);
    cluster.stop(0);
    copy_folder(cluster.dir.path(), image.path());
    let witness_image = cluster.witnesses[0].image();
    cluster.restart(0);
    cluster.add_witness(Some(&first));
    let mut witness = cluster.witnesses.remove(0);
    witness.put_back(witness_image.path());
    prepare(&mut cluster, 1);
    cluster.runtime.block_on(cluster.operator().replace_member(0, 1)).unwrap();
    cluster.stop(0);
    let mut revived = Cluster::of(image);
    revived.witnesses.push(witness);
    revived.start_witnesses();
    revived.restart(0);
    revived.wait_until_all_serve();
    [cluster, revived]
}

#[test]
#[ignore = "long"]
fn a_running_publisher_gives_a_replaced_member_no_trade() {
    let mut stream = None;
    let [mut cluster, revived] =
        replace_and_revive(|cluster| _ = stream.insert(cluster.stream("a")).publish(5));
    let mut stream = stream.unwrap();
    cluster.kill(&[1]);
    stream.send(5);
    thread::sleep(QUIET);
    assert_eq!(revived.status(0).trades, 5);
    cluster.restart(1);
    stream.ack();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_starting_member_does_not_believe_the_one_that_it_replaced() {
    let [mut cluster, _revived] = replace_and_revive(|cluster| _ = cluster.stream("a").publish(5));
    cluster.stop(1);
    cluster.restart(1);
    thread::sleep(QUIET);
    assert!(!cluster.data_dir(1).join("raft/damaged").exists());
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn the_operator_does_not_believe_a_replaced_member_that_its_file_still_names() {
    let [cluster, revived] = replace_and_revive(|_| {});
    let (path, old) = (cluster.dir.path().join("operator.toml"), revived.operator().members()[&0].clone());
    let (file, old) = (fs::read_to_string(&path).unwrap(), toml::to_string(&old).unwrap());
    fs::write(&path, format!("{file}\n[members.0]\n{old}")).unwrap();
    assert_eq!(eventually("a node leads", || cluster.runtime.block_on(cluster.operator().leader())), 1);
}

#[test]
#[ignore = "long"]
fn the_feed_goes_on_when_a_member_returns_that_was_down_while_another_got_a_new_disk() {
    let mut cluster = Cluster::start(3);
    let (mut stream, [first, ..]) = (cluster.stream("a"), cluster.roles::<3>());
    cluster.wait_for_compaction();
    cluster.kill(&[first]);
    stream.publish(5);
    cluster.wait_for_compaction();
    let [_, moved] = cluster.roles();
    cluster.stop(moved);
    cluster.wipe(moved);
    cluster.restart(moved);
    eventually("it has the log", || cluster.status(moved).serving.then_some(()));
    cluster.restart(first);
    thread::sleep(QUIET);
    assert!(!cluster.data_dir(first).join("raft/damaged").exists());
    stream.publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_replacement_that_never_took_effect_costs_no_member_its_key() {
    let mut cluster = Cluster::start(3);
    prepare(&mut cluster, 3);
    // As a command leaves it that is killed just before its order.
    let path = cluster.dir.path().join("operator.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("replaced = []", "replaced = [0]")).unwrap();
    let rotate = |cluster: &Cluster| cluster.runtime.block_on(cluster.operator().rotate_key(KEY_LIFE));
    assert!(rotate(&cluster).unwrap_err().to_string().contains("replacement of exchange-0 is unfinished"));

    cluster.runtime.block_on(cluster.operator().replace_member(2, 3)).unwrap();
    cluster.stop(2);
    rotate(&cluster).unwrap();
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn two_replacements_at_once_can_both_be_finished() {
    let mut cluster = Cluster::start(3);
    [3, 4].into_iter().for_each(|new| prepare(&mut cluster, new));
    let replace = |old, new| {
        let replacing = async { timeout(PATIENCE, cluster.operator().replace_member(old, new)).await };
        cluster.runtime.block_on(replacing).expect("it finishes or is refused")
    };
    thread::scope(|scope| {
        scope.spawn(|| replace(0, 3));
        eventually("the first is admitted", || cluster.status(2).members.contains_key(&3).then_some(()));
        replace(1, 4).ok();
    });
    replace(0, 3).and_then(|()| replace(1, 4)).unwrap();
    [0, 1].into_iter().for_each(|old| cluster.stop(old));
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn the_lead_goes_to_a_member_that_a_publisher_can_reach() {
    let cluster = Cluster::start(3);
    let (file, [_, follower, _]) = (cluster.publisher_file(), cluster.roles());
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let wait = async {
        let socket = connect_tcp(&cluster.machines[&follower].address).await.unwrap();
        let mut link = caller.call(socket, None).await.unwrap();
        let open = Open { stream: "a".into(), writer: 1, mode: Mode::New, first_unseen_row: 1 };
        link.outgoing.send(&Greeting::new(open)).await.unwrap();
        while !matches!(link.incoming.receive().await.unwrap(), Reply::Repeat) {}
    };
    cluster.runtime.block_on(async { timeout(PATIENCE, wait).await }).expect("that member leads");
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn a_member_gets_a_new_disk_after_a_clean_stop_while_another_is_down() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    cluster.kill(&[2]);
    for moved in [0, 1] {
        stream.publish(5);
        cluster.wait_until_all_serve();
        cluster.stop(moved);
        cluster.wipe(moved);
        cluster.restart(moved);
    }
    stream.publish(5);
    cluster.restart(2);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn a_clean_stop_ends_no_doubt_that_came_before_it() {
    let (mut cluster, backup) = (Cluster::start(3), TempDir::new().unwrap());
    cluster.runtime.block_on(cluster.operator().backup(backup.path())).unwrap();
    cluster.kill(&[0, 1, 2]);
    for id in 0..3 {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), backup.path())).unwrap();
        cluster.restart(id);
    }
    let all_serve = |cluster: &Cluster| {
        eventually("all serve", || (0..3).all(|id| cluster.status(id).serving).then_some(()))
    };
    for id in 0..3 {
        all_serve(&cluster);
        cluster.stop(id);
        cluster.restart(id);
    }
    all_serve(&cluster);
    cluster.assert_halted();
}

#[test]
#[ignore = "long"]
fn a_member_that_reaches_only_the_leader_is_ready_after_a_crash() {
    let mut cluster = Cluster::start(3);
    let [leader, other, crashed] = cluster.roles();
    cluster.kill(&[crashed]);
    cluster.join_only(&[[leader, other], [leader, crashed]]);
    *cluster.machines[&other].muzzle.lock() = Some(Box::new(|| true));
    cluster.restart(crashed);
    eventually("it serves", || cluster.status(crashed).serving.then_some(()));
    thread::sleep(QUIET);
    let waiting = cluster.status(crashed).waiting;
    assert!(!waiting.is_some_and(|why| why.contains("not an old copy")), "it is not ready");
}

/// The trades are on two members alone, and both lose their disks.
#[test]
#[ignore = "long"]
fn a_clean_stop_counts_for_nothing_once_no_member_has_its_log() {
    let (mut cluster, backup) = (Cluster::start(3), TempDir::new().unwrap());
    cluster.runtime.block_on(cluster.operator().backup(backup.path())).unwrap();
    let (mut stream, [leader, moved, lagging]) = (cluster.stream("a"), cluster.roles());
    cluster.wait_until_all_serve();
    cluster.isolate(&[lagging]);
    // What was on its way at the cut arrives after the healing.
    thread::sleep(QUIET);
    stream.publish(5);
    drop(stream);
    cluster.kill(&[leader]);
    // It answers, but can save no vote.
    *cluster.machines[&lagging].disk.lock() = Disk::Hangs;
    cluster.heal();
    cluster.stop(moved);
    *cluster.machines[&lagging].disk.lock() = Disk::Working;
    [moved, leader].into_iter().for_each(|id| cluster.wipe(id));
    cluster.restart(moved);
    cluster.wait_for_reason(moved, "the witnesses have recorded entries");
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(leader), backup.path())).unwrap();
    cluster.restart(leader);
    eventually("all serve", || (0..3).all(|id| cluster.status(id).serving).then_some(()));
    assert!(cluster.status(lagging).term >= 1 << 20, "no generation has started");
    cluster.assert_halted();
    cluster.wait_for_reason(moved, "tickproof recover");
}
