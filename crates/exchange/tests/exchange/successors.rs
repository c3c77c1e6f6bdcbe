//! A backup is from before a replacement.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use tickproof_core::{Epoch, PublicKey, Signer};
use tickproof_exchange::{DEFAULT_KEY_LIFE, NodeAddresses, NodeId};
use tickproof_feed::Visit;
use tickproof_feed::wire::{Lineup, Place, Seat};

use crate::cluster::{Cluster, copy_folder, eventually, fresh_addresses};
use crate::relay::stand_in;
use crate::replacement::{call_as, send_roots};
use crate::scene::{ALL, Scene};

const NEW: NodeId = 3;

/// Later than any log from before a restore. On a busy machine a first start is one from cold, which passes over many terms.
const LATE_TERM: u64 = 1 << 19;

impl Scene {
    fn wait_for_lineup(&self, member: NodeId) {
        let feed = self.cluster.feed_file().feed;
        eventually("the relay knows of the member", || {
            let ask = async { Visit::start(&feed, &self.relay.listed).await?.swap_lineups(None).await };
            self.cluster.runtime.block_on(ask).ok()??.lineup.members.into_iter().find(|it| it.id == member)
        });
    }
}

/// Returns the members that the backup names, of which the last has been replaced and erased.
fn replace_a_follower(cluster: &mut Cluster) -> [NodeId; 3] {
    let (first @ [_, _, old], mut operator) = (cluster.roles(), cluster.operator());
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(NEW);
    cluster.runtime.block_on(operator.replace_member(old, NEW)).unwrap();
    cluster.kill(&[old]);
    cluster.wipe(old);
    first
}

/// Returns what puts the copy back.
fn copy_operators_folder(cluster: &Cluster) -> impl Fn() + use<> {
    let paths = ["operator.toml", "feed.toml"].map(|name| cluster.dir.path().join(name));
    let files = paths.map(|path| (std::fs::read(&path).unwrap(), path));
    move || files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap())
}

