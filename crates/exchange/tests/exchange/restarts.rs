//! While a member is down, the others start again without a person, unless they may have lost what was signed.

use std::thread::sleep;
use std::time::Duration;

use tickproof_exchange::{NodeId, RecoverOptions, Topology};

use crate::cluster::{Cluster, copy_folder, eventually, topology};

/// The leader, a follower, and a member that has died since the first five of ten trades.
fn with_one_down() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let roles @ [_, _, dead] = cluster.roles();
    let mut stream = cluster.stream("before");
    stream.publish(5);
    cluster.kill(&[dead]);
    stream.publish(5);
    (cluster, roles)
}

#[test]
fn either_of_the_others_or_both_may_crash_and_the_third_returns_with_its_log() {
    let (mut cluster, [leader, follower, dead]) = with_one_down();
    let mut stream = cluster.stream("after");
    for crashed in [&[leader][..], &[follower], &[leader, follower]] {
        stream.send(5);
        cluster.kill(crashed);
        crashed.iter().for_each(|id| cluster.restart(*id));
        stream.ack();
    }
    cluster.wait_for_compaction();
    cluster.restart(dead);
    cluster.wait_until_all_serve();
    assert!(!cluster.data_dir(dead).join("raft/damaged").exists());
    cluster.finish(25);
}

#[test]
#[ignore = "long"]
fn all_lose_power_under_load_and_each_in_turn_stays_down() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let sent = cluster.stream("a").during(|| {
        for down in 0..3 {
            cluster.wait_for_compaction();
            cluster.kill(&[0, 1, 2]);
            cluster.witnesses.iter_mut().for_each(|witness| {
                witness.kill();
                witness.start();
            });
            (0..3).filter(|id| *id != down).for_each(|id| cluster.restart(id));
            cluster.wait_until_all_serve();
            cluster.restart(down);
        }
    });
    cluster.finish(sent);
}

