//! Every stop begins a stint before any epoch that a lost history may have signed otherwise.

use std::sync::atomic::Ordering;
use std::thread;

use tickproof_core::{Epoch, Stint};
use tickproof_exchange::Topology;

use crate::cluster::{Cluster, QUIET, eventually, topology};
use crate::restores::{copy, put_back, start_all, stop_and_keep_only_the_wanted};
use crate::scene::ALL;

/// The stints, once all that is closed by now has been signed.
pub fn stints(cluster: &Cluster) -> Vec<Stint> {
    cluster.stream("level").publish(1);
    {
        let mut judge = cluster.judge.lock();
        judge.wanted = Some((judge.heads.len() as u64, None));
    }
    let view = eventually("it is signed", || cluster.judge.lock().wanted.clone()?.1);
    view.lineage().stints.to_vec()
}

/// These disks might be images, after which the other two went on without the leader.
#[test]
#[ignore = "long"]
fn a_cold_start_marks_the_epochs_that_only_the_former_leader_had_closed() {
    let mut cluster = Cluster::running(&Topology { epoch_ms: 100, ..topology(3, 1) });
    stints(&cluster);
    let [leader, a, b] = cluster.roles();
    cluster.network.lock().spare_clocks(true);
    let feed = cluster.feed_file().feed;
    let open = || feed.epoch_at(tickproof_exchange::Host::wall_ns(&*cluster.machines[&a])).unwrap();
    // An epoch that the witness has marked and no log has recorded would have to stay as it is.
    let cut = eventually("they are cut apart with every closed epoch signed", || {
        cluster.heal();
        let signed = eventually("they are level", || {
            Some(open()).filter(|open| cluster.status(leader).next_epoch == open.0)
        });
        cluster.join_only(&[]);
        (open() == signed).then_some(signed)
    });
    thread::sleep(QUIET);
    cluster.kill(&[leader, a, b]);
    cluster.heal();
    start_all(&mut cluster);
    let stint = stints(&cluster).into_iter().find(|stint| stint.resumed() > cut.next()).unwrap();
    assert!(stint.first() <= cut, "it begins at epoch {}, and not by {cut}", stint.first());
}

/// The leader's log has closed epochs that the others then close otherwise. A rollback could bring that log back.
#[test]
fn a_new_leader_begins_a_stint_with_the_first_epoch_that_it_closes() {
    let cluster = Cluster::start(3);
    stints(&cluster);
    let [leader, a, b] = cluster.roles();
    cluster.isolate(&[leader]);
    let (feed, now_ns) =
        (cluster.feed_file().feed, tickproof_exchange::Host::wall_ns(&*cluster.machines[&a]));
    let cut = feed.epoch_at(now_ns).unwrap();
    eventually("the others sign", || {
        [a, b].iter().find(|id| cluster.status(**id).next_epoch > cut.0 + 2).copied()
    });
    cluster.heal();
    let stints = stints(&cluster);
    assert!(
        stints.iter().any(|it| it.first() <= cut.next() && cut.next() < it.resumed()),
        "{cut}: {stints:?}"
    );
}

/// So does a machine that is restored with its memory.
#[test]
#[ignore = "long"]
fn a_member_whose_wall_clock_shows_that_it_has_missed_time_begins_a_stint() {
    let cluster = Cluster::start(1);
    // An epoch from before its election would begin one anyway.
    stints(&cluster);
    thread::sleep(std::time::Duration::from_secs(2));
    for missed_ns in [1_200_000_000, 200_000_000] {
        let before = stints(&cluster);
        cluster.machines[&0].clock_offset_ns.fetch_add(missed_ns, Ordering::SeqCst);
        thread::sleep(QUIET);
        assert_ne!(stints(&cluster), before);
    }
}

/// The silent member might have a record of them. After a rollback they are built alike, so one witness's head is recorded,
/// which must not spare the other witness.
#[test]
#[ignore = "long"]
fn beside_a_silent_member_the_epochs_that_a_majority_had_closed_keep_their_stint() {
    let mut cluster = Cluster::running(&Topology { epoch_ms: 100, ..topology(3, 3) });
    let (mut stream, [leader, a, silent]) = (cluster.stream("a"), cluster.roles());
    cluster.kill(&[silent]);
    let term = cluster.status(leader).term;
    *cluster.machines[&a].miscomputes_from.lock() = Some(Epoch(0));
    stream.send(5);
    cluster.wait_until_any_says("has built another head");
    drop(stream);
    thread::sleep(QUIET / 3);
    let unrecorded = cluster.status(leader).next_epoch;
    // After a stall of the machine, a later leader's entry may follow them.
    let is_same_term = [leader, a].iter().all(|id| cluster.status(*id).term == term);
    cluster.kill(&[leader, a]);
    ALL.into_iter().for_each(|id| copy(&cluster, id));
    let image = cluster.witnesses[0].image();

    *cluster.machines[&a].miscomputes_from.lock() = None;
    cluster.judge.lock().wanted = Some((unrecorded, None));
    [leader, a].into_iter().for_each(|id| cluster.restart(id));
    let view = stop_and_keep_only_the_wanted(&mut cluster, &[leader, a]);
    assert!(view.tip().stint().first().0 < unrecorded || !is_same_term);

    cluster.stop_witnesses();
    cluster.witnesses[0].put_back(image.path());
    cluster.witnesses[0].advance_to(view);
    cluster.witnesses[0].start();
    ALL.into_iter().for_each(|id| put_back(&cluster, id));
    start_all(&mut cluster);
    let other_witness = &cluster.witnesses[1].address;
    cluster.wait_until_any_says(if is_same_term { other_witness } else { "relay" });
    cluster.assert_halted();
    assert!(ALL.into_iter().all(|id| cluster.status(id).next_epoch <= unrecorded + 1));
}