/// No relay hands over the last five trades.
fn restore_beside_the_new_member(restarts: bool) {
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.cluster.stream("after").publish(5);
    scene.cluster.wait_until_all_serve();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.lose(&[a, b]);
    if restarts {
        scene.cluster.kill(&[NEW]);
        scene.cluster.restart(NEW);
    }
    scene.restore(&first);
    for id in [a, b] {
        eventually("it has the trades", || (scene.cluster.status(id).trades == 10).then_some(()));
    }
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.cluster.kill(&[old]);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn restored_members_go_on_from_the_log_of_one_that_their_backup_does_not_name() {
    restore_beside_the_new_member(false);
}

#[test]
#[ignore = "long"]
fn they_do_so_too_if_it_has_restarted() {
    restore_beside_the_new_member(true);
}

#[test]
#[ignore = "long"]
fn one_that_they_went_on_without_is_not_admitted_before_it_has_set_its_log_aside() {
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.lose(&[a, b]);
    scene.cluster.isolate(&[NEW]);
    scene.restore_without(&first, &[NEW]);
    scene.cluster.stream("after").publish(5);
    scene.cluster.heal();
    let cluster = &mut scene.cluster;
    cluster.stop(old);
    let refused = cluster.runtime.block_on(cluster.operator().replace_member(old, NEW));
    assert!(refused.unwrap_err().to_string().contains("restart it"));
    cluster.stop(NEW);
    cluster.restart(NEW);
    cluster.runtime.block_on(cluster.operator().replace_member(old, NEW)).unwrap();
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn a_replaced_members_certificate_stays_refused_although_the_restored_log_names_it() {
    let mut scene = Scene::start(&[]);
    let [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.lose(&[a, b, NEW]);
    scene.restore_without(&[a, b], &[NEW]);
    let cluster = &mut scene.cluster;
    cluster.recovered().unwrap();
    cluster.wait_until_all_serve();
    for id in [a, b] {
        let answer = cluster.runtime.block_on(async { send_roots(call_as(cluster, old, id).await, 1).await });
        assert_eq!(answer, Some(Err(format!("exchange-{old} has been replaced"))));
    }
    cluster.restart(NEW);
    cluster.runtime.block_on(cluster.operator().replace_member(old, NEW)).unwrap();
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_replaced_member_gets_no_key_although_only_a_relay_knows_of_its_replacement() {
    let mut scene = Scene::start(&[]);
    let put_folder_back = copy_operators_folder(&scene.cluster);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.wait_for_lineup(NEW);
    put_folder_back();
    scene.lose(&[a, b, NEW]);
    scene.cluster.restart(NEW);
    scene.restore(&first);
    scene.cluster.recovered().unwrap();
    assert_eq!(scene.cluster.status(old).key_serial, 1, "it has opened the new key");
    assert!(scene.cluster.failure(old).contains("does not open the signing key"));
    scene.cluster.kill(&[old]);
    scene.cluster.runtime.block_on(scene.cluster.operator().replace_member(old, NEW)).unwrap();
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_member_whose_replacement_is_repeated_only_after_the_recovery_can_join() {
    let mut cluster = Cluster::start(3);
    let (backup, runtime) = (cluster.dir.path().join("backup"), cluster.runtime.clone());
    cluster.stream("before").publish(5);
    runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    for (old, new) in [(2, 3), (1, 4)] {
        runtime.block_on(cluster.operator().prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        runtime.block_on(cluster.operator().replace_member(old, new)).unwrap();
        cluster.kill(&[old]);
    }
    cluster.kill(&[0, 3, 4]);
    cluster.judge.lock().may_branch = true;
    (0..5).for_each(|id| cluster.wipe(id));
    for id in ALL {
        runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
    }
    (0..5).for_each(|id| cluster.restart(id));
    cluster.recover(&[]);
    runtime.block_on(cluster.operator().replace_member(1, 4)).unwrap();
    cluster.kill(&[1]);
    cluster.recovered().unwrap();
    assert!(cluster.failure(2).contains("does not open the signing key"));
    cluster.kill(&[2]);
    runtime.block_on(cluster.operator().rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    runtime.block_on(cluster.operator().replace_member(2, 3)).unwrap();
    assert!(cluster.operator().members().keys().eq(&[0, 3, 4]));
    cluster.finish(5);
}

/// Kills every member once `NEW` has all the trades, and erases the others.
fn lose_all_but_the_disk_of_the_new_member(cluster: &mut Cluster, [a, b]: [NodeId; 2]) {
    cluster.wait_until_all_serve();
    cluster.kill(&[a, b, NEW]);
    [a, b].into_iter().for_each(|id| cluster.wipe(id));
    // Those two may have signed a last empty epoch that `NEW` has not heard of.
    cluster.judge.lock().may_branch = true;
}

/// The witness has followed the feed until `NEW` joined, which alone holds five later trades and is down. The operator's
/// folder is as old as the backup.
fn lose_all_but_the_new_member() -> (Scene, [NodeId; 3]) {
    let mut scene = Scene::start(&[]);
    let put_folder_back = copy_operators_folder(&scene.cluster);
    let first @ [a, b, _] = replace_a_follower(&mut scene.cluster);
    scene.wait_for_lineup(NEW);
    put_folder_back();
    scene.cut_relay_off();
    scene.cluster.sign_unacknowledged("after", 5);
    lose_all_but_the_disk_of_the_new_member(&mut scene.cluster, [a, b]);
    scene.stop_relay();
    (scene, first)
}

fn assert_waits_for_the_new_member(cluster: &Cluster, id: NodeId) {
    let waiting = eventually("it goes on, or waits for that one", || {
        Some(cluster.status(id).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("exchange-3")))
    });
    assert!(waiting.is_some(), "the members went on without the trades");
}

#[test]
#[ignore = "long"]
fn restored_members_wait_for_one_that_their_backup_does_not_name_while_it_is_down() {
    let (mut scene, first @ [a, b, old]) = lose_all_but_the_new_member();
    scene.restart_relay();
    scene.restore(&first);
    [a, b].into_iter().for_each(|id| assert_waits_for_the_new_member(&scene.cluster, id));
    scene.cluster.assert_halted();
    scene.cluster.restart(NEW);
    scene.cluster.stream("later").publish(5);
    scene.cluster.kill(&[old]);
    scene.cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn so_they_do_if_only_the_operator_knows_of_it() {
    let mut cluster = Cluster::start(3);
    let backup = cluster.dir.path().join("backup");
    cluster.runtime.block_on(cluster.operator().backup(&backup)).unwrap();
    let first @ [a, b, _] = replace_a_follower(&mut cluster);
    cluster.stream("after").publish(5);
    lose_all_but_the_disk_of_the_new_member(&mut cluster, [a, b]);
    cluster.erase_witnesses();
    for id in first {
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[]);
    assert_waits_for_the_new_member(&cluster, a);
}

#[test]
#[ignore = "long"]
fn if_they_hear_of_it_late_it_keeps_its_log_until_they_are_restored_again() {
    let (mut scene, first @ [a, b, _]) = lose_all_but_the_new_member();
    scene.restore(&first);
    first.into_iter().for_each(|id| scene.cluster.wait_for_reason(id, "no answer from relay"));
    scene.restart_relay();
    first.into_iter().for_each(|id| assert_waits_for_the_new_member(&scene.cluster, id));
    scene.cluster.restart(NEW);
    scene.cluster.wait_for_reason(NEW, "restored from before this node joined");
    scene.cluster.wait_for_reason(a, "restore those again");
    scene.cluster.kill(&[&first[..], &[NEW]].concat());
    first.into_iter().for_each(|id| scene.cluster.wipe(id));
    scene.restore(&[a, b]);
    scene.cluster.restart(NEW);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn they_go_on_once_it_answers_without_a_log() {
    let mut scene = Scene::start(&[]);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.wait_for_lineup(NEW);
    scene.lose(&[a, b, NEW]);
    scene.restore(&first);
    assert_waits_for_the_new_member(&scene.cluster, a);
    scene.cluster.restart(NEW);
    scene.cluster.stream("after").publish(5);
    scene.cluster.runtime.block_on(scene.cluster.operator().replace_member(old, NEW)).unwrap();
    scene.cluster.stop(old);
    scene.cluster.finish(10);
}

#[test]
#[ignore = "long"]
fn no_recovery_passes_over_a_running_member_that_refuses_this_one_as_replaced() {
    let mut cluster = Cluster::start(1);
    let (backup, mut operator) = (cluster.dir.path().join("backup"), cluster.operator());
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    cluster.runtime.block_on(operator.replace_member(0, 1)).unwrap();
    cluster.kill(&[0]);
    // A lineup tells it where the new member is.
    let lineup = cluster.data_dir(1).join("lineup.bin");
    let lineup = eventually("there is a lineup", || std::fs::read(&lineup).ok());
    cluster.wipe(0);
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), &backup)).unwrap();
    std::fs::write(cluster.data_dir(0).join("lineup.bin"), lineup).unwrap();
    cluster.restart(0);
    cluster.recover_without(&[1]);
    let (began, term) = (Instant::now(), cluster.status(0).term);
    eventually("any grace is over", || (began.elapsed().as_secs() >= 5).then_some(()));
    assert_eq!(cluster.status(0).term, term, "it has gone on");
    cluster.wait_for_reason(0, "this node has been replaced");
}

/// It logs each change of its reason. A refusal ends its connection, so each member refuses only in every other round.
#[test]
#[ignore = "long"]
fn a_replaced_member_that_several_refuse_keeps_naming_one() {
    let mut cluster = Cluster::start(3);
    let [a, b, old] = replace_a_follower(&mut cluster);
    cluster.restart(old);
    cluster.wait_for_reason(old, "this node has been replaced");
    let mut reasons = Vec::new();
    for cut_ms in [600, 1150, 1700] {
        // That may put this one's refusals out of step with the other's.
        cluster.cut(&[old], &[a.max(b)]);
        thread::sleep(Duration::from_millis(cut_ms));
        cluster.heal();
        for _ in 0..40 {
            reasons.push(cluster.status(old).waiting);
            thread::sleep(Duration::from_millis(10));
        }
    }
    reasons.dedup();
    assert!(reasons.len() <= 2, "it gave {} reasons for two members", reasons.len());
}

#[test]
#[ignore = "long"]
fn a_lineup_of_a_history_that_was_given_up_holds_no_restore_of_a_later_backup() {
    let mut scene = Scene::start(&[]);
    let put_folder_back = copy_operators_folder(&scene.cluster);
    let first @ [a, b, _] = replace_a_follower(&mut scene.cluster);
    scene.wait_for_lineup(NEW);
    let file = scene.cluster.dir.path().join(&scene.relay.listed).join("lineup.bin");
    let given_up = std::fs::read(&file).unwrap();
    // The replacement is given up too, with every record that would keep the old member from the new key.
    put_folder_back();
    scene.lose(&[a, b, NEW]);
    scene.stop_relay();
    std::fs::remove_file(file.with_file_name("revoked.bin")).unwrap();
    scene.restart_relay();
    scene.restore_without(&first, &[NEW]);
    let Scene { cluster, backup, .. } = &mut scene;
    cluster.stream("after").publish(5);
    cluster.runtime.block_on(cluster.operator().backup(backup)).unwrap();
    scene.lose(&first);
    scene.stop_relay();
    std::fs::write(file, given_up).unwrap();
    scene.restart_relay();
    scene.restore(&first);
    scene.cluster.finish(10);
}

#[test]
fn nor_does_one_under_a_key_from_before_the_backup() {
    restore_beside_a_false_lineup(1);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "a stolen key holds the restore up")]
fn known_issue_nor_does_one_under_the_backups_own_key() {
    restore_beside_a_false_lineup(2);
}

#[test]
#[ignore = "long"]
fn nor_does_any_that_only_a_listed_relay_shows() {
    let liar = fresh_addresses().address;
    let mut scene = Scene::start(std::slice::from_ref(&liar));
    scene.lose(&ALL);
    let _liar = stand_in(&scene.cluster, &liar);
    offer_false_lineup(&scene.cluster, &liar, 1);
    scene.restore(&ALL);
    scene.cluster.finish(5);
}

/// It names only a member that never was.
fn offer_false_lineup(cluster: &Cluster, relay: &str, serial: u32) {
    let (root, feed) = (cluster.operator().root_key(), cluster.feed_file().feed);
    let first = root.delegate(&feed, serial, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let NodeAddresses { address, feed: its_feed, .. } = fresh_addresses();
    let (place, members) =
        (Place { term: LATE_TERM, ..Place::default() }, vec![Seat { id: NEW, address, feed: its_feed }]);
    let forged =
        Lineup { place, members, upstreams: Vec::new() }.sign(&feed, &Signer::new(&[3; 32], first).unwrap());
    let offer = async { Visit::start(&feed, relay).await?.swap_lineups(Some(forged)).await };
    cluster.runtime.block_on(offer).unwrap();
}

/// The backup's key has serial 2.
fn restore_beside_a_false_lineup(serial: u32) {
    let mut scene = Scene::start(&[]);
    let operator = scene.cluster.operator();
    scene.cluster.runtime.block_on(operator.rotate_key(DEFAULT_KEY_LIFE)).unwrap();
    scene.cluster.runtime.block_on(operator.backup(&scene.backup)).unwrap();
    scene.lose(&ALL);
    scene.stop_relay();
    std::fs::remove_file(scene.cluster.dir.path().join(&scene.relay.listed).join("lineup.bin")).ok();
    scene.restart_relay();
    offer_false_lineup(&scene.cluster, &scene.relay.listed, serial);
    scene.restore(&ALL);
    eventually("they go on", || {
        let waiting = scene.cluster.status(0).waiting;
        assert!(!waiting.iter().any(|why| why.contains("exchange-3")), "a stolen key holds the restore up");
        waiting.is_none().then_some(())
    });
}

/// As when the two have one address.
#[test]
#[ignore = "long"]
fn it_need_not_run_together_with_the_member_that_it_replaced() {
    let mut scene = Scene::start(&[]);
    let [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.wait_for_lineup(NEW);
    scene.lose(&[a, b, NEW]);
    scene.restore(&[a, b]);
    [a, b].into_iter().for_each(|id| assert_waits_for_the_new_member(&scene.cluster, id));
    scene.cluster.restart(NEW);
    [a, b].into_iter().for_each(|id| scene.cluster.wait_for_reason(id, &format!("from exchange-{old},")));
    scene.cluster.kill(&[NEW]);
    scene.restore(&[old]);
    assert!(scene.cluster.failure(old).contains("does not open the signing key"));
    scene.cluster.kill(&[old]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn a_backup_is_restored_although_most_of_its_members_are_replaced() {
    let mut scene = Scene::start(&[]);
    for (old, new) in [(0, 3), (1, 4)] {
        let (mut operator, cluster) = (scene.cluster.operator(), &mut scene.cluster);
        cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        cluster.runtime.block_on(operator.replace_member(old, new)).unwrap();
        cluster.kill(&[old]);
    }
    scene.cluster.stream("after").publish(5);
    scene.wait_for_lineup(4);
    scene.lose(&[2, 3, 4]);
    scene.restore(&[2, 3, 4]);
    let cluster = &mut scene.cluster;
    cluster.stream("later").publish(5);
    cluster.wait_until_all_serve();
    assert_eq!(Vec::from_iter(cluster.status(2).voters), [2, 3, 4]);
    cluster.runtime.block_on(cluster.operator().replace_member(1, 4)).unwrap();
    cluster.kill(&[2, 3, 4]);
    (2..5).for_each(|id| cluster.restart(id));
    scene.cluster.finish(15);
}

/// With no witness to name it, only the member that is in both logs knows of it.
#[test]
#[ignore = "long"]
fn restored_members_hear_of_a_survivor_that_knows_none_of_them_from_one_that_it_knows() {
    let mut cluster = Cluster::start(3);
    let (backup, mut operator) = (cluster.dir.path().join("backup"), cluster.operator());
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    for (old, new) in [(0, 3), (1, 4)] {
        cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
        cluster.restart(new);
        cluster.runtime.block_on(operator.replace_member(old, new)).unwrap();
        cluster.kill(&[old]);
    }
    cluster.stream("after").publish(5);
    cluster.wait_until_all_serve();
    cluster.kill(&[2, 3, 4]);
    cluster.erase_witnesses();
    cluster.restart(3);
    for id in [2, 0, 1] {
        cluster.wipe(id);
        cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(id), &backup)).unwrap();
        cluster.restart(id);
    }
    cluster.recover(&[]);
    let waiting = eventually("it goes on, or waits for the survivor's members", || {
        Some(cluster.status(0).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("exchange-4")))
    });
    assert!(waiting.is_some(), "the members went on without the trades");
    cluster.kill(&[0, 1]);
    cluster.wipe(4);
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(4), &backup)).unwrap();
    cluster.restart(4);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn restored_members_name_a_node_that_had_not_finished_joining_also_once_it_is_stopped() {
    let mut scene = Scene::start(&[]);
    let (mut operator, cluster) = (scene.cluster.operator(), &mut scene.cluster);
    let config = cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap().config;
    // It is refused for that, once it has the log.
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(&config, format!("retention_s = 1000\n{text}")).unwrap();
    cluster.restart(NEW);
    cluster.runtime.block_on(operator.replace_member(0, NEW)).unwrap_err();
    scene.lose(&[0, 1, 2]);
    scene.restore(&[0, 1, 2]);
    let mut cluster = scene.cluster;
    cluster.wait_for_reason(0, "give each member a copy of its data");
    cluster.kill(&[NEW]);
    cluster.wait_for_reason(0, "no answer from exchange-3");
    cluster.kill(&[0, 1, 2]);
    for id in 0..3 {
        cluster.wipe(id);
        copy_folder(&cluster.data_dir(NEW), &cluster.data_dir(id));
    }
    (0..4).for_each(|id| cluster.restart(id));
    cluster.finish(5);
}

/// An exchange whose witness is erased, whose only member was replaced since the backup, and that backup.
fn restore_only_a_new_member() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start(1);
    let (backup, mut operator) = (cluster.dir.path().join("backup"), cluster.operator());
    cluster.stream("before").publish(5);
    cluster.runtime.block_on(operator.backup(&backup)).unwrap();
    cluster.runtime.block_on(operator.prepare_member(&fresh_addresses())).unwrap();
    cluster.restart(1);
    cluster.runtime.block_on(operator.replace_member(0, 1)).unwrap();
    cluster.kill(&[0, 1]);
    [0, 1].into_iter().for_each(|id| cluster.wipe(id));
    cluster.erase_witnesses();
    cluster.judge.lock().may_branch = true;
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(1), &backup)).unwrap();
    cluster.restart(1);
    (cluster, backup)
}

#[test]
#[ignore = "long"]
fn a_start_that_lacks_a_majority_of_the_backups_members_names_them() {
    let (mut cluster, backup) = restore_only_a_new_member();
    cluster.wait_for_reason(1, "no answer from exchange-0");
    cluster.runtime.block_on(tickproof_exchange::restore(&cluster.node_file(0), &backup)).unwrap();
    cluster.restart(0);
    eventually("the old member leads", || cluster.status(0).leading.then_some(()));
    cluster.recover(&[]);
    cluster.runtime.block_on(cluster.operator().replace_member(0, 1)).unwrap();
    cluster.stop(0);
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn it_does_not_need_those_members_if_only_the_operator_knows_of_their_successors() {
    let (cluster, _) = restore_only_a_new_member();
    cluster.recover(&[]);
    let waiting = eventually("it goes on, or gives up", || {
        Some(cluster.status(1).waiting)
            .filter(|why| why.as_ref().is_none_or(|why| why.contains("even in a recovery")))
    });
    assert!(waiting.is_none(), "it waits for the replaced member");
    cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn members_that_wait_for_the_time_go_on_surveying() {
    const HOUR_NS: i64 = 3_600_000_000_000;
    let mut scene = Scene::start(&[]);
    let put_folder_back = copy_operators_folder(&scene.cluster);
    let first @ [a, b, old] = replace_a_follower(&mut scene.cluster);
    scene.lose(&[a, b]);
    scene.cluster.kill(&[NEW]);
    for (id, offset_ns) in [(b, HOUR_NS), (old, -HOUR_NS)] {
        scene.cluster.machines[&id].clock_offset_ns.store(offset_ns, Ordering::Relaxed);
    }
    // They would name the new member, which the members would then wait for first.
    put_folder_back();
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    scene.restore(&first);
    scene.cluster.wait_for_reason(a, "clocks that agree");
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.cluster.kill(&[old]);
    scene.cluster.restart(NEW);
    scene.cluster.finish(5);
}
