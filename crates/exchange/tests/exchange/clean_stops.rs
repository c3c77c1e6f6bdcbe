//! With one member down, another may stop cleanly at any moment.

use std::thread;

use crate::cluster::{Cluster, QUIET};

/// Two members run, and the second has just restarted. Neither makes a new call until it is unmuzzled.
fn beside_a_restart(muzzled: &[usize]) -> (Cluster, [u64; 2]) {
    let mut cluster = Cluster::start(3);
    let [restarted, other, dead] = cluster.roles();
    cluster.kill(&[dead]);
    cluster.stream("before").publish(5);
    cluster.wait_until_all_serve();
    let ids = [other, restarted];
    let muzzle = |cluster: &Cluster, role| {
        if muzzled.contains(&role) {
            *cluster.machines[&ids[role]].muzzle.lock() = Some(Box::new(|| true));
        }
    };
    muzzle(&cluster, 0);
    cluster.stop(restarted);
    muzzle(&cluster, 1);
    cluster.restart(restarted);
    (cluster, ids)
}

#[test]
#[ignore = "long"]
fn a_member_stops_again_before_any_leader_is_elected() {
    let (mut cluster, [other, restarted]) = beside_a_restart(&[1]);
    // It can keep a position, but can save neither a vote nor an entry.
    *cluster.machines[&other].disk.lock() = crate::machine::Disk::Hangs;
    *cluster.machines[&other].muzzle.lock() = Some(Box::new(|| true));
    *cluster.machines[&restarted].muzzle.lock() = None;
    cluster.wait_for_reason(restarted, "waiting for a leader to say what is committed");
    cluster.stop(restarted);
    *cluster.machines[&other].disk.lock() = crate::machine::Disk::Working;
    *cluster.machines[&other].muzzle.lock() = None;
    cluster.restart(restarted);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_member_stops_while_the_third_is_still_starting() {
    let (mut cluster, [other, restarted]) = beside_a_restart(&[1]);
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
