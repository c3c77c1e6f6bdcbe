//! Nodes die, freeze and are cut off while trades flow.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, QUIET, eventually};
use crate::machine::Disk;

#[test]
#[ignore = "long"]
fn the_leader_dies_before_commit() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    let [leader, b, c] = cluster.roles();
    // The followers must not elect anyone while the batch sits in the leader's log.
    cluster.isolate(&[leader]);
    cluster.isolate(&[b]);
    cluster.isolate(&[c]);
    cluster.send_to_the_cut_off(leader, &mut stream, 5);
    stream.assert_unacknowledged();
    cluster.kill(&[leader]);
    cluster.heal();
    assert_eq!(stream.ack().first_seq, 6);
    cluster.restart(leader);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn the_leader_dies_between_commit_and_signature() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [leader, ..] = cluster.roles::<3>();
    let signing = cluster.signing[&leader].clone();
    let held = signing.write();
    stream.send(5);
    eventually("the followers sign the batch", || (cluster.judge.lock().trades.len() == 5).then_some(()));
    let paused = cluster.pause(leader);
    // `ack` checks that it describes the trades that were signed before.
    assert_eq!(stream.ack().first_seq, 1);
    drop((held, paused));
    cluster.kill(&[leader]);
    stream.publish(5);
    cluster.restart(leader);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_leader_whose_signing_hangs_gives_way() {
    let cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    let [leader, ..] = cluster.roles::<3>();
    let held = cluster.signing[&leader].write();
    stream.publish(5);
    drop(held);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn nothing_is_acknowledged_before_it_is_signed() {
    let cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    let held = cluster.signing[&0].write();
    stream.send(5);
    stream.assert_unacknowledged();
    drop(held);
    stream.ack();
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn the_leader_dies_just_after_acknowledging() {
    let mut cluster = Cluster::start(3);
    let mut stream = cluster.stream("a");
    for _ in 0..3 {
        let [leader, ..] = cluster.roles::<3>();
        stream.publish(5);
        cluster.kill(&[leader]);
        stream.publish(5);
        cluster.restart(leader);
        cluster.wait_until_all_serve();
    }
    cluster.finish(30);
}

#[test]
#[ignore = "long"]
fn a_paused_leader_wakes() {
    let cluster = Cluster::start(3);
    let [leader, b, _] = cluster.roles();
    let rows = cluster.stream("a").during(|| {
        let paused = cluster.pause(leader);
        sleep(QUIET);
        let trades = cluster.status(b).trades;
        eventually("another leader takes trades", || (cluster.status(b).trades > trades).then_some(()));
        drop(paused);
        cluster.wait_until_all_serve();
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_minority_is_cut_off_one_way_or_both() {
    let cluster = Cluster::start(3);
    let rows = cluster.stream("a").during(|| {
        for (victim, sends, hears) in
            (0..2).flat_map(|v| [(v, false, false), (v, true, false), (v, false, true)])
        {
            let mut others = cluster.roles::<3>().to_vec();
            let victim = [others.remove(victim)];
            if !sends {
                cluster.cut(&victim, &others);
            }
            if !hears {
                cluster.cut(&others, &victim);
            }
            sleep(Duration::from_millis(300));
            let trades = cluster.status(others[0]).trades;
            eventually("the majority goes on", || (cluster.status(others[0]).trades > trades).then_some(()));
            cluster.heal();
            cluster.wait_until_all_serve();
        }
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_connected_majority_elects_a_leader_although_one_of_it_still_hears_the_old() {
    let mut cluster = Cluster::start(5);
    let mut stream = cluster.stream("a");
    let [leader, dead, between, d, e] = cluster.roles();
    cluster.kill(&[dead]);
    // A leader to whom a majority has lately said that it keeps up would give way for its slow link.
    cluster.cut(&[leader], &[d]);
    sleep(2 * QUIET);
    cluster.join_only(&[[leader, between], [between, d], [between, e], [d, e]]);
    stream.publish(5);
    stream.publish(5);
    cluster.heal();
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn members_that_are_far_apart_keep_their_publishers_and_fail_over() {
    let mut cluster = Cluster::far_apart(Duration::from_millis(180));
    let rows = cluster.stream("a").during(|| {
        cluster.wait_for_compaction();
        let [leader, b, _] = cluster.roles();
        cluster.kill(&[leader]);
        let trades = cluster.status(b).trades;
        eventually("trades are taken again", || (cluster.status(b).trades > trades + 5000).then_some(()));
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn a_boot_id_that_cannot_be_committed_holds_up_no_survey() {
    let mut cluster = Cluster::start(5);
    let [leader, first, rest @ ..] = cluster.roles::<5>();
    // The others stay in touch and store nothing, so the leader takes the boot id and cannot commit it.
    rest.iter().for_each(|id| *cluster.machines[id].disk.lock() = Disk::Hangs);
    cluster.kill(&[first]);
    cluster.cut(&[first], &rest[..1]);
    cluster.restart(first);
    let began = Instant::now();
    cluster.wait_for_reason(first, "no answer from");
    cluster.heal();
    let is_surveying = |why: &String| why.contains("no answer from") || why.contains("asking the other");
    eventually("it has a floor", || {
        cluster.status(first).waiting.filter(is_surveying).is_none().then_some(())
    });
    assert!(began.elapsed() < Duration::from_secs(10), "it waited out exchange-{leader}'s answer");
    rest.iter().for_each(|id| *cluster.machines[id].disk.lock() = Disk::Working);
    cluster.finish(0);
}

#[test]
#[ignore = "long"]
fn all_nodes_lose_power() {
    for nodes in [&[0][..], &[0, 1, 2], &[0, 1, 2, 3, 4]] {
        let mut cluster = Cluster::start(nodes.len() as u64);
        let rows = cluster.stream("a").during(|| {
            for running in [Duration::from_millis(100), QUIET] {
                sleep(running);
                cluster.kill(nodes);
                nodes.iter().for_each(|id| cluster.restart(*id));
                cluster.wait_until_all_serve();
            }
        });
        cluster.finish(rows);
    }
}

#[test]
#[ignore = "long"]
fn the_epochs_of_an_outage_are_signed_empty() {
    let mut cluster = Cluster::start(1);
    let mut stream = cluster.stream("a");
    let before = stream.publish(1);
    cluster.kill(&[0]);
    stream.send(1);
    sleep(QUIET);
    cluster.restart(0);
    assert!(stream.ack().time_ns > before.time_ns + QUIET.as_nanos() as u64, "a trade was backdated");
    cluster.finish(2);
}

#[test]
fn a_leader_that_is_stopped_hands_over() {
    let mut cluster = Cluster::start(3);
    let [leader, b, c] = cluster.roles();
    // Nobody can campaign before it has saved a new vote. Silence alone does not bring it that far.
    for id in [b, c] {
        let path = cluster.data_dir(id).join("raft/vote");
        let vote = fs::read(&path).unwrap();
        *cluster.machines[&id].muzzle.lock() = Some(Box::new(move || fs::read(&path).unwrap() == vote));
    }
    let rows = cluster.stream("a").during(|| {
        let began = Instant::now();
        cluster.stop(leader);
        let successor = || [b, c].into_iter().find(|id| cluster.status(*id).leading);
        assert!(successor().is_some() || began.elapsed() >= Duration::from_millis(500), "it did not wait");
        eventually("the lead is handed over", successor);
    });
    cluster.finish(rows);
}

#[test]
#[ignore = "long"]
fn random_faults_lose_and_repeat_nothing() {
    let mut random = StdRng::seed_from_u64(1);
    let mut cluster = Cluster::start(5);
    let (mut a, mut b) = (cluster.stream("a"), cluster.stream("b"));
    let mut b_rows = 0;
    let a_rows = a.during(|| {
        b_rows = b.during(|| {
            for _ in 0..12 {
                let roles = cluster.roles::<5>();
                let first = random.random_range(0..2);
                let victims = &roles[first..first + random.random_range(1..=2)];
                let lasts = Duration::from_millis(random.random_range(0..900));
                match random.random_range(0..4) {
                    0 => {
                        let _paused: Vec<_> = victims.iter().map(|id| cluster.pause(*id)).collect();
                        sleep(lasts);
                    }
                    1 => {
                        cluster.isolate(victims);
                        sleep(lasts);
                        cluster.heal();
                    }
                    fault => {
                        cluster.kill(victims);
                        victims.iter().filter(|_| fault == 3).for_each(|id| cluster.wipe(*id));
                        sleep(lasts);
                        victims.iter().for_each(|id| cluster.restart(*id));
                    }
                }
                cluster.wait_until_all_serve();
            }
        });
    });
    cluster.finish(a_rows + b_rows);
}
