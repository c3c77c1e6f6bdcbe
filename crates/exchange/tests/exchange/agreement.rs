//! A node's build or memory gives other heads. The judge fails any epoch that is signed two ways.

use std::time::{Duration, Instant};

use tickproof_core::Epoch;
use tickproof_exchange::NodeId;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use crate::cluster::{Cluster, PATIENCE, eventually, fresh_addresses};
use crate::machine::{Disk, names};

fn miscompute(cluster: &Cluster, id: NodeId, does: bool) {
    *cluster.machines[&id].miscomputes_from.lock() = does.then_some(Epoch(0));
}

#[test]
#[ignore = "long"]
fn a_node_that_builds_another_head_stops_and_is_repaired_by_a_sound_build() {
    let mut cluster = Cluster::start(3);
    let rows = cluster.stream("a").during(|| {
        for role in 0..2 {
            let faulty = cluster.roles::<3>()[role];
            miscompute(&cluster, faulty, true);
            // First while it runs, and then as it replays its log.
            for _ in 0..2 {
                let error = cluster.failure(faulty);
                assert!(error.contains("was not offered to any relay"), "{error}");
                cluster.crash(faulty);
                cluster.wait_for_compaction();
                cluster.restart(faulty);
            }
            miscompute(&cluster, faulty, false);
            cluster.crash(faulty);
            cluster.restart(faulty);
            cluster.wait_until_all_serve();
        }
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn two_nodes_that_differ_sign_nothing_until_the_third_decides() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [faulty, sound, absent] = cluster.roles();
    cluster.kill(&[absent]);
    miscompute(&cluster, faulty, true);
    stream.send(5);
    cluster.wait_for_reason(sound, &format!("exchange-{faulty} has built another head"));
    stream.assert_unacknowledged();
    let file = PublisherFile { patience_s: 1, ..cluster.publisher_file() };
    eventually("a publisher is told why", || {
        let opened = cluster.runtime.block_on(Publisher::open(&file, "b", Start::New));
        opened.err().filter(|error| error.to_string().contains("has built another head"))
    });
    cluster.restart(absent);
    assert!(cluster.failure(faulty).contains("a majority of the members"));
    cluster.crash(faulty);
    stream.ack();
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn nodes_that_all_restart_on_another_build_sign_no_epoch_again() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        let mut cluster = Cluster::start(nodes.len() as u64);
        // No snapshot is saved, so the trades are still in the log.
        cluster.machines.values().for_each(|it| *it.disk.lock() = Disk::HistoryHangs);
        cluster.stream("a").publish(5);
        cluster.wait_for_compaction();
        cluster.kill(nodes);
        nodes.iter().for_each(|id| (miscompute(&cluster, *id, true), cluster.restart(*id)).1);
        let failed = cluster.first_failure();
        assert!(failed.contains("the log records"), "{failed}");
        cluster.assert_halted();
        cluster.kill(nodes);
        nodes.iter().for_each(|id| (miscompute(&cluster, *id, false), cluster.restart(*id)).1);
        cluster.finish(5);
    }
}

/// The leader's signing stands still, so nothing that follows its own signature can protect the others'.
fn restart_on_another_build_just_after_signing(all_lose_power: bool) {
    let mut cluster = Cluster::start(3);
    cluster.machines.values().for_each(|it| *it.disk.lock() = Disk::HistoryHangs);
    let (mut stream, [leader, b, c]) = (cluster.stream("a"), cluster.roles());
    let signing = cluster.signing[&leader].clone();
    let held = signing.write();
    stream.send(5);
    eventually("the followers sign", || (cluster.judge.lock().trades.len() == 5).then_some(()));
    cluster.join_only(&[]);
    // The other two are to lead, unless the leader's unsynced entries are lost and only `c` can.
    let until = Instant::now() + PATIENCE / 4;
    *cluster.machines[&c].muzzle.lock() =
        (!all_lose_power).then(|| Box::new(move || Instant::now() < until) as _);
    drop(held);

    let stopped = if all_lose_power { vec![leader, b, c] } else { vec![leader, b] };
    cluster.kill(&stopped);
    if !all_lose_power {
        cluster.wipe(b);
    }
    cluster.heal();
    stopped.iter().for_each(|id| (miscompute(&cluster, *id, true), cluster.restart(*id)).1);
    let failed = cluster.first_failure();
    assert!(failed.contains("the log records"), "{failed}");
    *cluster.machines[&c].muzzle.lock() = None;
    cluster.kill(&stopped);
    stopped.iter().for_each(|id| (miscompute(&cluster, *id, false), cluster.restart(*id)).1);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_head_that_was_only_just_signed_outlives_a_power_cut_and_another_build() {
    restart_on_another_build_just_after_signing(true);
}

#[test]
#[ignore = "long"]
fn a_head_that_was_only_just_signed_outlives_a_wiped_disk_and_another_build() {
    restart_on_another_build_just_after_signing(false);
}

#[test]
fn a_voter_and_a_learner_that_build_the_same_wrong_head_are_no_majority() {
    let mut cluster = Cluster::start(3);
    let (mut operator, new) = (cluster.operator(), 3);
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(new);
    let [_, faulty, old, _] = cluster.roles();
    // The operator gives up as soon as the new node has been admitted.
    let ((admit, admitted), (give_up, given_up)) =
        (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
    let address = cluster.machines[&new].address.clone();
    *cluster.machines[&new].on_write.lock() = Some(Box::new(move |bytes| {
        if names(bytes, &address) {
            admit.send(()).ok();
            given_up.recv().ok();
        }
    }));
    let replacing = cluster.runtime.spawn(async move { operator.replace_member(old, new).await });
    admitted.recv_timeout(PATIENCE).unwrap();
    replacing.abort();
    drop(give_up);
    cluster.wait_until_all_serve();

    // The learner knows the faulty voter's head by the time that it has built its own.
    *cluster.machines[&new].build_delay.lock() = Duration::from_millis(10);
    let from = Some(Epoch(cluster.status(faulty).next_epoch + 10));
    [faulty, new].iter().for_each(|id| *cluster.machines[id].miscomputes_from.lock() = from);
    let rows = cluster.stream("a").during(|| {
        for id in [faulty, new] {
            assert!(cluster.failure(id).contains("was not offered to any relay"));
            cluster.crash(id);
        }
    });
    cluster.finish(rows);
}

/// Waits until an epoch that has not begun yet is signed with quotes.
fn wait_for_quotes(cluster: &Cluster) {
    let from = cluster.judge.lock().heads.len() as u64 + 5;
    eventually("quotes are signed", || cluster.judge.lock().quoted.range(from..).next().map(drop));
}

#[test]
fn a_node_that_derives_other_quotes_or_movers_signs_none_while_the_others_do() {
    let cluster = Cluster::start(3);
    let rows = cluster.stream("a").during(|| {
        for (faulty, damages_movers) in cluster.roles::<3>().into_iter().zip([false, true]) {
            *cluster.machines[&faulty].misquotes.lock() = Some(damages_movers);
            wait_for_quotes(&cluster);
            *cluster.machines[&faulty].misquotes.lock() = None;
            wait_for_quotes(&cluster);
        }
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn two_nodes_whose_quotes_differ_sign_heads_without_them_until_the_third_decides() {
    let mut cluster = Cluster::start(3);
    let [faulty, _, absent] = cluster.roles();
    wait_for_quotes(&cluster);
    cluster.kill(&[absent]);
    *cluster.machines[&faulty].misquotes.lock() = Some(true);
    let mut stream = cluster.stream("a");
    // Each of its epochs is built after the fault has begun.
    stream.publish(1);
    let from = cluster.judge.lock().trades[&1].0;
    (0..4).for_each(|_| _ = stream.publish(1));
    assert_eq!(cluster.judge.lock().quoted.range(from..).next(), None);
    cluster.restart(absent);
    wait_for_quotes(&cluster);
    cluster.finish(5);
}
