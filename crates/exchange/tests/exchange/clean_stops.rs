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
    // It can keep a position, but can save neither a vote nor an entry.
    *cluster.machines[&other].disk.lock() = Disk::Hangs;
    *cluster.machines[&other].muzzle.lock() = Some(Box::new(|| true));
    *cluster.machines[&restarted].muzzle.lock() = None;
    cluster.wait_for_reason(restarted, "waiting for a leader to say what is committed");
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

/// See `journal/bugs/clean-stop-during-an-election.md`.
#[test]
#[ignore = "long"]
#[should_panic(expected = "they wait for the dead member")]
fn known_issue_and_that_start_outlasts_the_stop() {
    let (mut cluster, [other, restarted]) = beside_a_restart();
    cluster.stop(other);
    *cluster.machines[&restarted].muzzle.lock() = None;
    cluster.restart(other);
    let waiting = eventually("it goes on, or gives up", || {
        Some(cluster.status(other).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("--without")))
    });
    assert_eq!(waiting, None, "they wait for the dead member");
}
