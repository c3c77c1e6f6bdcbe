//! A node's build or memory gives other heads. The witness fails any epoch that is signed two ways.

use tickproof_core::Epoch;
use tickproof_exchange::NodeId;

use crate::cluster::Cluster;

fn miscompute(cluster: &Cluster, id: NodeId, does: bool) {
    *cluster.machines[&id].miscomputes_from.lock() = does.then_some(Epoch(0));
}

#[test]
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
fn two_nodes_that_differ_sign_nothing_until_the_third_decides() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [faulty, sound, absent] = cluster.roles();
    cluster.kill(&[absent]);
    miscompute(&cluster, faulty, true);
    stream.send(5);
    cluster.wait_for_reason(sound, &format!("exchange-{faulty} has built another head"));
    stream.assert_unacknowledged();
    cluster.restart(absent);
    assert!(cluster.failure(faulty).contains("a majority of the members"));
    cluster.crash(faulty);
    stream.ack();
    cluster.finish(5);
}

#[test]
fn nodes_that_all_restart_on_another_build_sign_no_epoch_again() {
    for nodes in [&[0][..], &[0, 1, 2]] {
        let mut cluster = Cluster::start(nodes.len() as u64);
        // No snapshot is saved, so the trades are still in the log.
        cluster.machines.values().for_each(|it| *it.disk.lock() = crate::machine::Disk::HistoryHangs);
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
