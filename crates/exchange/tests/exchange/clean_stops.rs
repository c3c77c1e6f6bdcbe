//! With one member down, another may stop cleanly at any moment.

use std::thread;

use crate::cluster::{Cluster, QUIET, eventually};
use crate::machine::Disk;

/// Two members run. The second has just restarted, and is muzzled.
fn beside_a_restart() -> (Cluster, [u64; 2]) {
    let mut cluster = Cluster::start(3);
    let [restarted, other, dead] = cluster.roles();
    cluster.kill(&[dead]);
    cluster.stream("before").publish(5);
    cluster.wait_until_all_serve();
    cluster.stop(restarted);
    *cluster.machines[&restarted].muzzle.lock() = Some(Box::new(|| true));
    cluster.restart(restarted);
    (cluster, [other, restarted])
}

#[test]
#[ignore = "long"]
fn a_member_stops_again_before_any_leader_is_elected() {
    let (mut cluster, [other, restarted]) = beside_a_restart();
    // It answers, but can save neither a vote nor an entry.
    *cluster.machines[&other].disk.lock() = Disk::Hangs;
    *cluster.machines[&other].muzzle.lock() = Some(Box::new(|| true));
    *cluster.machines[&restarted].muzzle.lock() = None;
    eventually("it has a floor", || (cluster.status(restarted).term > 1024).then_some(()));
    cluster.stop(restarted);
    *cluster.machines[&other].disk.lock() = Disk::Working;
    *cluster.machines[&other].muzzle.lock() = None;
    cluster.restart(restarted);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_member_stops_while_the_third_is_still_starting() {
    let (mut cluster, [other, restarted]) = beside_a_restart();
    let starting = cluster.machines[&restarted].clone();
    let slow_start = thread::spawn(move || {
        thread::sleep(QUIET * 2 / 3);
        *starting.muzzle.lock() = None;
    });
    cluster.stop(other);
    slow_start.join().unwrap();
    cluster.restart(other);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn and_that_start_outlasts_the_stop() {
    let (mut cluster, [other, restarted]) = beside_a_restart();
    cluster.stop(other);
    *cluster.machines[&restarted].muzzle.lock() = None;
    cluster.restart(other);
    cluster.finish(5);
}
