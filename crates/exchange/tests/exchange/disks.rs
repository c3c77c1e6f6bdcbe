//! Disks that are empty, old, damaged or failing, with nobody telling the node.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tickproof_exchange::{Node, NodeId, NodeStatus, Options};
use tickproof_forest::{FileId, Kind};

use crate::cluster::{Cluster, QUIET, copy_folder, eventually, fresh_addresses};
use crate::machine::Disk;

/// Keeps a copy of a node's disk, and returns what puts it back.
fn back_up(cluster: &mut Cluster, id: NodeId) -> impl FnOnce(&Cluster) + use<> {
    let copy = cluster.dir.path().join(format!("backup-{id}"));
    cluster.stop(id);
    copy_folder(&cluster.data_dir(id), &copy);
    cluster.restart(id);
    cluster.wait_until_all_serve();
    move |cluster| {
        cluster.wipe(id);
        copy_folder(&copy, &cluster.data_dir(id));
    }
}

fn raft_file(cluster: &Cluster, id: NodeId, name: &str) -> PathBuf {
    cluster.data_dir(id).join("raft").join(name)
}

const LOG: &str = "log-0000000000";

fn edit(path: PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[allow(clippy::ptr_arg, reason = "it is passed to `edit`")]
fn flip_a_middle_bit(bytes: &mut Vec<u8>) {
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
}

/// Trades are acknowledged on a bare majority. One of it stops, and the others lose their disks.
fn the_only_copy_is_awaited<const N: usize>(older_disk: bool) {
    let mut cluster = Cluster::start(N as u64);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    let ids: [NodeId; N] = std::array::from_fn(|id| id as NodeId);
    let (keeper, losers, cut_off) = (ids[0], &ids[1..=N / 2], &ids[N / 2 + 1..]);
    let backups: Vec<_> = losers.iter().map(|id| back_up(&mut cluster, *id)).collect();
    cluster.isolate(cut_off);
    stream.publish(5);
    cluster.kill(&ids[..=N / 2]);
    match older_disk {
        true => backups.into_iter().for_each(|restore| restore(&cluster)),
        false => losers.iter().for_each(|id| cluster.wipe(*id)),
    }
    cluster.heal();
    losers.iter().for_each(|id| cluster.restart(*id));
    stream.send(5);
    losers.iter().for_each(|id| cluster.wait_for_reason(*id, "no answer from exchange-0,"));
    cluster.assert_halted();
    assert!(losers.iter().all(|id| !cluster.status(*id).serving));

    // The keeper answers, but cannot lead. The others now know what they lack, and must elect none of themselves.
    cluster.isolate(&[keeper]);
    cluster.restart(keeper);
    *cluster.machines[&keeper].disk.lock() = Disk::SyncFails;
    cluster.heal();
    losers.iter().for_each(|id| cluster.wait_for_reason(*id, "catching up"));
    cluster.assert_halted();
    cluster.kill(&[keeper]);

    cluster.restart(keeper);
    assert_eq!(stream.ack().first_seq, 11);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn an_empty_disk_waits_for_the_only_copy() {
    the_only_copy_is_awaited::<3>(false);
    the_only_copy_is_awaited::<5>(false);
}

#[test]
#[ignore = "long"]
fn an_older_disk_waits_for_the_only_copy() {
    the_only_copy_is_awaited::<3>(true);
    the_only_copy_is_awaited::<5>(true);
}

#[test]
#[ignore = "long"]
fn a_leader_that_returns_with_an_older_disk_of_its_own_term_does_not_campaign() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [leader, keeper, cut_off] = cluster.roles();
    cluster.isolate(&[cut_off]);
    stream.publish(5);
    let (raft, copy) = (cluster.data_dir(leader).join("raft"), cluster.dir.path().join("backup"));
    // File by file, since the running node's drafts come and go.
    fs::create_dir(&copy).unwrap();
    for name in ["vote", "snapshot", LOG] {
        fs::copy(raft.join(name), copy.join(name)).unwrap();
    }
    stream.publish(5);
    cluster.kill(&[leader]);
    cluster.wipe(leader);
    copy_folder(&copy, &raft);
    // The node that was cut off would vote for it, and the keeper cannot say otherwise.
    cluster.assert_halted();
    cluster.heal();
    cluster.cut(&[keeper], &[cut_off]);
    cluster.cut(&[cut_off], &[keeper]);
    cluster.restart(leader);
    assert_eq!(stream.publish(5).first_seq, 11);
    cluster.heal();
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn an_entry_in_flight_survives_the_loss_of_its_first_copy() {
    assert!((0..5).any(|_| lose_the_first_copy_of_an_entry()), "no witness has marked the entry");
}

/// Says whether a witness has marked the entry. After a stall of the machine none may have, and then nobody relies on it.
fn lose_the_first_copy_of_an_entry() -> bool {
    let mut cluster = Cluster::start(5);
    let mut stream = cluster.stream("a");
    let [leader, first, late, d, e] = cluster.roles();
    // Only `first` gets the batch, and forgets it. Then `late` gets it, which makes three of five.
    cluster.join_only(&[[leader, first]]);
    cluster.send_to_the_cut_off(leader, &mut stream, 5);
    sleep(Duration::from_millis(50));
    cluster.kill(&[first]);
    cluster.wipe(first);
    let mark = |cluster: &Cluster| cluster.register(0).mark.map(|mark| mark.index);
    let (before, began) = (mark(&cluster), Instant::now());
    // What the cuts have held up would reach `d` and `e` in any moment without them.
    cluster.join_only(&[[leader, late], [first, d], [first, e], [d, e]]);
    while mark(&cluster) == before && began.elapsed() < QUIET {
        sleep(Duration::from_millis(1));
    }
    let is_marked = mark(&cluster) > before;
    cluster.restart(first);
    if is_marked {
        // With `d` and `e` it would be a majority that never saw the batch.
        cluster.wait_for_reason(first, "no answer from");
        cluster.assert_halted();
    }
    cluster.heal();
    stream.ack();
    cluster.finish(5);
    is_marked
}

#[test]
#[ignore = "long"]
fn a_leader_admits_a_wiped_node_while_another_is_down() {
    let mut cluster = Cluster::start(5);
    let [_, down, wiped, ..] = cluster.roles::<5>();
    let rows = cluster.stream("a").during(|| {
        cluster.kill(&[down, wiped]);
        cluster.wipe(wiped);
        cluster.restart(wiped);
        cluster.wait_until_all_serve();
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_wiped_node_gets_a_snapshot_and_then_all_history() {
    let mut cluster = Cluster::start(3);
    let ([_, b, _], mut before) = (cluster.roles(), BTreeMap::new());
    let rows = cluster.stream("a").during(|| {
        cluster.wait_for_compaction();
        cluster.kill(&[b]);
        before = cluster.history(b);
        cluster.wipe(b);
        cluster.wait_for_compaction();
        cluster.restart(b);
        cluster.wait_until_all_serve();
    });
    assert!(before.len() >= 4);
    let is_refilled = |now: &BTreeMap<_, _>| before.keys().all(|id| now.contains_key(id));
    let refilled = eventually("history is filled in", || Some(cluster.history(b)).filter(is_refilled));
    assert!(before.iter().all(|(id, contents)| refilled[id] == *contents));
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_majority_of_lost_disks_waits_for_an_operator() {
    let mut cluster = Cluster::start(3);
    cluster.stream("a").publish(5);
    cluster.wait_until_all_serve();
    cluster.kill(&[0, 1, 2]);
    [0, 1].into_iter().for_each(|id| cluster.wipe(id));
    (0..3).for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(2, "the disks of exchange-0, exchange-1 are empty or damaged");
    cluster.assert_halted();
}

#[test]
#[ignore = "long"]
fn a_member_that_crashes_beside_a_dead_one_needs_no_operator() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    cluster.kill(&[0, 1]);
    cluster.restart(1);
    stream.publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_recovery_after_a_damaged_vote_goes_on_above_the_log() {
    let mut cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    for _ in 0..2 {
        cluster.stop(0);
        cluster.restart(0);
        stream.publish(5);
    }
    let term = cluster.status(0).term;
    cluster.stop(0);
    edit(raft_file(&cluster, 0, "vote"), flip_a_middle_bit);
    cluster.restart(0);
    cluster.recover(&[]);
    assert!(eventually("it leads", || Some(cluster.status(0)).filter(|status| status.leading)).term > term);
    cluster.stream("b").publish(5);
    cluster.stop(0);
    cluster.restart(0);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn a_node_that_stopped_cleanly_returns_although_a_minority_is_dead() {
    fn run<const N: usize>() {
        let mut cluster = Cluster::start(N as u64);
        let mut stream = cluster.stream("a");
        let dead = Vec::from_iter(N as u64 / 2 + 1..N as u64);
        cluster.kill(&dead);
        for id in [0, 1, 0] {
            stream.publish(5);
            cluster.wait_until_all_serve();
            cluster.stop(id);
            cluster.restart(id);
        }
        stream.publish(5);
        cluster.finish(20);
    }
    run::<3>();
    run::<5>();
}

#[test]
#[ignore = "long"]
fn a_member_that_stops_cleanly_and_returns_with_an_older_disk_loses_nothing() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let restore = back_up(&mut cluster, 1);
    // The trades are on 0 and 1 alone. 1 stops cleanly, and returns without them.
    cluster.isolate(&[2]);
    stream.publish(5);
    cluster.kill(&[0]);
    // 2 can answer, but can save neither a vote nor an entry.
    *cluster.machines[&2].disk.lock() = Disk::Hangs;
    cluster.heal();
    cluster.stop(1);
    restore(&cluster);
    *cluster.machines[&2].disk.lock() = Disk::Working;
    cluster.restart(1);
    // It either waits for the trades, or has them from 2, to which it was still sending. The judge says which.
    let has_decided =
        |status: NodeStatus| status.waiting.is_none_or(|why| why.contains("witnesses have recorded"));
    for _ in 0..2 {
        eventually("it goes on or waits", || has_decided(cluster.status(1)).then_some(()));
        sleep(QUIET);
        cluster.judge.lock().check();
        cluster.kill(&[1]);
        cluster.restart(1);
    }
    cluster.restart(0);
    assert_eq!(stream.publish(5).first_seq, 6);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn only_init_starts_a_history() {
    let mut cluster = Cluster::start(1);
    cluster.kill(&[0]);
    cluster.wipe(0);
    cluster.restart(0);
    cluster.recover(&[]);
    cluster.wait_for_reason(0, "only `init` starts one");
    cluster.assert_halted();
}

#[test]
#[ignore = "long"]
fn a_torn_last_record_is_dropped() {
    let mut cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    for tail in
        [&[200, 0, 0][..], &[200, 0, 0, 0, 1, 2, 3, 4, 5], &[2, 0, 0, 0, 1, 2, 3, 4, 5, 6], &[0; 4096]]
    {
        stream.publish(5);
        cluster.stop(0);
        edit(raft_file(&cluster, 0, LOG), |bytes| bytes.extend(tail));
        cluster.restart(0);
    }
    stream.publish(5);
    cluster.finish(25);
}

#[test]
#[ignore = "long"]
fn a_flipped_bit_is_repaired_from_the_others() {
    let mut cluster = Cluster::start(3);
    let rows = cluster.stream("a").during(|| {
        for file in [LOG, "vote", "snapshot"] {
            let [leader, ..] = cluster.roles::<3>();
            cluster.kill(&[leader]);
            edit(raft_file(&cluster, leader, file), flip_a_middle_bit);
            cluster.restart(leader);
            cluster.wait_until_all_serve();
        }
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn an_unreadable_sector_is_repaired_from_the_others() {
    let mut cluster = Cluster::start(3);
    let rows = cluster.stream("a").during(|| {
        for file in [LOG, "vote", "snapshot"] {
            cluster.kill(&[0]);
            *cluster.machines[&0].bad_sector.lock() = Some(raft_file(&cluster, 0, file));
            cluster.restart(0);
            assert_eq!(*cluster.machines[&0].bad_sector.lock(), None, "the sector was read");
            cluster.wait_until_all_serve();
        }
    });
    assert!(raft_file(&cluster, 0, "damaged").join(LOG).exists());
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_second_node_on_a_folder_in_use_is_refused() {
    let cluster = Cluster::start(1);
    let (mut stream, mut file) = (cluster.stream("a"), cluster.node_file(0));
    file.addresses = fresh_addresses();
    let error = cluster.runtime.block_on(Node::start(file, Options::default())).err().unwrap();
    assert!(format!("{error:#}").ends_with("data: another process is using it"), "{error:#}");
    stream.publish(5);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_lone_node_never_goes_on_from_a_damaged_log() {
    let last_record = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
    for damage in [flip_a_middle_bit, last_record] {
        let mut cluster = Cluster::start(1);
        cluster.stream("a").publish(5);
        cluster.stop(0);
        edit(raft_file(&cluster, 0, LOG), damage);
        // The second start finds a log that the first has already cut back.
        for _ in 0..2 {
            cluster.restart(0);
            cluster.wait_for_reason(0, "empty or damaged");
            cluster.stop(0);
        }
        assert!(raft_file(&cluster, 0, "damaged").join(LOG).exists());
    }
}

#[test]
#[ignore = "long"]
fn a_failing_disk_stops_acknowledgements_with_a_clear_error() {
    for (fault, cause) in [(Disk::Full, "no storage space"), (Disk::SyncFails, "input/output error")] {
        let mut cluster = Cluster::start(3);
        let mut stream = cluster.stream("a");
        stream.publish(5);
        let [leader, b, _] = cluster.roles();
        [leader, b].iter().for_each(|id| *cluster.machines[id].disk.lock() = fault);
        stream.send(5);
        for id in [leader, b] {
            let error = cluster.failure(id);
            assert!(error.contains("cannot write") && error.contains(cause), "{error}");
        }
        stream.assert_unacknowledged();
        cluster.kill(&[leader, b]);
        [leader, b].into_iter().for_each(|id| cluster.restart(id));
        stream.ack();
        cluster.finish(10);
    }
}

#[test]
#[ignore = "long"]
fn a_node_that_cannot_store_history_stops_and_keeps_its_log() {
    let mut cluster = Cluster::start(1);
    let (forest, aside) = (cluster.data_dir(0).join("forest"), cluster.dir.path().join("aside"));
    let mut stream = cluster.stream("a");
    let rows = stream.during(|| {
        fs::rename(&forest, &aside).unwrap();
        let error = cluster.failure(0);
        assert!(error.contains("cannot write in"), "{error}");
        cluster.kill(&[0]);
        fs::rename(&aside, &forest).unwrap();
        cluster.restart(0);
        cluster.wait_for_compaction();
    });
    assert_eq!(cluster.status(0).missing_files, 0);
    assert!(cluster.history(0).contains_key(&FileId { kind: Kind::Trades, page: 0 }));
    cluster.finish(rows);
}

#[test]
fn a_node_that_cannot_open_its_history_names_the_cause() {
    /// Makes the signing thread slow to end, as freeing a large forest does.
    struct SlowToFree;
    impl Drop for SlowToFree {
        fn drop(&mut self) {
            sleep(QUIET / 3);
        }
    }
    let cluster = Cluster::init(1, Vec::new());
    let forest = cluster.data_dir(0).join("forest");
    // Not even root can open a link to itself.
    std::os::unix::fs::symlink("lineage", forest.join("lineage.loop")).unwrap();
    fs::rename(forest.join("lineage.loop"), forest.join("lineage")).unwrap();
    let slow = SlowToFree;
    let options = Options { on_view: Box::new(move |_| _ = &slow), ..Options::default() };
    let error = cluster.runtime.block_on(async {
        let node = Node::start(cluster.node_file(0), options).await.unwrap();
        (node.failure().await.to_string(), node.abort().await).0
    });
    assert!(error.contains("os error"), "{error}");
}

#[test]
#[ignore = "long"]
fn another_feeds_data_is_refused_and_left_alone() {
    let (mut cluster, mut other) = (Cluster::start(1), Cluster::start(1));
    cluster.stop(0);
    other.stop(0);
    let mut file = cluster.node_file(0);
    file.data_dir = other.data_dir(0);
    let error = cluster.runtime.block_on(Node::start(file, Options::default())).err().unwrap();
    assert!(error.to_string().contains("belongs to another feed"), "{error}");
    other.restart(0);
    other.finish(0);
}
