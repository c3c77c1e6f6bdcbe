//! What a member in doubt has seen of the others' logs binds it.

use std::thread;

use crate::cluster::QUIET;
use crate::scene::Scene;

/// The first member to be restored sees a sound majority, and so starts no generation.
#[test]
#[ignore = "long"]
fn a_member_in_doubt_elects_no_shorter_log_when_a_second_disk_is_lost() {
    let mut scene = Scene::start(&[]);
    let [holder, first, behind] = scene.leave_one_behind();
    let muzzles = [holder, behind].map(|id| scene.cluster.machines[&id].clone());
    muzzles.iter().for_each(|machine| *machine.muzzle.lock() = Some(Box::new(|| true)));
    scene.lose(&[first]);
    scene.restore(&[first]);
    scene.cluster.wait_for_reason(first, "catching up");
    scene.lose(&[holder]);
    // The second answers the others, and is slow to ask them.
    *muzzles[1].muzzle.lock() = None;
    scene.restore(&[holder]);
    thread::sleep(3 * QUIET);
    assert!(
        !scene.cluster.status(first).serving,
        "the lost entries' places are used again in their generation"
    );
    *muzzles[0].muzzle.lock() = None;
    scene.cluster.recovered();
    assert!(scene.cluster.status(behind).term >= 1 << 20, "no generation has started");
    scene.cluster.finish(10);
}
