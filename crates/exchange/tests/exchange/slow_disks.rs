//! Disks that stop for a while, as behind another program's writes.

use std::thread;
use std::time::Duration;

use crate::cluster::{Cluster, QUIET, eventually};
use crate::machine::Disk;
use crate::pulse::Pulse;

#[test]
#[ignore = "long"]
fn trades_are_acknowledged_while_history_waits_for_every_disk() {
    let mut cluster = Cluster::start(3);
    let (mut stream, (pulse, term)) = (cluster.stream("a"), Pulse::watch(&cluster));
    cluster.machines.values().for_each(|machine| *machine.disk.lock() = Disk::HistoryHangs);
    let rows = stream.during(|| (0..2).for_each(|_| cluster.wait_for_compaction()));
    pulse.assert_all_run();
    assert_eq!(cluster.status(0).term, term);
    cluster.machines.values().for_each(|machine| *machine.disk.lock() = Disk::Working);
    drop(pulse);
    cluster.stop(0);
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_sync_of_history_that_never_returns_is_warned_of() {
    let cluster = Cluster::start(1);
    let warns =
        || cluster.status(0).warnings.iter().any(|warning| warning.contains("has not synced its history"));
    *cluster.machines[&0].disk.lock() = Disk::HistoryHangs;
    eventually("it warns", || warns().then_some(()));
    *cluster.machines[&0].disk.lock() = Disk::Working;
    eventually("the warning ends", || (!warns()).then_some(()));
}

#[test]
#[ignore = "long"]
fn one_hung_disk_stops_nothing_and_is_named() {
    for role in 0..2 {
        let cluster = Cluster::start(3);
        let (mut stream, slow) = (cluster.stream("a"), cluster.roles::<3>()[role]);
        *cluster.machines[&slow].disk.lock() = Disk::Hangs;
        let rows = stream.during(|| {
            cluster.wait_for_reason(slow, "the disk under");
            cluster.wait_for_compaction();
        });
        *cluster.machines[&slow].disk.lock() = Disk::Working;
        cluster.finish(rows);
    }
}

#[test]
#[ignore = "long"]
fn a_pause_of_every_disk_causes_no_election() {
    let cluster = Cluster::start(3);
    let (mut stream, (pulse, term)) = (cluster.stream("a"), Pulse::watch(&cluster));
    let rows = stream.during(|| {
        for pause in [QUIET / 3, QUIET, 2 * QUIET] {
            cluster.machines.values().for_each(|machine| *machine.disk.lock() = Disk::Hangs);
            thread::sleep(pause);
            pulse.assert_all_run();
            cluster.machines.values().for_each(|machine| *machine.disk.lock() = Disk::Working);
            cluster.wait_until_all_serve();
        }
    });
    assert_eq!(cluster.status(0).term, term);
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn slow_disks_elect_a_leader_without_overtaking_each_vote() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    cluster.machines.values().for_each(|machine| *machine.sync_delay.lock() = Duration::from_millis(300));
    for _ in 0..2 {
        let [leader, b, _] = cluster.roles();
        let term = cluster.status(b).term;
        cluster.kill(&[leader]);
        cluster.restart(leader);
        stream.publish(5);
        let elections = cluster.status(b).term - term;
        assert!(elections <= 3, "it took {elections} elections");
    }
    cluster.machines.values().for_each(|machine| *machine.sync_delay.lock() = Duration::ZERO);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn trades_are_acknowledged_although_every_write_takes_over_a_second() {
    let cluster = Cluster::start(3);
    cluster.machines.values().for_each(|machine| *machine.sync_delay.lock() = Duration::from_millis(1100));
    cluster.stream("a").publish(5);
    cluster.machines.values().for_each(|machine| *machine.sync_delay.lock() = Duration::ZERO);
    cluster.finish(5);
}

#[test]
fn a_leader_whose_disk_hangs_does_not_claim_its_successors_term() {
    let cluster = Cluster::start(3);
    let [hung, b, c] = cluster.roles();
    *cluster.machines[&hung].disk.lock() = Disk::Hangs;
    let successor =
        eventually("another leads", || [b, c].map(|id| cluster.status(id)).into_iter().find(|it| it.leading));
    let status = eventually("it hears of that", || {
        Some(cluster.status(hung)).filter(|it| it.term >= successor.term || !it.leading)
    });
    assert!(!status.leading);
}

#[test]
#[ignore = "long"]
fn trades_are_acknowledged_although_the_only_followers_writes_take_seconds() {
    let mut cluster = Cluster::start(3);
    let [_, slow, dead] = cluster.roles();
    cluster.kill(&[dead]);
    *cluster.machines[&slow].sync_delay.lock() = Duration::from_millis(1500);
    cluster.wait_for_reason(slow, "the disk under");
    cluster.stream("a").publish(5);
    *cluster.machines[&slow].sync_delay.lock() = Duration::ZERO;
    cluster.finish(5);
}