#[test]
#[ignore = "long"]
fn two_of_five_are_down_and_a_third_crashes() {
    let mut cluster = Cluster::with_witnesses(5, 3);
    let ([_, _, crashed, dead @ ..], mut stream) = (cluster.roles::<5>(), cluster.stream("a"));
    cluster.kill(&dead);
    stream.publish(5);
    cluster.kill(&[crashed]);
    cluster.restart(crashed);
    stream.publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn another_may_lose_its_disk() {
    let (mut cluster, [leader, ..]) = with_one_down();
    cluster.kill(&[leader]);
    cluster.wipe(leader);
    cluster.restart(leader);
    cluster.stream("after").publish(5);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn they_wait_for_the_only_member_that_has_what_was_signed_even_if_a_witness_has_forgotten_it() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let ([holder, forgetful, behind], mut stream) = (cluster.roles(), cluster.stream("a"));
    let image = tempfile::tempdir().unwrap();
    cluster.kill(&[forgetful, behind]);
    copy_folder(&cluster.data_dir(forgetful), image.path());
    cluster.restart(forgetful);
    stream.publish(5);
    cluster.witnesses[1..].iter_mut().for_each(|witness| witness.stop());
    let old_witness = cluster.witnesses[1].image();
    cluster.witnesses[1].start();
    stream.publish(5);
    cluster.kill(&[holder, forgetful]);
    cluster.wipe(forgetful);
    copy_folder(image.path(), &cluster.data_dir(forgetful));
    cluster.witnesses[1].stop();
    cluster.witnesses[1].put_back(old_witness.path());
    cluster.witnesses[1..].iter_mut().for_each(|witness| witness.start());
    [forgetful, behind].into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_for_reason(behind, "recorded entries that no member which answers has");
    cluster.assert_halted();
    cluster.restart(holder);
    stream.publish(5);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn they_wait_for_a_silent_witness_until_the_operator_says_that_it_is_gone() {
    let (mut cluster, [leader, ..]) = with_one_down();
    let gone = cluster.witnesses[2].address.clone();
    cluster.witnesses[2].kill();
    cluster.kill(&[leader]);
    cluster.restart(leader);
    cluster.wait_for_reason(leader, &gone);
    cluster.assert_halted();
    let options = RecoverOptions { without: vec![gone], ..RecoverOptions::default() };
    let recovered = cluster.runtime.block_on(cluster.operator().recover(&options, |_| {})).unwrap();
    assert!(recovered.is_none(), "no timeline starts, and no publisher is revoked");
    cluster.stream("after").publish(5);
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn all_members_restart_while_a_witness_is_down() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let mut stream = cluster.stream("a");
    stream.publish(5);
    cluster.witnesses[0].kill();
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|id| cluster.restart(id));
    stream.publish(5);
    cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn the_member_whose_log_set_the_others_floors_may_die_before_it_leads() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let ([longest, a, b], mut stream) = (cluster.roles(), cluster.stream("a"));
    stream.publish(5);
    cluster.isolate(&[longest]);
    cluster.kill(&[a, b]);
    cluster.send_to_the_cut_off(longest, &mut stream, 5);
    cluster.kill(&[longest]);
    // It answers the others, and asks nobody.
    *cluster.machines[&longest].muzzle.lock() = Some(Box::new(|| true));
    cluster.heal();
    [longest, a, b].into_iter().for_each(|id| cluster.restart(id));
    [a, b].into_iter().for_each(|id| cluster.wait_for_reason(id, "catching up"));
    cluster.kill(&[longest]);
    stream.ack();
    cluster.finish(10);
}

/// The stint tells subscribers, should the others and a witness have gone on meanwhile and been rolled back.
#[test]
#[ignore = "long"]
fn a_leader_that_has_kept_running_begins_a_stint_when_the_others_return() {
    let mut cluster = Cluster::start(3);
    let [_, a, b] = cluster.roles();
    cluster.stream("a").publish(1);
    let signed = cluster.judge.lock().heads.len() as u64;
    cluster.kill(&[a, b]);
    [a, b].into_iter().for_each(|id| cluster.restart(id));
    let ack = cluster.stream("b").publish(1);
    let mut judge = cluster.judge.lock();
    judge.wanted = Some(((ack.epoch + 50).max(judge.heads.len() as u64), None));
    drop(judge);
    let view = eventually("it is signed", || cluster.judge.lock().wanted.clone()?.1);
    assert!(view.tip().stint().first().0 >= signed, "{signed}: {:?}", view.lineage());
}

/// Of the witnesses, the first is slow to show its mark of the epoch, the second has forgotten it, and the third never had it.
#[test]
#[ignore = "long"]
fn an_epoch_that_only_a_silent_member_knows_to_be_signed_is_not_built_anew() {
    let mut cluster = Cluster::running(&Topology { epoch_ms: 1000, ..topology(3, 3) });
    let [leader, forgetful, behind] = cluster.roles();
    let (image, signed) = (cluster.witnesses[1].image(), |it: &Cluster| it.judge.lock().heads.len());
    cluster.stream("a").publish(5);
    cluster.witnesses[2].stop();
    let set_build_delay = |cluster: &Cluster, delay_ms| {
        cluster.machines.values().for_each(|it| *it.build_delay.lock() = Duration::from_millis(delay_ms));
    };
    set_build_delay(&cluster, 500);
    let (before, mark) = (signed(&cluster), cluster.register(0).mark);
    eventually("the next seal is marked", || (cluster.register(0).mark != mark).then_some(()));
    sleep(Duration::from_millis(150));
    cluster.isolate(&[behind]);
    cluster.stop_witnesses();
    cluster.kill(&[behind]);
    // On a busy machine the leader may have missed the mark, and then the story is a milder one.
    sleep(Duration::from_millis(500));
    cluster.kill(&[leader, forgetful]);
    set_build_delay(&cluster, 0);
    eprintln!("{} epochs were signed that no witness has", signed(&cluster) - before);

    cluster.heal();
    cluster.wipe(forgetful);
    cluster.witnesses[1].put_back(image.path());
    cluster.start_witnesses();
    *cluster.witnesses[0].machine.sync_delay.lock() = Duration::from_millis(500);
    let before = signed(&cluster);
    [forgetful, behind].into_iter().for_each(|id| cluster.restart(id));
    eventually("they go on, or wait for the leader", || {
        let waits = cluster.status(behind).waiting.is_some_and(|why| why.contains("no member which answers"));
        (waits || signed(&cluster) > before).then_some(())
    });
    cluster.judge.lock().check();
    cluster.restart(leader);
    cluster.finish(5);
}
